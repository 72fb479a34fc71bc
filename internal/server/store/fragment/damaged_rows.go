package fragment

import (
	"context"

	"github.com/fedstore/fedstore/internal/server/store/disk"
)

const rowMaskBitCount = 64

// FindDamagedRows reads every cell of a group, and returns its pb.Group.DamagedRowMask. A row counts even if local
// parity still covers it, so the result stays true when a disk fails. It is 0 if the damage is not confined to rows.
func FindDamagedRows(ctx context.Context, disks *disk.Set, location Location) (rowMask uint64) {
	reader, geometry := NewGroupReader(disks, location), location.Geometry
	defer reader.CloseFiles()
	reader.ExpectReadsUpTo(geometry.GetGroupSize())
	absentIndex := -1
	for fragmentIndex, placed := range location.Group.GetFragments() {
		if _, err := reader.getFragment(fragmentIndex); err != nil {
			if _, absence := disks.GetReadable(placed.GetDiskId()); absence == nil || absentIndex >= 0 {
				return 0
			}
			absentIndex = fragmentIndex
		}
	}
	for rowIndex := range geometry.GetRowCount() {
		if ctx.Err() != nil {
			return 0
		}
		reader.SupplyCells(rowIndex, nil, nil)
		rowBit := uint64(1) << (rowIndex * rowMaskBitCount / geometry.GetRowCount())
		for fragmentIndex := 0; fragmentIndex < geometry.GetFragmentCount() && rowMask&rowBit == 0; fragmentIndex++ {
			if fragmentIndex != absentIndex && reader.loadCell(*reader.buffer, geometry.GetRow(rowIndex).CellSize, fragmentIndex) != nil {
				rowMask |= rowBit
			}
		}
	}
	return rowMask
}
