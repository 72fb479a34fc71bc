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
		commitEntry(apply, file.Path, contentstate.AppendTreeEntry(nil, index.AppendVersion(nil, file), false))
	}
	prune := &pb.PruneSnapshotsCommand{Rules: &pb.PruneRules{KeepLastCount: 1}, RetentionPeriodNs: 1}
	require.Len(t, apply(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_PruneSnapshots{PruneSnapshots: prune}}).Snapshots, 2)
	begun := apply(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_BeginSweep{BeginSweep: &pb.Empty{}}})
	finish := &pb.FinishSweepCommand{BeginIndex: r.state.GetIndex(), BeginTimeNs: begun.TimeNs}
	apply(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_SweepPaths{SweepPaths: &pb.SweepPathsCommand{Paths: [][]byte{file.Path}}}})
	apply(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_FinishSweep{FinishSweep: finish}})
	apply(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_SweepBlobs{SweepBlobs: recordBlobs(t, driver)}})
	recordOmittedHashes(t, driver, apply)
	recordUnstableFiles(t, driver, apply)
	return log
}

// commitEntry returns a new snapshot with entry, whose content must have a copy.
func commitEntry(applyCommand func(*pb.SnapshotCommand) *pb.SnapshotResult, path []byte, entry contentstate.TreeEntry) *pb.Snapshot {
	opening := &pb.OpenStageRequest{RequestId: []byte("entry")}
	stageID := applyCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_OpenStage{OpenStage: opening}}).Opened.StageId
	var batch contentstate.EntryBatch
	batch.AddEntry(path, entry)
	entries := &pb.StageEntriesCommand{StageId: stageID, PackedEntries: batch.Packed}
	applyCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_StageEntries{StageEntries: entries}})
	return applyCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_CommitStage{CommitStage: stageID}}).Snapshots[0]
}

// recordUnstableFiles saves and links unstable copies without a stage. One then gets an unstable entry, whose prune keeps the
// snapshot that it names, and a stable entry.
func recordUnstableFiles(t *testing.T, driver *durabilitytest.Driver, applyCommand func(*pb.SnapshotCommand) *pb.SnapshotResult) {
	const sessionID, purpose = 3, pb.SessionPurpose_SESSION_PURPOSE_SNAPSHOT
	newFile := func(path string, number byte) *pb.FileVersion {
		return &pb.FileVersion{CollectionId: 1, Path: []byte(path), Hash: bytes.Repeat([]byte{number}, 32), Size: 1}
	}
	isUnstable := func(file *pb.FileVersion) bool {
		durableCopy, err := contentstate.GetCopy(driver.Reader, 1, file.Path, file.Hash)
		require.NoError(t, err)
		return durableCopy.IsUnstable
	}
	stable, unstable, linked := newFile("status", 10), newFile("status", 11), newFile("status-link", 11)
	for _, file := range []*pb.FileVersion{stable, unstable} {
		items := []*pb.PackItem{durabilitytest.NewBlobItem(file, 0)}
		stripe, err := driver.ReserveRecords(sessionID, purpose, "", items...)
		require.NoError(t, err)
		command := durabilitytest.NewCommitCommand(stripe, items)
		if file == unstable {
			command.GetCommitStripe().UnstablePaths = [][]byte{file.Path}
		}
		_, err = driver.Execute(command)
		require.NoError(t, err)
	}
	link := &pb.LinkCopiesRequest{SessionId: sessionID, Files: []*pb.FileVersion{linked}, Purpose: purpose, UnstablePaths: [][]byte{linked.Path}}
	_, err := driver.Execute(contentstate.NewLinkCommand(1, durabilitytest.Region, link))
	require.NoError(t, err)
	require.Equal(t, []bool{false, true, true}, []bool{isUnstable(stable), isUnstable(unstable), isUnstable(linked)})
	link = &pb.LinkCopiesRequest{
		SessionId: sessionID + 1, Files: []*pb.FileVersion{newFile("status-alias", 11)}, Purpose: pb.SessionPurpose_SESSION_PURPOSE_PROJECT,
	}
	result, err := driver.Execute(contentstate.NewLinkCommand(1, durabilitytest.Region, link))
	require.NoError(t, err)
	require.Equal(t, []uint32{0}, result.RefusedIndexes)

	stableID := commitEntry(applyCommand, stable.Path, contentstate.AppendTreeEntry(nil, index.AppendVersion(nil, stable), false)).Id
	snapshot := commitEntry(applyCommand, unstable.Path, contentstate.NewUnstableEntry(index.AppendVersion(nil, unstable), stableID))
	require.Equal(t, map[uint64]int64{stableID: 1}, snapshot.Counts.UnstableCounts)
	prune := &pb.PruneSnapshotsCommand{Rules: &pb.PruneRules{KeepLastCount: 1}, RetentionPeriodNs: 1}
	applyCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_PruneSnapshots{PruneSnapshots: prune}})
	commitEntry(applyCommand, unstable.Path, contentstate.AppendTreeEntry(nil, index.AppendVersion(nil, unstable), false))
	require.False(t, isUnstable(unstable))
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
