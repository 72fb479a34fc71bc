package consensus

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestTwoSitesAndTheMetadataDiskInUseAreLostThenAllRestart(t *testing.T) {
	t.Parallel()
	const manager, reader = "site13", "site14"
	federation := simtest.Start(t, sim.NewTopology(14))
	source := saveCollection(t, federation, "data", 1)
	createProject(t, federation)
	federation.RunAsUser(t, origin, "grant", "study", sim.GetUser(manager), "--role", "manager")
	finishTraffic := startTraffic(t, federation, reader)

	health, err := federation.GetHealth(t.Context(), reader)
	require.NoError(t, err)
	voter := health.Voters[slices.IndexFunc(health.Voters, func(site string) bool { return site != origin && site < manager })]
	require.NoError(t, federation.DestroyTarget(t.Context(), origin))
	require.NoError(t, federation.DestroyTarget(t.Context(), voter))
	for _, site := range getSites(t, federation) {
		// Reads come from the first disk.
		require.NoError(t, federation.WipeDisk(site.Name, getMetadataDisks(t, federation, site.Name)[0].ID))
	}
	for _, site := range getSites(t, federation) {
		require.NoError(t, federation.KillTarget(t.Context(), site.Name))
	}
	for _, site := range getSites(t, federation) {
		require.NoError(t, federation.StartTarget(t.Context(), site.Name))
	}

	type entry struct{ Durable bool }
	require.Equal(t, []entry{{true}, {true}}, simtest.DecodeLines[entry](t, federation.RunAsUser(t, manager, "ls", "-r", "--json", "study:")))
	federation.RunAsUser(t, manager, "grant", "study", sim.GetUser(reader))
	requireRestorable(t, federation, reader, source)
	finishTraffic()
	waitForEqualReplicas(t, federation)
}

func TestMirrorMovesToAFragmentDiskAndOutlivesBothMetadataDisks(t *testing.T) {
	t.Parallel()
	federation := simtest.Start(t, sim.NewTopology(1))
	finishTraffic := startTraffic(t, federation, origin)
	disks := getMetadataDisks(t, federation, origin)
	require.NoError(t, os.Rename(disks[0].Path, disks[0].Path+".unplugged"))
	simtest.WaitUntil(t, func() error {
		labels, err := filepath.Glob(filepath.Join(filepath.Dir(disks[0].Path), "*", "core", "raft", "MIRROR"))
		if len(labels) < 3 { // the unplugged disk, the other one and a spare
			return fmt.Errorf("the mirrors are %q", labels)
		}
		return err
	})
	require.NoError(t, federation.WipeDisk(origin, disks[1].ID))
	require.NoError(t, federation.KillTarget(t.Context(), origin))
	require.NoError(t, federation.StartTarget(t.Context(), origin))
	finishTraffic()
	waitForEqualReplicas(t, federation)
}

// A revocation is on the disks of three of five voters. One of them goes back in time while the
// other two are down, so that the running three, a majority, have never heard of it.
func TestOldDiskDoesNotUndoARevocation(t *testing.T) {
	t.Parallel()
	const restored, reader = "site03", "site05"
	federation := simtest.Start(t, sim.NewTopology(5))
	saveCollection(t, federation, "data", 1)
	createProject(t, federation)
	federation.RunAsUser(t, origin, "grant", "study", sim.GetUser(reader))
	waitForEqualReplicas(t, federation)

	revertReplica := copyReplica(t, federation, restored)
	require.NoError(t, federation.KillTarget(t.Context(), "site04-core"))
	require.NoError(t, federation.KillTarget(t.Context(), "site05-core"))
	federation.RunAsUser(t, origin, "revoke", "study", sim.GetUser(reader))

	for _, site := range []string{"site01", "site02", restored} {
		require.NoError(t, federation.KillTarget(t.Context(), site+"-core"))
	}
	revertReplica()
	for _, site := range []string{restored, "site04", "site05"} {
		require.NoError(t, federation.StartTarget(t.Context(), site))
	}
	federation.RequireExit(t, 4, federation.GetUserProfile(reader), "fetch", "study:", t.TempDir(), "--timeout", "10s")

	require.NoError(t, federation.StartTarget(t.Context(), "site02"))
	federation.RequireExit(t, 3, federation.GetUserProfile(reader), "fetch", "study:", t.TempDir())
	require.NoError(t, federation.StartTarget(t.Context(), "site01"))
	waitForEqualReplicas(t, federation)
}

func TestEveryCoreIsEmptiedInTurn(t *testing.T) {
	t.Parallel()
	federation := simtest.Start(t, sim.NewTopology(5))
	source := saveCollection(t, federation, "data", 1)
	createProject(t, federation)
	finishTraffic := startTraffic(t, federation, "site02")
	for _, site := range getSites(t, federation) {
		require.NoError(t, federation.DestroyTarget(t.Context(), site.Name+"-core"))
		require.NoError(t, federation.StartTarget(t.Context(), site.Name+"-core"))
		waitUntilVoter(t, federation, site.Name)
	}
	requireRestorable(t, federation, origin, source)
	finishTraffic()
	waitForEqualReplicas(t, federation)
}

func TestRecoverEndsTheWaitForDestroyedVoters(t *testing.T) {
	t.Parallel()
	federation := simtest.Start(t, sim.NewTopology(3))
	federation.RunAsUser(t, origin, "project", "create", "before")
	require.NoError(t, federation.DestroyTarget(t.Context(), "site03"))
	require.NoError(t, federation.KillTarget(t.Context(), "site02-core"))
	require.NoError(t, federation.StartTarget(t.Context(), "site02-core"))
	federation.RequireExit(t, 4, federation.GetUserProfile(origin), "project", "create", "after", "--timeout", "5s")
	warning := federation.WaitForWarning(t, origin, "core_waiting", "core@site02")
	require.Regexp(t, "it waits for site03; .*'fedstore core recover'", warning)

	federation.RequireExit(t, 3, federation.GetUserProfile("site02"), "core", "recover")
	var result struct {
		Groups []string `json:"recovered_groups"`
	}
	require.NoError(t, federation.RunAsAdmin(t, "site02", "core", "recover", "--json").DecodeJSON(&result))
	require.Contains(t, result.Groups, "access")
	federation.RunAsUser(t, origin, "project", "create", "recovered")
	federation.RunAsUser(t, origin, "project", "show", "before")
}
