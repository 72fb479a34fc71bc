package retention

import (
	"context"
	"slices"
	"time"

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
)

// runRetention deletes released copies while this core leads the durability group.
func (s *Service) runRetention(ctx context.Context) {
	for range timing.Repeat(ctx, retentionInterval, timing.FixedDelay) {
		for hasMore := true; hasMore && s.replica.IsLeader(raftgroup.Durability); {
			var err error
			if hasMore, err = s.deleteExpiredCopies(ctx); err != nil && ctx.Err() == nil {
				s.logger.Warn("deleting released copies failed", "error", err)
			}
		}
	}
}

// deleteExpiredCopies handles one batch, and reports whether it made progress.
func (s *Service) deleteExpiredCopies(ctx context.Context) (bool, error) {
	files, err := listExpiredCopies(s.replica.GetReader(raftgroup.Durability), s.replica.GetUnixNanos())
	if err != nil {
		return false, err
	}
	return s.deleteCopies(ctx, &pb.UpdateCopiesCommand{Files: files})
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
	result, logIndex, err := s.replica.ProposeCommand(ctx, local.NewUpdateCopiesCommand(command))
	if err == nil {
		err = s.replica.WaitApplied(ctx, raftgroup.Durability, logIndex)
	}
	return err == nil && (len(projectByFile)+len(result.HoldingProjects) > 0 || result.AcceptedCount > 0), err
}

// listExpiredCopies returns one batch of the copies that are due, all of one collection.
func listExpiredCopies(reader kv.Reader, nowNanos int64) ([]*pb.FileVersion, error) {
	return listReleasedCopies(reader, 0, nowNanos)
}

// listReleasedCopies is listExpiredCopies for the deletion times in [startNanos, endNanos).
func listReleasedCopies(reader kv.Reader, startNanos, endNanos int64) (files []*pb.FileVersion, err error) {
	stripeIDs, traceCount, pathBytes := map[uint64]bool{}, 0, 0
	err = contentstate.ScanReleasedCopies(reader, startNanos, endNanos, func(file *pb.FileVersion) error {
		isFull := isBatchFull(len(files), pathBytes) || len(stripeIDs) >= maxDeletedStripeCount ||
			traceCount >= maxTraceCount
		if isFull || len(files) > 0 && file.CollectionId != files[0].CollectionId {
			return kv.ErrStopScan
		}
		durableCopy, err := contentstate.GetCopy(reader, file.CollectionId, file.Path, file.Hash)
		if err != nil {
			return err
		}
		copyStripeIDs, err := contentstate.ListCopyStripeIDs(reader, durableCopy)
		for _, stripeID := range copyStripeIDs {
			stripeIDs[stripeID] = true
		}
		files, traceCount = append(files, file), traceCount+len(copyStripeIDs)
		pathBytes += len(file.Path)
		return err
	})
	return files, err
}
