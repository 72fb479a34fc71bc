package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
)

const (
	// The pause between reconciliations grows with the number of stripes, and never depends on how long
	// the last one took.
	minReconciliationInterval       = time.Minute
	maxReconciliationInterval       = 30 * time.Minute
	reconciliationIntervalPerStripe = 5 * time.Millisecond
	// minConfirmationDelay follows the first pass that leaves a disk unconfirmed, and doubles with each further one.
	minConfirmationDelay = time.Second
	// reconciliationBatchSize stripes are checked on all disks in parallel.
	reconciliationBatchSize = 1024
)

// reconciliationSchedule records when the disks were last reconciled.
type reconciliationSchedule struct {
	mutex sync.Mutex
	// lastEnd is that of the last complete pass, and zero if there was none since the store started.
	lastEnd time.Time
	// overdueTime is when the next complete pass is overdue.
	overdueTime time.Time
}

// recordPass records a complete pass that ended at end, after which the next one is due in interval.
func (r *reconciliationSchedule) recordPass(end time.Time, interval time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastEnd, r.overdueTime = end, time.Now().Add(2*interval)
}

func (r *reconciliationSchedule) getLastEnd() time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.lastEnd
}

func (r *reconciliationSchedule) listWarnings(now time.Time) []*pb.Warning {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now.Before(r.overdueTime) {
		return nil
	}
	period := "since the store started"
	if !r.lastEnd.IsZero() {
		period = fmt.Sprint("for ", now.Sub(r.lastEnd).Round(time.Second))
	}
	return []*pb.Warning{{Kind: "reconciliation_overdue", Message: fmt.Sprintf(
		"the disks have not been reconciled with the manifests %s, so missing fragments may count as saved", period)}}
}

// runReconciliations reconciles the disks at start, whenever s.disks.attached receives a value, and periodically.
func (s *server) runReconciliations(ctx context.Context) {
	confirmationDelay := minConfirmationDelay
	for interval := time.Duration(0); s.waitUntilReady(ctx) == nil; {
		select {
		case <-s.disks.attached:
		case <-time.After(interval):
		case <-ctx.Done():
			return
		}
		select {
		case <-s.disks.attached: // this pass covers it
		default:
		}
		start := time.Now()
		stripeCount, err := s.reconcileDisks(ctx)
		// The pass has met every lasting problem again, and a brief one has been shown for long enough.
		s.disks.problems.removeBefore(start.Add(-minReconciliationInterval))
		interval = minReconciliationInterval
		if err == nil {
			interval = max(interval, time.Duration(stripeCount)*reconciliationIntervalPerStripe)
			interval = min(interval, maxReconciliationInterval)
			s.reconciliations.recordPass(time.Now(), interval)
		} else if ctx.Err() == nil {
			s.logger.Warn("the reconciliation is incomplete", "error", err)
		}
		if !s.adoption.needsAnotherPass.Swap(false) && len(s.disks.listConfirmationRequests()) == 0 {
			confirmationDelay = minConfirmationDelay
		} else if confirmationDelay < interval {
			interval, confirmationDelay = confirmationDelay, 2*confirmationDelay
		}
	}
}

// reconciliation is one pass over the working disks.
type reconciliation struct {
	*server
	// targets and caches are by disk ID.
	targets    map[uint64]*disk
	caches     map[uint64]*headerCache
	correcting errgroup.Group
	// skipError is the last reason why a file or a directory was not checked.
	skipError error
	// requests is the result of listConfirmationRequests at the start. faultyDisks has the IDs of the disks with
	// a fragment that was not checked, or is still not intact.
	requests    map[uint64]uint64
	faultyDisks sync.Map
	preserved   *preservedFiles
	// isCountIncomplete is set if preserved may lack a file.
	isCountIncomplete atomic.Bool
}

// reconcileDisks corrects the stripes with a file that is unreferenced, missing, incomplete, or not the one
// that the manifest names. It waits out a loss of the cores. An error means that something was not checked.
func (s *server) reconcileDisks(ctx context.Context) (stripeCount int, err error) {
	pass := &reconciliation{server: s, targets: s.disks.listWritable(), caches: map[uint64]*headerCache{}}
	pass.requests, pass.preserved = s.disks.listConfirmationRequests(), &preservedFiles{}
	pass.correcting.SetLimit(maxLocalRepairCount)
	for diskID, source := range pass.targets {
		cache, err := callDisk(ctx, s.disks, diskID, func() (*headerCache, error) {
			return loadHeaderCache(s.disks.files, source), nil
		})
		if err == nil {
			pass.caches[diskID] = cache
		}
	}
	for lastStripeID, isListed := uint64(0), false; !isListed && ctx.Err() == nil; {
		var batch []*inventoryEntry
		isListed = true
		for entry, err := range s.listInventory(ctx, lastStripeID, pass.recordInventorySkip) {
			if err != nil {
				isListed = false
				break
			}
			batch, lastStripeID, stripeCount = append(batch, entry), entry.stripeID, stripeCount+1
			if len(batch) == reconciliationBatchSize {
				pass.reconcileBatch(ctx, batch)
				batch = nil
			}
		}
		pass.reconcileBatch(ctx, batch)
		if !isListed {
			_ = timing.Sleep(ctx, maintenanceRetryDelay)
		}
	}
	_ = pass.correcting.Wait() // a correction that fails is retried
	if ctx.Err() != nil {
		return stripeCount, context.Cause(ctx)
	}
	pass.saveCaches(ctx)
	pass.confirmDisks()
	if !pass.isCountIncomplete.Load() {
		s.lastPreserved.Store(pass.preserved)
	}
	return stripeCount, pass.skipError
}

