package durability_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

func TestCommitRestoresOmittedHashesOnlyFromTheSameEntries(t *testing.T) {
	const fileCount, stagedCount = 100, 90
	f := newBlobFixture(t)
	var files []*pb.FileVersion
	var items []*pb.PackItem
	for i := range fileCount {
		file := newModelFile(fmt.Sprintf("file%03d", i), i+1)
		file.CollectionId = collectionID
		files, items = append(files, file), append(items, durabilitytest.NewBlobItem(file, 1000))
	}
	f.stageFiles(files[:stagedCount]...)
	stripe := f.reserveRecords(1, "", items...)
	command := durabilitytest.NewCommitCommand(stripe, items)
	shortened, err := contentstate.OmitStagedHashes(f.state, stripe, command.GetCommitStripe())
	require.NoError(t, err)
	for i, file := range files {
		require.Contains(t, string(command.GetCommitStripe().Items), string(file.Hash))
		if i < stagedCount {
			require.NotContains(t, string(shortened.Items), string(file.Hash))
		}
	}
	command.Command = &pb.DurabilityCommand_CommitStripe{CommitStripe: shortened}

	f.stageFiles(append([]*pb.FileVersion{renameFile(files[1], "file000")}, files[1:stagedCount]...)...)
	_, err = f.Execute(command)
	require.Equal(t, errcode.Conflict, errcode.Get(err), "another hash has been staged: %v", err)

	f.stageFiles(files...)
	f.requireApplied(command)
	f.checkState()
	var savedCount int
	require.NoError(t, stripestate.ScanPackItems(f.state, stripe.Id, func(item *pb.PackItem) error {
		require.Equal(t, files[savedCount].Hash, item.File.Hash)
		savedCount++
		return nil
	}))
	require.Equal(t, fileCount, savedCount)
}
