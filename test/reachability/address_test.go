package reachability_test

import (
	"net"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// getAddress returns port at the loopback address of the site at siteIndex.
func (f federation) getAddress(siteIndex int, port string) string {
	simulation, err := f.GetStatus()
	require.NoError(f.t, err)
	return net.JoinHostPort(simulation.Sites[siteIndex].Host, port)
}

// moveCores stops the cores of sites together, and starts them on port. It returns their addresses.
func (f federation) moveCores(port string, sites ...string) map[string]string {
	for _, site := range sites {
		require.NoError(f.t, f.KillTarget(f.t.Context(), site+"-core"))
	}
	addresses := map[string]string{}
	for _, site := range sites {
		var err error
		addresses[site], err = f.MoveNode(f.t.Context(), site, "core", port)
		require.NoError(f.t, err)
	}
	return addresses
}

func (f federation) setCoreAddress(site, address string) {
	f.RunAsAdmin(f.t, site, "site", "set", site, "--core-address", address, "--timeout", "2m")
}

func TestMistypedAddressIsNotRecorded(t *testing.T) {
	t.Parallel()
	f := startFederation(t, 2, "")
	for _, flag := range []string{"--core-address", "--gateway-address"} {
		// Nothing listens at the first address, and another node at the second.
		for _, address := range []string{f.getAddress(1, "7555"), f.getAddress(0, "7400")} {
			result := f.RequireExit(t, 1, f.GetAdminProfile("site02"), "site", "set", "site02", flag, address)
			require.Contains(t, string(result.Stderr), "was not recorded")
		}
	}
	f.setCoreAddress("site02", f.moveCores("7550", "site02")["site02"])

	// The site's own core reaches this address, and the other site does not.
	gatewayAddress, err := f.MoveNode(t.Context(), "site02", "gateway", "7551")
	require.NoError(t, err)
	require.NoError(t, f.BlockPort("site02", "gateway"))
	setGateway := []string{"site", "set", "site02", "--gateway-address", gatewayAddress}
	f.waitForState("site02", "up")
	f.RequireExit(t, 1, f.GetAdminProfile("site02"), setGateway...)
	require.NoError(t, f.UnblockPorts())
	simtest.WaitUntil(t, func() error {
		_, err := f.RunCommand(t.Context(), f.GetAdminProfile("site02"), setGateway...)
		return err
	})

	require.NoError(t, f.KillTarget(t.Context(), "site02-store"))
	storeConfig := filepath.Join(f.Directory, "sites", "site02", "config", "store.toml")
	require.NoError(t, config.UpdateNode(storeConfig, func(node *config.Node) {
		node.AdvertiseAddress = f.getAddress(1, "7555")
	}))
	require.NoError(t, f.StartTarget(t.Context(), "site02-store"))
	f.waitForStatus("a store that is down", func(s status) bool {
		return s.getSite("site02").DiskCount == 0 && len(s.listWarnedNodes("store_refused")) == 1
	})
	_, err = f.MoveNode(t.Context(), "site02", "store", "7552")
	require.NoError(t, err)
	f.waitForStatus("a store that is up", func(s status) bool { return s.getSite("site02").DiskCount == 3 })
}

func TestMostSitesMoveTogether(t *testing.T) {
	t.Parallel()
	f := startFederation(t, 5, "")
	f.saveFile("before")
	addresses := f.moveCores("7550", "site02", "site03", "site04")
	f.RunAsAdmin(t, owner, "user", "add", "after-move", "--timeout", "2m")
	f.waitForStatus("a warning", func(s status) bool {
		return slices.Contains(s.listWarnedNodes("address_outdated"), "core@"+owner)
	})
	for site, address := range addresses {
		f.setCoreAddress(site, address)
	}
	f.waitForStatus("no warning", func(s status) bool { return len(s.listWarnedNodes("address_outdated")) == 0 })
	f.requireRestorable("before")
	f.saveFile("after")
}

// This test sets the environment of every process that it starts, so it is not parallel.
func TestEverySiteMoves(t *testing.T) {
	f := startFederation(t, 3, "")
	t.Setenv(transport.RedirectVariable, "site01")
	result := f.RequireExit(t, 2, f.GetAdminProfile(owner), "status")
	require.Contains(t, string(result.Stderr), "SITE=HOST:PORT")

	t.Setenv(transport.RedirectVariable, owner+"="+f.getAddress(0, "7550"))
	for site, address := range f.moveCores("7550", "site01", "site02", "site03") {
		f.setCoreAddress(site, address)
	}
	t.Setenv(transport.RedirectVariable, "")
	f.RunAsAdmin(t, "site03", "user", "add", "after-move")
}

func TestAddressIsRecordedByAProfileThatKnowsOnlyMovedCores(t *testing.T) {
	t.Parallel()
	f := startFederation(t, 1, "")
	address := f.moveCores("7550", owner)[owner]
	f.RunAsAdmin(t, owner, "site", "set", owner, "--core-address", address, "--timeout", "20s")
	f.RunAsAdmin(t, owner, "user", "add", "after-move")
}
