package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

func (f blobFixture) listUncopiedSuccessors() (stripeIDs []uint64) {
	require.NoError(f.t, contentstate.ScanReplacedStripes(f.state, func(_ uint64, replaced *pb.ReplacedStripe) error {
		successorIDs, err := contentstate.ListUncopiedSuccessors(f.state, replaced)
		stripeIDs = append(stripeIDs, successorIDs...)
		return err
	}))
	return stripeIDs
}

func TestRestoreFindsContentThatWasSavedAgainOnALaterBase(t *testing.T) {
	f, file, base := blobFixture{newRegionFixture(t, version.V4)}, newFile("a", 1<<31), newFile("a", 1<<30)
	sourceID := f.saveBlobs(wideRegion, file)
	backup := f.state.Clone()
	f.saveBlobs(wideRegion, base)
	f.damageGroups(sourceID, 3)
	require.True(t, f.saveRecord(1, wideRegion, f.newSuccessorItem(file, base)))
	expectedIDs := f.listStripeIDs(file)
	require.Len(t, expectedIDs, 2)
	require.Equal(t, expectedIDs, f.listUncopiedSuccessors())
	f.deleteReplacedStripes()
	require.Nil(t, f.getStripe(sourceID))
	f.restoreWithTargets(backup, sourceID)
	require.Equal(t, expectedIDs, f.listStripeIDs(file))
}

func TestRestoreFindsCopiesOfFormat1ThatWereLinkedToADuplicate(t *testing.T) {
	for _, isDuplicateInBackup := range []bool{false, true} {
		f, duplicate := blobFixture{newRegionFixture(t, version.V4)}, newFile("duplicate", 10)
		files := []*pb.FileVersion{proto.CloneOf(duplicate), proto.CloneOf(duplicate)}
		files[0].Path, files[1].Path = []byte("a"), []byte("b")
		sourceID := f.saveInFormat(1, files...)
		backup := f.state.Clone()
		expectedIDs := []uint64{f.saveBlobs(wideRegion, duplicate)}
		if isDuplicateInBackup {
			backup = f.state.Clone()
		}
		f.damageGroups(sourceID, 3)
		link := &pb.LinkCopiesRequest{SessionId: 1, Files: files, Purpose: pb.SessionPurpose_SESSION_PURPOSE_PROJECT}
		result := f.requireApplied(contentstate.NewLinkCommand(duplicate.CollectionId, wideRegion, link))
		require.Equal(t, expectedIDs, result.SupersedingStripeIds)
		require.Equal(t, expectedIDs, f.listUncopiedSuccessors())
		f.deleteReplacedStripes()
		f.restoreWithTargets(backup, sourceID)
		for _, file := range files {
			require.Equal(t, expectedIDs, f.listStripeIDs(file), "isDuplicateInBackup is %t", isDuplicateInBackup)
		}
		require.Nil(t, f.getStripe(sourceID))
	}
}
