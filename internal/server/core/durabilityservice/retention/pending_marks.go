package retention

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

// Only the clearing of a mark starts the retention period that follows the last pin of a copy. So a pinned copy is
// marked as soon as its other references have an end, and not only by the sweep at that end.

// pinScanPauseFactor times the duration of a collection's scan separates it from the next, which bounds its share of a CPU core.
const pinScanPauseFactor = 20

// pinScan identifies the state of one collection whose pinned copies have been marked.
type pinScan struct {
	scheduleIndex uint64
	pruneKey      string
	views         []sharing.View
	nextTime      time.Time
}

// runPendingMarks marks the pinned copies that await a sweep, while this core leads the durability group.
func (s *Service) runPendingMarks(ctx context.Context) {
	scans := map[uint64]pinScan{}
	for range timing.Repeat(ctx, retentionInterval, timing.FixedDelay) {
		if !s.replica.IsLeader(raftgroup.Durability) || s.replica.GetVersion(raftgroup.Durability) < version.V4 {
			continue
		}
		if err := s.markPendingCopies(ctx, scans); err != nil && ctx.Err() == nil {
			s.logger.Warn("marking the pruned copies that projects pin failed", "error", err)
		}
	}
}

// markPendingCopies skips the collections whose prunes and projects have not changed since scans, which it updates.
func (s *Service) markPendingCopies(ctx context.Context, scans map[uint64]pinScan) error {
	reader := s.replica.GetReader(raftgroup.Durability)
	scheduleIndexes, err := contentstate.ListScheduledSweeps(reader)
	if err != nil || len(scheduleIndexes) == 0 {
		return err
	}
	viewsByCollection, err := s.listProjectViews()
	errs := []error{err}
	maps.DeleteFunc(scans, func(collectionID uint64, _ pinScan) bool { return scheduleIndexes[collectionID] == 0 })
	for collectionID, scheduleIndex := range scheduleIndexes {
		last, current := scans[collectionID], pinScan{scheduleIndex: scheduleIndex, views: viewsByCollection[collectionID]}
		hasEqualViews, startTime := slices.Equal(last.views, current.views), time.Now()
		if len(current.views) == 0 || hasEqualViews && last.scheduleIndex == scheduleIndex || startTime.Before(last.nextTime) {
			continue
		}
		current.pruneKey, err = contentstate.GetPruneKey(reader, collectionID)
		if err == nil && current.pruneKey != "" && (!hasEqualViews || last.pruneKey != current.pruneKey) {
			var scanDuration time.Duration
			scanDuration, err = s.markPinnedCopies(ctx, collectionID)
			current.nextTime = startTime.Add(pinScanPauseFactor * scanDuration)
		}
		if errs = append(errs, err); err == nil {
			scans[collectionID] = current
		}
	}
	return errors.Join(errs...)
}

// markPinnedCopies marks the pinned copies that no unpruned snapshot has. scanDuration omits the waits for the log.
func (s *Service) markPinnedCopies(ctx context.Context, collectionID uint64) (scanDuration time.Duration, _ error) {
	var files []*pb.FileVersion
	err := s.scanPages(func(view kv.Reader, start []byte) ([]byte, bool, error) {
		defer func(startTime time.Time) { scanDuration += time.Since(startTime) }(time.Now())
		forecast, err := contentstate.NewPruneForecast(view, collectionID, nil)
		if err != nil {
			return nil, false, err
		}
		files = nil
		next, isDone, err := local.ScanTreePage(forecast.TreeReader, start, true, func(path []byte) (bool, error) {
			if len(files) >= local.MaxPagePathCount {
				return false, nil
			}
			copies, _, err := forecast.ListPrunedCopies(path)
			for _, pruned := range copies {
				if !pruned.IsMarked {
					files = append(files, pruned.File)
				}
			}
			return true, err
		})
		return next, isDone, errors.Join(err, forecast.Close(), ctx.Err())
	}, func() error {
		pinned, _, err := s.partitionByPin(ctx, files)
		if err != nil {
			return err
		}
		return s.markProjectItems(ctx, pinned, true)
	})
	return scanDuration, err
}
