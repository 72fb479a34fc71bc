package rebuild

import (
	"errors"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// ErrSharedDecode reports that regeneration failed for one group of a double loss. The caller asks
// the core to queue both groups again as one decode.
var ErrSharedDecode = errors.New("regeneration failed, and two groups of the stripe can share one decode")

// shouldShareDecode reports whether one read of the whole stripe for two groups is possible, and
// cheaper than a read of the remaining rows for each.
func (t *transfer) shouldShareDecode() bool {
	return 2*t.nextRow < t.geometry.GetRowCount() && CanShareDecode(t.Stripe, t.Pending)
}

// CanShareDecode reports whether k groups of the annotated stripe are readable, and another group than
// pending awaits regeneration.
func CanShareDecode(stripe *pb.Stripe, pending *pb.GroupPlacement) bool {
	return len(listUnavailableGroups(stripe)) <= erasure.GlobalParityCount && placement.GetOtherRegeneration(stripe, pending) != nil
}

// HasOtherUnavailableGroup reports whether the annotated stripe lacks a group besides that of pending, so
// that a shared decode may supersede pending.
func HasOtherUnavailableGroup(stripe *pb.Stripe, pending *pb.GroupPlacement) bool {
	return slices.ContainsFunc(listUnavailableGroups(stripe), func(groupIndex int) bool { return groupIndex != int(pending.GetGroupIndex()) })
}

func listUnavailableGroups(stripe *pb.Stripe) (groupIndexes []int) {
	for groupIndex, group := range stripe.GetGroups() {
		if group.GetUnavailable() {
			groupIndexes = append(groupIndexes, groupIndex)
		}
	}
	return groupIndexes
}
