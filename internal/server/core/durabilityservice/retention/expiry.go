package retention

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

const (
	// retentionInterval separates the searches for released copies whose time has come.
	retentionInterval = 5 * time.Second
	// maxDeletedStripeCount ends a batch of deletions, each of whose stripes queues up to 90 fragments.
	maxDeletedStripeCount = 256
	// maxTraceCount ends a batch too: the copy of a blob leaves a trace for each stripe, shared or not.
	maxTraceCount = 8 * contentstate.MaxCopyBatchSize
	// maxDeletionBatchCount batches are listed from one view, and take about a second.
	maxDeletionBatchCount = 32
	// maxPendingDeletionCount batches are under way: the two that the replica admits, and two that are being checked.
	maxPendingDeletionCount = 4
)

// runRetention deletes released copies while this core leads the durability group.
func (s *Service) runRetention(ctx context.Context) {
	for range timing.Repeat(ctx, retentionInterval, timing.FixedDelay) {
		s.getDeletionTimes() // A core that does not lead must observe the clocks too.
		for hasMore := true; hasMore && s.replica.IsLeader(raftgroup.Durability); {
			var err error
			if hasMore, err = s.deleteExpiredCopies(ctx); err != nil && ctx.Err() == nil {
				s.logger.Warn("deleting released copies failed", "error", err)
			}
		}
	}
}

// deleteExpiredCopies handles up to maxDeletionBatchCount batches, and reports whether it made progress. The replica's
// admission window limits their rate.
func (s *Service) deleteExpiredCopies(ctx context.Context) (bool, error) {
	var batches errgroup.Group
	batches.SetLimit(maxPendingDeletionCount)
	var hasProgress, hasFailed atomic.Bool
	batchCount := 0
	view := s.replica.OpenView(raftgroup.Durability)
	_, dueNanos := s.getDeletionTimes()
	listErr := scanReleasedBatches(view, 0, dueNanos, func(files []*pb.FileVersion) error {
		batches.Go(func() error {
			hasDeleted, err := s.deleteCopies(ctx, &pb.UpdateCopiesCommand{Files: files})
			if hasDeleted {
				hasProgress.Store(true)
			} else {
				hasFailed.Store(true)
			}
			return err
		})
		if batchCount++; batchCount == maxDeletionBatchCount || hasFailed.Load() {
			return kv.ErrStopScan
		}
		return nil
	})
	view.Close()
	err := cmp.Or(batches.Wait(), listErr)
	return err == nil && hasProgress.Load(), err
}

// deleteCopies sets the action of command, and reports whether it made progress. A version that a project has frozen
// since its release is restored instead.
func (s *Service) deleteCopies(ctx context.Context, command *pb.UpdateCopiesCommand) (bool, error) {
	files := command.Files
	if len(files) == 0 {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, local.PassTimeout)
	defer cancel()
	if err := s.replica.WaitLinearizable(ctx, raftgroup.Access); err != nil {
		return false, err
	}
	if hasPinned, err := s.checkSweptCopies(ctx, command); hasPinned || err != nil {
		return err == nil, err
	}
	projectByFile, err := s.findFrozenFiles(ctx, files)
	if err != nil {
		return false, err
	}
	command.Action = pb.CopyAction_COPY_ACTION_DELETE
	if len(projectByFile) > 0 {
		command.Action = pb.CopyAction_COPY_ACTION_RESTORE
		command.Files = slices.DeleteFunc(files, func(file *pb.FileVersion) bool { return projectByFile[file] == "" })
	}
	result, logIndex, err := s.replica.ProposeCopyUpdate(ctx, command)
	if err == nil {
		err = s.replica.WaitApplied(ctx, raftgroup.Durability, logIndex)
	}
	return err == nil && (len(projectByFile)+len(result.HoldingProjects) > 0 || result.AcceptedCount > 0), err
}

// listReleasedCopies returns the first batch of scanReleasedBatches, or nil.
func listReleasedCopies(reader kv.Reader, startNanos, endNanos int64) (files []*pb.FileVersion, _ error) {
	err := scanReleasedBatches(reader, startNanos, endNanos, func(batch []*pb.FileVersion) error {
		files = batch
		return kv.ErrStopScan
	})
	return files, err
}

// scanReleasedBatches calls visit with batches of the copies whose deletion times are in [startNanos, endNanos). Each
// has copies of one collection. visit may keep them, and may return kv.ErrStopScan.
func scanReleasedBatches(reader kv.Reader, startNanos, endNanos int64, visit func([]*pb.FileVersion) error) error {
	var files []*pb.FileVersion
	pathBytes := 0
	flushFiles := func() (err error) {
		for len(files) > 0 && err == nil {
			var count int
			if count, err = countDeletableCopies(reader, files); err == nil {
				err, files = visit(files[:count:count]), files[count:]
			}
		}
		files, pathBytes = nil, 0
		return err
	}
	err := contentstate.ScanReleasedCopies(reader, startNanos, endNanos, func(file *pb.FileVersion) error {
		if len(files) == local.MaxDeletedCopyCount || isBatchFull(len(files), pathBytes) || len(files) > 0 && file.CollectionId != files[0].CollectionId {
			if err := flushFiles(); err != nil {
				return err
			}
		}
		files, pathBytes = append(files, file), pathBytes+len(file.Path)
		return nil
	})
	if err == nil {
		err = flushFiles()
	}
	if errors.Is(err, kv.ErrStopScan) {
		return nil
	}
	return err
}

// countDeletableCopies returns how many of the first of files, which belong to one collection, one entry may delete.
func countDeletableCopies(reader kv.Reader, files []*pb.FileVersion) (count int, err error) {
	if files, err = contentstate.LimitBatchByHolds(reader, files); err != nil {
		return 0, err
	}
	tree, err := contentstate.NewTreeReader(reader, files[0].CollectionId)
	if err != nil {
		return 0, err
	}
	blobs := contentstate.NewBlobCursor(reader)
	defer blobs.Close()
	err = blobs.LoadFileBlobs(files[0].CollectionId, files)
	stripeIDs, traceCount := map[uint64]bool{}, 0
	for ; err == nil && count < len(files) && len(stripeIDs) < maxDeletedStripeCount && traceCount < maxTraceCount; count++ {
		var durableCopy *pb.DurableCopy
		var copyStripeIDs []uint64
		if durableCopy, err = tree.FindCopy(files[count]); err == nil {
			copyStripeIDs, err = blobs.ListCopyStripeIDs(durableCopy)
		}
		for _, stripeID := range copyStripeIDs {
			stripeIDs[stripeID] = true
		}
		traceCount += len(copyStripeIDs)
	}
	return count, errors.Join(err, tree.Close())
}
