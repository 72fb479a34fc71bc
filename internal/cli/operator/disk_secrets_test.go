package operator

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/disklabel"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/network/config"
)

// createRemovedDisk returns the path of disk 1, which no node updates.
func createRemovedDisk(t *testing.T) (admin session, path string) {
	path = t.TempDir()
	_, err := disklabel.Create(path, 1, storeSite)
	require.NoError(t, err)
	store := &pb.StorageStore{Disks: []*pb.StorageDisk{{Id: 2, Path: t.TempDir()}}, RemovedDisks: []*pb.StorageDisk{{Id: 1, Path: path}}}
	return startRemovalCore(transporttest.NewFederation(t, storeSite), store), path
}

func TestRemovedDiskKeepsNoShare(t *testing.T) {
	t.Parallel()
	admin, path := createRemovedDisk(t)
	sharePath := filepath.Join(path, "gateway/state/.share-key")
	require.NoError(t, os.MkdirAll(filepath.Dir(sharePath), 0o700))
	require.NoError(t, os.WriteFile(sharePath, []byte("share"), 0o600))
	require.ErrorContains(t, admin.removeDisk(t.Context(), 1, "", false), "do not erase it yet")
	require.FileExists(t, sharePath, "a stopped node may need the share")
	require.True(t, disklabel.IsRemoved(path))

	require.NoError(t, statedir.EraseAllShares(filepath.Join(path, "gateway"))) // The node has replaced its key.
	require.NoError(t, admin.removeDisk(t.Context(), 1, "", false))
}

func TestRemovalWithAConfigurationWaitsForASlowNode(t *testing.T) {
	t.Parallel()
	admin, path := createRemovedDisk(t)
	sharePath := filepath.Join(path, "gateway/state/.share-key")
	require.NoError(t, os.MkdirAll(filepath.Dir(sharePath), 0o700))
	require.NoError(t, os.WriteFile(sharePath, []byte("share"), 0o600))
	store := &config.Node{
		Role: principal.RoleStore, Site: storeSite, Name: "store", ListenAddress: "127.0.0.1:1", AdvertiseAddress: "127.0.0.1:1",
		Disks: []string{t.TempDir()}, StateDirectories: []string{t.TempDir()},
	}
	configPath := filepath.Join(t.TempDir(), "store.toml")
	require.NoError(t, store.Save(configPath))
	defer time.AfterFunc(resealingDelay+3*time.Second, func() { _ = os.Remove(sharePath) }).Stop()
	require.NoError(t, admin.removeDisk(t.Context(), 1, configPath, false))
	require.NoFileExists(t, sharePath)
}

func TestRemovedDiskWithAWholeKeyMustBeErased(t *testing.T) {
	t.Parallel()
	admin, path := createRemovedDisk(t)
	require.NoError(t, statedir.New(filepath.Join(path, "core")).Write(statedir.CredentialsName, []byte("key")))
	require.ErrorContains(t, admin.removeDisk(t.Context(), 1, "", false), "whole key")
	require.NoError(t, admin.removeDisk(t.Context(), 1, "", true))
}
