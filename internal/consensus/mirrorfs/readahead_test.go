package mirrorfs

import (
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// countingTable fails each read that covers badOffset, unless that is 0.
type countingTable struct {
	vfs.File
	content              []byte
	badOffset            int64
	readCount, readBytes int
}

func (c *countingTable) ReadAt(buffer []byte, offset int64) (int, error) {
	c.readCount, c.readBytes = c.readCount+1, c.readBytes+len(buffer)
	if c.badOffset != 0 && offset <= c.badOffset && c.badOffset < offset+int64(len(buffer)) {
		return 0, errors.New("the sector is unreadable")
	}
	if count := copy(buffer, c.content[offset:]); count < len(buffer) {
		return count, io.EOF
	}
	return len(buffer), nil
}

func newCountingTable(size int) *countingTable {
	table := &countingTable{content: make([]byte, size)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(table.content)
	return table
}

func TestSequentialTableReturnsWhatTheFileDoes(t *testing.T) {
	file, random := newCountingTable(5*readAheadSize+123), rand.New(rand.NewPCG(1, 1))
	file.badOffset = 2*readAheadSize + 7
	table, offset := &sequentialTable{File: file}, 0
	for range 3000 {
		size := 1 + random.IntN([]int{100, 8000, 8000, 2 * readAheadSize}[random.IntN(4)])
		if random.IntN(10) == 0 || offset >= len(file.content) {
			offset = random.IntN(len(file.content))
		}
		expected, actual := make([]byte, size), make([]byte, size)
		expectedCount, expectedErr := file.ReadAt(expected, int64(offset))
		actualCount, actualErr := table.ReadAt(actual, int64(offset))
		require.Equal(t, expectedErr, actualErr)
		require.Equal(t, expected[:expectedCount], actual[:actualCount])
		offset += size
	}
}

func TestOnlyASequentialScanReadsAhead(t *testing.T) {
	const blockSize, tableSize = 4 << 10, 32 * readAheadSize
	scanTable := func(stride int) *countingTable {
		file := newCountingTable(tableSize)
		table := &sequentialTable{File: file}
		for offset := 0; offset < tableSize; offset += stride {
			_, err := table.ReadAt(make([]byte, blockSize), int64(offset))
			require.NoError(t, err)
		}
		return file
	}
	require.Equal(t, tableSize/readAheadSize, scanTable(blockSize).readCount)
	require.Equal(t, readAheadSize+7*blockSize, scanTable(tableSize/8).readBytes)
}
