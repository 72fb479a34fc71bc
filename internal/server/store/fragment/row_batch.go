package fragment

import (
	"cmp"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/format/erasure"
)

const (
	// maxBatchSize gives writes of 896 KiB to each disk with the default layout. A group holds two
	// batches: it receives one while the other is written.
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
	waits            []func() error // one for each started write
	writeError       error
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

// startWrites begins to write the batch's cells of each fragment that is not retained.
func (b *rowBatch) startWrites(fragments []*fragmentWriter) {
	for _, fragment := range fragments {
		if fragment.isRetained {
			continue
		}
		cells := make([][]byte, 0, maxBatchRowCount)
		for rowIndex := b.firstRow; rowIndex < b.endRow; rowIndex++ {
			cells = append(cells, b.getCells(rowIndex, fragment.header.FragmentIndex, 1))
		}
		b.waits = append(b.waits, fragment.startWrite(b.firstRow, cells))
	}
}

// finishWrites waits for all started writes, releases the buffer, and returns the first error. It
// may be called again, and on a nil batch.
func (b *rowBatch) finishWrites() error {
	if b == nil {
		return nil
	}
	for _, wait := range b.waits {
		b.writeError = cmp.Or(b.writeError, wait())
	}
	bufferpool.Put(b.buffer)
	b.waits, b.buffer = nil, nil
	return b.writeError
}
