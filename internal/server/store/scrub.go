package store

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
)

const (
	// scrubBytesPerSecond is each disk's rate: a tenth of a hard disk, or 20 TB in 14 days.
	scrubBytesPerSecond = 16 << 20
	scrubStateName      = "scrub"
	scrubSaveInterval   = time.Minute
	// A reconciliation lists names only. They are at least minReconciliationInterval apart, and take
	// at most one part in reconciliationDutyDivisor of the time.
	minReconciliationInterval = time.Minute
	reconciliationDutyDivisor = 1000
	// maintenanceRetryDelay follows a pass that failed, usually for lack of a core.
	maintenanceRetryDelay = 5 * time.Second
	// maxQueuedCorrectionCount bounds the damage found by readers. The next scrub finds the rest.
	maxQueuedCorrectionCount = 1 << 16
)

// correctionQueue holds the IDs of stripes in which a read or a check has found a fault.
type correctionQueue struct {
	stripeIDs chan uint64
	queued    sync.Map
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

func (s *server) queueCorrectionIfDamaged(reader *groupReader) {
	if slices.ContainsFunc(reader.damage, isDamage) {
		s.corrections.addStripe(reader.location.stripeID)
	}
}

func (s *server) runCorrections(ctx context.Context) {
	for {
		select {
		case stripeID := <-s.corrections.stripeIDs:
			_ = s.correctStripe(ctx, stripeID, correctAll) // logged, and found again by a scrub
			s.corrections.queued.Delete(stripeID)
		case <-ctx.Done():
			return
		}
	}
}

// correctionScope selects the work of correctStripe.
type correctionScope int

const (
	removeOrphans correctionScope = iota
	correctAll
)

// correctStripe removes the stripe's dead files, and rewrites its damaged fragments from local
// parity. It leaves alone a stripe that is being written, and the fragments of failed disks, which
// the scheduler moves.
func (s *server) correctStripe(ctx context.Context, stripeID uint64, scope correctionScope) (err error) {
	defer func(parent context.Context) {
		if errcode.Get(err) == errcode.Conflict {
			err = nil
		} else if err != nil && parent.Err() == nil {
			s.logger.Warn("correcting a stripe failed", "stripe_id", stripeID, "error", err)
		}
	}(ctx)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	release, err := s.locks.acquireLock(ctx, stripeID, &stripeLock{cancel: cancel})
	if err != nil {
		return err
	}
	defer release()
	view, err := s.getView(ctx, stripeID, 0)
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
	for fragmentIndex, failure := range s.verifyGroup(ctx, location) {
		diskID := location.group.GetFragments()[fragmentIndex].GetDiskId()
		if target, err := s.disks.getWritable(diskID); isDamage(failure) && err == nil && s.disks.confirmAttached(target, diskID) == nil {
			s.logger.Warn("rebuilding a damaged fragment", "stripe_id", stripeID, "disk_id", diskID, "error", failure)
			s.metrics.damagedFragments.Inc()
			damagedIndexes = append(damagedIndexes, fragmentIndex)
		}
	}
	if len(damagedIndexes) > 0 {
		_, err = s.rebuildLocally(ctx, view, location, damagedIndexes)
	}
	return err
}

// runReconciliations compares file names with manifests at start, when a disk returns, and periodically.
func (s *server) runReconciliations(ctx context.Context) {
	for delay := minReconciliationInterval; s.waitUntilReady(ctx) == nil; {
		select {
		case <-s.disks.attached:
		case <-time.After(delay):
		case <-ctx.Done():
			return
		}
		listingTime, err := s.reconcileDisks(ctx)
		delay = max(minReconciliationInterval, listingTime*reconciliationDutyDivisor)
		if err != nil {
			delay = maintenanceRetryDelay
		}
	}
}

// reconcileDisks corrects the stripes whose files are missing or unreferenced. It returns the time
// that it spent on listing, and an error if a pass should follow soon.
func (s *server) reconcileDisks(ctx context.Context) (listingTime time.Duration, err error) {
	disks, start := s.disks.listWritable(), time.Now()
	var correcting errgroup.Group
	correcting.SetLimit(maxLocalRepairCount)
	for entry, listError := range s.listInventory(ctx, 0) {
		if err = listError; err != nil {
			break
		}
		scope := removeOrphans
		if entry.location != nil && slices.ContainsFunc(entry.location.group.GetFragments(), func(fragment *pb.Fragment) bool {
			return disks[fragment.GetDiskId()] != nil && !slices.Contains(entry.diskIDs, fragment.GetDiskId())
		}) {
			scope = correctAll
		} else if !entry.hasUnreferencedFiles() {
			continue
		}
		waitStart := time.Now()
		correcting.Go(func() error { return s.correctStripe(ctx, entry.stripeID, scope) })
		start = start.Add(time.Since(waitStart))
	}
	listingTime = time.Since(start)
	return listingTime, errors.Join(err, correcting.Wait())
}

// scrubState survives restarts, so that a pass of two weeks completes.
type scrubState struct {
	PassStart time.Time `json:"pass_start"`
	IsRunning bool      `json:"is_running"`
	// LastStripeID is the last stripe that the running pass has verified.
	LastStripeID uint64 `json:"last_stripe_id"`
}

// runScrubs starts a pass over all fragments every scrub interval.
func (s *server) runScrubs(ctx context.Context) {
	var state scrubState
	if encoded, err := s.state.Read(scrubStateName); err != nil || json.Unmarshal(encoded, &state) != nil || time.Until(state.PassStart) > 0 {
		state = scrubState{PassStart: time.Now()}
		s.saveScrubState(state)
	}
	for s.waitUntilReady(ctx) == nil && ctx.Err() == nil {
		if !state.IsRunning {
			if timing.Sleep(ctx, time.Until(state.PassStart.Add(s.scrubInterval))) != nil {
				return
			}
			state = scrubState{PassStart: time.Now(), IsRunning: true}
		}
		err := s.scrubDisks(ctx, &state)
		state.IsRunning = err != nil
		s.saveScrubState(state)
		if err != nil {
			_ = timing.Sleep(ctx, maintenanceRetryDelay)
		}
	}
}

func (s *server) scrubDisks(ctx context.Context, state *scrubState) error {
	lastSave := time.Now()
	for entry, err := range s.listInventory(ctx, state.LastStripeID) {
		if err != nil {
			return err
		}
		if entry.location == nil {
			continue
		}
		end := time.Now().Add(time.Duration(entry.location.geometry.GetFragmentFileSize()) * time.Second / scrubBytesPerSecond)
		if slices.ContainsFunc(s.verifyGroup(ctx, *entry.location), isDamage) {
			_ = s.correctStripe(ctx, entry.stripeID, correctAll) // one bad stripe must not stop the pass
		}
		if err := timing.Sleep(ctx, time.Until(end)); err != nil {
			return err
		}
		s.metrics.scrubbedBytes.Add(float64(entry.location.geometry.GetFragmentFileSize()) * float64(entry.location.geometry.GetFragmentCount()))
		state.LastStripeID = entry.stripeID
		if time.Since(lastSave) > scrubSaveInterval {
			lastSave = time.Now()
			s.saveScrubState(*state)
		}
	}
	return nil
}

func (s *server) saveScrubState(state scrubState) {
	encoded, err := json.Marshal(state)
	if err == nil {
		err = s.state.Write(scrubStateName, encoded)
	}
	if err != nil {
		s.logger.Warn("saving the scrub position failed", "error", err)
	}
}
