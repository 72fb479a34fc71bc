package store

import (
	"github.com/fedstore/fedstore/internal/bufferpool"
	"github.com/fedstore/fedstore/internal/erasure"
)

const (
	// maxBatchSize gives writes of 896 KiB to each disk with the default layout. A group holds one
	// batch while it receives, and a second while the first is being written.
	maxBatchSize     = 8 << 20
	maxBatchRowCount = 16
	// A short group has at least minBatchCount batches, so that its memory is reused.
	minBatchCount = 4
	// finalRowCount is the size of the last batch of a long fragment, for which the acknowledgement waits.
	finalRowCount = 2
)

// rowBatch holds consecutive rows of a group, each with its r+1 cells in fragment order.
type rowBatch struct {
	geometry erasure.Geometry
	// The batch has the rows from firstRow up to endRow.
	firstRow, endRow int
	buffer           []byte
}

func newRowBatch(geometry erasure.Geometry, firstRow int) *rowBatch {
	rowSize := geometry.GetFragmentCount() * geometry.GetRow(0).CellSize
	rowCount := min(maxBatchSize/rowSize, maxBatchRowCount, (geometry.GetRowCount()+minBatchCount-1)/minBatchCount)
	endRow := min(firstRow+rowCount, geometry.GetRowCount())
	if finalRow := geometry.GetRowCount() - finalRowCount; geometry.HasAlignedCells() && firstRow < finalRow {
		endRow = min(endRow, finalRow)
	}
	// All batches of a group ask for one size, so that they share a pool.
	return &rowBatch{geometry: geometry, firstRow: firstRow, endRow: endRow, buffer: bufferpool.Get(rowCount * rowSize)}
}

// getCells returns cellCount cells of a row from fragmentIndex on.
func (b *rowBatch) getCells(rowIndex, fragmentIndex, cellCount int) []byte {
	cellSize := b.geometry.GetRow(rowIndex).CellSize
	rowOffset := (rowIndex - b.firstRow) * b.geometry.GetFragmentCount() * erasure.MaxCellSize
	return b.buffer[rowOffset+fragmentIndex*cellSize:][:cellCount*cellSize]
}

// writeFragments writes the batch's cells of all fragments concurrently, and releases its buffer.
func (b *rowBatch) writeFragments(fragments []*fragmentWriter) error {
	defer bufferpool.Put(b.buffer)
	return runConcurrently(fragments, func(fragment *fragmentWriter) error {
		cells := make([][]byte, 0, maxBatchRowCount)
		for rowIndex := b.firstRow; rowIndex < b.endRow; rowIndex++ {
			cells = append(cells, b.getCells(rowIndex, fragment.header.FragmentIndex, 1))
		}
		return fragment.writeCells(b.firstRow, cells)
	})
}
