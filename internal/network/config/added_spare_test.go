package config_test

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/disklabel"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/identity"
)

func TestAddedDiskBecomesASpareOfTheNodesThatUseTheStoreDisks(t *testing.T) {
	directory := t.TempDir()
	saveNode := func(role principal.Role, name, spare string, disks ...string) *config.Node {
		node := &config.Node{
			Path: filepath.Join(directory, name+".toml"), Role: role, Site: "north", Name: name, Disks: disks,
			ListenAddress: "127.0.0.1:7400", AdvertiseAddress: "127.0.0.1:7400",
			StateDirectories: []string{"/m1/" + name}, SpareDirectories: []string{spare},
		}
		require.NoError(t, node.Save(node.Path))
		return node
	}
	store := saveNode(principal.RoleStore, "store", "/d1/store", "/d1")
	expectedSpares := map[*config.Node][]string{
		store: {"/d1/store", "/d2/store"},
		saveNode(principal.RoleGateway, "gateway", "/d1/gateway"):  {"/d1/gateway", "/d2/gateway"},
		saveNode(principal.RoleGateway, "second", "/other/second"): {"/other/second"},
	}
	for range 2 {
		require.NoError(t, store.AddSpareDirectories("/d2"))
	}
	for node, expected := range expectedSpares {
		actual, err := config.LoadNode(node.Path)
		require.NoError(t, err)
		require.Equal(t, expected, actual.SpareDirectories)
	}
}

func TestRunningNodeStopsWritingToTheSpareOnARemovedDisk(t *testing.T) {
	disks := []string{t.TempDir(), t.TempDir()}
	store := &config.Node{
		Path: filepath.Join(t.TempDir(), "store.toml"), Role: principal.RoleStore, Site: "north", Name: "store", Disks: disks,
		ListenAddress: "127.0.0.1:7400", AdvertiseAddress: "127.0.0.1:7400", StateDirectories: []string{t.TempDir()},
		SpareDirectories: []string{filepath.Join(disks[0], "store"), filepath.Join(disks[1], "store")},
	}
	require.NoError(t, store.Save(store.Path))
	require.NoError(t, store.RemoveSpareDirectories(disks[0]))
	require.False(t, store.CanWriteSpare("federation", store.SpareDirectories[0]))
	require.True(t, store.CanWriteSpare("federation", store.SpareDirectories[1]))
	require.NoError(t, store.AddSpareDirectories(disks[0]))
	require.True(t, store.CanWriteSpare("federation", store.SpareDirectories[0]))
}

func TestRemovalsFromOneLoadedConfigurationKeepTheLastSpare(t *testing.T) {
	disks := []string{t.TempDir(), t.TempDir()}
	store := &config.Node{
		Path: filepath.Join(t.TempDir(), "store.toml"), Role: principal.RoleStore, Site: "north", Name: "store", Disks: disks,
		ListenAddress: "127.0.0.1:7400", AdvertiseAddress: "127.0.0.1:7400", StateDirectories: []string{t.TempDir()},
		SpareDirectories: []string{filepath.Join(disks[0], "store"), filepath.Join(disks[1], "store")},
	}
	require.NoError(t, store.Save(store.Path))
	for _, disk := range disks {
		require.NoError(t, store.RemoveDisk(disk))
	}
	actual, err := config.LoadNode(store.Path)
	require.NoError(t, err)
	require.Equal(t, disks[1:], actual.Disks)
	require.Equal(t, store.SpareDirectories[1:], actual.SpareDirectories)
}

// createSealedGateway returns a stopped gateway with two state directories and three spares.
func createSealedGateway(t *testing.T) *config.Node {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	// An accepted connection keeps the kernel from assigning the port to another process, but permits a new listener.
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(dialed.Close(), accepted.Close())) })
	require.NoError(t, listener.Close())
	gateway := &config.Node{
		Path: filepath.Join(t.TempDir(), "gateway.toml"), Role: principal.RoleGateway, Site: "north", Name: "gateway",
		ListenAddress: listener.Addr().String(), AdvertiseAddress: listener.Addr().String(),
		StateDirectories: []string{t.TempDir(), t.TempDir()}, AllowSharedDevice: true,
	}
	for range 3 {
		spare := filepath.Join(t.TempDir(), "gateway")
		require.NoError(t, os.Mkdir(spare, 0o700))
		gateway.SpareDirectories = append(gateway.SpareDirectories, spare)
	}
	require.NoError(t, gateway.Save(gateway.Path))
	state := gateway.OpenState()
	require.NoError(t, identity.SaveRegistry(state, &pb.SiteRegistry{FederationId: "a", FederationVersion: version.V2}))
	require.NoError(t, state.Write("authority", []byte("secret")))
	shareCount, err := state.Seal(false)
	require.NoError(t, err)
	require.Equal(t, 5, shareCount)
	return gateway
}

