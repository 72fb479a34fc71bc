package fragment

import (
	"context"

	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/state/placement"
)

const rowMaskBitCount = 64

// getRowBit returns the bit of a row in pb.Group.DamagedRowMask. The last two ranges share one, below placement.LostFragmentBit.
func getRowBit(rowIndex, rowCount int) uint64 {
	return 1 << min(rowIndex*rowMaskBitCount/rowCount, rowMaskBitCount-2)
}

// FindDamagedRows reads every cell of a group, and returns its pb.Group.DamagedRowMask. A row counts even if local
// parity still covers it, so the result stays true when a disk fails. One fragment without any intact range does not
// count. The result is 0 if the damage is not confined to rows.
func FindDamagedRows(ctx context.Context, disks *disk.Set, location Location) (rowMask uint64) {
	reader, geometry := NewGroupReader(disks, location), location.Geometry
	defer reader.CloseFiles()
	reader.ExpectReadsUpTo(geometry.GetGroupSize())
	masksByFragment, allRowsMask := make([]uint64, geometry.GetFragmentCount()), uint64(0)
	for rowIndex := range geometry.GetRowCount() {
		if ctx.Err() != nil {
			return 0
		}
		reader.SupplyCells(rowIndex, nil, nil)
		rowBit := getRowBit(rowIndex, geometry.GetRowCount())
		allRowsMask |= rowBit
		for fragmentIndex, mask := range masksByFragment {
			if mask&rowBit == 0 && reader.loadCell(*reader.buffer, geometry.GetRow(rowIndex).CellSize, fragmentIndex) != nil {
				masksByFragment[fragmentIndex] |= rowBit
			}
		}
	}
	hasLostFragment := false
	for fragmentIndex, mask := range masksByFragment {
		if mask != allRowsMask {
			rowMask |= mask
			continue
		}
		if hasLostFragment {
			return 0
		}
		hasLostFragment = true
		if _, absence := disks.GetReadable(location.Group.GetFragments()[fragmentIndex].GetDiskId()); absence == nil {
			rowMask |= placement.LostFragmentBit
		}
	}
	return rowMask
}
