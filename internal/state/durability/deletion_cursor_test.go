package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

func TestListingOfDeletionsResumesAfterEachDisksCursor(t *testing.T) {
	f := blobFixture{newRegionFixture(t, version.V3)}
	stripe := f.getStripe(f.saveBlobs(wideRegion, newFile("a", 10)))
	group := stripe.Groups[0]
	f.setSiteState(group.Site, pb.SiteState_SITE_STATE_UNREACHABLE)
	f.requireApplied(f.planAdoption(stripe))
	table := f.loadTable()
	for afterID, expectedCount := range map[uint64]int{stripe.Id - 1: len(group.Fragments), stripe.Id: len(group.Fragments) - 1} {
		actual, err := stripestate.ListStoreDeletionsAfter(f.state, table.GetSite(group.Site), table.GetStore(group.Site, group.Store),
			map[uint64]uint64{group.Fragments[0].DiskId: afterID}, stripestate.MaxDeletionBatchSize)
		require.NoError(t, err)
		require.Len(t, actual, expectedCount)
	}
}
