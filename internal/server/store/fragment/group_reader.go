package fragment

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/server/store/disk"
)

// rowBuffers holds buffers for the r+1 cells of one row, by r.
var rowBuffers [erasure.MaxDataFragmentCount + 1]sync.Pool

func getRowBuffer(geometry erasure.Geometry) *[]byte {
	if buffer, ok := rowBuffers[geometry.GetDataFragmentCount()].Get().(*[]byte); ok {
		return buffer
	}
	buffer := make([]byte, geometry.GetFragmentCount()*erasure.MaxCellSize)
	return &buffer
}

func putRowBuffer(geometry erasure.Geometry, buffer *[]byte) {
	rowBuffers[geometry.GetDataFragmentCount()].Put(buffer)
}

// GroupReader reads a group stream from its fragments. It touches only the cells that it is asked
// for, and rebuilds one unreadable cell per row from the others. In a row with more, it corrects bad sectors and
// flipped bits inside their files.
type GroupReader struct {
	disks    *disk.Set
	Location Location
	// A fragment is opened at its first use. Then it has a reader or an open error.
	fragments  []*fragmentReader
	openErrors []error
	// Damage has the first error of each fragment, including those that local parity corrected.
	Damage []error
	// IsBeyondParity is set when a row has lost two cells, unless only the absence of disks, which the core knows,
	// caused that.
	IsBeyondParity bool
	// attemptedCorrections has a bit for each fragment that correctNextFragment has read.
	attemptedCorrections uint32
	// buffer holds the cells of row rowIndex that are set in verifiedCells.
	buffer        *[]byte
	rowIndex      int
	verifiedCells uint32
	// expectedEndRow is that of ExpectReadsUpTo.
	expectedEndRow int
}

func NewGroupReader(disks *disk.Set, location Location) *GroupReader {
	fragmentCount := location.Geometry.GetFragmentCount()
	return &GroupReader{
		disks: disks, Location: location, buffer: getRowBuffer(location.Geometry),
		fragments: make([]*fragmentReader, fragmentCount), openErrors: make([]error, fragmentCount), Damage: make([]error, fragmentCount),
	}
}

// ReadRange returns the verified bytes from offset up to end or the end of offset's row. They are valid
// until the next call.
func (r *GroupReader) ReadRange(offset, end uint64) ([]byte, error) {
	geometry := r.Location.Geometry
	rowIndex := geometry.GetGroupRowIndex(offset)
	row := geometry.GetRow(rowIndex)
	start := int(offset - row.GroupOffset)
	limit := int(min(end-row.GroupOffset, uint64(row.CellSize*geometry.GetDataFragmentCount())))
	for fragmentIndex := start / row.CellSize; fragmentIndex*row.CellSize < limit; fragmentIndex++ {
		if _, err := r.GetCell(rowIndex, fragmentIndex); err != nil {
			return nil, err
		}
	}
	return (*r.buffer)[start:limit], nil
}

// SupplyCells takes the cells of one row for fragmentIndexes, so that they need no disk. The caller verifies the result.
func (r *GroupReader) SupplyCells(rowIndex int, fragmentIndexes []int, cells []byte) {
	cellSize := r.Location.Geometry.GetRow(rowIndex).CellSize
	r.rowIndex, r.verifiedCells = rowIndex, 0
	for i, fragmentIndex := range fragmentIndexes {
		copy((*r.buffer)[fragmentIndex*cellSize:], cells[i*cellSize:][:cellSize])
		r.verifiedCells |= 1 << fragmentIndex
	}
}

// GetCell returns one verified cell, read or rebuilt. It is valid until a call for another row.
func (r *GroupReader) GetCell(rowIndex, fragmentIndex int) ([]byte, error) {
	cell, err := r.decodeCell(rowIndex, fragmentIndex)
	for err != nil && r.correctNextFragment() {
		r.IsBeyondParity = false
		cell, err = r.decodeCell(rowIndex, fragmentIndex)
	}
	return cell, err
}

