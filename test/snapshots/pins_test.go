package snapshots

import (
	"bytes"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func (c *collection) addAndProtectProject() {
	c.runProjectCommand(0, "add", ":")
	c.runCommand(0, "protect", c.getProject()+":")
}

func (c *collection) readFromBase(path string) string {
	return string(c.runCommand(0, "cat", c.name+":"+path, "--snapshot", "0").Stdout)
}

func testReturnedDirectoryIsRestored(c *collection) {
	c.publishFiles("raw/run")
	c.runProjectCommand(0, "create")
	c.addAndProtectProject()
	require.NoError(c.t, os.Rename(c.getPath("raw"), c.getPath("moved")))
	c.writeFiles("", "raw")
	c.addAndProtectProject()
	require.NoError(c.t, os.Remove(c.getPath("raw")))
	require.NoError(c.t, os.Rename(c.getPath("moved"), c.getPath("raw")))
	c.addAndProtectProject()
	require.Equal(c.t, "raw/run", c.readFromBase("raw/run"))
}

func testSupersededItemDoesNotBecomeLatest(c *collection) {
	c.publishFiles("table")
	c.protectPath(0, "")
	c.runProjectCommand(0, "create")
	c.writeFiles(" corrected", "table")
	c.addAndProtectProject()
	c.runProjectCommand(0, "add", ":table", "--snapshot", "1")
	c.runCommand(0, "protect", c.getProject()+":")
	require.Equal(c.t, "table corrected", c.readFromBase("table"))
}

func testVersionsIncludeEachSavedType(c *collection) {
	c.publishFiles("notes")
	require.NoError(c.t, os.Mkdir(c.getPath("done"), 0o700))
	c.protectPath(0, "")
	require.NoError(c.t, os.Remove(c.getPath("done")))
	require.NoError(c.t, os.WriteFile(c.getPath("done"), nil, 0o600))
	c.runProjectCommand(0, "create")
	c.addAndProtectProject()
	c.writeFiles("", "done")
	c.protectPath(0, "")
	type row struct {
		Path, Type string
		Size       int
	}
	rows := simtest.DecodeLines[row](c.t, c.runCommand(0, "ls", "-r", "--versions", c.name+":", "--json"))
	require.Contains(c.t, rows, row{"done", "file", 0})
	require.Len(c.t, rows, 4)
}

func TestProtectCancelsTheReleaseOfADegradedCopy(t *testing.T) {
	c := &collection{Federation: simtest.Start(t, sim.NewTopology(7)), t: t, name: "degraded"}
	c.publishFiles("table")
	c.runProjectCommand(0, "create")
	c.addAndProtectProject()
	c.writeFiles(" corrected", "table")
	c.publishFiles()
	type stripe struct{ Fragments []struct{ Site string } }
	store := ""
	for _, fragment := range simtest.DecodeLines[stripe](t, c.RunAsAdmin(t, ownerSite, "stripe", "list", "--json"))[0].
		Fragments {
		store = max(store, fragment.Site+"-store")
	}
	waitForDegradedCount := func(expected int) {
		simtest.WaitUntil(t, func() error {
			var status struct {
				Stripes struct{ Degraded, Unconfirmed int }
			}
			err := c.RunJSON(t.Context(), c.GetAdminProfile(ownerSite), &status, "status")
			if err == nil && (status.Stripes.Degraded != expected || status.Stripes.Unconfirmed > expected) {
				return fmt.Errorf("stripes are %+v, expected %d degraded", status.Stripes, expected)
			}
			return err
		})
	}
	require.NoError(t, c.KillTarget(t.Context(), store))
	waitForDegradedCount(1)
	c.runCommand(0, "unprotect", c.name+":table")
	for range 2 {
		require.Contains(t, string(c.runCommand(4, "protect", c.getProject()+":").Stderr), "its durable copy is kept")
		var item copyStatus
		require.NoError(t, c.runCommand(0, "stat", c.getProject()+":degraded/table", "--json").DecodeJSON(&item))
		require.Equal(t, copyStatus{Unverified: true}, item)
	}
	require.NoError(t, c.StartTarget(t.Context(), store))
	waitForDegradedCount(0)
	c.runCommand(0, "protect", c.getProject()+":")
}

func TestSlowProjectProtectDoesNotSupersedeARevert(t *testing.T) {
	t.Parallel()
	c := &collection{Federation: simtest.Start(t, sim.NewTopology(5)), t: t, name: "slow"}
	c.publishFiles("notes", "z-duplicate")
	c.runProjectCommand(0, "create")
	c.addAndProtectProject()
	backupPath := c.directory + ".backup"
	require.NoError(t, os.Rename(c.getPath("notes"), backupPath))
	require.NoError(t, os.Rename(c.getPath("z-duplicate"), backupPath+"2"))
	// The duplicate is linked once the stripe with its content has committed.
	edit := []byte("reverted edit")
	c.WriteFiles(t, c.name, map[string][]byte{"notes": edit, "raw": simtest.GenerateBytes(1, 16<<20), "z-duplicate": edit})
	c.runProjectCommand(0, "add", ":")
	require.NoError(t, c.SetLinkRate(ownerSite, 20))
	slow := c.NewCommand(t.Context(), c.GetUserProfile(ownerSite), "protect", c.getProject()+":")
	require.NoError(t, slow.Start())
	checkReservation := func() error {
		if listing := c.RunAsAdmin(t, "site02", "stripe", "list", "--reserved", "--json").Stdout; !bytes.Contains(listing, []byte(`"reserved"`)) {
			return fmt.Errorf("no stripe is reserved: %s", listing)
		}
		return nil
	}
	simtest.WaitUntil(t, checkReservation)
	time.Sleep(time.Second) // The agent reads the edit after the reservation.
	require.NoError(t, os.Rename(backupPath, c.getPath("notes")))
	require.NoError(t, os.Rename(backupPath+"2", c.getPath("z-duplicate")))
	for _, path := range []string{"notes", "z-duplicate"} {
		c.runProjectCommand(0, "add", ":"+path)
		c.runCommand(0, "protect", c.getProject()+":slow/"+path)
	}
	require.NoError(t, c.SetLinkRate(ownerSite, 1000))
	_ = slow.Wait() // It fails for a file that it had not read or linked.
	require.Equal(t, "notes", c.readFromBase("notes"))
	require.Equal(t, "z-duplicate", c.readFromBase("z-duplicate"))
}
