package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

const projectPurpose = pb.SessionPurpose_SESSION_PURPOSE_PROJECT

// blobFixture checks the whole state after each commit.
type blobFixture struct{ *regionFixture }

func newBlobFixture(t *testing.T) blobFixture {
	return blobFixture{newRegionFixture(t, version.Hashed)}
}

func renameFile(file *pb.FileVersion, path string) *pb.FileVersion {
	return &pb.FileVersion{CollectionId: file.CollectionId, Path: []byte(path), Hash: file.Hash, Size: file.Size}
}

func (f blobFixture) checkState() {
	checker := durability.Checker{Reader: f.state, ReportViolation: func(problem string) { require.Fail(f.t, problem) }}
	require.NoError(f.t, checker.Run())
}

func (f blobFixture) reserveRecords(session uint64, stripeRegion string, items ...*pb.PackItem) *pb.Stripe {
	stripe, err := f.ReserveRecords(session, projectPurpose, stripeRegion, items...)
	require.NoError(f.t, err)
	return stripe
}

// commitRecords returns the refused items.
func (f blobFixture) commitRecords(stripe *pb.Stripe, items ...*pb.PackItem) []uint32 {
	result := f.requireApplied(durabilitytest.NewCommitCommand(stripe, items))
	f.checkState()
	return result.RefusedIndexes
}

// saveBlobs saves each file as one record, in one stripe of a session that ends, and returns the stripe's ID.
func (f blobFixture) saveBlobs(stripeRegion string, files ...*pb.FileVersion) uint64 {
	var items []*pb.PackItem
	for _, file := range files {
		items = append(items, durabilitytest.NewBlobItem(file, 1000))
	}
	stripe := f.reserveRecords(f.Random.Uint64()|1, stripeRegion, items...)
	require.Empty(f.t, f.commitRecords(stripe, items...))
	require.NoError(f.t, f.EndSession(stripe.SessionId))
	return stripe.Id
}

// linkFiles returns the refused files.
func (f blobFixture) linkFiles(files ...*pb.FileVersion) []uint32 {
	request := &pb.LinkCopiesRequest{SessionId: f.Random.Uint64() | 1, Files: files, Purpose: projectPurpose}
	result := f.requireApplied(durability.NewLinkCommand(collectionID, wideRegion, request))
	require.NoError(f.t, f.EndSession(request.SessionId))
	f.checkState()
	return result.RefusedIndexes
}

func (f blobFixture) updateCopies(action pb.CopyAction, files ...*pb.FileVersion) {
	command := &pb.UpdateCopiesCommand{Action: action, Files: files, RetentionPeriodNs: 1}
	f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateCopies{UpdateCopies: command}})
}

func (f blobFixture) deleteCopies(files ...*pb.FileVersion) {
	f.updateCopies(pb.CopyAction_COPY_ACTION_RELEASE, files...)
	f.updateCopies(pb.CopyAction_COPY_ACTION_DELETE, files...)
	f.checkState()
}

func (f blobFixture) listStripeIDs(file *pb.FileVersion) []uint64 {
	stripeIDs, err := durability.ListCopyStripeIDs(f.state, f.getCopy(file))
	require.NoError(f.t, err)
	return stripeIDs
}

func TestBlobIsSharedAndIsDeletedWithItsLastCopy(t *testing.T) {
	f := newBlobFixture(t)
	original, neighbour := newFile("a", 10), newFile("b", 10)
	duplicate, linked, concurrent := renameFile(original, "c"), renameFile(original, "d"), renameFile(original, "e")
	stripeID := f.saveBlobs(wideRegion, original, neighbour, duplicate)
	require.Equal(t, []uint32{1}, f.linkFiles(linked, newFile("unsaved", 10)))
	require.Nil(t, f.getStripe(f.saveBlobs(wideRegion, concurrent)), "the second writer's record is not needed")
	require.EqualValues(t, 2, f.getStripe(stripeID).ReferenceCount)

	f.deleteCopies(neighbour)
	for _, file := range []*pb.FileVersion{original, duplicate, linked, concurrent} {
		require.Equal(t, []uint64{stripeID}, f.listStripeIDs(file))
		require.NotNil(t, f.getStripe(stripeID))
		f.deleteCopies(file)
	}
	require.Nil(t, f.getStripe(stripeID))
	require.Equal(t, []uint32{0}, f.linkFiles(linked))
}
