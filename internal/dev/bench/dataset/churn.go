package dataset

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/fedstore/fedstore/internal/format/content"
)

const (
	// churnDivisor selects 1% of the files and of the bytes.
	churnDivisor = 100
	// minLargeFileSize separates the two classes of files, so that both change in a mixed dataset.
	minLargeFileSize = 1 << 20
)

// The kinds of change. Those from changeAppend on write bytes.
const (
	changeRename = iota
	changeDelete
	changeAppend
	changeEdit
	changeCreate
	changeKindCount
)

// Churn counts the changes of ApplyChurn.
type Churn struct {
	ChangeCount  uint64 `json:"change_count"`
	WrittenBytes uint64 `json:"written_bytes"`
	// ChangedBlockBytes is the size of the content blocks that the writes touched.
	ChangedBlockBytes uint64 `json:"changed_block_bytes"`
}

type churnFile struct {
	path string
	size uint64
}

// ApplyChurn renames, deletes, appends to, edits and creates equally many files in directory: together 1% of
// the large files and 1% of the small ones, and at least five of each. It writes random bytes, up to 1% of the size.
func ApplyChurn(directory string, seed uint64) (churn Churn, _ error) {
	var smallFiles, largeFiles []churnFile
	err := walkTree(directory, func(path string) error {
		path = filepath.Join(directory, path)
		info, err := os.Lstat(path)
		switch {
		case err != nil || !info.Mode().IsRegular():
		case info.Size() < minLargeFileSize:
			smallFiles = append(smallFiles, churnFile{path, uint64(info.Size())})
		default:
			largeFiles = append(largeFiles, churnFile{path, uint64(info.Size())})
		}
		return err
	})
	if err != nil {
		return churn, err
	}
	// The last byte differs from that of Generate's keys.
	key := [32]byte{31: 1}
	binary.LittleEndian.PutUint64(key[:], seed)
	source := rand.NewChaCha8(key)
	for _, files := range [][]churnFile{smallFiles, largeFiles} {
		if err := churn.changeFiles(files, source); err != nil {
			return churn, err
		}
	}
	return churn, nil
}

func (c *Churn) changeFiles(files []churnFile, source *rand.ChaCha8) error {
	random, totalBytes := rand.New(source), uint64(0)
	for _, file := range files {
		totalBytes += file.size
	}
	countPerKind := max(1, len(files)/churnDivisor/changeKindCount)
	writeSize := max(1, totalBytes/churnDivisor/uint64(countPerKind*(changeKindCount-changeAppend)))
	unchanged := random.Perm(len(files))
	for index := range countPerKind * changeKindCount {
		kind := changeKindCount - 1 - index%changeKindCount
		if len(unchanged) == 0 {
			break
		}
		file, offset, size := files[unchanged[0]], uint64(0), writeSize
		if kind != changeCreate {
			unchanged = unchanged[1:]
		}
		newPath := filepath.Join(filepath.Dir(file.path), fmt.Sprintf("%016x.dat", random.Uint64()))
		var err error
		switch kind {
		case changeRename:
			err = os.Rename(file.path, newPath)
		case changeDelete:
			err = os.Remove(file.path)
		case changeAppend:
			offset = file.size
		case changeEdit:
			size = min(size, file.size)
			offset = random.Uint64N(file.size - size + 1)
		case changeCreate:
			file = churnFile{path: newPath}
		}
		if kind >= changeAppend {
			err = writePiece(file.path, offset, size, source)
			c.addWrite(offset, offset+size, file.size)
		}
		if err != nil {
			return err
		}
		c.ChangeCount++
	}
	return nil
}

// addWrite counts a write of the bytes from start to end, in a file that had previousSize.
func (c *Churn) addWrite(start, end, previousSize uint64) {
	blockEnd := (end + content.BlockSize - 1) / content.BlockSize * content.BlockSize
	c.WrittenBytes += end - start
	c.ChangedBlockBytes += min(blockEnd, max(end, previousSize)) - start/content.BlockSize*content.BlockSize
}
