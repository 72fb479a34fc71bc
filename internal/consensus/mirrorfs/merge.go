package mirrorfs

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble's tables consist of blocks, and its logs and manifests of chunks, each with a checksum. Two
// copies of a file can so repair each other in place, unless the same part is damaged in both.
const (
	checksumSize = 4
	footerSize   = 53
	// logBlockSize is the unit of a log that no chunk crosses.
	logBlockSize = 32 << 10
)

var (
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	// chunkHeaderSizes is indexed by (type - 1) / 4. The longer headers contain the log's number.
	chunkHeaderSizes = [...]int{7, 11, 19}

	errDifferentFiles = errors.New("the copies are different files")
	errNoIntactCopy   = errors.New("no copy is intact")
)

func isLog(name string) bool {
	return strings.HasSuffix(name, ".log") || strings.Contains(name, "MANIFEST-")
}

func isMergeable(name string) bool { return isTable(name) || isLog(name) }

// hasChecksum reports whether checksum is the masked CRC-32C of data.
func hasChecksum(data, checksum []byte) bool {
	sum := crc32.Checksum(data, checksumTable)
	return (sum>>15|sum<<17)+0xa282ead8 == binary.LittleEndian.Uint32(checksum)
}

type fileCopy struct {
	path string
	file vfs.File
	size int64
	// patches holds, by offset, the intact content of the parts that are damaged in this copy.
	patches map[int64][]byte
}

// readPart returns zeros, which have no valid checksum, for what it cannot read.
func (c *fileCopy) readPart(offset int64, size int) []byte {
	part := make([]byte, size)
	if _, err := c.file.ReadAt(part, offset); err != nil && !errors.Is(err, io.EOF) {
		clear(part)
	}
	return part
}

// merge compares the copies of one file.
type merge struct {
	copies []*fileCopy
	// hasCommonPart states that some part is intact and equal in all copies.
	hasCommonPart bool
	// base is the copy that provides a table's size and footer, which have no checksum.
	base *fileCopy
}

// openCopies returns a merge, which the caller must close also after an error.
func (f *FS) openCopies(paths ...string) (*merge, error) {
	m := &merge{}
	for _, path := range paths {
		file, err := f.openUncached(path)
		if err != nil {
			return m, err
		}
		opened := &fileCopy{path: path, file: file, patches: map[int64][]byte{}}
		m.copies = append(m.copies, opened)
		info, err := file.Stat()
		if err != nil {
			return m, err
		}
		opened.size = info.Size()
	}
	return m, nil
}

func (m *merge) closeCopies() {
	for _, c := range m.copies {
		_ = c.file.Close() // They were only read.
	}
}

// selectPart takes one part from each copy, or nil where it is damaged, and returns the intact one.
func (m *merge) selectPart(offset int64, parts [][]byte) (intact []byte, _ error) {
	for _, part := range parts {
		if part != nil && intact != nil && !bytes.Equal(part, intact) {
			return nil, errDifferentFiles
		} else if part != nil {
			intact = part
		}
	}
	if intact == nil {
		return nil, fmt.Errorf("%w at offset %d", errNoIntactCopy, offset)
	}
	isCommon := true
	for i, part := range parts {
		if part == nil {
			m.copies[i].patches[offset], isCommon = intact, false
		}
	}
	m.hasCommonPart = m.hasCommonPart || isCommon
	return intact, nil
}

// mergedTable implements sstable.ReadableFile. Pebble reads the footer, or else exactly one block.
type mergedTable struct{ *merge }

func (t mergedTable) Stat() (vfs.FileInfo, error) { return t.base.file.Stat() }
func (mergedTable) Close() error                  { return nil }

func (t mergedTable) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset+int64(len(buffer)) >= t.base.size {
		return t.base.file.ReadAt(buffer, offset)
	}
	intact, err := t.readBlock(offset, len(buffer))
	return copy(buffer, intact), err
}

func (m *merge) readBlock(offset int64, size int) ([]byte, error) {
	parts := make([][]byte, len(m.copies))
	for i, c := range m.copies {
		if part, end := c.readPart(offset, size), size-checksumSize; end > 0 && hasChecksum(part[:end], part[end:]) {
			parts[i] = part
		}
	}
	return m.selectPart(offset, parts)
}

// mergeTable succeeds if every byte of the table is intact in some copy, and its footer in one of bases.
func (m *merge) mergeTable(bases []*fileCopy) (err error) {
	// Damage that leaves a footer valid sets bits in its padding or lengthens a varint, so the least is first.
	readFooter := func(c *fileCopy) []byte { return c.readPart(max(c.size-footerSize, 0), footerSize) }
	compareFooters := func(a, b *fileCopy) int { return bytes.Compare(readFooter(a), readFooter(b)) }
	for _, m.base = range slices.SortedStableFunc(slices.Values(bases), compareFooters) {
		for _, c := range m.copies {
			clear(c.patches)
		}
		err = m.mergeBlocks()
		if err == nil || errors.Is(err, errDifferentFiles) {
			break
		}
	}
	return err
}

