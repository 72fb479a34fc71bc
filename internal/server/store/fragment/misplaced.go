package fragment

import (
	"bytes"
	"context"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// MatchesManifest reports whether header, which may be nil, is that of a fragment of the committed stripe.
func (v *View) MatchesManifest(header *erasure.Header) bool {
	groups := v.Stripe.GetGroups()
	if header == nil || header.StripeID != v.StripeID || header.GroupIndex >= len(groups) {
		return false
	}
	fragments := groups[header.GroupIndex].GetFragments()
	return header.FragmentIndex < len(fragments) &&
		bytes.Equal(fragments[header.FragmentIndex].GetHash(), header.Hash[:])
}

// mustKeep reports whether a file that the stripe does not reference stays. header is nil if it is unreadable.
func (v *View) mustKeep(disks *disk.Set, header *erasure.Header) bool {
	if v.MatchesManifest(header) {
		return !v.HasPlacedCopy(disks, header) || v.isKeptForEarlierHistory(header)
	}
	return v.isPreserved(header)
}

// HasPlacedCopy reports whether the manifest's own copy of a fragment is known to exist. Another store's
// acknowledgement counts only if it followed the last restore, or that is released, since the lost entries may
// have moved the group.
func (v *View) HasPlacedCopy(disks *disk.Set, header *erasure.Header) bool {
	group := v.Stripe.GetGroups()[header.GroupIndex]
	if v.Current.GetGroup() != group {
		restore := stripestate.GetLastRestore(v.restores)
		return !group.GetUnavailable() && !group.GetUnconfirmed() &&
			(restore.GetIsReleased() || group.GetGeneration() >= restore.GetLogIndex())
	}
	diskID := group.GetFragments()[header.FragmentIndex].GetDiskId()
	isCorrected, err := v.VerifyFragment(context.Background(), disks, header, diskID)
	return err == nil && !isCorrected
}

// hasAllPlacedCopies reports whether a file whose header cannot be read is needed for no position of the stripe.
func (v *View) hasAllPlacedCopies(disks *disk.Set) bool {
	if v.Stripe.GetState() != pb.StripeState_STRIPE_STATE_COMMITTED {
		return true
	}
	for groupIndex, group := range v.Stripe.GetGroups() {
		for fragmentIndex := range group.GetFragments() {
			if !v.HasPlacedCopy(disks, &erasure.Header{GroupIndex: groupIndex, FragmentIndex: fragmentIndex}) {
				return false
			}
		}
	}
	return true
}

// VerifyFragment reads the stripe's file on a working disk, and compares it with the manifest's hash
// for the position that header names. isCorrected means that the file has damage that a read corrects.
func (v *View) VerifyFragment(
	ctx context.Context, disks *disk.Set, header *erasure.Header, diskID uint64,
) (isCorrected bool, _ error) {
	location, err := NewLocation(v.Stripe, header.GroupIndex, v.Stripe.GetGroups()[header.GroupIndex])
	if err != nil {
		return false, err
	}
	source, err := disks.GetWritable(diskID)
	if err != nil {
		return false, err
	}
	if _, err := verifyFragmentFile(ctx, disks.Files, source, location, header.FragmentIndex); !disk.IsDamage(err) {
		return false, err
	}
	corrected, err := openCorrectedFragment(disks.Files, source, location, header.FragmentIndex)
	if err != nil {
		return false, err
	}
	_ = corrected.file.Close()
	return true, nil
}

// HasFeasibleRepair reports whether a repair of the group to this store is pending, and has enough sources.
// After a restore, the manifest may be wrong about those.
func (v *View) HasFeasibleRepair(groupIndex int) bool {
	sourceCount := 0
	for i, group := range v.Stripe.GetGroups() {
		if i != groupIndex && !group.GetUnavailable() && !group.GetDamaged() {
			sourceCount++
		}
	}
	return v.Pending != nil && int(v.Pending.GetGroupIndex()) == groupIndex && len(v.restores) == 0 &&
		sourceCount >= int(v.Stripe.GetLayout().GetDataGroupCount())
}