// correctNextFragment reports whether it has replaced the reader of one more damaged fragment with a corrected one.
func (r *GroupReader) correctNextFragment() bool {
	for fragmentIndex, damage := range r.Damage {
		if !disk.IsDamage(damage) || r.attemptedCorrections&(1<<fragmentIndex) != 0 {
			continue
		}
		r.attemptedCorrections |= 1 << fragmentIndex
		source, err := r.disks.GetReadable(r.Location.Group.GetFragments()[fragmentIndex].GetDiskId())
		if err != nil {
			continue
		}
		corrected, err := openCorrectedFragment(r.disks.Files, source, r.Location, fragmentIndex)
		if err != nil {
			r.IsBeyondParity = r.IsBeyondParity && !disk.IsResourceError(err)
			continue
		}
		if previous := r.fragments[fragmentIndex]; previous != nil {
			_ = previous.file.Close()
		}
		r.fragments[fragmentIndex], r.openErrors[fragmentIndex] = corrected, nil
		return true
	}
	return false
}

// decodeCell is GetCell with local parity only.
func (r *GroupReader) decodeCell(rowIndex, fragmentIndex int) ([]byte, error) {
	if rowIndex != r.rowIndex {
		r.rowIndex, r.verifiedCells = rowIndex, 0
	}
	cellSize := r.Location.Geometry.GetRow(rowIndex).CellSize
	cells := (*r.buffer)[:cellSize*len(r.fragments)]
	if err := r.loadCell(cells, cellSize, fragmentIndex); err != nil {
		for otherIndex := range r.fragments {
			if otherIndex == fragmentIndex {
				continue
			}
			if otherErr := r.loadCell(cells, cellSize, otherIndex); otherErr != nil {
				r.IsBeyondParity = !disk.IsResourceError(err) && !disk.IsResourceError(otherErr) &&
					(errcode.Get(err) != errcode.Unavailable || errcode.Get(otherErr) != errcode.Unavailable)
				code := errcode.Unavailable
				if errcode.Get(err) == errcode.Corrupt && errcode.Get(otherErr) == errcode.Corrupt {
					code = errcode.Corrupt
				}
				return nil, errcode.New(code, "row %d has two unreadable cells: %w; %w", rowIndex, err, otherErr)
			}
		}
		erasure.RebuildCell(cells, cellSize, fragmentIndex)
		r.verifiedCells |= 1 << fragmentIndex
	}
	return cells[fragmentIndex*cellSize:][:cellSize], nil
}

func (r *GroupReader) loadCell(cells []byte, cellSize, fragmentIndex int) error {
	if r.verifiedCells&(1<<fragmentIndex) != 0 {
		return nil
	}
	fragment, err := r.getFragment(fragmentIndex)
	if err == nil {
		fragment.prefetchRows(r.rowIndex, r.expectedEndRow)
		err = fragment.readCell(r.rowIndex, cells[fragmentIndex*cellSize:][:cellSize])
	}
	if err != nil {
		if r.Damage[fragmentIndex] == nil {
			r.Damage[fragmentIndex] = err
		}
		return fmt.Errorf("fragment %d: %w", fragmentIndex, err)
	}
	r.verifiedCells |= 1 << fragmentIndex
	return nil
}

func (r *GroupReader) getFragment(fragmentIndex int) (*fragmentReader, error) {
	if r.fragments[fragmentIndex] == nil && r.openErrors[fragmentIndex] == nil {
		diskID := r.Location.Group.GetFragments()[fragmentIndex].GetDiskId()
		source, err := r.disks.GetReadable(diskID)
		if err == nil {
			if r.fragments[fragmentIndex], err = openFragment(r.disks.Files, source, r.Location, fragmentIndex); err != nil {
				_ = r.disks.CheckDisk(source) // the whole disk may be gone
				_, absence := r.disks.GetReadable(diskID)
				err = cmp.Or(absence, err)
			}
		}
		r.openErrors[fragmentIndex] = err
	}
	return r.fragments[fragmentIndex], r.openErrors[fragmentIndex]
}

func (r *GroupReader) CloseFiles() {
	for _, fragment := range r.fragments {
		if fragment != nil {
			_ = fragment.file.Close()
		}
	}
	putRowBuffer(r.Location.Geometry, r.buffer)
}
