// Package erasure defines the geometry and the two-level code of a stripe. It performs no I/O.
//
// A payload is cut into rows of k*r equal cells, ordered by row, then group, then fragment. The
// stream of a data group is its r cells of every row, concatenated. Reed-Solomon over equal
// offsets of the k streams gives two global parity streams. Fragment j of a group holds cell j of
// every row, and fragment r holds the XOR of the row's cells. Any k groups, each with any r of its
// fragments, determine the payload.
//
// Decoding does not detect corrupt input: callers verify what they pass in or get back.
package erasure

import (
	"iter"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	// FormatVersion fixes the geometry and the code matrix.
	FormatVersion = 1
	// MaxStripeFormatVersion is that of the latest record format, which has the same fragments.
	MaxStripeFormatVersion = 2
	// MaxPayloadSize is the largest payload of a stripe, in bytes.
	MaxPayloadSize = 1 << 30
	// MaxCellSize is the size in bytes of the cells of every row but the last.
	MaxCellSize = 64 << 10
	// GlobalParityCount is the number of lost groups that a stripe tolerates.
	GlobalParityCount = 2

	// The bounds of a layout. The default is 8 data groups of 8 data fragments.
	MinDataGroupCount    = 2
	MaxDataGroupCount    = 16
	MinDataFragmentCount = 1
	MaxDataFragmentCount = 16
)

// Geometry maps between payload, group and fragment offsets. It is immutable.
type Geometry struct {
	dataGroupCount    int
	dataFragmentCount int
	payloadSize       uint64
	rowCount          int
	lastCellSize      int // from 1 to MaxCellSize
}

// Row locates one row. The last row is padded with zeros past the end of the payload.
type Row struct {
	PayloadOffset  uint64
	GroupOffset    uint64
	FragmentOffset uint64
	CellSize       int
}

// Span is a run of payload bytes that is contiguous in the stream of one data group.
type Span struct {
	PayloadOffset uint64
	GroupIndex    int
	GroupOffset   uint64
	Size          int
}

// NewGeometry returns the geometry of a stripe, or an Invalid error if a value is out of bounds.
func NewGeometry(layout *pb.Layout, payloadSize uint64) (Geometry, error) {
	groupCount, fragmentCount := layout.GetDataGroupCount(), layout.GetDataFragmentCount()
	if groupCount < MinDataGroupCount || groupCount > MaxDataGroupCount {
		return Geometry{}, errcode.New(errcode.Invalid, "data group count %d is outside %d to %d",
			groupCount, MinDataGroupCount, MaxDataGroupCount)
	}
	if fragmentCount < MinDataFragmentCount || fragmentCount > MaxDataFragmentCount {
		return Geometry{}, errcode.New(errcode.Invalid, "data fragment count %d is outside %d to %d",
			fragmentCount, MinDataFragmentCount, MaxDataFragmentCount)
	}
	if payloadSize == 0 || payloadSize > MaxPayloadSize {
		return Geometry{}, errcode.New(errcode.Invalid, "payload size %d is outside 1 to %d", payloadSize, MaxPayloadSize)
	}
	cellCount := uint64(groupCount * fragmentCount)
	fullRowCount := (payloadSize - 1) / (cellCount * MaxCellSize)
	remainder := payloadSize - fullRowCount*cellCount*MaxCellSize
	return Geometry{
		dataGroupCount:    int(groupCount),
		dataFragmentCount: int(fragmentCount),
		payloadSize:       payloadSize,
		rowCount:          int(fullRowCount) + 1,
		lastCellSize:      int((remainder + cellCount - 1) / cellCount),
	}, nil
}

// CheckFormatVersion refuses a stripe that a newer program wrote.
func CheckFormatVersion(stripe *pb.Stripe) error {
	if stripe.GetFormatVersion() > MaxStripeFormatVersion {
		return errcode.New(errcode.Other, "stripe %d has format version %d, but this program supports up to %d: upgrade it",
			stripe.GetId(), stripe.GetFormatVersion(), MaxStripeFormatVersion)
	}
	return nil
}

