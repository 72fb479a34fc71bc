package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/recovery"
)

func TestJoinPreservesTheContainmentOfARestoredRuleWithoutStripes(t *testing.T) {
	for _, collections := range [][]*pb.Collection{nil, {{Id: collectionID, Region: wideRegion}}} {
		f := newRegionFixture(t, version.V4)
		require.NoError(t, recovery.RecordCollectionRegions(f.state, collections))
		f.requireStep("patients", pb.NarrowingStep_NARROWING_STEP_BEGIN)
		f.Registry.Sites = append(f.Registry.Sites, &pb.Site{Id: 7, Name: "site07", Regions: []string{narrowRegion}})
		require.NoError(t, f.SyncSites())
		require.Equal(t, collections != nil, f.loadTable().IsInside(collectionID, narrowRegion, wideRegion))
	}
}
