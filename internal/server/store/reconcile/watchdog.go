package reconcile

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/timing"
)

// An overdue reconciliation withdraws the confirmations of the disks that it cannot check. One that is only slow, or
// waits for a majority of the cores, does not: `protect` uploads again whatever is on an unconfirmed disk.

const (
	progressCheckInterval = 10 * time.Second
	// MaxStalledCheckCount checks outlast the pause between two failing passes, and the detection of a hung disk.
	// They are counted rather than timed, so that a pause of the process is no stall.
	MaxStalledCheckCount = int(2 * MinInterval / progressCheckInterval)
)

// RunWatchdog calls CheckProgress until ctx ends.
func (r *Reconciler) RunWatchdog(ctx context.Context) {
	for timing.Sleep(ctx, progressCheckInterval) == nil {
		r.CheckProgress(ctx)
	}
}

// CheckProgress withdraws every confirmation once MaxStalledCheckCount consecutive calls have found the reconciliation
// overdue and without progress, although the cores answered. Calls must not overlap.
func (r *Reconciler) CheckProgress(ctx context.Context) {
	isStalled := !r.hasProgressed.Swap(false) && r.isOverdue()
	if isStalled {
		_, err := r.views.ListGroups(ctx, math.MaxUint64)
		isStalled = err == nil
	}
	if !isStalled {
		r.stalledCheckCount = 0
	} else if r.stalledCheckCount++; r.stalledCheckCount >= MaxStalledCheckCount {
		r.withdrawConfirmedDisks(slices.Collect(maps.Keys(r.disks.ListWritable())))
	}
}

func (r *Reconciler) isOverdue() bool { return len(r.ListWarnings(time.Now())) > 0 }

// withdrawConfirmedDisks skips a disk that is unconfirmed already, because the running pass can answer only its
// present request.
func (r *Reconciler) withdrawConfirmedDisks(diskIDs []uint64) {
	requests := r.disks.ListConfirmationRequests()
	r.disks.WithdrawConfirmations(slices.DeleteFunc(diskIDs, func(diskID uint64) bool { return requests[diskID] != 0 })...)
}

// withdrawUncheckedDisks ends a pass. If that is incomplete and overdue, no disk with a skipped fragment stays confirmed.
func (r *reconciliation) withdrawUncheckedDisks() {
	if r.skipError == nil || !r.isOverdue() {
		return
	}
	var diskIDs []uint64
	for diskID := range r.targets {
		if _, isFaulty := r.faultyDisks.Load(diskID); isFaulty {
			diskIDs = append(diskIDs, diskID)
		}
	}
	r.withdrawConfirmedDisks(diskIDs)
}
