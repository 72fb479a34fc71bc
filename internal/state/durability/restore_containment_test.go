package durability_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability"
)

func TestJoinPreservesTheContainmentOfARestoredRuleWithoutStripes(t *testing.T) {
	for _, collections := range [][]*pb.Collection{nil, {{Id: collectionID, Region: wideRegion}}} {
		f, later := newRegionFixture(t, version.V3), newRegionFixture(t, version.V3)
		later.requireStep("patients", confirmStep)
		_, err := durability.CarryOverRegions(f.state, f.entry, later.state)
		require.NoError(t, errors.Join(err, durability.RecordCollectionRegions(f.state, collections)))

		f.Directory.Sites = append(f.Directory.Sites, &pb.Site{Id: 7, Name: "site07", Regions: []string{narrowRegion}})
		require.NoError(t, f.SyncSites())
		require.Equal(t, collections != nil, f.loadTable().IsInside(collectionID, narrowRegion, wideRegion))
	}
}
