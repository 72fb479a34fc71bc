package fragment

import "github.com/fedstore/fedstore/internal/base/pagecache"

// prefetchRowCount cells are 4 MiB, which a hard disk reads in three times the time of a seek. Cell by cell, concurrent
// readers would each cause a seek for every 128 KiB.
const prefetchRowCount = 64

// prefetchRows starts to read the cells from rowIndex up to endRow, at most to the end of its window of
// prefetchRowCount rows. It does nothing if an earlier call has covered rowIndex.
func (r *fragmentReader) prefetchRows(rowIndex, endRow int) {
	geometry := r.header.Geometry
	endRow = min(endRow, geometry.GetRowCount(), (rowIndex/prefetchRowCount+1)*prefetchRowCount)
	if rowIndex < r.prefetchedEndRow || endRow-rowIndex < 2 {
		return
	}
	r.prefetchedEndRow = endRow
	start, end := geometry.GetCellOffset(rowIndex), geometry.GetCellOffset(endRow-1)+int64(geometry.GetRow(endRow-1).CellSize)
	pagecache.PrefetchRange(r.file, start, end-start)
}

// ExpectReadsUpTo announces that the caller, in this or later requests, reads on up to endOffset of the group stream.
func (r *GroupReader) ExpectReadsUpTo(endOffset uint64) {
	r.expectedEndRow = r.Location.Geometry.GetGroupRowIndex(max(endOffset, 1)-1) + 1
}

// maxPrefetchedFileSize covers a fragment of the default layout, which a verification so reads with one seek.
const maxPrefetchedFileSize = 17 << 20
