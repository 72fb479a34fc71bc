package snapshots

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

type copyStatus struct {
	Durable, Unverified bool
	RetainUntil         string `json:"retain_until"`
}

func (c *collection) getCopyStatus(operand string) (status copyStatus) {
	c.t.Helper()
	require.NoError(c.t, c.runCommand(0, "stat", operand, "--json").DecodeJSON(&status))
	return status
}

// waitForUnverifiedCopy returns once a protect that is still running has committed the copy of operand.
func (c *collection) waitForUnverifiedCopy(operand string) {
	c.t.Helper()
	var status copyStatus
	simtest.WaitUntil(c.t, func() error {
		if status = c.getCopyStatus(operand); status == (copyStatus{}) {
			return errors.New(operand + " has no copy")
		}
		return nil
	})
	require.Equal(c.t, copyStatus{Unverified: true}, status, operand)
}

// addToProject publishes a collection with one file, "table", and adds that to project.
func (c *collection) addToProject(project, name string, size int) *collection {
	added := &collection{Federation: c.Federation, t: c.t, name: name}
	added.directory = c.WriteFiles(c.t, name, map[string][]byte{"table": simtest.GenerateBytes(1, size)})
	c.runCommand(0, "publish", added.directory, "--name", name)
	c.runCommand(0, "project", "add", project, name+":table")
	return added
}

// With five sites, each stripe is at the owner's four partners until the store of site05 stops.
func TestSavedFilesSurviveTwoLossesBesidesAStoreThatFailedBeforeTheExit(t *testing.T) {
	t.Parallel()
	c := &collection{Federation: simtest.Start(t, sim.NewTopology(5)), t: t}
	for _, project := range []string{"failed", "running", "unsaved"} {
		c.runCommand(0, "project", "create", project)
	}
	pinned, linked := c.addToProject("failed", "pinned", 100), c.addToProject("unsaved", "linked", 100)
	pinned.protectPath(0, "")
	linked.protectPath(0, "")
	require.NoError(t, os.Link(linked.getPath("table"), linked.getPath("duplicate")))
	c.runCommand(0, "unprotect", "pinned:table")
	c.addToProject("running", "early", 100)
	c.addToProject("running", "late", 8<<20)

	require.NoError(t, c.SetLinkRate(ownerSite, 4))
	var output bytes.Buffer
	running := c.NewCommand(t.Context(), c.GetUserProfile(ownerSite), "protect", "running:")
	running.Stdout, running.Stderr = &output, &output
	require.NoError(t, running.Start())
	c.waitForUnverifiedCopy("early:table")
	require.NoError(t, c.KillTarget(t.Context(), "site05-store"))
	require.NoError(t, c.SetLinkRate(ownerSite, 1000))
	linked.protectPath(0, "duplicate")
	require.NoError(t, running.Wait(), "%s", &output)
	require.Contains(t, output.String(), "Saved 2 new files")

	movedPath := pinned.directory + ".moved"
	require.NoError(t, os.Rename(pinned.getPath("table"), movedPath))
	failed, err := c.RunCommand(t.Context(), c.GetUserProfile(ownerSite), "protect", "failed:")
	require.Contains(t, []int{4, 5}, failed.ExitCode, "%v", err) // 4 if the removal has been indexed.
	require.NoError(t, os.Rename(movedPath, pinned.getPath("table")))
	snapshotID := pinned.protectPath(0, "").SnapshotID
	require.Equal(t, protectResult{SnapshotID: snapshotID}, pinned.protectPath(0, ""))

	require.NoError(t, errors.Join(c.KillTarget(t.Context(), "site03-store"), c.KillTarget(t.Context(), "site04-store")))
	for _, operand := range []string{"pinned:table", "linked:duplicate", "running:early/table", "running:late/table"} {
		t.Run(operand, func(t *testing.T) {
			c.RunAsUser(t, ownerSite, "cat", operand, "--source", "durable", "--timeout", "20s")
		})
	}

	c.runCommand(0, "unprotect", "late:table")
	c.WriteFiles(t, "early", map[string][]byte{"added": []byte("added")})
	c.runCommand(0, "project", "add", "running", "early:added")
	simtest.WaitUntil(t, func() error { // On a slow machine, the timeout can precede the cancellation.
		_, err = c.RunCommand(t.Context(), c.GetUserProfile(ownerSite), "protect", "running:", "--timeout", "3s")
		require.Error(t, err, "two stores are left")
		if status := c.getCopyStatus("late:table"); status != (copyStatus{Unverified: true}) {
			return fmt.Errorf("the copy has %+v, expected that its release is cancelled before any upload", status)
		}
		return nil
	})
}

