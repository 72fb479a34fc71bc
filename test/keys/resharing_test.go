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
	topology := sim.NewTopology(6)
	topology.RepairGracePeriod = "15s"
	f := startFederation(t, topology)
	epoch := f.waitForEpoch(nil, getSites(1, 2, 3, 4, 5, 6)...)
	firstKey := f.getStatus().Keys

	require.NoError(t, f.AddSite(t.Context(), sim.SiteTopology{Name: "site07"}))
	epoch = f.waitForEpoch(epoch, getSites(1, 2, 3, 4, 5, 6, 7)...)
	require.EqualValues(t, 3, epoch.GetThreshold())
	f.requireRestore()

	// Two old shares open the first key, so what is saved at a threshold of 3 needs another.
	require.Zero(t, f.protectFile("later").ExitCode)
	require.False(t, f.isSealedUnder(epoch, "later"),
		"two shares of the founders open a copy saved at a threshold of 3")
	require.True(t, f.isSealedUnder(epoch, "small"))
	keys := f.getStatus().Keys
	require.Len(t, keys, 2)
	require.Equal(t, []int{2, 3}, []int{keys[0].LowestThreshold, keys[1].LowestThreshold})
	require.Equal(t, firstKey[0].StoredBytes, keys[0].StoredBytes)
	require.Greater(t, keys[1].StoredBytes, len(f.files["later"]))
	f.requireFetch()

	// A holder that is silent for the grace period is named, and left out of both keys.
	f.killGateways(getSites(6))
	f.waitForWarning("key_holder_silent", "site06")
	f.RunAsAdmin(t, "site07", "site", "leave", "site07")
	require.NoError(t, f.DestroyTarget(t.Context(), "site07"))
	epoch = f.waitForEpoch(epoch, getSites(1, 2, 3, 4, 5)...)
	f.requireFetch()

	// With a threshold of 3, its new shares are required.
	require.NoError(t, f.StartTarget(t.Context(), "site06-gateway"))
	f.waitForEpoch(epoch, getSites(1, 2, 3, 4, 5, 6)...)
	f.waitForStatus(func(s status) bool { return len(s.KeyHolders) == 6 })
	f.RunAsAdmin(t, origin, "fsck")
	f.killGateways(getSites(2, 3, 4))
	f.requireFetch()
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
