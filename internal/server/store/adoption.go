package store

import (
	"bytes"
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
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// A misplaced fragment has the hash that its manifest records, but lies on another disk, store or
// site than the manifest names. The store keeps it while it may be the only copy, and asks the core
// to adopt its group.

// matchesManifest reports whether header, which may be nil, is that of a fragment of the committed stripe.
func (v *stripeView) matchesManifest(header *erasure.Header) bool {
	groups := v.stripe.GetGroups()
	if header == nil || header.StripeID != v.stripeID || header.GroupIndex >= len(groups) {
		return false
	}
	fragments := groups[header.GroupIndex].GetFragments()
	return header.FragmentIndex < len(fragments) &&
		bytes.Equal(fragments[header.FragmentIndex].GetHash(), header.Hash[:])
}

// mustKeep reports whether a file that the stripe does not reference stays. header is nil if it is unreadable.
func (v *stripeView) mustKeep(disks *diskSet, header *erasure.Header) bool {
	if v.matchesManifest(header) {
		return !v.hasPlacedCopy(disks, header)
	}
	return v.isPreserved(header)
}

// hasPlacedCopy reports whether the manifest's own copy of a fragment is known to exist. Another store's
// acknowledgement counts only if it followed the last restore, or that is released, since the lost entries may
// have moved the group.
func (v *stripeView) hasPlacedCopy(disks *diskSet, header *erasure.Header) bool {
	group := v.stripe.GetGroups()[header.GroupIndex]
	if v.current.GetGroup() != group {
		restore := stripestate.GetLastRestore(v.restores)
		return !group.GetUnavailable() && !group.GetUnconfirmed() &&
			(restore.GetIsReleased() || group.GetGeneration() >= restore.GetLogIndex())
	}
	diskID := group.GetFragments()[header.FragmentIndex].GetDiskId()
	isCorrected, err := v.verifyFragment(context.Background(), disks, header, diskID)
	return err == nil && !isCorrected
}

// hasAllPlacedCopies reports whether a file whose header cannot be read is needed for no position of the stripe.
func (v *stripeView) hasAllPlacedCopies(disks *diskSet) bool {
	if v.stripe.GetState() != pb.StripeState_STRIPE_STATE_COMMITTED {
		return true
	}
	for groupIndex, group := range v.stripe.GetGroups() {
		for fragmentIndex := range group.GetFragments() {
			if !v.hasPlacedCopy(disks, &erasure.Header{GroupIndex: groupIndex, FragmentIndex: fragmentIndex}) {
				return false
			}
		}
	}
	return true
}

// verifyFragment reads the stripe's file on a working disk, and compares it with the manifest's hash
// for the position that header names. isCorrected means that the file has damage that a read corrects.
func (v *stripeView) verifyFragment(
	ctx context.Context, disks *diskSet, header *erasure.Header, diskID uint64,
) (isCorrected bool, _ error) {
	location, err := newGroupLocation(v.stripe, header.GroupIndex, v.stripe.GetGroups()[header.GroupIndex])
	if err != nil {
		return false, err
	}
	source, err := disks.getWritable(diskID)
	if err != nil {
		return false, err
	}
	if _, err := verifyFragmentFile(ctx, disks.files, source, location, header.FragmentIndex); !isDamage(err) {
		return false, err
	}
	corrected, err := openCorrectedFragment(disks.files, source, location, header.FragmentIndex)
	if err != nil {
		return false, err
	}
	_ = corrected.file.Close()
	return true, nil
}

// foundGroup has the headers of one group's fragments on the store's disks, by disk ID.
type foundGroup map[uint64]*erasure.Header

// findGroups returns the fragments on the store's disks that match the manifest, by group index.
func (s *server) findGroups(ctx context.Context, view *stripeView) (map[int]foundGroup, error) {
	groups := map[int]foundGroup{}
	for diskID, source := range s.disks.listWritable() {
		// This is the first call of a repair or a correction to each disk, and must not hang with the stripe's lock.
		header, err := callDisk(ctx, s.disks, diskID, func() (*erasure.Header, error) {
			return readHeaderPrefix(s.disks.files, source.getFragmentPath(view.stripeID))
		})
		if errcode.Get(err) == errcode.Unavailable {
			return nil, errcode.New(errcode.Unavailable, "disk %q has stopped responding: %w", source.path, err)
		}
		if err != nil && !isDamage(err) {
			return nil, err
		}
		if view.matchesManifest(header) {
			if groups[header.GroupIndex] == nil {
				groups[header.GroupIndex] = foundGroup{}
			}
			groups[header.GroupIndex][diskID] = header
		}
	}
	return groups, nil
}

// adoptMisplacedGroup reports whether it has changed the manifest, which outdates view. The caller holds
// the stripe's lock.
func (s *server) adoptMisplacedGroup(ctx context.Context, view *stripeView) (isAdopted bool, err error) {
	if view.stripe.GetState() != pb.StripeState_STRIPE_STATE_COMMITTED {
		return false, nil
	}
	groups, err := s.findGroups(ctx, view)
	if err != nil {
		return false, err
	}
	ownIndex := int(view.current.GetGroupIndex())
	for _, groupIndex := range slices.Sorted(maps.Keys(groups)) {
		isOwn := view.current != nil && groupIndex == ownIndex
		if !isOwn {
			s.adoption.hasMisplacedGroups.Store(true)
			s.adoption.needsAnotherPass.Store(true)
		}
		// The files of another group block the local rebuild that would find this damage.
		minCount := int(view.stripe.GetLayout().GetDataFragmentCount())
		if !isOwn && view.current != nil && !view.current.GetGroup().GetDamaged() && len(groups[ownIndex]) < minCount {
			if err := s.reportDamage(ctx, view); err != nil {
				return false, err
			}
		}
		if !isOwn && !view.stripe.GetGroups()[groupIndex].GetUnavailable() {
			continue
		}
		if isAdopted, err := s.adoptGroup(ctx, view, groupIndex, groups[groupIndex]); isAdopted || err != nil {
			return isAdopted, err
		}
	}
	return false, nil
}

// adoptGroup proposes found if its intact fragments make the group readable, and one of them is misplaced or
// the group is the store's own and marked as damaged.
func (s *server) adoptGroup(ctx context.Context, view *stripeView, groupIndex int, found foundGroup) (bool, error) {
	placed := view.stripe.GetGroups()[groupIndex]
	isMisplaced := func(diskID uint64) bool {
		return diskID != 0 &&
			(placed != view.current.GetGroup() || placed.Fragments[found[diskID].FragmentIndex].GetDiskId() != diskID)
	}
	candidates := slices.Sorted(maps.Keys(found))
	misplaced := slices.DeleteFunc(slices.Clone(candidates), func(diskID uint64) bool { return !isMisplaced(diskID) })
	isOnlyCopy := func(diskID uint64) bool { return !view.hasPlacedCopy(s.disks, found[diskID]) }
	isOwnDamaged := placed == view.current.GetGroup() && placed.GetDamaged()
	if len(found) < len(placed.Fragments)-1 || !isOwnDamaged && !slices.ContainsFunc(misplaced, isOnlyCopy) {
		return false, nil
	}
	diskIDs, intactCount := make([]uint64, len(placed.Fragments)), 0
	for _, diskID := range append(slices.DeleteFunc(candidates, isMisplaced), misplaced...) {
		header := found[diskID]
		if diskIDs[header.FragmentIndex] != 0 {
			continue
		}
		_, err := view.verifyFragment(ctx, s.disks, header, diskID)
		if isDamage(err) {
			continue
		}
		if err == nil {
			err = s.syncFragment(view.stripeID, diskID)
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
	if intactCount < len(diskIDs) && view.hasFeasibleRepair(groupIndex) {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, coreTimeout)
	defer cancel()
	request := &pb.AdoptGroupRequest{
		StripeId: view.stripeID, GroupIndex: uint32(groupIndex), Generation: placed.GetGeneration(), DiskIds: diskIDs,
		ViewLogIndex: view.logIndex,
	}
	_, err := s.repair.AdoptGroup(ctx, request)
	if errcode.Get(err) == errcode.Conflict {
		s.corrections.addRetry(view.stripeID, nil) // A later view may still need the adoption.
	}
	if errcode.Get(err) == errcode.Placement {
		s.logger.Warn("misplaced fragments are kept, but cannot be adopted", "stripe_id", view.stripeID, "error", err)
		return false, nil
	} else if err != nil {
		return false, err
	}
	s.logger.Info("adopted misplaced fragments", "stripe_id", view.stripeID, "group_index", groupIndex,
		"disk_ids", diskIDs)
	// The empty page is linearizable, so every later view has the adoption.
	_, err = s.listGroups(ctx, math.MaxUint64)
	return true, err
}

// hasFeasibleRepair reports whether a repair of the group to this store is pending, and has enough sources.
// After a restore, the manifest may be wrong about those.
func (v *stripeView) hasFeasibleRepair(groupIndex int) bool {
	sourceCount := 0
	for i, group := range v.stripe.GetGroups() {
		if i != groupIndex && !group.GetUnavailable() && !group.GetDamaged() {
			sourceCount++
		}
	}
	return v.pending != nil && int(v.pending.GetGroupIndex()) == groupIndex && len(v.restores) == 0 &&
		sourceCount >= int(v.stripe.GetLayout().GetDataGroupCount())
}

// syncFragment makes a file durable whose writer may have crashed before it did.
func (s *server) syncFragment(stripeID, diskID uint64) error {
	target, err := s.disks.getWritable(diskID)
	if err != nil {
		return err
	}
	path := target.getFragmentPath(stripeID)
	opened, err := s.disks.files.Open(path)
	if err != nil {
		return err
	}
	if err := errors.Join(opened.Sync(), opened.Close(), s.disks.syncDirectory(target, filepath.Dir(path))); err != nil {
		return s.disks.recordWriteError(target, err)
	}
	return nil
}

// adoptionTrigger starts a reconciliation when the log may have made fragments adoptable.
type adoptionTrigger struct {
	// hasMisplacedGroups is set when a group is found that the manifest places at another store.
	hasMisplacedGroups atomic.Bool
	// needsAnotherPass is the same, but each reconciliation clears it. That store may not yet count as down.
	needsAnotherPass atomic.Bool
	// hasRestore is set once a core has reported a restore.
	hasRestore atomic.Bool
	// The indexes belong to the goroutine that sends the reports.
	restoreLogIndex, damageLogIndex, releasedLogIndex uint64
}

// needsReconciliation reports whether response shows a new restore or its release, or damage since a misplaced
// group was found.
func (t *adoptionTrigger) needsReconciliation(response *pb.ReportStoreResponse) bool {
	isRestored := response.GetRestoreLogIndex() > t.restoreLogIndex
	if isRestored {
		t.hasRestore.Store(true)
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
