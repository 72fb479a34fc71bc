package correction

import (
	"context"
	"errors"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/fragment"
)

// A misplaced fragment has the hash that its manifest records, but lies on another disk, store or
// site than the manifest names. The store keeps it while it may be the only copy, and asks the core
// to adopt its group.

// foundGroup has the headers of one group's fragments on the store's disks, by disk ID.
type foundGroup map[uint64]*erasure.Header

// findGroups returns the fragments on the store's disks that match the manifest, by group index.
func (c *Corrector) findGroups(ctx context.Context, view *fragment.View) (map[int]foundGroup, error) {
	groups := map[int]foundGroup{}
	for diskID, source := range c.disks.ListWritable() {
		// This is the first call of a repair or a correction to each disk, and must not hang with the stripe's lock.
		header, err := disk.Call(ctx, c.disks, diskID, func() (*erasure.Header, error) {
			return fragment.ReadHeaderPrefix(c.disks.Files, source.GetFragmentPath(view.StripeID))
		})
		if errcode.Get(err) == errcode.Unavailable {
			return nil, errcode.New(errcode.Unavailable, "disk %q has stopped responding: %w", source.Path, err)
		}
		if err != nil && !disk.IsDamage(err) {
			return nil, err
		}
		if view.MatchesManifest(header) {
			if groups[header.GroupIndex] == nil {
				groups[header.GroupIndex] = foundGroup{}
			}
			groups[header.GroupIndex][diskID] = header
		}
	}
	return groups, nil
}

// AdoptMisplacedGroup reports whether it has changed the manifest, which outdates view. The caller holds
// the stripe's lock.
func (c *Corrector) AdoptMisplacedGroup(ctx context.Context, view *fragment.View) (isAdopted bool, err error) {
	if view.Stripe.GetState() != pb.StripeState_STRIPE_STATE_COMMITTED {
		return false, nil
	}
	groups, err := c.findGroups(ctx, view)
	if err != nil {
		return false, err
	}
	ownIndex := int(view.Current.GetGroupIndex())
	for _, groupIndex := range slices.Sorted(maps.Keys(groups)) {
		isOwn := view.Current != nil && groupIndex == ownIndex
		if !isOwn {
			c.Adoption.hasMisplacedGroups.Store(true)
			c.Adoption.NeedsAnotherPass.Store(true)
		}
		// The files of another group block the local rebuild that would find this damage.
		minCount := int(view.Stripe.GetLayout().GetDataFragmentCount())
		if !isOwn && view.Current != nil && !view.Current.GetGroup().GetDamaged() && len(groups[ownIndex]) < minCount {
			if err := c.views.ReportDamage(ctx, view, 0); err != nil {
				return false, err
			}
		}
		if !isOwn && !view.Stripe.GetGroups()[groupIndex].GetUnavailable() {
			continue
		}
		if isAdopted, err := c.adoptGroup(ctx, view, groupIndex, groups[groupIndex]); isAdopted || err != nil {
			return isAdopted, err
		}
	}
	return false, nil
}

