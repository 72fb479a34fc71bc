package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// An expected failure: see journal/bugs/stores-and-repair/move_to_second_store_exceeds_pledge.md.
func TestMoveBetweenStoresKeepsAFullPledge(t *testing.T) {
	f, group := newFourSiteFixture(t, 4)
	site := f.loadTable().GetSite(group.Site)
	f.Registry.Sites[site.Id-1].PledgeBytes = site.UsedBytes
	f.setHolderState(group, up)
	f.emptyStore(t, group)
	require.Len(t, f.runPass(time.Minute), 1)
	require.Greater(t, f.loadTable().GetSite(group.Site).UsedBytes, site.UsedBytes, "the expected failure is absent; update docs/known-issues.md")
	t.Skip("expected failure: the site holds both copies until the move has finished")
}