func TestSecretsDoNotDependOnDisksThatAreMarkedAsRemoved(t *testing.T) {
	gateway := createSealedGateway(t)
	for _, spare := range gateway.SpareDirectories {
		require.NoError(t, disklabel.SetRemoved(filepath.Dir(spare), true))
	}
	require.NoError(t, os.RemoveAll(gateway.StateDirectories[0]))
	_, err := gateway.OpenState().Seal(false)
	require.NoError(t, err)
	for _, directory := range gateway.StateDirectories {
		actual, err := statedir.New(directory).Read("authority")
		require.NoError(t, err)
		require.Equal(t, "secret", string(actual))
	}
	_, err = statedir.New(gateway.SpareDirectories...).Read("authority")
	require.ErrorIs(t, err, statedir.ErrSealed)
}

func TestDiskWithADamagedLabelHasNoShare(t *testing.T) {
	gateway := createSealedGateway(t)
	labelPath := filepath.Join(filepath.Dir(gateway.SpareDirectories[0]), disklabel.FileName)
	require.NoError(t, os.WriteFile(labelPath, make([]byte, 100), 0o600))
	shareCount, err := gateway.OpenState().Seal(false)
	require.NoError(t, err)
	require.Equal(t, 4, shareCount)
}

func TestDisksRemovedFromAStoppedGatewayKeepNoShare(t *testing.T) {
	gateway := createSealedGateway(t)
	removed, kept := gateway.SpareDirectories[:2], gateway.SpareDirectories[2:]
	for _, spare := range removed {
		require.NoError(t, gateway.RemoveSpareDirectories(filepath.Dir(spare)))
	}
	_, err := statedir.New(removed...).Read("authority")
	require.ErrorIs(t, err, statedir.ErrSealed)
	actual, err := statedir.New(slices.Concat(gateway.StateDirectories[1:], kept)...).Read("authority")
	require.NoError(t, err)
	require.Equal(t, "secret", string(actual))
}

func TestRemovedDisksKeepNoShareOfANodeOnAnotherMachine(t *testing.T) {
	diskPaths := []string{t.TempDir(), t.TempDir(), t.TempDir()}
	store := &config.Node{
		Path: filepath.Join(t.TempDir(), "store.toml"), Role: principal.RoleStore, Site: "north", Name: "store",
		ListenAddress: "127.0.0.1:7402", AdvertiseAddress: "127.0.0.1:7402", Disks: diskPaths,
	}
	var gatewayDirectories []string
	for _, diskPath := range diskPaths {
		require.NoError(t, os.WriteFile(filepath.Join(diskPath, "label"), nil, 0o600))
		gatewayDirectories = append(gatewayDirectories, filepath.Join(diskPath, "gateway"))
		store.StateDirectories = append(store.StateDirectories, filepath.Join(diskPath, "store"))
	}
	require.NoError(t, store.Save(store.Path))
	for _, directories := range [][]string{gatewayDirectories, store.StateDirectories} {
		state := statedir.New(directories...)
		require.NoError(t, state.Write("authority", []byte("secret")))
		shareCount, err := state.Seal(false)
		require.NoError(t, err)
		require.Equal(t, 3, shareCount)
	}

	for _, diskPath := range diskPaths[:2] {
		require.NoError(t, store.EraseForeignShares(diskPath))
	}
	_, err := statedir.New(gatewayDirectories[:2]...).Read("authority")
	require.ErrorIs(t, err, statedir.ErrSealed)
	_, err = statedir.New(store.StateDirectories[:2]...).Read("authority")
	require.NoError(t, err, "a local node replaces its own key")
}

func TestStoppedGatewayDoesNotDependOnTheLastDiskOfAStore(t *testing.T) {
	gateway := createSealedGateway(t)
	for _, spare := range gateway.SpareDirectories[:2] {
		require.NoError(t, gateway.RemoveSpareDirectories(filepath.Dir(spare)))
	}
	lastDiskPath := filepath.Dir(gateway.SpareDirectories[2])
	require.NoError(t, disklabel.SetRemoved(lastDiskPath, true))
	require.NoError(t, gateway.SealStoppedNodes(lastDiskPath))
	for _, directory := range gateway.StateDirectories {
		actual, err := statedir.New(directory).Read("authority")
		require.NoError(t, err)
		require.Equal(t, "secret", string(actual))
	}
}

func TestNodeThatStoppedAfterItsSparesWereRemovedIsResealed(t *testing.T) {
	gateway := createSealedGateway(t)
	removedSpares := gateway.SpareDirectories
	gateway.SpareDirectories = []string{filepath.Join(t.TempDir(), "failed", "gateway")}
	require.NoError(t, gateway.Save(gateway.Path))
	require.NoError(t, gateway.SealAllStoppedNodes())
	for _, directory := range append(removedSpares, gateway.StateDirectories[0]) {
		require.NoError(t, os.RemoveAll(directory))
	}
	actual, err := statedir.New(gateway.StateDirectories[1]).Read("authority")
	require.NoError(t, err)
	require.Equal(t, "secret", string(actual))
}
