package sim

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// SaveImage copies the directory of a disk to imageDirectory, file by file, while its nodes may be writing.
// A file that disappears meanwhile is left out.
func (d Disk) SaveImage(imageDirectory string) error {
	return filepath.WalkDir(d.Path, func(path string, entry fs.DirEntry, err error) error {
		target := filepath.Join(imageDirectory, path[len(d.Path):])
		var data []byte
		if err == nil && entry.IsDir() {
			err = os.MkdirAll(target, 0o700)
		} else if err == nil && entry.Type().IsRegular() {
			if data, err = os.ReadFile(path); err == nil {
				err = os.WriteFile(target, data, 0o600)
			}
		}
		if errors.Is(err, fs.ErrNotExist) && path != d.Path {
			return nil
		}
		return err
	})
}

// RevertToImage replaces the content of a disk, whose nodes must be stopped, with what SaveImage saved.
func (d Disk) RevertToImage(imageDirectory string) error {
	if err := eraseDirectory(d.Path); err != nil {
		return err
	}
	return Disk{Path: imageDirectory}.SaveImage(d.Path)
}