// In virtual time, the first protect must cancel the release within its --timeout.
func TestProtectThatCannotUploadCancelsTheReleasesOfLaterCollections(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(5), func(t *testing.T, federation *simtest.Federation) {
		c := &collection{Federation: federation, t: t}
		c.runCommand(0, "project", "create", "running")
		c.addToProject("running", "early", 100)
		c.addToProject("running", "late", 8<<20)
		c.runCommand(0, "protect", "running:")
		for _, store := range []string{"site05-store", "site03-store", "site04-store"} {
			require.NoError(t, c.KillTarget(t.Context(), store))
		}
		c.runCommand(0, "unprotect", "late:table")
		require.Equal(t, copyStatus{}, c.getCopyStatus("late:table"))
		c.WriteFiles(t, "early", map[string][]byte{"added": []byte("added")})
		c.runCommand(0, "project", "add", "running", "early:added")
		_, err := c.RunCommand(t.Context(), c.GetUserProfile(ownerSite), "protect", "running:", "--timeout", "3s")
		require.Error(t, err, "two stores are left")
		require.Equal(t, copyStatus{Unverified: true}, c.getCopyStatus("late:table"), "the release is cancelled before any upload")
	})
}

func TestFailedProtectCancelsReleasesAndSetsNoRetention(t *testing.T) {
	t.Parallel()
	topology := sim.NewTopology(5)
	for i := range topology.Sites {
		topology.Sites[i].Pledge = "4MiB"
	}
	c := &collection{Federation: simtest.Start(t, topology), t: t}
	c.runCommand(0, "project", "create", "study")
	survey := c.addToProject("study", "survey", 100)
	survey.protectPath(0, "")
	large := c.addToProject("study", "very-large", 20<<20)
	require.NoError(t, os.Link(large.getPath("table"), survey.getPath("very-large")))
	c.runCommand(0, "unprotect", "survey:table")
	c.runCommand(6, "protect", "study:", "--region", "unknown")
	require.Equal(t, copyStatus{}, c.getCopyStatus("survey:table"), "a refused region cancels no release")
	for _, operand := range []string{"survey:", "study:"} {
		for range 2 { // The second protect finds a copy that is not released.
			c.runCommand(6, "protect", operand, "--retain-until", "2200-01-01")
			require.Equal(t, copyStatus{Unverified: true}, c.getCopyStatus("survey:table"), operand)
		}
		c.runCommand(0, "unprotect", "survey:table")
	}
	c.runCommand(0, "protect", "study:survey", "--retain-until", "2200-01-01T12:00:00Z")
	require.Contains(t, c.getCopyStatus("survey:table").RetainUntil, "2200")
	c.runCommand(3, "unprotect", "survey:table")

	t.Run("undone", func(t *testing.T) {
		testUndoCountsNoPrunedVersion(&collection{Federation: c.Federation, t: t, name: "undone"})
	})
}

func testUndoCountsNoPrunedVersion(c *collection) {
	c.publishFiles("table")
	c.protectPath(0, "")
	c.writeFiles(" corrected", "table")
	c.protectPath(0, "")
	countKeptVersions := func() int {
		var result protectResult
		require.NoError(c.t, c.runCommand(0, "unprotect", c.name+":table", "--undo", "--json").DecodeJSON(&result))
		return result.FileCount
	}
	require.Equal(c.t, 2, countKeptVersions())
	c.listSnapshots("prune", c.name, "--keep-last", "1")
	require.Equal(c.t, 1, countKeptVersions())
}
