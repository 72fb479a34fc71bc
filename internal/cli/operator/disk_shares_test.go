package operator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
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

func (c *removalCore) GetDirectory(context.Context, *pb.GetDirectoryRequest) (*pb.Directory, error) {
	return c.federation.Trust.GetDirectory(), nil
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
	}
}
