// Package reconcile compares the files on the disks with the manifests, and confirms the disks that match.
package reconcile

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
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
	"github.com/fedstore/fedstore/internal/server/store/correction"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/fragment"
)

const (
	// The pause between reconciliations grows with the number of stripes, and never depends on how long
	// the last one took.
	MinInterval                     = time.Minute
	MaxInterval                     = 30 * time.Minute
	reconciliationIntervalPerStripe = 5 * time.Millisecond
	// minConfirmationDelay follows the first pass that leaves a disk unconfirmed, and doubles with each further one.
	minConfirmationDelay = time.Second
	// reconciliationBatchSize stripes are checked on all disks in parallel.
	reconciliationBatchSize      = 1024
	maxConcurrentCorrectionCount = 8
	// defaultInodeCheckCount is 2.3 a second if passes are MaxInterval apart, which covers a million files in five days.
	defaultInodeCheckCount = 4096
)

// Reconciler compares the disks with the manifests, and records when it last did.
type Reconciler struct {
	// InodeCheckCount is the number of known files on each disk whose inodes a pass reads.
	InodeCheckCount int

	disks         *disk.Set
	views         *fragment.ViewSource
	corrector     *correction.Corrector
	logger        *slog.Logger
	lastPreserved atomic.Pointer[preservedFiles]
	// lastListedStripeID is the highest stripe with a committed group in the last pass, and nil before the first has ended.
	lastListedStripeID atomic.Pointer[uint64]
	// suspectDisks belongs to the passes. It repeats the marks of the header caches, which a disk may refuse to take.
	suspectDisks map[uint64]bool
	// mismatchCounts belongs to the passes too. It has each disk's count at the end of its last pass.
	mismatchCounts map[uint64]uint64
	// hasProgressed is set by each step of a pass, and cleared by CheckProgress, to which stalledCheckCount belongs.
	hasProgressed     atomic.Bool
	stalledCheckCount int

	mutex sync.Mutex
	// lastEnd is that of the last complete pass, and zero if there was none since the store started.
	lastEnd time.Time
	// overdueTime is when the next complete pass is overdue.
	overdueTime time.Time
}

// NewReconciler returns a reconciler that has completed no pass.
func NewReconciler(disks *disk.Set, views *fragment.ViewSource, corrector *correction.Corrector, logger *slog.Logger) *Reconciler {
	r := &Reconciler{
		InodeCheckCount: defaultInodeCheckCount, disks: disks, views: views, corrector: corrector, logger: logger,
		suspectDisks: map[uint64]bool{}, mismatchCounts: map[uint64]uint64{},
	}
	r.RecordPass(time.Time{}, MinInterval)
	return r
}

// RecordPass records a complete pass that ended at end, after which the next one is due in interval.
func (r *Reconciler) RecordPass(end time.Time, interval time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastEnd, r.overdueTime = end, time.Now().Add(2*interval)
}

func (r *Reconciler) GetLastEnd() time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.lastEnd
}

