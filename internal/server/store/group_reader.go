package store

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/format/erasure"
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

// groupReader reads a group stream from its fragments. It touches only the cells that it is asked
// for, and rebuilds one unreadable cell per row from the others. In a row with more, it corrects bad sectors and
// flipped bits inside their files.
type groupReader struct {
	disks    *diskSet
	location groupLocation
	// A fragment is opened at its first use. Then it has a reader or an open error.
	fragments  []*fragmentReader
	openErrors []error
	// damage has the first error of each fragment, including those that local parity corrected.
	damage []error
	// isBeyondParity is set when a row has lost two cells, unless only the absence of disks, which the core knows,
	// caused that.
	isBeyondParity bool
	// attemptedCorrections has a bit for each fragment that correctNextFragment has read.
	attemptedCorrections uint32
	// buffer holds the cells of row rowIndex that are set in verifiedCells.
	buffer        *[]byte
	rowIndex      int
	verifiedCells uint32
}

func newGroupReader(disks *diskSet, location groupLocation) *groupReader {
	fragmentCount := location.geometry.GetFragmentCount()
	return &groupReader{
		disks: disks, location: location, buffer: getRowBuffer(location.geometry),
		fragments: make([]*fragmentReader, fragmentCount), openErrors: make([]error, fragmentCount), damage: make([]error, fragmentCount),
	}
}

// readRange returns the verified bytes from offset up to end or the end of offset's row. They are valid
// until the next call.
func (r *groupReader) readRange(offset, end uint64) ([]byte, error) {
	geometry := r.location.geometry
	rowIndex := geometry.GetGroupRowIndex(offset)
	row := geometry.GetRow(rowIndex)
	start := int(offset - row.GroupOffset)
	limit := int(min(end-row.GroupOffset, uint64(row.CellSize*geometry.GetDataFragmentCount())))
	for fragmentIndex := start / row.CellSize; fragmentIndex*row.CellSize < limit; fragmentIndex++ {
		if _, err := r.getCell(rowIndex, fragmentIndex); err != nil {
			return nil, err
		}
	}
	return (*r.buffer)[start:limit], nil
}

// getCell returns one verified cell, read or rebuilt. It is valid until a call for another row.
func (r *groupReader) getCell(rowIndex, fragmentIndex int) ([]byte, error) {
	cell, err := r.decodeCell(rowIndex, fragmentIndex)
	for err != nil && r.correctNextFragment() {
		r.isBeyondParity = false
		cell, err = r.decodeCell(rowIndex, fragmentIndex)
	}
	return cell, err
}

// correctNextFragment reports whether it has replaced the reader of one more damaged fragment with a corrected one.
func (r *groupReader) correctNextFragment() bool {
	for fragmentIndex, damage := range r.damage {
		if !isDamage(damage) || r.attemptedCorrections&(1<<fragmentIndex) != 0 {
			continue
		}
		r.attemptedCorrections |= 1 << fragmentIndex
		source, err := r.disks.getReadable(r.location.group.GetFragments()[fragmentIndex].GetDiskId())
		if err != nil {
			continue
		}
		corrected, err := openCorrectedFragment(r.disks.files, source, r.location, fragmentIndex)
		if err != nil {
			r.isBeyondParity = r.isBeyondParity && !isResourceError(err)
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

// decodeCell is getCell with local parity only.
func (r *groupReader) decodeCell(rowIndex, fragmentIndex int) ([]byte, error) {
	if rowIndex != r.rowIndex {
		r.rowIndex, r.verifiedCells = rowIndex, 0
	}
	cellSize := r.location.geometry.GetRow(rowIndex).CellSize
	cells := (*r.buffer)[:cellSize*len(r.fragments)]
	if err := r.loadCell(cells, cellSize, fragmentIndex); err != nil {
		for otherIndex := range r.fragments {
			if otherIndex == fragmentIndex {
				continue
			}
			if otherErr := r.loadCell(cells, cellSize, otherIndex); otherErr != nil {
				r.isBeyondParity = !isResourceError(err) && !isResourceError(otherErr) &&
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

func (r *groupReader) loadCell(cells []byte, cellSize, fragmentIndex int) error {
	if r.verifiedCells&(1<<fragmentIndex) != 0 {
		return nil
	}
	fragment, err := r.getFragment(fragmentIndex)
	if err == nil {
		err = fragment.readCell(r.rowIndex, cells[fragmentIndex*cellSize:][:cellSize])
	}
	if err != nil {
		if r.damage[fragmentIndex] == nil {
			r.damage[fragmentIndex] = err
		}
		return fmt.Errorf("fragment %d: %w", fragmentIndex, err)
	}
	r.verifiedCells |= 1 << fragmentIndex
	return nil
}

func (r *groupReader) getFragment(fragmentIndex int) (*fragmentReader, error) {
	if r.fragments[fragmentIndex] == nil && r.openErrors[fragmentIndex] == nil {
		diskID := r.location.group.GetFragments()[fragmentIndex].GetDiskId()
		source, err := r.disks.getReadable(diskID)
		if err == nil {
			if r.fragments[fragmentIndex], err = openFragment(r.disks.files, source, r.location, fragmentIndex); err != nil {
				_ = r.disks.checkDisk(source) // the whole disk may be gone
				_, absence := r.disks.getReadable(diskID)
				err = cmp.Or(absence, err)
			}
		}
		r.openErrors[fragmentIndex] = err
	}
	return r.fragments[fragmentIndex], r.openErrors[fragmentIndex]
}

func (r *groupReader) closeFiles() {
	for _, fragment := range r.fragments {
		if fragment != nil {
			_ = fragment.file.Close()
		}
	}
	putRowBuffer(r.location.geometry, r.buffer)
}
