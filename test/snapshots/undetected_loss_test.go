package snapshots

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/format/content"
)

func TestProtectDoesNotCountAKeyHolderThatHasJustStopped(t *testing.T) {
	t.Parallel()
	c := &collection{Federation: simtest.Start(t, sim.NewTopology(5)), t: t, name: "survey"}
	c.publishFiles("a")
	c.protectPath(0, "")
	c.writeFiles("", "b")
	// The threshold is 2, so a save needs four holders.
	for _, target := range []string{"site04-gateway", "site05-gateway"} {
		require.NoError(t, c.PauseTarget(t.Context(), target))
	}
	c.runCommand(4, "protect", "survey:", "--timeout", "4s")
	c.runCommand(3, "cat", "survey:b", "--source", "durable")
	require.NoError(t, c.ResumeTarget(t.Context(), "site04-gateway"))
	c.requireSnapshot(c.protectPath(0, "").SnapshotID, readTree(t, c.directory))
}

func TestProtectReusesNoStripeOfASiteThatHasJustFailed(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ operand, path, suffix string }{
		"duplicate":            {"survey:", "duplicate", ""},
		"duplicate-in-project": {"study:", "duplicate", ""},
		"later-version":        {"survey:", "original", "appended"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := &collection{Federation: simtest.Start(t, sim.NewTopology(7)), t: t, name: "survey"}
			data := simtest.GenerateBytes(1, 4*content.BlockSize)
			c.runCommand(0, "publish", c.WriteFiles(t, c.name, map[string][]byte{"original": data}), "--name", c.name)
			c.protectPath(0, "")
			c.WriteFiles(t, c.name, map[string][]byte{test.path: slices.Concat(data, []byte(test.suffix))})
			c.runCommand(0, "project", "create", "study")
			c.runCommand(0, "project", "add", "study", "survey:"+test.path)
			type fragment struct{ Site string }
			listing := c.RunAsAdmin(t, ownerSite, "stripe", "list", "--json")
			holders := slices.DeleteFunc(simtest.DecodeLines[struct{ Fragments []fragment }](t, listing)[0].Fragments,
				func(stored fragment) bool { return stored.Site == ownerSite })

			require.NoError(t, c.DestroyTarget(t.Context(), holders[len(holders)-1].Site))
			var result struct {
				StoredBytes int `json:"stored_bytes"`
			}
			require.NoError(t, c.runCommand(0, "protect", test.operand, "--json").DecodeJSON(&result))
			require.Greater(t, result.StoredBytes, len(data))
		})
	}
}

func TestProtectRefusesAReleasedCopyOfASiteThatHasJustFailed(t *testing.T) {
	t.Parallel()
	c := &collection{Federation: simtest.Start(t, sim.NewTopology(7)), t: t, name: "survey"}
	c.publishFiles("table")
	c.runProjectCommand(0, "create")
	c.addAndProtectProject()
	c.writeFiles(" corrected", "table")
	c.publishFiles()
	c.runCommand(0, "unprotect", "survey:table")
	listing, holder := c.RunAsAdmin(t, ownerSite, "stripe", "list", "--json"), ""
	for _, fragment := range simtest.DecodeLines[struct{ Fragments []struct{ Site string } }](t, listing)[0].Fragments {
		holder = max(holder, fragment.Site)
	}

	require.NoError(t, c.DestroyTarget(t.Context(), holder))
	require.Contains(t, string(c.runCommand(4, "protect", c.getProject()+":").Stderr), "its durable copy is kept")
	var item copyStatus
	require.NoError(t, c.runCommand(0, "stat", c.getProject()+":survey/table", "--json").DecodeJSON(&item))
	require.Equal(t, copyStatus{Unverified: true}, item)
}
