package protect

import (
	"io"
	"math/bits"
	"net/http"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/network/storeclient"
)

// cellSelection has a bit for each data fragment that a store requests of a group. 0 selects all.
type cellSelection uint64

func parseCellSelection(request *http.Request, geometry erasure.Geometry) (cellSelection, error) {
	if request.PathValue("fragment_mask") == "" {
		return 0, nil
	}
	numbers, err := storeclient.ParsePathNumbers(request, "fragment_mask")
	if err != nil {
		return 0, err
	}
	if count := geometry.GetDataFragmentCount(); numbers[0] == 0 || numbers[0]>>count != 0 {
		return 0, errcode.New(errcode.Invalid, "fragment_mask is %d; expected some of the lowest %d bits", numbers[0], count)
	}
	return cellSelection(numbers[0]), nil
}

// getSize returns the bytes of the selected cells.
func (s cellSelection) getSize(geometry erasure.Geometry) uint64 {
	if s == 0 {
		return geometry.GetGroupSize()
	}
	return geometry.GetGroupSize() / uint64(geometry.GetDataFragmentCount()) * uint64(bits.OnesCount64(uint64(s)))
}

// wrapWriter returns a writer that takes a whole group stream, and passes the selected cells to writer.
func (s cellSelection) wrapWriter(geometry erasure.Geometry, writer io.Writer) io.Writer {
	if s == 0 {
		return writer
	}
	return &cellFilter{selection: s, geometry: geometry, writer: writer}
}

type cellFilter struct {
	selection cellSelection
	geometry  erasure.Geometry
	writer    io.Writer
	// offset is the position in the group stream.
	offset uint64
}

func (f *cellFilter) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		row := f.geometry.GetRow(f.geometry.GetGroupRowIndex(f.offset))
		rowOffset := int(f.offset - row.GroupOffset)
		size := min(len(rest), row.CellSize-rowOffset%row.CellSize)
		if f.selection&(1<<(rowOffset/row.CellSize)) != 0 {
			if _, err := f.writer.Write(rest[:size]); err != nil {
				return len(data) - len(rest), err
			}
		}
		rest, f.offset = rest[size:], f.offset+uint64(size)
	}
	return len(data), nil
}
