package projects

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

// The core that deletes a tag may be unable to end its holds. Until another does, the copy is indeed not due.
func TestLookupShowsADeletionTimeExactlyOnceTheHoldsOfADeletedTagHaveEnded(t *testing.T) {
	f := newHoldFixture(t, catalogtest.NewMachines())
	file := catalogtest.NewFile(f.collectionID, "file", 1)
	f.pinFiles(file)
	require.NoError(t, f.Stripes.SavePrunedFile(file))
	getDeletionTime := func() int64 {
		entry, err := f.ConnectClients(catalogtest.Alice).Stat(f.Ctx, &pb.StatRequest{Name: "data", Path: file.Path})
		require.NoError(t, err)
		return entry.Entry.DeleteAfterNs
	}
	require.Zero(t, getDeletionTime(), "the project pins it")
	f.createTag("v1")
	f.pinFiles(catalogtest.NewFile(f.collectionID, "file", 2))
	f.PublishFiles(file)

	deletion := &pb.SharingCommand{Command: &pb.SharingCommand_DeleteTag{DeleteTag: "v1"}}
	_, _, err := f.Core.ProposeSharing(f.Ctx, nil, (&view.Request{Caller: catalogtest.Alice}).NewCommand("study", deletion))
	require.NoError(t, err)
	require.NoError(t, f.Stripes.SweepFile(file))
	require.Zero(t, getDeletionTime())
	require.Zero(t, f.updateCopy(pb.CopyAction_COPY_ACTION_DELETE, file).DeleteAfterNs)

	f.runHoldPass()
	require.NotZero(t, getDeletionTime())
}
