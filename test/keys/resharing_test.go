package keys

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestKeyFollowsJoinAndLeave(t *testing.T) {
	t.Parallel()
	f := startFederation(t, sim.NewTopology(6))
	epoch := f.waitForEpoch(nil, getSites(1, 2, 3, 4, 5, 6)...)

	require.NoError(t, f.AddSite(t.Context(), sim.SiteTopology{Name: "site07"}))
	epoch = f.waitForEpoch(epoch, getSites(1, 2, 3, 4, 5, 6, 7)...)
	require.EqualValues(t, 3, epoch.GetThreshold())
	f.requireRestore()

	// The new site holds a share and no fragment, so it can leave at once.
	f.RunAsAdmin(t, "site07", "site", "leave", "site07")
	require.NoError(t, f.DestroyTarget(t.Context(), "site07"))
	f.waitForEpoch(epoch, getSites(1, 2, 3, 4, 5, 6)...)
	f.requireRestore()
}

func TestKeyFollowsLossAndReturn(t *testing.T) {
	t.Parallel()
	topology := sim.NewTopology(6)
	topology.RepairGracePeriod = "5s"
	f := startFederation(t, topology)
	epoch := f.waitForEpoch(nil, getSites(1, 2, 3, 4, 5, 6)...)

	require.NoError(t, f.KillTarget(t.Context(), "site06"))
	f.requireRestore()
	epoch = f.waitForEpoch(epoch, getSites(1, 2, 3, 4, 5)...)
	f.requireRestore()

	// The site returns with the share of a replaced epoch, and must erase it.
	require.NoError(t, f.StartTarget(t.Context(), "site06"))
	epoch = f.waitForEpoch(epoch, getSites(1, 2, 3, 4, 5, 6)...)
	require.EqualValues(t, 2, epoch.GetThreshold())
	f.killGateways(getSites(2, 3, 4, 5))
	f.requireRestore()
}

func TestGatewayWithEmptyOldOrCorruptShareGetsNewOne(t *testing.T) {
	t.Parallel()
	const site, gateway = "site05", "site05-gateway"
	f := startFederation(t, sim.NewTopology(5))
	sites := getSites(1, 2, 3, 4, 5)
	epoch := f.waitForEpoch(nil, sites...)
	oldFile, err := os.ReadFile(f.getSharePaths(site)[0])
	require.NoError(t, err)

	for _, damageFile := range []func(path string) error{
		os.Remove,
		func(path string) error { return os.WriteFile(path, oldFile, 0o600) },
		func(path string) error { return os.WriteFile(path, oldFile[1:], 0o600) },
	} {
		require.NoError(t, f.KillTarget(t.Context(), gateway))
		for _, path := range f.getSharePaths(site) {
			require.NoError(t, damageFile(path))
		}
		require.NoError(t, f.StartTarget(t.Context(), gateway))
		f.requireRestore()
		epoch = f.waitForEpoch(epoch, sites...)
	}

	// With a threshold of 2, the new share is now required, and one holder alone opens nothing.
	f.killGateways(getSites(2, 3, 4))
	f.requireRestore()
	f.killGateways([]string{site})
	result := f.RequireExit(t, 4, f.GetUserProfile(origin), "--timeout", "5s", "cat", "--source", "durable", "data:small")
	require.Empty(t, result.Stdout)

	// A plain restart keeps the share.
	require.NoError(t, f.StartTarget(t.Context(), gateway))
	f.requireRestore()
	simtest.WaitUntil(t, func() error { return f.checkStoredEpochs(site, epoch.GetEpoch()) })
}

func (f *federation) killGateways(sites []string) {
	for _, site := range sites {
		require.NoError(f.t, f.KillTarget(f.t.Context(), site+"-gateway"))
	}
}
