package snapshots

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestProtectCancelsAReleaseDespiteAFailedUpload(t *testing.T) {
	t.Parallel()
	c := &collection{Federation: simtest.Start(t, sim.NewTopology(7)), t: t, name: "survey"}
	c.publishFiles("table")
	c.runProjectCommand(0, "create")
	c.addAndProtectProject()
	require.NoError(t, os.Remove(c.getPath("table")))
	c.runCommand(0, "unprotect", "survey:table")
	listing, holder := c.RunAsAdmin(t, ownerSite, "stripe", "list", "--json"), ""
	for _, fragment := range simtest.DecodeLines[struct{ Fragments []struct{ Site string } }](t, listing)[0].Fragments {
		holder = max(holder, fragment.Site)
	}

	require.NoError(t, c.DestroyTarget(t.Context(), holder))
	require.Contains(t, string(c.runCommand(5, "protect", c.getProject()+":").Stderr), "no longer exists at its origin")
	var item copyStatus
	require.NoError(t, c.runCommand(0, "stat", c.getProject()+":survey/table", "--json").DecodeJSON(&item))
	require.Equal(t, copyStatus{Unverified: true}, item)
}
