package statedir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"
)

const (
	temporaryPrefix = ".partial-"
	// abandonedAge exceeds any write that another process may have in progress.
	abandonedAge = time.Hour
)

// WriteFile atomically replaces path with a synced file that only its owner can read.
func WriteFile(path string, data []byte) error {
	file, err := os.CreateTemp(filepath.Dir(path), temporaryPrefix+"*")
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return SyncDirectory(filepath.Dir(path))
}

// removeIfAbandoned removes a temporary file that a crash left, since it may hold a superseded key.
func removeIfAbandoned(directory string, entry fs.DirEntry) {
	if strings.HasPrefix(entry.Name(), temporaryPrefix) {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > abandonedAge {
			_ = os.Remove(filepath.Join(directory, entry.Name())) // The next repair tries again.
		}
	}
}

// CreateDirectory durably creates path if it is absent. Its parent must exist.
func CreateDirectory(path string) error {
	err := os.Mkdir(path, 0o700)
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(path string) error {
	if runtime.GOOS == "windows" {
		return nil // Windows cannot sync a directory.
	}
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
