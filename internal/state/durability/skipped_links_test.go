package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// The blob has appeared after the proposer's lookup, so the upload of its duplicate completes the entry.
func TestEntryThatSkipsLinksIsPendingUntilItsUpload(t *testing.T) {
	f := blobFixture{newRegionFixture(t, version.V4)}
	original := newFile("a", 10)
	stripeID, duplicate := f.saveBlobs(wideRegion, original), renameFile(original, "b")
	entries := f.newStaging(duplicate)
	entries.SkipsLinks = true
	result := f.applySnapshotCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_StageEntries{StageEntries: entries}})
	require.Equal(t, []uint32{0}, result.PendingIndexes)
	require.Nil(t, f.getCopy(duplicate))

	f.saveBlobs(wideRegion, duplicate)
	require.Equal(t, entries.StageId, f.getCopy(duplicate).StageId)
	require.Equal(t, []uint64{stripeID}, f.listStripeIDs(duplicate))
}
