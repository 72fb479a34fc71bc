package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
)

const (
	// maintenanceRetryDelay follows a step that failed, usually for lack of a core.
	maintenanceRetryDelay = 5 * time.Second
	// maxQueuedCorrectionCount bounds the queue and its retries. The next scrub finds the rest.
	maxQueuedCorrectionCount = 1 << 16
)

// correctionQueue holds the IDs of stripes in which a read or a check has found a fault.
type correctionQueue struct {
	stripeIDs chan uint64
	queued    sync.Map
	// saved is the content of the state file. It belongs to runScrubs.
	saved pendingCorrections
	mutex sync.Mutex
	// retries has the stripes that could not be verified or corrected, with the last error of each.
	// The error is nil if a write held the stripe's lock.
	retries map[uint64]error
	// faultyDiskIDs has only keys of retries.
	faultyDiskIDs pendingCorrections
}

func (q *correctionQueue) addStripe(stripeID uint64) {
	if _, isQueued := q.queued.LoadOrStore(stripeID, true); !isQueued {
		select {
		case q.stripeIDs <- stripeID:
		default:
			q.queued.Delete(stripeID)
		}
	}
}

// addRetry returns false if there are too many retries.
func (q *correctionQueue) addRetry(stripeID uint64, err error) bool {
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

func (q *correctionQueue) removeRetry(stripeID uint64) {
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

func (q *correctionQueue) listWarnings() []*pb.Warning {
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

func (s *server) queueCorrectionIfDamaged(reader *groupReader) {
	for _, err := range reader.damage {
		s.disks.problems.addIfResourceError(err)
	}
	if slices.ContainsFunc(reader.damage, isDamage) {
		s.corrections.addStripe(reader.location.stripeID)
	}
}

func (s *server) runCorrections(ctx context.Context) {
	for {
		select {
		case stripeID := <-s.corrections.stripeIDs:
			_ = s.correctStripe(ctx, stripeID, correctAll) // logged and retried
			if ctx.Err() == nil {                          // An interrupted correction is saved as pending.
				s.corrections.queued.Delete(stripeID)
			}
		case <-ctx.Done():
			return
		}
	}
}

// runCorrectionRetries pauses after each failure, because a retry can read a whole group.
func (s *server) runCorrectionRetries(ctx context.Context) {
	for range timing.Repeat(ctx, maintenanceRetryDelay, timing.FixedDelay) {
		for stripeID, exists := s.corrections.pickRetry(); exists; stripeID, exists = s.corrections.pickRetry() {
			if isDone, _ := s.tryCorrection(ctx, stripeID, correctAll); !isDone {
				break
			}
		}
	}
}

// correctionScope selects the work of correctStripe.
type correctionScope int

const (
	removeOrphans correctionScope = iota
	correctAll
)

// correctStripe runs correctLockedStripe, and schedules a retry if that fails. It leaves alone a stripe
// that is being written.
func (s *server) correctStripe(ctx context.Context, stripeID uint64, scope correctionScope) error {
	_, err := s.tryCorrection(ctx, stripeID, scope)
	return err
}

// tryCorrection is correctStripe, and also reports whether the stripe needs no retry.
func (s *server) tryCorrection(ctx context.Context, stripeID uint64, scope correctionScope) (isDone bool, err error) {
	lockContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	lock := &stripeLock{cancel: cancel}
	release, err := s.locks.acquireLock(lockContext, stripeID, lock)
	isPreempted := err != nil
	if !isPreempted {
		_, err = abandonIfHung(lockContext, s.disks, func(ctx context.Context) (any, error) {
			defer release()
			return nil, s.correctLockedStripe(ctx, lock, stripeID, scope)
		})
		isPreempted = lockContext.Err() != nil
	}
	switch {
	case ctx.Err() != nil:
		return false, context.Cause(ctx)
	case isPreempted || errcode.Get(err) == errcode.Conflict:
		if scope == correctAll {
			s.corrections.addRetry(stripeID, nil)
		}
		return false, nil
	case err != nil:
		s.logger.Warn("correcting a stripe failed", "stripe_id", stripeID, "error", err)
		s.corrections.addRetry(stripeID, err)
		return false, err
	case scope == correctAll:
		s.corrections.removeRetry(stripeID)
	}
	return true, nil
}

// correctLockedStripe has misplaced fragments adopted, removes the stripe's dead files, and rewrites its
// damaged fragments from local parity. It leaves alone the fragments of failed disks, which the
// scheduler moves.
func (s *server) correctLockedStripe(
	ctx context.Context, lock *stripeLock, stripeID uint64, scope correctionScope,
) (err error) {
	view, err := s.getLockedView(ctx, lock, stripeID, 0)
	// A pending repair adopts before it writes, and its own files are not misplaced.
	if err == nil && view.pending == nil {
		if isAdopted, adoptionError := s.adoptMisplacedGroup(ctx, view); isAdopted && adoptionError == nil {
			scope = correctAll
			view, err = s.getLockedView(ctx, lock, stripeID, 0)
		} else {
			defer func() { err = cmp.Or(err, adoptionError) }()
		}
	}
	if err == nil {
		err = removeDeadFilesDurably(s.disks, view)
	}
	if err != nil || scope == removeOrphans || view.getCommitted() == nil || view.current.GetGroup().GetDamaged() {
		return err
	}
	location, err := view.getLocation(view.current)
	if err != nil {
		return err
	}
	var damagedIndexes []int
	var faultyDiskIDs []uint64
	var verificationError error
	knownDiskIDs, hasAbsentDisk := s.corrections.getFaultyDisks(stripeID), false
	for fragmentIndex, failure := range s.verifyGroup(ctx, location) {
		if isInconclusive(failure) {
			verificationError = failure
		}
		diskID := location.group.GetFragments()[fragmentIndex].GetDiskId()
		if errors.Is(failure, fs.ErrPermission) {
			faultyDiskIDs = append(faultyDiskIDs, diskID)
		}
		target, err := s.disks.getWritable(diskID)
		if err != nil && (isDamage(failure) || failure != nil && slices.Contains(knownDiskIDs, diskID)) {
			faultyDiskIDs, verificationError = append(faultyDiskIDs, diskID), err
		}
		hasAbsentDisk = hasAbsentDisk || errcode.Get(failure) == errcode.Unavailable
		if err != nil || !isDamage(failure) {
			continue
		}
		// The files of an unmounted disk also look absent.
		if err := s.disks.confirmAttached(target, diskID); err == nil {
			s.logger.Warn("rebuilding a damaged fragment", "stripe_id", stripeID, "disk_id", diskID, "error", failure)
			s.metrics.damagedFragments.Inc()
			damagedIndexes, faultyDiskIDs = append(damagedIndexes, fragmentIndex), append(faultyDiskIDs, diskID)
		} else if slices.Contains(knownDiskIDs, diskID) {
			faultyDiskIDs, verificationError = append(faultyDiskIDs, diskID), err
		} else if isResourceError(err) {
			verificationError = err
		} else {
			hasAbsentDisk = true
		}
	}
	if len(damagedIndexes) > 0 {
		_, err = s.rebuildLocally(ctx, view, location, damagedIndexes)
	}
	err = errors.Join(err, verificationError)
	if err != nil && ctx.Err() == nil && len(faultyDiskIDs) > 0 && !errors.Is(err, errDamageReported) {
		s.corrections.addRetry(stripeID, err)
		s.corrections.setFaultyDisks(stripeID, faultyDiskIDs)
		s.disks.withdrawConfirmations(faultyDiskIDs...)
	}
	if err == nil && hasAbsentDisk {
		// The damage that queued the stripe may be on that disk. A conflict is retried without a warning.
		return errcode.New(errcode.Conflict, "a fragment of stripe %d is on an absent disk", stripeID)
	}
	return err
}
