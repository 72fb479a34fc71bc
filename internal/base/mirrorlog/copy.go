package mirrorlog

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/fedstore/fedstore/internal/base/diskguard"
	"github.com/fedstore/fedstore/internal/base/statedir"
)

// OpenMode states whether a copy may exist already.
type OpenMode int

// All modes but OpenExisting sync the directory entries of the copy and of its directory.
const (
	OpenExisting OpenMode = 0
	OpenOrCreate          = OpenMode(os.O_CREATE)
	createNew             = OpenMode(os.O_CREATE | os.O_EXCL)
)

// AppendToCopy appends data, which may be empty, to the copy at path and syncs it. It returns the state
// of the copy before the sync, all of which is durable.
func AppendToCopy(path string, mode OpenMode, data []byte) (fs.FileInfo, error) {
	file, err := openCopy(path, mode)
	if err != nil {
		return nil, err
	}
	info, err := appendAndSync(file, bytes.NewReader(data))
	return info, errors.Join(err, file.Close())
}

func openCopy(path string, mode OpenMode) (*os.File, error) {
	flags, directory := os.O_WRONLY|os.O_APPEND|int(mode), filepath.Dir(path)
	if mode == OpenExisting {
		return os.OpenFile(path, flags, 0)
	}
	if err := checkReserve(filepath.Dir(directory)); err != nil {
		return nil, err
	}
	if err := os.Mkdir(directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	// A concurrent call may have created directory, and not yet synced its entry.
	err = errors.Join(statedir.SyncDirectory(directory), statedir.SyncDirectory(filepath.Dir(directory)))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func appendAndSync(file *os.File, data io.Reader) (fs.FileInfo, error) {
	if err := checkReserve(file.Name()); err != nil {
		return nil, err
	}
	_, writeErr := io.Copy(file, data)
	info, statErr := file.Stat()
	if err := errors.Join(writeErr, statErr, file.Sync()); err != nil {
		return nil, err
	}
	// Writes to a deleted file succeed, but are not durable.
	_, err := os.Stat(file.Name())
	return info, err
}

// extendStepSize bounds one call of extendCopy, so that a working disk never seems to hang.
const extendStepSize = 4 << 20

// extendCopy appends to the copy at path the bytes of source that follow its end.
func extendCopy(disk diskguard.Directory, path string, source Copy) error {
	var size int64
	info, err := diskguard.CallIn(disk, func() (fs.FileInfo, error) { return os.Stat(path) })
	if err == nil {
		size = info.Size()
	}
	if err == nil && size >= source.Size || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for {
		data := make([]byte, min(source.Size-size, extendStepSize))
		if _, err := source.ReadAt(data, size); err != nil {
			return err
		}
		err := disk.RunCall(func() error {
			_, err := AppendToCopy(path, OpenOrCreate, data)
			return err
		})
		size += int64(len(data))
		if err != nil || size == source.Size {
			return err
		}
	}
}

// ReadAt implements io.ReaderAt.
func (c Copy) ReadAt(buffer []byte, offset int64) (int, error) {
	size := len(buffer)
	data, err := diskguard.CallIn(c.disk, func() ([]byte, error) {
		file, err := os.Open(c.Path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		data := make([]byte, size) // An abandoned call must not write to buffer.
		count, err := file.ReadAt(data, offset)
		return data[:count], err
	})
	return copy(buffer, data), err
}
