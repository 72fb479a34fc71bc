package snapshots

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/index"
)

func TestStageWhoseUploadHasLostASiteIsSavedAgain(t *testing.T) {
	f := newFixture(t)
	driver := durabilitytest.NewDriver(f.replica.GetReader(raftgroup.Durability), func(command []byte) ([]byte, error) {
		result, err := f.replica.Propose(t.Context(), consensus.Proposal{Group: raftgroup.Durability, Command: command})
		return result.Value, errors.Join(err, f.replica.WaitApplied(t.Context(), raftgroup.Durability, result.Index))
	})
	file := &pb.FileVersion{CollectionId: f.CollectionID, Path: []byte("a"), Hash: make([]byte, content.HashSize), Size: 7}
	request := &pb.CommitSnapshotRequest{CollectionId: f.CollectionID}
	stageAndUpload := func(sessionID uint64) *pb.Stripe {
		opening := &pb.SnapshotCommand_OpenStage{OpenStage: &pb.OpenStageRequest{RequestId: fmt.Append(nil, sessionID)}}
		_, stageID, err := f.replica.ProposeSnapshotCommand(t.Context(),
			&pb.SnapshotCommand{CollectionId: f.CollectionID, Command: opening})
		require.NoError(t, err)
		request.StageId = stageID
		var batch contentstate.EntryBatch
		batch.AddEntry(file.Path, contentstate.AppendTreeEntry(nil, index.AppendVersion(nil, file), false))
		staged, _, err := f.proposeEntries(t.Context(), &pb.Collection{Id: f.CollectionID}, stageID, batch.Packed)
		require.NoError(t, err)
		require.Len(t, staged.PendingIndexes, 1)
		item := durabilitytest.NewBlobItem(file, 1000)
		stripe, err := driver.ReserveRecords(sessionID, pb.SessionPurpose_SESSION_PURPOSE_SNAPSHOT, "valley", item)
		require.NoError(t, err)
		_, err = driver.Execute(durabilitytest.NewCommitCommand(stripe, []*pb.PackItem{item}))
		require.NoError(t, err)
		return stripe
	}
	countDegraded := func() *pb.TreeCounts {
		degraded, err := f.countDegradedClaims(request, func(*pb.CommitSnapshotProgress) error { return nil })
		require.NoError(t, err)
		return degraded
	}
	group := stageAndUpload(1).Groups[0]
	require.Nil(t, countDegraded())

	report := f.NewReport(group.Site)
	report.Disks[group.Fragments[0].DiskId-1].Failed = true
	f.UpdateStore(group.Site, report)
	require.EqualValues(t, 1, countDegraded().GetFileCount())
	require.EqualValues(t, 7, countDegraded().GetTotalBytes())

	stageAndUpload(2)
	require.Nil(t, countDegraded())
}