func (r *Reconciler) ListWarnings(now time.Time) []*pb.Warning {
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

// RunReconciliations reconciles the disks at start, whenever r.disks.attached receives a value, and periodically.
func (r *Reconciler) RunReconciliations(ctx context.Context) {
	confirmationDelay := minConfirmationDelay
	for interval := time.Duration(0); r.views.WaitUntilReady(ctx) == nil; {
		select {
		case <-r.disks.Attached:
		case <-time.After(interval):
		case <-ctx.Done():
			return
		}
		select {
		case <-r.disks.Attached: // this pass covers it
		default:
		}
		start := time.Now()
		stripeCount, err := r.ReconcileDisks(ctx)
		// The pass has met every lasting problem again, and a brief one has been shown for long enough.
		r.disks.Problems.RemoveBefore(start.Add(-MinInterval))
		interval = MinInterval
		if err == nil {
			interval = max(interval, time.Duration(stripeCount)*reconciliationIntervalPerStripe)
			interval = min(interval, MaxInterval)
			r.RecordPass(time.Now(), interval)
		} else if ctx.Err() == nil {
			r.logger.Warn("the reconciliation is incomplete", "error", err)
		}
		if !r.corrector.Adoption.NeedsAnotherPass.Swap(false) && len(r.disks.ListConfirmationRequests()) == 0 {
			confirmationDelay = minConfirmationDelay
		} else if confirmationDelay < interval {
			interval, confirmationDelay = confirmationDelay, 2*confirmationDelay
		}
	}
}

// reconciliation is one pass over the working disks.
type reconciliation struct {
	*Reconciler
	// targets and caches are by disk ID.
	targets    map[uint64]*disk.Disk
	caches     map[uint64]*fragment.HeaderCache
	correcting errgroup.Group
	// skipError is the last reason why a file or a directory was not checked.
	skipError error
	// requests is the result of ListConfirmationRequests at the start. faultyDisks has the IDs of the disks with
	// a fragment that was not checked, or is still not intact.
	requests    map[uint64]uint64
	faultyDisks sync.Map
	preserved   *preservedFiles
	// isCountIncomplete is set if preserved may lack a file.
	isCountIncomplete atomic.Bool
}

// ReconcileDisks corrects the stripes with a file that is unreferenced, missing, incomplete, or not the one
// that the manifest names. It waits out a loss of the cores. An error means that something was not checked.
func (r *Reconciler) ReconcileDisks(ctx context.Context) (stripeCount int, err error) {
	pass := &reconciliation{Reconciler: r, targets: r.disks.ListWritable(), caches: map[uint64]*fragment.HeaderCache{}}
	pass.requests, pass.preserved = r.disks.ListConfirmationRequests(), &preservedFiles{}
	pass.correcting.SetLimit(maxConcurrentCorrectionCount)
	for diskID, source := range pass.targets {
		cache, err := disk.Call(ctx, r.disks, diskID, func() (*fragment.HeaderCache, error) {
			return fragment.LoadHeaderCache(r.disks.Files, source), nil
		})
		if err == nil {
			pass.caches[diskID] = cache
			cache.LimitInodeChecks(r.InodeCheckCount)
			if r.suspectDisks[diskID] || r.disks.GetMismatchCount(source) != r.mismatchCounts[diskID] {
				cache.RequireAllInodes()
			}
		}
	}
	var lastCommittedStripeID uint64
	for lastStripeID, isListed := uint64(0), false; !isListed && ctx.Err() == nil; {
		var batch []*fragment.InventoryEntry
		isListed = true
		for entry, err := range fragment.ListInventory(ctx, r.disks, r.views, lastStripeID, pass.recordInventorySkip) {
			if err != nil {
				isListed = false
				break
			}
			r.hasProgressed.Store(true)
			batch, lastStripeID, stripeCount = append(batch, entry), entry.StripeID, stripeCount+1
			if entry.Location != nil {
				lastCommittedStripeID = entry.StripeID
			}
			if len(batch) == reconciliationBatchSize {
				pass.reconcileBatch(ctx, batch)
				batch = nil
			}
		}
		pass.reconcileBatch(ctx, batch)
		if !isListed {
			_ = timing.Sleep(ctx, correction.RetryDelay)
		}
	}
	_ = pass.correcting.Wait() // a correction that fails is retried
	if ctx.Err() != nil {
		return stripeCount, context.Cause(ctx)
	}
	r.lastListedStripeID.Store(&lastCommittedStripeID)
	pass.markSuspectDisks()
	pass.saveCaches(ctx)
	pass.confirmDisks()
	pass.withdrawUncheckedDisks()
	r.hasProgressed.Store(true)
	if !pass.isCountIncomplete.Load() {
		r.lastPreserved.Store(pass.preserved)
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
	if disk.IsResourceError(err) {
		r.disks.Problems.AddIfResourceError(err)
	} else {
		r.disks.Problems.AddProblem("reconciliation_incomplete",
			"a reconciliation skipped a directory or a stripe: "+errcode.FormatLine(err))
	}
}

func (r *reconciliation) reconcileBatch(ctx context.Context, batch []*fragment.InventoryEntry) {
	damagedDiskIDs := map[uint64][]uint64{} // by stripe ID
	var mutex sync.Mutex
	var checking sync.WaitGroup
	for diskID, cache := range maps.Clone(r.caches) {
		checking.Go(func() {
			failures, err := disk.Call(ctx, r.disks, diskID, func() (map[uint64]error, error) {
				return r.checkHeaders(ctx, diskID, cache, batch), nil
			})
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				delete(r.caches, diskID) // its return starts another pass
			}
			for stripeID, failure := range failures {
				if disk.IsDamage(failure) {
					damagedDiskIDs[stripeID] = append(damagedDiskIDs[stripeID], diskID)
				} else {
					r.faultyDisks.Store(diskID, true)
					r.recordSkip(failure)
					if disk.IsInconclusive(failure) {
						r.disks.WithdrawConfirmations(diskID)
					}
				}
			}
		})
	}
	checking.Wait()
	for _, entry := range batch {
		scope := correction.RemoveOrphans
		if damagedDiskIDs[entry.StripeID] != nil {
			scope = correction.CorrectAll
		} else if !entry.HasUnreferencedFiles() && !r.mayHaveRecovered(entry) {
			continue
		}
		r.correcting.Go(func() error {
			defer r.hasProgressed.Store(true)
			defer r.countPreservedFiles(ctx, entry)
			isCorrected, err := r.corrector.TryCorrection(ctx, entry.StripeID, scope)
			r.recheckStripe(ctx, entry.StripeID, damagedDiskIDs[entry.StripeID], isCorrected)
			return err
		})
	}
}

// mayHaveRecovered reports whether the entry's group is marked as damaged, and one of its disks has returned.
func (r *reconciliation) mayHaveRecovered(entry *fragment.InventoryEntry) bool {
	hasReturned := func(placed *pb.Fragment) bool { return r.requests[placed.GetDiskId()] != 0 }
	return entry.Location != nil && entry.Location.Group.GetDamaged() &&
		slices.ContainsFunc(entry.Location.Group.GetFragments(), hasReturned)
}

// checkHeaders returns, by stripe ID, the errors of the fragments that batch places on one disk.
func (r *reconciliation) checkHeaders(
	ctx context.Context, diskID uint64, cache *fragment.HeaderCache, batch []*fragment.InventoryEntry,
) map[uint64]error {
	failures := map[uint64]error{}
	for _, entry := range batch {
		if entry.Location == nil || ctx.Err() != nil {
			continue
		}
		if fragmentIndex := fragment.FindIndex(entry.Location.Group, diskID); fragmentIndex >= 0 {
			if err := cache.ReconcileFragment(entry, diskID, fragmentIndex); err != nil {
				failures[entry.StripeID] = err
			}
			r.hasProgressed.Store(true)
		}
	}
	return failures
}

// markSuspectDisks has the next pass, which starts at once, read every inode of the disks on which a correction has found a
// mismatch. One that only the pass has seen can be a deletion or a repair that ran meanwhile.
func (r *reconciliation) markSuspectDisks() {
	for diskID, cache := range r.caches {
		mismatchCount := r.disks.GetMismatchCount(r.targets[diskID])
		r.suspectDisks[diskID] = cache.HasSkippedInodes() && mismatchCount != r.mismatchCounts[diskID]
		r.mismatchCounts[diskID] = mismatchCount
		if r.suspectDisks[diskID] {
			r.faultyDisks.Store(diskID, true)
			r.disks.RequestReconciliation()
		}
	}
}

func (r *reconciliation) saveCaches(ctx context.Context) {
	for diskID, cache := range r.caches {
		isSuspect := r.suspectDisks[diskID]
		_, err := disk.Call(ctx, r.disks, diskID, func() (any, error) {
			if err := r.disks.ConfirmAttached(r.targets[diskID], diskID); err != nil {
				return nil, err
			}
			return nil, cache.SaveChanges(isSuspect)
		})
		if err != nil && errcode.Get(err) != errcode.Unavailable && !errors.Is(err, context.Canceled) {
			r.logger.Warn("saving the header cache failed; the next reconciliation is slower", "error", err)
		}
	}
}

// confirmDisks answers the requests of the disks on which the pass has checked every fragment and left no fault.
func (r *reconciliation) confirmDisks() {
	for diskID, logIndex := range r.requests {
		_, isFaulty := r.faultyDisks.Load(diskID)
		if !isFaulty && r.caches[diskID] != nil && !r.corrector.IsDiskFaulty(diskID) {
			r.disks.ConfirmDisk(r.targets[diskID], logIndex)
		}
	}
}

// recheckStripe follows the correction of a stripe that had a fault on each of diskIDs. The fault stands
// unless the fragment is now intact, or the log no longer counts on it. The row mask of a damaged group covers
// the fault only if isCorrected is true, because a correction that has failed or was preempted has not updated the mask.
func (r *reconciliation) recheckStripe(ctx context.Context, stripeID uint64, diskIDs []uint64, isCorrected bool) {
	diskIDs = slices.DeleteFunc(diskIDs, func(diskID uint64) bool { return r.requests[diskID] == 0 })
	if len(diskIDs) == 0 {
		return
	}
	location, err := r.views.GetCountedLocation(ctx, stripeID)
	if err == nil && (location == nil || isCorrected && location.Group.GetDamaged()) {
		return
	}
	for _, diskID := range diskIDs {
		failure := err
		if failure == nil && fragment.HasDisk(location.Group, diskID) {
			_, failure = disk.Call(ctx, r.disks, diskID, func() (any, error) {
				fragmentIndex := fragment.FindIndex(location.Group, diskID)
				return nil, fragment.NewHeaderCache(r.disks.Files, r.targets[diskID]).CheckFragment(*location, fragmentIndex)
			})
		}
		if failure != nil {
			r.faultyDisks.Store(diskID, true)
		}
	}
}
