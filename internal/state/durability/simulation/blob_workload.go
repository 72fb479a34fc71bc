package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// blobStepDuration lets contentstate.ResumptionPeriod pass many times in one run.
const blobStepDuration = 2 * time.Hour

// blobWorkload protects, prunes, sweeps, compacts and reads the snapshots of one collection of blobs.
type blobWorkload struct {
	*Workload
	source      blobTree
	treeByStage map[uint64]blobTree
	// segments is the content of all payloads.
	segments   map[blob.Address]*segment
	protectors []*protector
	compactors []*compactor
	// sweeper sends sweepCommands in order. They are the rest of a sweep that has begun.
	sweeper       writer
	sweepCommands []*pb.SnapshotCommand
	read          *snapshotRead
}

// snapshotRead is a read of a file whose stripes have been resolved.
type snapshotRead struct {
	snapshot  *pb.Snapshot
	path      string
	stripeIDs []uint64
}

// NewBlobWorkload is NewWorkload with a collection of snapshots and blobs. log must have federation version 2.
func NewBlobWorkload(log Log, random *rand.Rand) *Workload {
	w := NewWorkload(log, random)
	w.stepDuration, w.registry.RepairGracePeriodNs = blobStepDuration, int64(graceStepCount*blobStepDuration)
	w.blobs = &blobWorkload{
		Workload: w, source: blobTree{}, treeByStage: map[uint64]blobTree{}, segments: map[blob.Address]*segment{},
		protectors: []*protector{{}, {}}, compactors: []*compactor{{}, {}},
	}
	return w
}

func (b *blobWorkload) stepActors() {
	for _, p := range b.protectors {
		if b.hasFaults {
			b.stepProtector(p)
		}
	}
	for _, c := range b.compactors {
		b.stepCompactor(c)
	}
	if b.random.IntN(15) == 0 {
		b.deleteReplacedStripes()
	}
	b.stepSweeper()
	b.stepReader()
	if b.random.IntN(30) == 0 {
		prune := &pb.PruneSnapshotsCommand{
			Rules: &pb.PruneRules{KeepLastCount: 1 + b.random.Uint32N(2)}, RetentionPeriodNs: 1 + b.random.Int64N(int64(24*time.Hour)),
		}
		b.callSnapshots(&writer{}, &pb.SnapshotCommand{Command: &pb.SnapshotCommand_PruneSnapshots{PruneSnapshots: prune}},
			func(result *pb.SnapshotResult) { b.Counts["blob: snapshot pruned"] += len(result.Snapshots) })
	}
}

// stepSweeper plans a whole sweep when it begins, so its later commands are outdated when they are applied.
func (b *blobWorkload) stepSweeper() {
	switch {
	case b.stepCount < b.sweeper.waitUntilStep:
	case len(b.sweepCommands) > 0:
		b.callSnapshots(&b.sweeper, b.sweepCommands[0], func(*pb.SnapshotResult) { b.sweepCommands = b.sweepCommands[1:] })
	case requireValue(contentstate.FindDueSweep(b.log.GetStaleView(), b.getTimeNanos(), nil)) != 0:
		b.callSnapshots(&b.sweeper, &pb.SnapshotCommand{Command: &pb.SnapshotCommand_BeginSweep{BeginSweep: &pb.Empty{}}}, b.planSweep)
	}
}

func (b *blobWorkload) planSweep(begun *pb.SnapshotResult) {
	view, paths := b.log.GetCurrentView(), &pb.SweepPathsCommand{}
	sweeper := requireValue(contentstate.NewSweeper(view, blobCollectionID, begun.TimeNs))
	for _, path := range blobPaths {
		if requireValue(sweeper.NeedsSweep([]byte(path))) {
			paths.Paths = append(paths.Paths, []byte(path))
		}
	}
	b.sweepCommands = []*pb.SnapshotCommand{{Command: &pb.SnapshotCommand_SweepPaths{SweepPaths: paths}}}
	for start, isDone := []byte(nil), false; !isDone; isDone = start == nil {
		batch, next, err := sweeper.PlanBlobSweep(start)
		start = requireValue(next, err)
		b.Counts["blob: parts expired"] += len(batch.PartHashes)
		b.sweepCommands = append(b.sweepCommands, &pb.SnapshotCommand{Command: &pb.SnapshotCommand_SweepBlobs{SweepBlobs: batch}})
	}
	finish := &pb.FinishSweepCommand{
		BeginIndex: view.LogIndex, BeginTimeNs: begun.TimeNs, AbortedStageIds: sweeper.State.AbortedStageIds, NextDueNs: sweeper.NextDueNanos,
	}
	b.sweepCommands = append(b.sweepCommands, &pb.SnapshotCommand{Command: &pb.SnapshotCommand_FinishSweep{FinishSweep: finish}})
}

