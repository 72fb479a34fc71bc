// Package correction makes the files of single stripes match their manifests. It has misplaced fragments adopted,
// removes dead ones, and rewrites damaged ones from local parity.
package correction

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/fragment"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// RetryDelay follows a step that failed, usually for lack of a core.
	RetryDelay = 5 * time.Second
	// maxQueuedCorrectionCount bounds the queue and its retries. The next scrub finds the rest.
	maxQueuedCorrectionCount = 1 << 16
)

// correctionQueue holds the IDs of stripes in which a read or a check has found a fault.
type correctionQueue struct {
	stripeIDs chan uint64
	queued    sync.Map
	// saved is the content of the state file. It belongs to RunScrubs.
	saved pendingCorrections
	mutex sync.Mutex
	// retries has the stripes that could not be verified or corrected, with the last error of each.
	// The error is nil if a write held the stripe's lock.
	retries map[uint64]error
	// faultyDiskIDs has only keys of retries.
	faultyDiskIDs pendingCorrections
}

func (q *correctionQueue) AddStripe(stripeID uint64) {
	if _, isQueued := q.queued.LoadOrStore(stripeID, true); !isQueued {
		select {
		case q.stripeIDs <- stripeID:
		default:
			q.queued.Delete(stripeID)
		}
	}
}

// AddRetry returns false if there are too many retries.
func (q *correctionQueue) AddRetry(stripeID uint64, err error) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if _, exists := q.retries[stripeID]; !exists && len(q.retries) >= maxQueuedCorrectionCount {
		return false
	}
	if q.retries == nil {
		q.retries = map[uint64]error{}
	}
	q.retries[stripeID] = err
	return true
}

func (q *correctionQueue) RemoveRetry(stripeID uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delete(q.retries, stripeID)
	delete(q.faultyDiskIDs, stripeID)
}

// pickRetry returns an arbitrary retry, so that one that always fails does not starve the others.
func (q *correctionQueue) pickRetry() (stripeID uint64, exists bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for stripeID := range q.retries {
		return stripeID, true
	}
	return 0, false
}

func (q *correctionQueue) ListWarnings() []*pb.Warning {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var failedCount, firstID uint64
	for stripeID, err := range q.retries {
		if err != nil {
			if failedCount++; firstID == 0 || stripeID < firstID {
				firstID = stripeID
			}
		}
	}
	if failedCount == 0 {
		return nil
	}
	return []*pb.Warning{{Kind: "correction_failed", Message: fmt.Sprintf(
		"%d stripes could not be verified or corrected, and are being retried; stripe %d: %s",
		failedCount, firstID, errcode.FormatLine(q.retries[firstID]))}}
}

// Corrector makes the files of single stripes match their manifests.
type Corrector struct {
	correctionQueue
	disks            *disk.Set
	views            *fragment.ViewSource
	acknowledger     *fragment.Acknowledger
	Adoption         AdoptionTrigger
	state            *statedir.Store
	logger           *slog.Logger
	damagedFragments prometheus.Counter
}

// NewCorrector returns a corrector with an empty queue.
func NewCorrector(runtime *node.Runtime, disks *disk.Set, views *fragment.ViewSource) *Corrector {
	return &Corrector{
		correctionQueue: correctionQueue{stripeIDs: make(chan uint64, maxQueuedCorrectionCount)},
		disks:           disks, views: views, acknowledger: fragment.NewAcknowledger(runtime, disks, views), state: runtime.State, logger: runtime.Logger,
		damagedFragments: promauto.With(runtime.Metrics).NewCounter(prometheus.CounterOpts{
			Name: "fedstore_store_damaged_fragments_total", Help: "Fragments found missing or corrupt on a working disk.",
		}),
	}
}

func (c *Corrector) QueueCorrectionIfDamaged(reader *fragment.GroupReader) {
	for _, err := range reader.Damage {
		c.disks.Problems.AddIfResourceError(err)
	}
	if slices.ContainsFunc(reader.Damage, disk.IsDamage) {
		c.AddStripe(reader.Location.StripeID)
	}
}

func (c *Corrector) RunCorrections(ctx context.Context) {
	for {
		select {
		case stripeID := <-c.stripeIDs:
			_ = c.CorrectStripe(ctx, stripeID, CorrectAll) // logged and retried
			if ctx.Err() == nil {                          // An interrupted correction is saved as pending.
				c.queued.Delete(stripeID)
			}
		case <-ctx.Done():
			return
		}
	}
}

// RunCorrectionRetries pauses after each failure, because a retry can read a whole group.
func (c *Corrector) RunCorrectionRetries(ctx context.Context) {
	for range timing.Repeat(ctx, RetryDelay, timing.FixedDelay) {
		for stripeID, exists := c.pickRetry(); exists; stripeID, exists = c.pickRetry() {
			if isDone, _ := c.TryCorrection(ctx, stripeID, CorrectAll); !isDone {
				break
			}
		}
	}
}

// CorrectionScope selects the work of CorrectStripe.
type CorrectionScope int

const (
	RemoveOrphans CorrectionScope = iota
	CorrectAll
)

// CorrectStripe runs correctLockedStripe, and schedules a retry if that fails. It leaves alone a stripe
// that is being written.
func (c *Corrector) CorrectStripe(ctx context.Context, stripeID uint64, scope CorrectionScope) error {
	_, err := c.TryCorrection(ctx, stripeID, scope)
	return err
}

