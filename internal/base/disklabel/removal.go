package disklabel

import (
	"os"
	"path/filepath"

	"github.com/fedstore/fedstore/internal/base/statedir"
)

// removalFileName is an empty file on a disk that its operator may erase, and on which no node may therefore rely.
const removalFileName = "fedstore-removed"

// IsRemoved reports whether the disk at path is marked as removed.
func IsRemoved(path string) bool {
	_, err := os.Stat(filepath.Join(path, removalFileName))
	return err == nil
}

// SetRemoved adds or deletes the mark of the disk at path.
func SetRemoved(path string, isRemoved bool) error {
	if IsRemoved(path) == isRemoved {
		return nil
	}
	if isRemoved {
		return statedir.WriteFile(filepath.Join(path, removalFileName), nil)
	}
	return os.Remove(filepath.Join(path, removalFileName))
}
