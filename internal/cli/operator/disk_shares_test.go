package operator

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/disklabel"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/network/config"
)

// removalCore accepts every change of a disk.
type removalCore struct {
	pb.UnimplementedMembershipServer
	adminCore
	federation *transporttest.Federation
}

func (*removalCore) ChangeDisk(context.Context, *pb.ChangeDiskCommand) (*pb.Empty, error) {
	return &pb.Empty{}, nil
}

func (c *removalCore) GetDirectory(context.Context, *pb.GetDirectoryRequest) (*pb.SiteRegistry, error) {
	return c.federation.Trust.GetRegistry(), nil
}

func startRemovalCore(federation *transporttest.Federation, store *pb.StorageStore) session {
	server := federation.NewServer(principal.Principal{Site: storeSite, Role: principal.RoleCore, Name: "core"})
	core := &removalCore{adminCore: adminCore{stores: []*pb.StorageStore{store}}, federation: federation}
	pb.RegisterStorageMaintenanceServer(server, core)
	pb.RegisterMembershipServer(server, core)
	server.Runtime.ServeReports(nil)
	server.Start()
	admin := federation.NewProfile(principal.Principal{Site: storeSite, Role: principal.RoleAdmin, Name: "admin"})
	return session{&command.Environment{Timeout: time.Minute}, admin}
}

func TestLastDiskCannotBeErasedWhileANodeIsStopped(t *testing.T) {
	for _, stoppedRole := range []principal.Role{principal.RoleGateway, principal.RoleStore} {
		t.Run(string(stoppedRole), func(t *testing.T) {
			t.Parallel()
			federation := transporttest.NewFederation(t, storeSite)
			nodes := map[principal.Role]*transporttest.Server{}
			for _, role := range []principal.Role{principal.RoleGateway, principal.RoleStore} {
				nodes[role] = federation.NewServer(principal.Principal{Site: storeSite, Role: role, Name: string(role)})
				nodes[role].Runtime.ServeReports(nil)
				nodes[role].Start()
			}
			admin := startRemovalCore(federation, &pb.StorageStore{
				Name: "store", Address: nodes[principal.RoleStore].Target.Address, RemovedDisks: []*pb.StorageDisk{{Id: 1}},
			})
			nodes[stoppedRole].Stop()
			err := admin.removeDisk(t.Context(), 1, "", false)
			require.Equal(t, errcode.Unavailable, errcode.Get(err))
			require.ErrorContains(t, err, nodes[stoppedRole].Target.Address)
			require.NoError(t, admin.removeDisk(t.Context(), 1, "", true))
		})
	}
}

func TestDiskWithAMatchingUnerasableShareMustBeDestroyed(t *testing.T) {
	store := &pb.StorageStore{Disks: []*pb.StorageDisk{{Id: 9, Path: t.TempDir()}}}
	for index, keyID := range []string{"first", "first", "second"} {
		disk := &pb.StorageDisk{Id: uint64(index + 1), Path: t.TempDir()}
		store.RemovedDisks = append(store.RemovedDisks, disk)
		_, err := disklabel.Create(disk.Path, disk.Id, storeSite)
		require.NoError(t, err)
		// Not even root can open a directory for writing.
		require.NoError(t, os.MkdirAll(filepath.Join(disk.Path, "gateway/state/.share-"+keyID), 0o700))
		writablePath := filepath.Join(disk.Path, "gateway/state/.share-writable")
		require.NoError(t, os.WriteFile(writablePath, nil, 0o600))
		require.Equal(t, []string{".share-" + keyID}, statedir.ListDiskSecrets(disk.Path).UnerasableShares)
		require.NoError(t, os.Remove(writablePath)) // Its node erases it.
	}
	admin := startRemovalCore(transporttest.NewFederation(t, storeSite), store)
	require.ErrorContains(t, admin.removeDisk(t.Context(), 1, "", false), store.RemovedDisks[1].Path)
	require.ErrorContains(t, admin.removeDisk(t.Context(), 2, "", false), store.RemovedDisks[0].Path)
	require.NoError(t, admin.removeDisk(t.Context(), 3, "", false))
	require.NoError(t, admin.removeDisk(t.Context(), 1, "", true))
	require.NoError(t, os.RemoveAll(store.RemovedDisks[0].Path))
	require.NoError(t, admin.removeDisk(t.Context(), 2, "", false))
}

func TestLastDiskCannotBeErasedWhileANodeIsPaused(t *testing.T) {
	t.Parallel()
	disk, failedDisk := t.TempDir(), t.TempDir()
	admin := startRemovalCore(transporttest.NewFederation(t, storeSite),
		&pb.StorageStore{Name: "store", RemovedDisks: []*pb.StorageDisk{{Id: 1, Path: disk}}})
	pausedListener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer pausedListener.Close()
	address := pausedListener.Addr().String()
	store := &config.Node{
		Role: principal.RoleStore, Site: storeSite, Name: "store", ListenAddress: address, AdvertiseAddress: address,
		Disks: []string{disk, failedDisk}, StateDirectories: []string{t.TempDir()},
		SpareDirectories: []string{filepath.Join(disk, "store")},
	}
	configPath := filepath.Join(t.TempDir(), "store.toml")
	require.NoError(t, store.Save(configPath))
	err = admin.removeDisk(t.Context(), 1, configPath, false)
	require.Equal(t, errcode.Unavailable, errcode.Get(err))
	require.ErrorContains(t, err, address+" runs but does not answer")
	current, err := config.LoadNode(configPath)
	require.NoError(t, err)
	require.Equal(t, store.SpareDirectories, current.SpareDirectories, "a repetition reseals only nodes with a spare on disk")
}
