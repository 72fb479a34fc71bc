package filetree

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
)

const (
	// blockSize is the unit of reuse, compression and holes in docs/design/format.md.
	blockSize = 256 << 10
	// A file that has reached maxBlockFileSize is truncated instead of extended.
	maxBlockFileSize = 8 * blockSize
	// blockFileNameCount bounds the number of files, and makes names recur with other content.
	blockFileNameCount = 6
)

// BlockEditor edits parts of files of several blocks, in Directory. Random determines the edits.
type BlockEditor struct {
	Directory string
	Random    *rand.Rand
}

// CreateFiles creates Directory with two thirds of the possible files.
func (e *BlockEditor) CreateFiles() error {
	err := os.MkdirAll(e.Directory, 0o755)
	for index := range blockFileNameCount * 2 / 3 {
		for range 3 {
			err = errors.Join(err, e.appendRun(e.getPath(index)))
		}
	}
	return err
}

// ApplyEdit appends to, overwrites a part of, truncates, renames, duplicates or creates one file.
func (e *BlockEditor) ApplyEdit() error {
	path, otherPath := e.getPath(e.Random.IntN(blockFileNameCount)), e.getPath(e.Random.IntN(blockFileNameCount))
	if err := errors.Join(makeWritable(path), makeWritable(otherPath)); err != nil {
		return err
	}
	data, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return errors.Join(e.appendRun(path), e.appendRun(path))
	} else if err != nil {
		return err
	}
	switch choice := e.Random.IntN(10); {
	case choice < 1:
		return os.Rename(path, otherPath)
	case choice < 2:
		return os.WriteFile(otherPath, data, 0o644)
	case choice < 6:
		return writeRun(path, e.generateRun(), e.drawOffset(len(data)))
	case choice < 7 || len(data) >= maxBlockFileSize:
		return os.Truncate(path, e.drawOffset(len(data)))
	}
	return e.appendRun(path)
}

func (e *BlockEditor) getPath(index int) string {
	return filepath.Join(e.Directory, fmt.Sprint("blocks-", index))
}

// drawOffset returns an offset of at most size. Half of the offsets are block boundaries.
func (e *BlockEditor) drawOffset(size int) int64 {
	offset := e.Random.IntN(size + 1)
	return int64(offset - e.Random.IntN(2)*(offset%blockSize))
}

// appendRun leaves a hole of two blocks before a quarter of the runs.
func (e *BlockEditor) appendRun(path string) error {
	offset := drawItem(e.Random, []int64{0, 0, 0, 2 * blockSize})
	information, err := os.Stat(path)
	if err == nil {
		offset += information.Size()
	}
	return writeRun(path, e.generateRun(), offset)
}

// generateRun returns zeros, compressible bytes or incompressible ones.
func (e *BlockEditor) generateRun() []byte {
	data := make([]byte, drawItem(e.Random, []int{1, 5000, blockSize, blockSize, 2*blockSize + 1}))
	mask := drawItem(e.Random, []byte{0, 0x03, 0x03, 0xff, 0xff})
	for index := range data {
		data[index] = byte(e.Random.Uint32()) & mask
	}
	return data
}

// makeWritable leaves a writable file or nothing at path, where an Editor may have put any entry.
func makeWritable(path string) error {
	information, err := os.Lstat(path)
	if err == nil && information.Mode().IsRegular() {
		return os.Chmod(path, information.Mode()|0o200)
	}
	return os.RemoveAll(path)
}

func writeRun(path string, data []byte, offset int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, offset)
	return errors.Join(err, file.Close())
}