func (m *merge) mergeBlocks() (err error) {
	defer func() {
		// With a damaged footer, Pebble decodes intact blocks in the wrong format.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("decode table %q: %v", m.base.path, cause)
		}
	}()
	readable, err := sstable.NewSimpleReadable(mergedTable{m})
	if err != nil {
		return err
	}
	reader, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err != nil {
		return err
	}
	defer reader.Close()
	layout, err := reader.Layout()
	if err != nil {
		return err
	}
	// Reader.ValidateBlockChecksums would omit the value blocks.
	coveredSize := layout.Footer.Length
	for handle := range listBlocks(layout) {
		if _, err := m.readBlock(int64(handle.Offset), int(handle.Length+block.TrailerLen)); err != nil {
			return err
		}
		coveredSize += handle.Length + block.TrailerLen
	}
	if coveredSize != uint64(m.base.size) {
		return fmt.Errorf("the blocks of %q cover %d of its %d bytes", m.base.path, coveredSize, m.base.size)
	}
	offset := int64(layout.Footer.Offset)
	footer := make([]byte, layout.Footer.Length)
	if _, err := m.base.file.ReadAt(footer, offset); err != nil {
		return err
	}
	for _, c := range m.copies {
		if !bytes.Equal(c.readPart(offset, len(footer)), footer) {
			c.patches[offset] = footer
		}
	}
	return nil
}

func listBlocks(layout *sstable.Layout) map[block.Handle]bool {
	handles := map[block.Handle]bool{}
	addHandles := func(list ...block.Handle) {
		for _, handle := range list {
			handles[handle] = true
		}
	}
	addHandles(layout.TopIndex, layout.RangeDel, layout.RangeKey, layout.ValueIndex, layout.Properties, layout.MetaIndex)
	addHandles(layout.Index...)
	addHandles(layout.ValueBlock...)
	for _, data := range layout.Data {
		addHandles(data.Handle)
	}
	for _, filter := range layout.Filter {
		addHandles(filter.Handle)
	}
	delete(handles, block.Handle{})
	return handles
}

// cutChunk returns the intact chunk of log logNumber at the start of data, or nil. A recycled file
// ends with chunks of an earlier log.
func cutChunk(data []byte, logNumber uint32) []byte {
	if len(data) < chunkHeaderSizes[0] || data[6] == 0 || int(data[6]-1)/4 >= len(chunkHeaderSizes) {
		return nil
	}
	headerSize := chunkHeaderSizes[(data[6]-1)/4]
	size := headerSize + int(binary.LittleEndian.Uint16(data[checksumSize:]))
	if size > len(data) || !hasChecksum(data[6:size], data) ||
		headerSize > chunkHeaderSizes[0] && binary.LittleEndian.Uint32(data[7:]) != logNumber {
		return nil
	}
	return data[:size]
}

// mergeLog repairs the chunks of each copy that precede its last intact one. It extends no copy,
// because what follows that chunk may never have been written to it.
func (m *merge) mergeLog(name string) error {
	logNumber, _ := strconv.ParseUint(strings.TrimSuffix(name, ".log"), 10, 32) // 0 for a manifest
	lastIntactOffsets := make([]int64, len(m.copies))
	blocks := make([][]byte, len(m.copies))
	for offset := int64(0); ; {
		start, chunks := int(offset%logBlockSize), make([][]byte, len(m.copies))
		for i, c := range m.copies {
			if start == 0 {
				blocks[i] = c.readPart(offset, logBlockSize)
			}
			chunks[i] = cutChunk(blocks[i][start:], uint32(logNumber))
			if chunks[i] != nil {
				lastIntactOffsets[i] = offset
			}
		}
		chunk, err := m.selectPart(offset, chunks)
		if remainingSize := logBlockSize - start; chunk == nil && remainingSize < chunkHeaderSizes[2] {
			chunk = blocks[0][start:] // padding
		} else if errors.Is(err, errNoIntactCopy) {
			break
		} else if err != nil {
			return err
		}
		offset += int64(len(chunk))
	}
	for i, c := range m.copies {
		for offset := range c.patches {
			if offset >= lastIntactOffsets[i] {
				delete(c.patches, offset)
			}
		}
	}
	return nil
}

func (f *FS) applyPatches(c *fileCopy) error {
	if len(c.patches) == 0 {
		return nil
	}
	f.logger.Warn("repairing a damaged metadata file from another disk", "path", c.path, "block_count", len(c.patches))
	file, err := f.base.OpenReadWrite(c.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for offset, data := range c.patches {
		if err == nil {
			_, err = file.WriteAt(data, offset)
		}
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// errNotWritten means that the intact content of a file is known, but that a copy did not take it.
var errNotWritten = errors.New("write the repaired blocks")

// mergeCopies repairs two copies of a table or log from each other. Unless isMirrored, other is left
// from an earlier generation, in which the name may have meant another file; it is then only read.
func (f *FS) mergeCopies(path, other string, isMirrored bool) error {
	if isLog(path) {
		// Pebble renames old logs and overwrites them.
		f.changeMutex.Lock()
		defer f.changeMutex.Unlock()
	}
	m, err := f.openCopies(path, other)
	defer m.closeCopies()
	switch {
	case err != nil:
	case isLog(path):
		err = m.mergeLog(f.base.PathBase(path))
	case !isMirrored && m.copies[0].size < m.copies[1].size:
		err = errDifferentFiles
	case !isMirrored && m.copies[0].size > m.copies[1].size:
		err = m.mergeTable(m.copies[:1]) // other was dropped while the table was being written.
	default:
		err = m.mergeTable(m.copies)
	}
	if err == nil && !isMirrored && !m.hasCommonPart {
		err = errDifferentFiles
	}
	if err != nil {
		return err
	}
	err = f.applyPatches(m.copies[0])
	if isMirrored {
		err = errors.Join(err, f.applyPatches(m.copies[1]))
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errNotWritten, err)
	}
	if m.base != nil && max(m.copies[0].size, m.copies[1].size) > m.base.size {
		return fmt.Errorf("a copy of %q is longer than %d bytes", path, m.base.size)
	}
	return nil
}

func (f *FS) isTableIntact(path string) bool {
	m, err := f.openCopies(path)
	defer m.closeCopies()
	return err == nil && m.mergeTable(m.copies) == nil
}
