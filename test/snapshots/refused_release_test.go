package snapshots

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestUnprotectThatReleasesNoFileOfAProjectDoesNotFailItsProtect(t *testing.T) {
	t.Parallel()
	const retainUntil = "2200-01-01T12:00:00Z"
	c := &collection{Federation: simtest.Start(t, sim.NewTopology(5)), t: t}
	c.runCommand(0, "project", "create", "study")
	c.addToProject("study", "early", 100)
	files := map[string][]byte{"retained": []byte("results"), "raw/large": simtest.GenerateBytes(1, 8<<20)}
	c.runCommand(0, "publish", c.WriteFiles(t, "late", files), "--name", "late")
	c.runCommand(0, "project", "add", "study", "late:")
	c.runCommand(0, "protect", "late:retained", "--retain-until", "2100-01-01")
	c.WriteFiles(t, "late", map[string][]byte{"raw/scratch": []byte("scratch")})
	c.runCommand(0, "protect", "late:raw/scratch")

	require.NoError(t, c.SetLinkRate(ownerSite, 4))
	var output bytes.Buffer
	running := c.NewCommand(t.Context(), c.GetUserProfile(ownerSite), "protect", "study:", "--retain-until", retainUntil)
	running.Stdout, running.Stderr = &output, &output
	require.NoError(t, running.Start())
	c.waitForUnverifiedCopy("early:table")
	c.runCommand(3, "unprotect", "late:retained")
	c.runCommand(0, "unprotect", "late:raw/scratch")
	require.NoError(t, c.SetLinkRate(ownerSite, 1000))
	require.NoError(t, running.Wait(), "%s", &output)
	require.Contains(t, c.getCopyStatus("late:raw/large").RetainUntil, "2200")
}
