package format

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/index"
)

// createSnapshotLog records the expiry of a pruned snapshot, for which real processes would wait.
func createSnapshotLog(t *testing.T, state *pb.RaftAppliedState) *recordedLog {
	log := &recordedLog{Source: "snapshots", Group: raftgroup.Durability, InitialState: encodeMessage(state)}
	r := newReplica(t, log)
	driver := durabilitytest.NewDriver(r.machine, func(command []byte) ([]byte, error) {
		result := appendEntry(t, log, r, r.encodeNextEntry(probeCommand{Body: command, Delay: time.Second})).result
		return result.GetValue(), errcode.FromFailure(result.GetFailure())
	})
	apply := func(command *pb.SnapshotCommand) *pb.SnapshotResult {
		command.CollectionId = 1
		result, err := driver.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_Snapshot{Snapshot: command}})
		require.NoError(t, err)
		return result.Snapshot
	}
	require.NoError(t, driver.AddSites(6, 4))
	file := &pb.FileVersion{CollectionId: 1, Path: []byte("file"), Hash: make([]byte, 32), Size: 1}
	_, err := driver.SaveFiles(file)
	require.NoError(t, err)
	for file.Mode = range uint32(3) {
		opening := &pb.OpenStageRequest{RequestId: []byte{byte(file.Mode)}}
		stageID := apply(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_OpenStage{OpenStage: opening}}).Opened.StageId
		var batch contentstate.EntryBatch
		batch.AddEntry(file.Path, contentstate.AppendTreeEntry(nil, index.AppendVersion(nil, file), false))
		entries := &pb.StageEntriesCommand{StageId: stageID, PackedEntries: batch.Packed}
		apply(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_StageEntries{StageEntries: entries}})
		apply(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_CommitStage{CommitStage: stageID}})
	}
	prune := &pb.PruneSnapshotsCommand{Rules: &pb.PruneRules{KeepLastCount: 1}, RetentionPeriodNs: 1}
	require.Len(t, apply(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_PruneSnapshots{PruneSnapshots: prune}}).Snapshots, 2)
	begun := apply(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_BeginSweep{BeginSweep: &pb.Empty{}}})
	finish := &pb.FinishSweepCommand{BeginIndex: r.state.GetIndex(), BeginTimeNs: begun.TimeNs}
	apply(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_SweepPaths{SweepPaths: &pb.SweepPathsCommand{Paths: [][]byte{file.Path}}}})
	apply(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_FinishSweep{FinishSweep: finish}})
	apply(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_SweepBlobs{SweepBlobs: recordBlobs(t, driver)}})
	recordOmittedHashes(t, driver, apply)
	return log
}

// recordOmittedHashes commits a stripe whose items omit the hashes of staged entries.
func recordOmittedHashes(
	t *testing.T, driver *durabilitytest.Driver, applyCommand func(*pb.SnapshotCommand) *pb.SnapshotResult,
) {
	var batch contentstate.EntryBatch
	var items []*pb.PackItem
	for number := byte('A'); number <= 'z'; number++ {
		file := &pb.FileVersion{CollectionId: 1, Path: []byte{'s', number}, Hash: bytes.Repeat([]byte{number}, 32)}
		items = append(items, durabilitytest.NewBlobItem(file, 0))
	}
	for _, item := range items[:2] {
		batch.AddEntry(item.File.Path, contentstate.AppendTreeEntry(nil, index.AppendVersion(nil, item.File), false))
	}
	opening := &pb.SnapshotCommand_OpenStage{OpenStage: &pb.OpenStageRequest{RequestId: []byte("omitted")}}
	stageID := applyCommand(&pb.SnapshotCommand{Command: opening}).Opened.StageId
	entries := &pb.StageEntriesCommand{StageId: stageID, PackedEntries: batch.Packed}
	applyCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_StageEntries{StageEntries: entries}})
	stripe, err := driver.ReserveRecords(2, pb.SessionPurpose_SESSION_PURPOSE_SNAPSHOT, "", items...)
	require.NoError(t, err)
	command := durabilitytest.NewCommitCommand(stripe, items)
	shortened, err := contentstate.OmitStagedHashes(driver.Reader, stripe, command.GetCommitStripe())
	require.NoError(t, err)
	require.NotEmpty(t, shortened.ItemsDigest)
	command.Command = &pb.DurabilityCommand_CommitStripe{CommitStripe: shortened}
	_, err = driver.Execute(command)
	require.NoError(t, err)
}

// recordBlobs saves a blob from a part, a successor that reuses it, and a link. It returns the sweep of another
// part, which the region of the sweep does not contain.
func recordBlobs(t *testing.T, driver *durabilitytest.Driver) *pb.SweepBlobsCommand {
	const sessionID, purpose = 1, pb.SessionPurpose_SESSION_PURPOSE_PROJECT
	newItem := func(number byte) *pb.PackItem {
		file := &pb.FileVersion{CollectionId: 1, Path: []byte("blob"), Hash: bytes.Repeat([]byte{number}, 32), Size: 1 << 30}
		return durabilitytest.NewBlobItem(file, 100)
	}
	applyCommand := func(command *pb.DurabilityCommand) {
		result, err := driver.Execute(command)
		require.NoError(t, err)
		require.Empty(t, result.RefusedIndexes)
	}
	saveItems := func(items ...*pb.PackItem) {
		stripe, err := driver.ReserveRecords(sessionID, purpose, "", items...)
		require.NoError(t, err)
		applyCommand(durabilitytest.NewCommitCommand(stripe, items))
	}
	part, orphan, root, successor := newItem(1), newItem(2), newItem(1), newItem(3)
	part.Record.RootSize, orphan.Record.RootSize, root.Record.Parts = 0, 0, []*pb.Extent{part.Extent}
	saveItems(part, orphan)
	saveItems(root)
	successor.Record.BaseHash = root.File.Hash
	successor.Record.DroppedRanges = []*pb.BlobRange{{OriginStripeId: root.Extent.StripeId, Size: root.Record.Size}}
	saveItems(successor)
	successor.File.Path = []byte("link")
	link := &pb.LinkCopiesRequest{SessionId: sessionID, Files: []*pb.FileVersion{successor.File}, Purpose: purpose}
	applyCommand(contentstate.NewLinkCommand(1, durabilitytest.Region, link))
	require.NoError(t, driver.EndSession(sessionID))
	return &pb.SweepBlobsCommand{PartHashes: [][]byte{orphan.File.Hash}, Region: durabilitytest.NarrowRegion}
}