// TryCorrection is CorrectStripe, and also reports whether the stripe needs no retry.
func (c *Corrector) TryCorrection(ctx context.Context, stripeID uint64, scope CorrectionScope) (isDone bool, err error) {
	lockContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	lock := &disk.StripeLock{Cancel: cancel}
	release, err := c.disks.Locks.AcquireLock(lockContext, stripeID, lock)
	isPreempted := err != nil
	if !isPreempted {
		_, err = disk.AbandonIfHung(lockContext, c.disks, func(ctx context.Context) (any, error) {
			defer release()
			return nil, c.correctLockedStripe(ctx, lock, stripeID, scope)
		})
		isPreempted = lockContext.Err() != nil
	}
	switch {
	case ctx.Err() != nil:
		return false, context.Cause(ctx)
	case isPreempted || errcode.Get(err) == errcode.Conflict:
		if scope == CorrectAll {
			c.AddRetry(stripeID, nil)
		}
		return false, nil
	case err != nil:
		c.logger.Warn("correcting a stripe failed", "stripe_id", stripeID, "error", err)
		c.AddRetry(stripeID, err)
		return false, err
	case scope == CorrectAll:
		c.RemoveRetry(stripeID)
	}
	return true, nil
}

// correctLockedStripe has misplaced fragments adopted, removes the stripe's dead files, and rewrites its
// damaged fragments from local parity. It leaves alone the fragments of failed disks, which the
// scheduler moves.
func (c *Corrector) correctLockedStripe(
	ctx context.Context, lock *disk.StripeLock, stripeID uint64, scope CorrectionScope,
) (err error) {
	view, err := c.views.GetLockedView(ctx, lock, stripeID, 0)
	// A pending repair adopts before it writes, and its own files are not misplaced.
	if err == nil && view.Pending == nil {
		if isAdopted, adoptionError := c.AdoptMisplacedGroup(ctx, view); isAdopted && adoptionError == nil {
			scope = CorrectAll
			view, err = c.views.GetLockedView(ctx, lock, stripeID, 0)
		} else {
			defer func() { err = cmp.Or(err, adoptionError) }()
		}
	}
	if err == nil {
		err = fragment.RemoveDeadFilesDurably(c.disks, view)
	}
	if err != nil || scope == RemoveOrphans || view.GetCommitted() == nil {
		return err
	}
	location, err := view.GetLocation(view.Current)
	if err != nil {
		return err
	}
	if location.Group.GetDamaged() {
		return c.reportFurtherDamage(ctx, view, location)
	}
	var damagedIndexes []int
	var faultyDiskIDs []uint64
	var verificationError error
	knownDiskIDs, hasAbsentDisk := c.getFaultyDisks(stripeID), false
	for fragmentIndex, failure := range fragment.VerifyGroup(ctx, c.disks, location) {
		diskID := location.Group.GetFragments()[fragmentIndex].GetDiskId()
		if disk.IsInconclusive(failure) {
			faultyDiskIDs, verificationError = append(faultyDiskIDs, diskID), failure
		}
		target, err := c.disks.GetWritable(diskID)
		if err != nil && (disk.IsDamage(failure) || failure != nil && slices.Contains(knownDiskIDs, diskID)) {
			faultyDiskIDs, verificationError = append(faultyDiskIDs, diskID), err
		}
		hasAbsentDisk = hasAbsentDisk || errcode.Get(failure) == errcode.Unavailable
		if err != nil || !disk.IsDamage(failure) {
			continue
		}
		// The files of an unmounted disk also look absent.
		if err := c.disks.ConfirmAttached(target, diskID); err == nil {
			c.logger.Warn("rebuilding a damaged fragment", "stripe_id", stripeID, "disk_id", diskID, "error", failure)
			c.damagedFragments.Inc()
			_, mismatch := disk.Call(ctx, c.disks, diskID, func() (any, error) {
				return nil, fragment.NewHeaderCache(c.disks.Files, target).CheckFragment(location, fragmentIndex)
			})
			c.disks.RecordDamage(target, mismatch != nil)
			damagedIndexes, faultyDiskIDs = append(damagedIndexes, fragmentIndex), append(faultyDiskIDs, diskID)
		} else if slices.Contains(knownDiskIDs, diskID) || disk.IsResourceError(err) {
			faultyDiskIDs, verificationError = append(faultyDiskIDs, diskID), err
		} else {
			hasAbsentDisk = true
		}
	}
	if len(damagedIndexes) > 0 {
		_, err = c.RebuildLocally(ctx, view, location, damagedIndexes, RemoteCells{})
	}
	err = errors.Join(err, verificationError)
	if err != nil && ctx.Err() == nil && len(faultyDiskIDs) > 0 && !errors.Is(err, ErrDamageReported) {
		c.AddRetry(stripeID, err)
		c.setFaultyDisks(stripeID, faultyDiskIDs)
		c.disks.WithdrawConfirmations(faultyDiskIDs...)
	}
	if err == nil && hasAbsentDisk {
		// The damage that queued the stripe may be on that disk. A conflict is retried without a warning.
		return errcode.New(errcode.Conflict, "a fragment of stripe %d is on an absent disk", stripeID)
	}
	return err
}
