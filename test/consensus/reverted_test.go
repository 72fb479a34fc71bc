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

// copyReplica copies the replica of site, and returns a function that puts it back under a stopped core.
func copyReplica(t *testing.T, federation *simtest.Federation, site string) (revertReplica func()) {
	backup, disks := t.TempDir(), getMetadataDisks(t, federation, site)
	require.NoError(t, federation.PauseTarget(t.Context(), site+"-core"))
	for _, disk := range disks {
		require.NoError(t, os.CopyFS(filepath.Join(backup, disk.ID), os.DirFS(filepath.Join(disk.Path, "core", "raft"))))
	}
	require.NoError(t, federation.ResumeTarget(t.Context(), site+"-core"))
	return func() {
		for _, disk := range disks {
			path := filepath.Join(disk.Path, "core", "raft")
			require.NoError(t, os.RemoveAll(path))
			require.NoError(t, os.CopyFS(path, os.DirFS(filepath.Join(backup, disk.ID))))
		}
	}
}

func waitForAccessIndex(t *testing.T, federation *simtest.Federation, site string, minIndex uint64) (index uint64) {
	simtest.WaitUntil(t, func() error {
		status, err := getReplicaStatus(t, federation, site)
		if err != nil {
			return err
		}
		index = status.Groups[0].AppliedIndex
		if index < minIndex {
			return fmt.Errorf("%s has applied index %d, expected %d", site, index, minIndex)
		}
		return nil
	})
	return index
}

// A revocation is at four of seven voters and at the learner. Two of the four go back in time and the
// other two stop, so that the five running voters have never heard of it.
func TestTwoRevertedVotersDoNotUndoWhatALearnerHolds(t *testing.T) {
	t.Parallel()
	topology := sim.NewTopology(8)
	var sites []string
	for i, site := range topology.Sites {
		topology.Sites[i].DiskCount, sites = new(3), append(sites, site.Name)
	}
	federation := simtest.Start(t, topology)
	var voters []string
	simtest.WaitUntil(t, func() error {
		status, err := getReplicaStatus(t, federation, origin)
		if err == nil && len(status.Groups[0].Voters) != 7 {
			return fmt.Errorf("the voters are %q", status.Groups[0].Voters)
		} else if err == nil {
			voters = status.Groups[0].Voters
		}
		return err
	})
	learner := sites[slices.IndexFunc(sites, func(site string) bool { return !slices.Contains(voters, site) })]
	reverted, stopped, lagging := voters[:2], voters[2:4], voters[4:]
	owner, reader := reverted[0], lagging[0]
	federation.RunAsAdmin(t, learner, "site", "away", learner, "--for", "2h") // so that it is not promoted
	source := federation.WriteFiles(t, "data", map[string][]byte{"file": {1}})
	federation.RunAsUser(t, owner, "publish", source, "--name", "data")
	federation.RunAsUser(t, owner, "project", "create", "study")
	federation.RunAsUser(t, owner, "project", "add", "study", "data:")
	federation.RunAsUser(t, owner, "grant", "study", sim.GetUser(reader))
	waitForEqualReplicas(t, federation)
	killCores := func(sites ...string) {
		for _, site := range sites {
			require.NoError(t, federation.KillTarget(t.Context(), site+"-core"))
		}
	}

	revertFirst, revertSecond := copyReplica(t, federation, reverted[0]), copyReplica(t, federation, reverted[1])
	killCores(lagging...)
	federation.RunAsUser(t, owner, "revoke", "study", sim.GetUser(reader))
	waitForAccessIndex(t, federation, learner, waitForAccessIndex(t, federation, owner, 0))
	killCores(voters[:4]...)
	require.NoError(t, federation.KillTarget(t.Context(), owner+"-agent")) // It would go on asking the learner.
	revertFirst()
	revertSecond()
	running := slices.Concat(reverted, lagging)
	for _, site := range running {
		require.NoError(t, federation.StartTarget(t.Context(), site))
	}
	federation.RequireExit(t, 4, federation.GetUserProfile(reader), "fetch", "study:", t.TempDir(), "--timeout", "15s")
	warning := federation.WaitForWarning(t, reader, "core_waiting", "core@"+owner)
	require.Contains(t, warning, fmt.Sprintf("it waits for %s, %s; it lacks committed entries that %s hold",
		stopped[0], stopped[1], learner))

	// The administrators vouch for old disks. The learner keeps the evidence, also through a restart.
	keptIndex := waitForAccessIndex(t, federation, learner, 0)
	for _, site := range running {
		federation.RunAsAdmin(t, site, "core", "recover")
	}
	warning = federation.WaitForWarning(t, reader, "committed_entries_lost", "core@"+learner)
	require.Contains(t, warning, "acknowledged changes are undone")
	for i := range 5 {
		federation.RunAsUser(t, owner, "project", "create", fmt.Sprint("later", i))
	}
	killCores(learner)
	require.NoError(t, federation.StartTarget(t.Context(), learner))
	waitForAccessIndex(t, federation, learner, 0)
	simtest.WaitUntil(t, func() error {
		var status struct {
			Mismatches []struct{ Site, Group string }
		}
		err := federation.RunJSON(t.Context(), federation.GetAdminProfile(reader), &status, "status")
		if err == nil && !slices.Contains(status.Mismatches, struct{ Site, Group string }{learner, "access"}) {
			return fmt.Errorf("the mismatches are %+v", status.Mismatches)
		}
		return err
	})
	require.Equal(t, keptIndex, waitForAccessIndex(t, federation, learner, 0))
}
