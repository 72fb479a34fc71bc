package store

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
)

// diskConfirmation is the store's part in confirming a disk; see stripestate.HasUnconfirmedDisk. It requires
// diskSet.mutex.
type diskConfirmation struct {
	// attachmentID and reconciledLogIndex are those of pb.DiskReport.
	attachmentID, reconciledLogIndex uint64
	// requestedLogIndex is the disk's unconfirmed_log_index in the core's last response.
	requestedLogIndex uint64
	// isWithdrawn is set from withdrawConfirmations until the next confirmation.
	isWithdrawn bool
}

// updateConfirmationRequests takes the core's unconfirmed disks, and starts a reconciliation for a new request.
func (s *diskSet) updateConfirmationRequests(logIndexes map[uint64]uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, target := range s.disks {
		logIndex := logIndexes[target.id]
		if logIndex != 0 && logIndex != target.confirmation.requestedLogIndex {
			notifyChannel(s.attached)
		}
		target.confirmation.requestedLogIndex = logIndex
	}
}

// listConfirmationRequests returns the requests that no reconciliation has answered, by disk ID.
func (s *diskSet) listConfirmationRequests() map[uint64]uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	logIndexes := map[uint64]uint64{}
	for _, target := range s.disks {
		confirmation := target.confirmation
		if target.getFailure() == nil && confirmation.requestedLogIndex != 0 &&
			confirmation.requestedLogIndex != confirmation.reconciledLogIndex {
			logIndexes[target.id] = confirmation.requestedLogIndex
		}
	}
	return logIndexes
}

// withdrawConfirmations makes the core count no margin on diskIDs until a reconciliation confirms them again.
func (s *diskSet) withdrawConfirmations(diskIDs ...uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, target := range s.disks {
		if slices.Contains(diskIDs, target.id) && !target.confirmation.isWithdrawn {
			target.confirmation.attachmentID, target.confirmation.isWithdrawn = newAttachmentID(), true
			notifyChannel(s.changed)
		}
	}
}

func newAttachmentID() uint64 { return rand.Uint64() | 1 }

// confirmDisks answers the requests of the disks on which the pass has checked every fragment and left no fault.
func (r *reconciliation) confirmDisks() {
	r.disks.mutex.Lock()
	defer r.disks.mutex.Unlock()
	for diskID, logIndex := range r.requests {
		_, isFaulty := r.faultyDisks.Load(diskID)
		if !isFaulty && r.caches[diskID] != nil && !r.corrections.isDiskFaulty(diskID) {
			confirmation := &r.targets[diskID].confirmation
			confirmation.reconciledLogIndex, confirmation.isWithdrawn = logIndex, false
			notifyChannel(r.disks.changed)
		}
	}
}

// recheckStripe follows the correction of a stripe that had a fault on each of diskIDs. The fault stands
// unless the fragment is now intact, or the log no longer counts on it.
func (r *reconciliation) recheckStripe(ctx context.Context, stripeID uint64, diskIDs []uint64) {
	diskIDs = slices.DeleteFunc(diskIDs, func(diskID uint64) bool { return r.requests[diskID] == 0 })
	if len(diskIDs) == 0 {
		return
	}
	location, err := r.getUndamagedLocation(ctx, stripeID)
	if err == nil && location == nil {
		return
	}
	for _, diskID := range diskIDs {
		failure := err
		if failure == nil && hasDisk(location.group, diskID) {
			_, failure = callDisk(ctx, r.disks, diskID, func() (uint64, error) {
				fragmentIndex := findFragment(location.group, diskID)
				return new(headerCache).checkFragment(r.disks.files, r.targets[diskID], *location, fragmentIndex)
			})
		}
		if failure != nil {
			r.faultyDisks.Store(diskID, true)
		}
	}
}

// getUndamagedLocation returns the store's committed group of a stripe, or nil if it has none that is not
// marked as damaged. It is linearizable.
func (s *server) getUndamagedLocation(ctx context.Context, stripeID uint64) (*groupLocation, error) {
	if _, err := s.listGroups(ctx, math.MaxUint64); err != nil {
		return nil, err
	}
	view, err := s.getView(ctx, stripeID, 0)
	if err != nil || view.getCommitted() == nil || view.current.GetGroup().GetDamaged() {
		return nil, err
	}
	location, err := view.getLocation(view.current)
	return &location, err
}