// stepReader resolves a file of a snapshot at any replica, and then reads its stripes slowly. If one is gone,
// it resolves the file again, which must succeed unless the snapshot is gone too.
func (b *blobWorkload) stepReader() {
	view, read := b.log.GetCurrentView(), b.read
	switch {
	case read == nil:
		view = b.log.GetStaleView()
		if snapshots := requireValue(contentstate.ListSnapshots(view, blobCollectionID)); len(snapshots) > 0 {
			b.read = &snapshotRead{snapshot: snapshots[b.random.IntN(len(snapshots))], path: blobPaths[b.random.IntN(len(blobPaths))]}
			b.resolveRead(view)
		}
	case len(read.stripeIDs) == 0:
		b.Counts["blob: file read"]++
		b.read = nil
	case isCommitted(view, read.stripeIDs[0]):
		read.stripeIDs = read.stripeIDs[b.random.IntN(2):]
	case requireValue(contentstate.GetSnapshot(view, blobCollectionID, read.snapshot.Id)) == nil:
		b.read = nil
	default:
		b.Counts["blob: read resolved again"]++
		b.resolveRead(view)
	}
}

func (b *blobWorkload) resolveRead(view kv.Reader) {
	expected, exists := b.treeByStage[b.read.snapshot.StageId][b.read.path]
	var err error
	if !exists {
		b.read = nil
	} else if b.read.stripeIDs, err = b.resolveFile(view, b.read.path, expected); err != nil {
		b.reportViolation("read of snapshot %d: %w", b.read.snapshot.Id, err)
	}
}

// checkSnapshots returns an error unless each snapshot, also a pruned one that is recoverable, can be read.
func (b *blobWorkload) checkSnapshots(view kv.Reader) error {
	for _, snapshot := range requireValue(contentstate.ListSnapshots(view, blobCollectionID)) {
		for _, path := range blobPaths {
			if expected, exists := b.treeByStage[snapshot.StageId][path]; exists {
				if _, err := b.resolveFile(view, path, expected); err != nil {
					return fmt.Errorf("snapshot %d: %w", snapshot.Id, err)
				}
			}
		}
	}
	return nil
}

// checkNothingLeft returns an error until the collection has only its last snapshot, and what that uses.
func (b *blobWorkload) checkNothingLeft(view kv.Reader) error {
	snapshots := requireValue(contentstate.ListSnapshots(view, blobCollectionID))
	if len(snapshots) > 1 {
		return fmt.Errorf("%d snapshots are left behind", len(snapshots))
	}
	var tree blobTree
	if len(snapshots) == 1 {
		tree = b.treeByStage[snapshots[0].StageId]
	}
	isUsed, copyCount := map[uint64]bool{}, 0
	for path, expected := range tree {
		stripeIDs, err := b.resolveFile(view, path, expected)
		if err != nil {
			return err
		}
		for _, stripeID := range stripeIDs {
			isUsed[stripeID] = true
		}
	}
	_ = contentstate.ScanBlobs(view, func(header *contentstate.Blob) error {
		copyCount += int(header.CopyCount)
		return nil
	})
	if copyCount != len(tree) {
		return fmt.Errorf("copies are left behind: the blobs have %d, and the snapshot has %d files", copyCount, len(tree))
	}
	sweeper := requireValue(contentstate.NewSweeper(view, blobCollectionID, b.getTimeNanos()))
	if batch, _, err := sweeper.PlanBlobSweep(nil); err != nil || len(batch.Traces) > 0 {
		return errors.Join(err, errors.New("traces of stripes that are gone are left behind"))
	}
	return stripestate.ScanStripes(view, 0, func(stripe *pb.Stripe) error {
		if stripe.CollectionId == blobCollectionID && !isUsed[stripe.Id] {
			return fmt.Errorf("stripe %d is left behind", stripe.Id)
		}
		return nil
	})
}
