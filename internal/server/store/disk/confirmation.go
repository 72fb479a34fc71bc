package disk

import (
	"math/rand/v2"
	"slices"
)

// diskConfirmation is the store's part in confirming a disk; see stripestate.HasUnconfirmedDisk. It requires
// Set.mutex.
type diskConfirmation struct {
	// attachmentID and reconciledLogIndex are those of pb.DiskReport.
	attachmentID, reconciledLogIndex uint64
	// requestedLogIndex is the disk's unconfirmed_log_index in the core's last response.
	requestedLogIndex uint64
	// isWithdrawn is set from WithdrawConfirmations until the next confirmation.
	isWithdrawn bool
}

// UpdateConfirmationRequests takes the core's unconfirmed disks, and starts a reconciliation for a new request.
func (s *Set) UpdateConfirmationRequests(logIndexes map[uint64]uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, target := range s.disks {
		logIndex := logIndexes[target.id]
		if logIndex != 0 && logIndex != target.confirmation.requestedLogIndex {
			NotifyChannel(s.Attached)
		}
		target.confirmation.requestedLogIndex = logIndex
	}
}

// ListConfirmationRequests returns the requests that no reconciliation has answered, by disk ID.
func (s *Set) ListConfirmationRequests() map[uint64]uint64 {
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

// WithdrawConfirmations makes the core count no margin on diskIDs until a reconciliation confirms them again.
func (s *Set) WithdrawConfirmations(diskIDs ...uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, target := range s.disks {
		if slices.Contains(diskIDs, target.id) && !target.confirmation.isWithdrawn {
			target.confirmation.attachmentID, target.confirmation.isWithdrawn = newAttachmentID(), true
			NotifyChannel(s.Changed)
		}
	}
}

func newAttachmentID() uint64 { return rand.Uint64() | 1 }

// ConfirmDisk answers the core's request of logIndex for target.
func (s *Set) ConfirmDisk(target *Disk, logIndex uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target.confirmation.reconciledLogIndex, target.confirmation.isWithdrawn = logIndex, false
	NotifyChannel(s.Changed)
}

// RequestReconciliation makes s.attached receive a value.
func (s *Set) RequestReconciliation() { NotifyChannel(s.Attached) }
