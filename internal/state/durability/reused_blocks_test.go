package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

func TestNarrowingMovesTheRecordsThatAReplacedBlobHasShared(t *testing.T) {
	for _, federationVersion := range []uint32{version.V4, version.V5} {
		for _, isBaseRenamed := range []bool{false, true} {
			f := blobFixture{newRegionFixture(t, federationVersion)}
			base, next, neighbour := newFile("a", largeSize), newFile("a", largeSize+1), newFile("z", largeSize+2)
			f.saveBlobs(wideRegion, base, neighbour)
			require.True(t, f.saveRecord(sessionID, wideRegion, f.newSuccessorItem(next, base)))
			require.NoError(t, f.EndSession(sessionID))
			renamed, other := next, base
			if isBaseRenamed {
				renamed, other = base, next
			}
			f.requireStep("m", beginStep)
			f.saveBlobs(narrowRegion, renameFile(renamed, "m"))
			f.runCompaction(newNarrowingRequest("m"))

			listRegions := func(file *pb.FileVersion) (regions []string) {
				for _, stripeID := range f.listStripeIDs(file) {
					regions = append(regions, f.getStripe(stripeID).Region)
				}
				return regions
			}
			require.Contains(t, listRegions(other), narrowRegion)
			if federationVersion >= version.V5 || isBaseRenamed {
				require.Equal(t, []string{wideRegion}, listRegions(neighbour))
			}
		}
	}
}
