package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

func TestNarrowingMovesSharedRecordsThatCompactionsHaveMoved(t *testing.T) {
	for _, isBaseRenamed := range []bool{false, true} {
		f := blobFixture{newRegionFixture(t, version.V5)}
		base, next, neighbour := newFile("a", largeSize), newFile("a", largeSize+1), newFile("z", largeSize+2)
		deleted := []*pb.FileVersion{newFile("0", 10), newFile("1", 11)}
		f.saveBlobs(wideRegion, deleted[0], deleted[1], base, neighbour)
		require.True(t, f.saveRecord(sessionID, wideRegion, f.newSuccessorItem(next, base)))
		require.NoError(t, f.EndSession(sessionID))
		renamed, other := next, base
		if isBaseRenamed {
			renamed, other = base, next
		}
		f.requireStep("m", beginStep)
		f.saveBlobs(narrowRegion, renameFile(renamed, "m"))
		for _, file := range deleted {
			formerIDs := f.listStripeIDs(neighbour)
			f.deleteCopies(file)
			f.requireApplied(f.prepareSwitch(f.planRequested()))
			f.deleteReplacedStripes()
			require.NotEqual(t, formerIDs, f.listStripeIDs(neighbour))
		}
		require.NotContains(t, f.listStripeRegions(other), narrowRegion)

		f.runCompaction(newNarrowingRequest("m"))
		require.Contains(t, f.listStripeRegions(other), narrowRegion)
		require.Equal(t, []string{wideRegion}, f.listStripeRegions(neighbour))
	}
}

func (f blobFixture) listStripeRegions(file *pb.FileVersion) (regions []string) {
	for _, stripeID := range f.listStripeIDs(file) {
		regions = append(regions, f.getStripe(stripeID).Region)
	}
	return regions
}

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

			require.Contains(t, f.listStripeRegions(other), narrowRegion)
			if federationVersion >= version.V5 || isBaseRenamed {
				require.Equal(t, []string{wideRegion}, f.listStripeRegions(neighbour))
			}
		}
	}
}
