package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

func TestNarrowingWaitsForARecoveredSiteOnlyOnceItIsAdmitted(t *testing.T) {
	f, file := blobFixture{newRegionFixture(t, version.V3)}, newFile("a", 10)
	sourceIDs := []uint64{f.saveBlobs(wideRegion, file), f.saveBlobs(wideRegion, newFile("b", 20))}
	backup := f.state.Clone()
	require.NoError(t, f.AddSites(2, 2))
	for _, site := range f.Registry.Sites[2:6] {
		site.PledgeBytes = 0
	}
	require.NoError(t, f.SyncSites())
	f.runCompaction(newCompactionRequest())
	f.restoreWithTargets(backup, sourceIDs...)

	rules, err := f.LoadRules(file.CollectionId)
	require.NoError(t, err)
	require.True(t, rules.IsOutsideFederation("site07", nil))
	require.False(t, rules.IsOutsideFederation("site07", &pb.Site{Name: "site07"}))
	require.False(t, rules.IsOutsideFederation("site01", nil))
	require.True(t, rules.IsOutsideFederation("site01", &pb.Site{Name: "site01", Expelled: true}))
}