// adoptGroup proposes found if its intact fragments make the group readable, and one of them is misplaced or
// the group is the store's own and marked as damaged.
func (c *Corrector) adoptGroup(ctx context.Context, view *fragment.View, groupIndex int, found foundGroup) (bool, error) {
	placed := view.Stripe.GetGroups()[groupIndex]
	isMisplaced := func(diskID uint64) bool {
		return diskID != 0 &&
			(placed != view.Current.GetGroup() || placed.Fragments[found[diskID].FragmentIndex].GetDiskId() != diskID)
	}
	candidates := slices.Sorted(maps.Keys(found))
	misplaced := slices.DeleteFunc(slices.Clone(candidates), func(diskID uint64) bool { return !isMisplaced(diskID) })
	isOnlyCopy := func(diskID uint64) bool { return !view.HasPlacedCopy(c.disks, found[diskID]) }
	isOwnDamaged := placed == view.Current.GetGroup() && placed.GetDamaged()
	if len(found) < len(placed.Fragments)-1 || !isOwnDamaged && !slices.ContainsFunc(misplaced, isOnlyCopy) {
		return false, nil
	}
	diskIDs, intactCount := make([]uint64, len(placed.Fragments)), 0
	for _, diskID := range append(slices.DeleteFunc(candidates, isMisplaced), misplaced...) {
		header := found[diskID]
		if diskIDs[header.FragmentIndex] != 0 {
			continue
		}
		_, err := view.VerifyFragment(ctx, c.disks, header, diskID)
		if disk.IsDamage(err) {
			continue
		}
		if err == nil {
			err = c.syncFragment(view.StripeID, diskID)
		}
		if err != nil {
			return false, err
		}
		diskIDs[header.FragmentIndex] = diskID
		intactCount++
	}
	if intactCount < len(diskIDs)-1 || !isOwnDamaged && !slices.ContainsFunc(diskIDs, isMisplaced) {
		return false, nil
	}
	// A repair writes the missing fragment before its commit, which an adoption cannot.
	if intactCount < len(diskIDs) && view.HasFeasibleRepair(groupIndex) {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, fragment.CoreTimeout)
	defer cancel()
	request := &pb.AdoptGroupRequest{
		StripeId: view.StripeID, GroupIndex: uint32(groupIndex), Generation: placed.GetGeneration(), DiskIds: diskIDs,
		ViewLogIndex: view.LogIndex,
	}
	_, err := c.views.Repair.AdoptGroup(ctx, request)
	if errcode.Get(err) == errcode.Conflict {
		c.AddRetry(view.StripeID, nil) // A later view may still need the adoption.
	}
	if errcode.Get(err) == errcode.Placement {
		c.logger.Warn("misplaced fragments are kept, but cannot be adopted", "stripe_id", view.StripeID, "error", err)
		return false, nil
	} else if err != nil {
		return false, err
	}
	c.logger.Info("adopted misplaced fragments", "stripe_id", view.StripeID, "group_index", groupIndex,
		"disk_ids", diskIDs)
	// The empty page is linearizable, so every later view has the adoption.
	_, err = c.views.ListGroups(ctx, math.MaxUint64)
	return true, err
}

// syncFragment makes a file durable whose writer may have crashed before it did.
func (c *Corrector) syncFragment(stripeID, diskID uint64) error {
	target, err := c.disks.GetWritable(diskID)
	if err != nil {
		return err
	}
	path := target.GetFragmentPath(stripeID)
	opened, err := c.disks.Files.Open(path)
	if err != nil {
		return err
	}
	if err := errors.Join(opened.Sync(), opened.Close(), c.disks.SyncDirectory(target, filepath.Dir(path))); err != nil {
		return c.disks.RecordWriteError(target, err)
	}
	return nil
}

// AdoptionTrigger starts a reconciliation when the log may have made fragments adoptable.
type AdoptionTrigger struct {
	// hasMisplacedGroups is set when a group is found that the manifest places at another store.
	hasMisplacedGroups atomic.Bool
	// NeedsAnotherPass is the same, but each reconciliation clears it. That store may not yet count as down.
	NeedsAnotherPass atomic.Bool
	// HasRestore is set once a core has reported a restore.
	HasRestore atomic.Bool
	// The indexes belong to the goroutine that sends the reports.
	restoreLogIndex, damageLogIndex, releasedLogIndex uint64
}

// NeedsReconciliation reports whether response shows a new restore or its release, or damage since a misplaced
// group was found.
func (t *AdoptionTrigger) NeedsReconciliation(response *pb.ReportStoreResponse) bool {
	isRestored := response.GetRestoreLogIndex() > t.restoreLogIndex
	if isRestored {
		t.HasRestore.Store(true)
	}
	hasNewDamage := response.GetDamageLogIndex() > t.damageLogIndex && t.hasMisplacedGroups.Swap(false)
	if isRestored || hasNewDamage {
		t.restoreLogIndex, t.damageLogIndex = response.GetRestoreLogIndex(), response.GetDamageLogIndex()
	}
	isReleased := response.GetIsRestoreReleased() && response.GetRestoreLogIndex() > t.releasedLogIndex
	if isReleased {
		t.releasedLogIndex = response.GetRestoreLogIndex()
	}
	return isRestored || hasNewDamage || isReleased
}
