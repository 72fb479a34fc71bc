package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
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

// An expected failure: see journal/bugs/stores-and-repair/readable_stripe_with_row_damage_is_never_repaired.md.
func TestStripeWithDamageInDifferentRowsCountsAsReadable(t *testing.T) {
	f := newFixture(t, 1)
	for groupIndex := range 3 {
		group := f.getGroup(groupIndex)
		_, err := f.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ReportDamage{ReportDamage: &pb.ReportDamageCommand{
			Site: group.Site, Store: group.Store,
			Groups: []*pb.DamagedGroup{{StripeId: 1, GroupIndex: uint32(groupIndex), Generation: group.Generation}},
		}}})
		require.NoError(t, err)
	}
	require.EqualValues(t, 1, f.countStripes().Unreadable, "the expected failure is absent; update docs/known-issues.md")
	t.Skip("expected failure: a report of damage names no rows")
}
