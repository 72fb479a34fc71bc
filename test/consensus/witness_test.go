package consensus

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestWitnessesStopASoleVoterOnOldDisks(t *testing.T) {
	t.Parallel()
	topology := sim.NewTopology(1)
	topology.Sites[0].DiskCount = new(3)
	federation := simtest.Start(t, topology)
	profile := federation.GetUserProfile(origin)
	federation.RunAsUser(t, origin, "project", "create", "study")
	federation.RunAsAdmin(t, origin, "user", "add", "bob")
	revertReplica := copyReplica(t, federation, origin)
	for range 20 { // more entries than a restart of the site adds
		federation.RunAsUser(t, origin, "grant", "study", "bob@"+origin)
	}

	time.Sleep(3 * time.Second) // The witnesses record their entries once a second.
	require.NoError(t, federation.KillTarget(t.Context(), origin+"-core"))
	revertReplica()
	require.NoError(t, federation.StartTarget(t.Context(), origin+"-core"))
	require.Contains(t, federation.WaitForWarning(t, origin, "core_waiting", "core@"+origin), "a store or gateway saw")

	// The store and the gateway remember the entries after their own restart, and the profile also after a recovery.
	require.NoError(t, federation.KillTarget(t.Context(), origin))
	require.NoError(t, federation.StartTarget(t.Context(), origin))
	require.Contains(t, federation.WaitForWarning(t, origin, "core_waiting", "core@"+origin), "a store or gateway saw")
	federation.RunAsAdmin(t, origin, "core", "recover")
	federation.RunAsAdmin(t, origin, "user", "list")
	refusal := federation.RequireExit(t, 4, profile, "project", "create", "forked", "--timeout", "5s")
	require.Contains(t, string(refusal.Stderr), "runs on old disks")
	require.NoError(t, os.RemoveAll(filepath.Join(profile, "positions-v1")))
	federation.RunAsUser(t, origin, "project", "create", "forked")
}
