package durabilitytest

import (
	"fmt"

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
	if err := d.SaveSnapshot(0, false, file); err != nil {
		return err
	}
	if err := d.SaveSnapshot(1, true, file); err != nil {
		return err
	}
	return d.pruneAllButLast(file.CollectionId)
}

// SavePrunedSnapshots saves each of changes, whose paths ascend, in a snapshot, and prunes all but the last with a retention of 1 ns.
func (d *Driver) SavePrunedSnapshots(changes ...[]*pb.FileVersion) error {
	for i, files := range changes {
		if err := d.SaveSnapshot(i, false, files...); err != nil {
			return err
		}
	}
	return d.pruneAllButLast(changes[0][0].CollectionId)
}

// SaveSnapshot commits a snapshot that adds files, or deletes their paths.
func (d *Driver) SaveSnapshot(number int, isDeletion bool, files ...*pb.FileVersion) error {
	var batch contentstate.EntryBatch
	var items []*pb.PackItem
	for _, file := range files {
		if isDeletion {
			batch.AddEntry(file.Path, nil)
		} else {
			batch.AddEntry(file.Path, contentstate.AppendTreeEntry(nil, index.AppendVersion(nil, file), false))
			items = append(items, NewBlobItem(file, 0))
		}
	}
	if !isDeletion {
		stripe, err := d.ReserveRecords(1, pb.SessionPurpose_SESSION_PURPOSE_SNAPSHOT, "", items...)
		if err == nil {
			_, err = d.Execute(NewCommitCommand(stripe, items))
		}
		if err != nil {
			return err
		}
	}
	opening := &pb.SnapshotCommand_OpenStage{OpenStage: &pb.OpenStageRequest{RequestId: fmt.Append(nil, number)}}
	result, err := d.ChangeSnapshots(files[0].CollectionId, &pb.SnapshotCommand{Command: opening})
	if err != nil {
		return err
	}
	entries := &pb.StageEntriesCommand{StageId: result.Opened.StageId, PackedEntries: batch.Packed}
	_, err = d.ChangeSnapshots(files[0].CollectionId,
		&pb.SnapshotCommand{Command: &pb.SnapshotCommand_StageEntries{StageEntries: entries}},
		&pb.SnapshotCommand{Command: &pb.SnapshotCommand_CommitStage{CommitStage: entries.StageId}})
	return err
}

func (d *Driver) pruneAllButLast(collectionID uint64) error {
	prune := &pb.PruneSnapshotsCommand{Rules: &pb.PruneRules{KeepLastCount: 1}, RetentionPeriodNs: 1}
	_, err := d.ChangeSnapshots(collectionID, &pb.SnapshotCommand{Command: &pb.SnapshotCommand_PruneSnapshots{PruneSnapshots: prune}})
	return err
}

// SweepFile begins a sweep, and applies it to the path of file.
func (d *Driver) SweepFile(file *pb.FileVersion) error {
	_, err := d.ChangeSnapshots(file.CollectionId,
		&pb.SnapshotCommand{Command: &pb.SnapshotCommand_BeginSweep{BeginSweep: &pb.Empty{}}},
		&pb.SnapshotCommand{Command: &pb.SnapshotCommand_SweepPaths{SweepPaths: &pb.SweepPathsCommand{Paths: [][]byte{file.Path}}}})
	return err
}