// GetStripeGeometry returns the geometry of stripe after checking its format version and that its
// groups and fragments match its layout.
func GetStripeGeometry(stripe *pb.Stripe) (Geometry, error) {
	if err := CheckFormatVersion(stripe); err != nil {
		return Geometry{}, err
	}
	geometry, err := NewGeometry(stripe.GetLayout(), stripe.GetPayloadSize())
	if err != nil {
		return Geometry{}, err
	}
	if len(stripe.GetGroups()) != geometry.GetGroupCount() {
		return Geometry{}, errcode.New(errcode.Invalid, "stripe %d has %d groups, expected %d",
			stripe.GetId(), len(stripe.GetGroups()), geometry.GetGroupCount())
	}
	return geometry, nil
}

// GetDataGroupCount returns k.
func (g Geometry) GetDataGroupCount() int { return g.dataGroupCount }

// GetGroupCount returns k+2.
func (g Geometry) GetGroupCount() int { return g.dataGroupCount + GlobalParityCount }

// GetDataFragmentCount returns r.
func (g Geometry) GetDataFragmentCount() int { return g.dataFragmentCount }

// GetFragmentCount returns r+1, the number of fragments in one group.
func (g Geometry) GetFragmentCount() int { return g.dataFragmentCount + 1 }

// GetPayloadSize returns the size of the payload without padding.
func (g Geometry) GetPayloadSize() uint64 { return g.payloadSize }

// GetRowCount returns the number of rows, at least 1.
func (g Geometry) GetRowCount() int { return g.rowCount }

// GetFragmentSize returns the total size of one fragment's cells.
func (g Geometry) GetFragmentSize() uint64 {
	return uint64(g.rowCount-1)*MaxCellSize + uint64(g.lastCellSize)
}

// GetGroupSize returns the size of one group stream.
func (g Geometry) GetGroupSize() uint64 { return g.GetFragmentSize() * uint64(g.dataFragmentCount) }

// GetBodySize returns the size of the header and the cells of a fragment file.
func (g Geometry) GetBodySize() uint64 { return uint64(g.GetHeaderSize()) + g.GetFragmentSize() }

// GetCellOffset returns the offset in a fragment file of the cell of row rowIndex.
func (g Geometry) GetCellOffset(rowIndex int) int64 {
	return int64(g.GetHeaderSize()) + int64(g.GetRow(rowIndex).FragmentOffset)
}

// GetRow returns row rowIndex, which must be below the row count.
func (g Geometry) GetRow(rowIndex int) Row {
	row := Row{FragmentOffset: uint64(rowIndex) * MaxCellSize, CellSize: MaxCellSize}
	row.GroupOffset = row.FragmentOffset * uint64(g.dataFragmentCount)
	row.PayloadOffset = row.GroupOffset * uint64(g.dataGroupCount)
	if rowIndex == g.rowCount-1 {
		row.CellSize = g.lastCellSize
	}
	return row
}

// GetRowIndex returns the index of the row that holds payloadOffset.
func (g Geometry) GetRowIndex(payloadOffset uint64) int {
	return g.GetGroupRowIndex(payloadOffset / uint64(g.dataGroupCount))
}

// GetGroupRowIndex returns the index of the row that holds groupOffset of a group stream.
func (g Geometry) GetGroupRowIndex(groupOffset uint64) int {
	return int(groupOffset / uint64(g.dataFragmentCount*MaxCellSize))
}

// GetSpans yields, in payload order, the spans that make up size bytes at payloadOffset. The range
// must lie within the payload.
func (g Geometry) GetSpans(payloadOffset, size uint64) iter.Seq[Span] {
	return func(yield func(Span) bool) {
		for offset, end := payloadOffset, payloadOffset+size; offset < end; {
			row := g.GetRow(g.GetRowIndex(offset))
			sliceSize := uint64(row.CellSize * g.dataFragmentCount)
			groupIndex, sliceOffset := (offset-row.PayloadOffset)/sliceSize, (offset-row.PayloadOffset)%sliceSize
			spanSize := min(sliceSize-sliceOffset, end-offset)
			if !yield(Span{offset, int(groupIndex), row.GroupOffset + sliceOffset, int(spanSize)}) {
				return
			}
			offset += spanSize
		}
	}
}
