package durabilitytest

import (
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/index"
)

// ChangeSnapshots executes commands for one collection, and returns the result of the last.
func (d *Driver) ChangeSnapshots(collectionID uint64, commands ...*pb.SnapshotCommand) (last *pb.SnapshotResult, _ error) {
	for _, command := range commands {
		command.CollectionId = collectionID
		result, err := d.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_Snapshot{Snapshot: command}})
		if err != nil {
			return nil, err
		}
		last = result.Snapshot
	}
	return last, nil
}

// SavePrunedFile saves file in one snapshot, deletes it in the next, and prunes the first with a retention of 1 ns.
func (d *Driver) SavePrunedFile(file *pb.FileVersion) error {
	item := NewBlobItem(file, 0)
	stripe, err := d.ReserveRecords(1, pb.SessionPurpose_SESSION_PURPOSE_SNAPSHOT, "", item)
	if err != nil {
		return err
	}
	if _, err := d.Execute(NewCommitCommand(stripe, []*pb.PackItem{item})); err != nil {
		return err
	}
	for i, entry := range []contentstate.TreeEntry{contentstate.AppendTreeEntry(nil, index.AppendVersion(nil, file), false), nil} {
		opening := &pb.SnapshotCommand_OpenStage{OpenStage: &pb.OpenStageRequest{RequestId: []byte{byte(i)}}}
		result, err := d.ChangeSnapshots(file.CollectionId, &pb.SnapshotCommand{Command: opening})
		if err != nil {
			return err
		}
		var batch contentstate.EntryBatch
		batch.AddEntry(file.Path, entry)
		entries := &pb.StageEntriesCommand{StageId: result.Opened.StageId, PackedEntries: batch.Packed}
		_, err = d.ChangeSnapshots(file.CollectionId,
			&pb.SnapshotCommand{Command: &pb.SnapshotCommand_StageEntries{StageEntries: entries}},
			&pb.SnapshotCommand{Command: &pb.SnapshotCommand_CommitStage{CommitStage: entries.StageId}})
		if err != nil {
			return err
		}
	}
	prune := &pb.PruneSnapshotsCommand{Rules: &pb.PruneRules{KeepLastCount: 1}, RetentionPeriodNs: 1}
	_, err = d.ChangeSnapshots(file.CollectionId, &pb.SnapshotCommand{Command: &pb.SnapshotCommand_PruneSnapshots{PruneSnapshots: prune}})
	return err
}

// SweepFile begins a sweep, and applies it to the path of file.
func (d *Driver) SweepFile(file *pb.FileVersion) error {
	_, err := d.ChangeSnapshots(file.CollectionId,
		&pb.SnapshotCommand{Command: &pb.SnapshotCommand_BeginSweep{BeginSweep: &pb.Empty{}}},
		&pb.SnapshotCommand{Command: &pb.SnapshotCommand_SweepPaths{SweepPaths: &pb.SweepPathsCommand{Paths: [][]byte{file.Path}}}})
	return err
}