// recordInventorySkip takes the error of a directory, whose fragments are still checked by name, or of a manifest.
func (r *reconciliation) recordInventorySkip(err error) {
	r.recordSkip(err)
	if _, isFileError := errors.AsType[syscall.Errno](err); !isFileError {
		for diskID := range r.targets {
			r.faultyDisks.Store(diskID, true)
		}
	}
}

func (r *reconciliation) recordSkip(err error) {
	r.skipError = err
	if isResourceError(err) {
		r.disks.problems.addIfResourceError(err)
	} else {
		r.disks.problems.addProblem("reconciliation_incomplete",
			"a reconciliation skipped a directory or a stripe: "+errcode.FormatLine(err))
	}
}

func (r *reconciliation) reconcileBatch(ctx context.Context, batch []*inventoryEntry) {
	damagedDiskIDs := map[uint64][]uint64{} // by stripe ID
	var mutex sync.Mutex
	var checking sync.WaitGroup
	for diskID, cache := range maps.Clone(r.caches) {
		checking.Go(func() {
			failures, err := callDisk(ctx, r.disks, diskID, func() (map[uint64]error, error) {
				return r.checkHeaders(ctx, diskID, cache, batch), nil
			})
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				delete(r.caches, diskID) // its return starts another pass
			}
			for stripeID, failure := range failures {
				if isDamage(failure) {
					damagedDiskIDs[stripeID] = append(damagedDiskIDs[stripeID], diskID)
				} else {
					r.faultyDisks.Store(diskID, true)
					r.recordSkip(failure)
					if errors.Is(failure, fs.ErrPermission) {
						r.disks.withdrawConfirmations(diskID)
					}
				}
			}
		})
	}
	checking.Wait()
	for _, entry := range batch {
		scope := removeOrphans
		if damagedDiskIDs[entry.stripeID] != nil {
			scope = correctAll
		} else if !entry.hasUnreferencedFiles() && !r.mayHaveRecovered(entry) {
			continue
		}
		r.correcting.Go(func() error {
			defer r.countPreservedFiles(ctx, entry)
			defer r.recheckStripe(ctx, entry.stripeID, damagedDiskIDs[entry.stripeID])
			return r.correctStripe(ctx, entry.stripeID, scope)
		})
	}
}

// mayHaveRecovered reports whether the entry's group is marked as damaged, and one of its disks has returned.
func (r *reconciliation) mayHaveRecovered(entry *inventoryEntry) bool {
	hasReturned := func(fragment *pb.Fragment) bool { return r.requests[fragment.GetDiskId()] != 0 }
	return entry.location != nil && entry.location.group.GetDamaged() &&
		slices.ContainsFunc(entry.location.group.GetFragments(), hasReturned)
}

// checkHeaders returns, by stripe ID, the errors of the fragments that batch places on one disk.
func (r *reconciliation) checkHeaders(
	ctx context.Context, diskID uint64, cache *headerCache, batch []*inventoryEntry,
) map[uint64]error {
	failures := map[uint64]error{}
	for _, entry := range batch {
		if entry.location == nil || ctx.Err() != nil {
			continue
		}
		if fragmentIndex := findFragment(entry.location.group, diskID); fragmentIndex >= 0 {
			fingerprint, err := cache.checkFragment(r.disks.files, r.targets[diskID], *entry.location, fragmentIndex)
			if err == nil {
				cache.current = append(cache.current, fingerprint)
			} else {
				failures[entry.stripeID] = err
			}
		}
	}
	return failures
}

func (r *reconciliation) saveCaches(ctx context.Context) {
	for diskID, cache := range r.caches {
		_, err := callDisk(ctx, r.disks, diskID, func() (any, error) {
			if err := r.disks.confirmAttached(r.targets[diskID], diskID); err != nil {
				return nil, err
			}
			return nil, cache.saveChanges(r.disks.files)
		})
		if err != nil && errcode.Get(err) != errcode.Unavailable && !errors.Is(err, context.Canceled) {
			r.logger.Warn("saving the header cache failed; the next reconciliation is slower", "error", err)
		}
	}
}

// findFragment returns the index of the group's fragment on the disk, or -1.
func findFragment(group *pb.Group, diskID uint64) int {
	return slices.IndexFunc(group.GetFragments(), func(fragment *pb.Fragment) bool {
		return fragment.GetDiskId() == diskID
	})
}

// callDisk returns the result of call, but abandons it when ctx ends or the disk fails, since it may hang.
func callDisk[T any](ctx context.Context, disks *diskSet, diskID uint64, call func() (T, error)) (none T, err error) {
	if _, err := disks.getReadable(diskID); err != nil {
		return none, err
	}
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		done <- err
	}()
	for {
		select {
		case err := <-done:
			return result, err
		case <-time.After(diskCheckInterval):
		}
		if _, err := disks.getReadable(diskID); err != nil || ctx.Err() != nil {
			return none, errors.Join(err, context.Cause(ctx))
		}
	}
}
