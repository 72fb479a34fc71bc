package reconcile

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/fragment"
)

// CheckRecentGroups withdraws every confirmation if the disks have no file of a group that is newer than the last pass.
// A machine that was reverted with its memory lacks those groups, and a pass reaches them last. It may overlap a pass.
func (r *Reconciler) CheckRecentGroups(ctx context.Context) error {
	startAfter := r.lastListedStripeID.Load()
	if startAfter == nil {
		return nil // No disk has been confirmed since the store started.
	}
	for entry, err := range fragment.ListInventory(ctx, r.disks, r.views, *startAfter, func(error) {}) { // The pass reports skips.
		if err != nil {
			return err
		}
		if entry.Location == nil || len(entry.DiskIDs) > 0 {
			continue
		}
		isAbsent, err := r.isGroupAbsent(ctx, entry.StripeID)
		if err != nil {
			return err
		}
		if isAbsent {
			r.logger.Warn("a recently committed group is missing; the disks give no margin until they are reconciled", "stripe_id", entry.StripeID)
			r.withdrawConfirmedDisks(slices.Collect(maps.Keys(r.disks.ListWritable())))
			return nil
		}
	}
	return nil
}

// isGroupAbsent reports whether the log counts on a group of stripeID on working disks, none of which has its fragment.
func (r *Reconciler) isGroupAbsent(ctx context.Context, stripeID uint64) (isAbsent bool, _ error) {
	location, err := r.views.GetCountedLocation(ctx, stripeID)
	if location == nil || err != nil {
		return false, err
	}
	for diskID, target := range r.disks.ListWritable() {
		fragmentIndex := fragment.FindIndex(location.Group, diskID)
		if fragmentIndex < 0 {
			continue
		}
		_, err := disk.Call(ctx, r.disks, diskID, func() (any, error) {
			return nil, fragment.NewHeaderCache(r.disks.Files, target).CheckFragment(*location, fragmentIndex)
		})
		if isAbsent = errors.Is(err, fs.ErrNotExist); !isAbsent {
			break
		}
	}
	return isAbsent, nil
}
