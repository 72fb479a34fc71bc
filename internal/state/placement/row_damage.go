package placement

import (
	"math"

	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	allRows = math.MaxUint64
	// LostFragmentBit of pb.Group.DamagedRowMask stands for no row. It states that a fragment on a working disk is
	// unreadable, so that local parity covers no failed disk.
	LostFragmentBit = 1 << 63
)

// IsBeyondParity reports whether some row of stripe may lack more groups than its code can rebuild. A group lacks its
// damaged rows, and all rows if isMissing holds for it.
func (t *Table) IsBeyondParity(stripe *pb.Stripe, isMissing func(*pb.Group) bool) bool {
	// Element i has the rows that lack over i groups.
	var rowMasks [ParityGroupCount + 1]uint64
	for _, group := range stripe.GetGroups() {
		missingRows := t.getDamagedRows(group)
		if isMissing(group) {
			missingRows = allRows
		}
		for i := range rowMasks {
			rowMasks[i], missingRows = rowMasks[i]|missingRows, rowMasks[i]&missingRows
		}
	}
	return rowMasks[ParityGroupCount] != 0
}

// CanReadAllRows reports whether stripe can be decoded now from the groups that are online and confirmed.
func (t *Table) CanReadAllRows(stripe *pb.Stripe) bool {
	return !t.IsBeyondParity(stripe, func(group *pb.Group) bool {
		return !IsStoreOnline(t.GetSite(group.Site), t.GetStore(group.Site, group.Store)) || !t.IsConfirmed(group, stripe.Id)
	})
}

// getDamagedRows is IsDamaged by row, in the form of pb.Group.DamagedRowMask.
func (t *Table) getDamagedRows(group *pb.Group) uint64 {
	if !t.IsDamaged(group) {
		return 0
	}
	lostFragmentCount := CountFailedDisks(t.GetStore(group.Site, group.Store), group)
	if group.DamagedRowMask&LostFragmentBit != 0 {
		lostFragmentCount++
	}
	if group.DamagedRowMask == 0 || lostFragmentCount > 1 {
		return allRows
	}
	return group.DamagedRowMask &^ LostFragmentBit
}
