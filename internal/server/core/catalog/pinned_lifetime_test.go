package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// The core that deletes a tag may be unable to end its holds. Until another does, the copy is indeed not due.
func TestLookupShowsADeletionTimeExactlyOnceTheHoldsOfADeletedTagHaveEnded(t *testing.T) {
	f := newHoldFixture(t, newMachines())
	file := newFile(f.collectionID, "file", 1)
	f.pinFiles(file)
	require.NoError(t, f.stripes.SavePrunedFile(file))
	getDeletionTime := func() int64 {
		entry, err := f.connectClients(alice).Stat(f.ctx, &pb.StatRequest{Name: "data", Path: file.Path})
		require.NoError(t, err)
		return entry.Entry.DeleteAfterNs
	}
	require.Zero(t, getDeletionTime(), "the project pins it")
	f.createTag("v1")
	f.pinFiles(newFile(f.collectionID, "file", 2))
	f.publishFiles(file)

	deletion := &pb.SharingCommand{Command: &pb.SharingCommand_DeleteTag{DeleteTag: "v1"}}
	_, _, err := f.server.proposeSharing(f.ctx, nil, (&request{caller: alice}).newCommand("study", deletion))
	require.NoError(t, err)
	require.NoError(t, f.stripes.SweepFile(file))
	require.Zero(t, getDeletionTime())
	require.Zero(t, f.updateCopy(pb.CopyAction_COPY_ACTION_DELETE, file).DeleteAfterNs)

	f.runHoldPass()
	require.NotZero(t, getDeletionTime())
}
