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

// ErrLocked means that another open file holds a directory's lock.
var ErrLocked = errors.New("the directory is locked")

// WriteFile atomically replaces path with a synced file that only its owner can read. If root writes
// it, it belongs to the owner of its directory.
func WriteFile(path string, data []byte) error {
	return writeFile(path, data, 0o600, filepath.Dir(path))
}

// RewriteFile is WriteFile for an existing file, which keeps its owner and its permissions.
func RewriteFile(path string, data []byte) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	return writeFile(path, data, info.Mode().Perm(), path)
}

func writeFile(path string, data []byte, mode fs.FileMode, ownerReference string) error {
	file, err := os.CreateTemp(filepath.Dir(path), temporaryPrefix+"*")
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if mode != 0o600 {
		err = errors.Join(err, file.Chmod(mode))
	}
	err = errors.Join(err, CopyOwner(file.Name(), ownerReference))
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return SyncDirectory(filepath.Dir(path))
}

// replaceSecretFile is WriteFile, and then overwrites the blocks of the previous file with zeros.
func replaceSecretFile(path string, data []byte) error {
	previous, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil || runtime.GOOS == "windows" { // Windows cannot replace an open file.
		_ = previous.Close()
		return WriteFile(path, data)
	}
	defer previous.Close()
	if err := WriteFile(path, data); err != nil {
		return err
	}
	return overwriteFile(previous)
}

func overwriteFile(file *os.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	_, err = file.WriteAt(make([]byte, info.Size()), 0)
	return errors.Join(err, file.Sync())
}

// removeIfAbandoned removes a temporary file that a crash left, since it may hold a superseded key.
func removeIfAbandoned(directory string, entry fs.DirEntry) {
	if strings.HasPrefix(entry.Name(), temporaryPrefix) && entry.Type().IsRegular() {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > abandonedAge {
			_ = eraseFile(filepath.Join(directory, entry.Name())) // The next repair tries again.
		}
	}
}

// eraseFile overwrites path with zeros, if it can, and removes it.
func eraseFile(path string) error {
	if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
		_, _ = overwriteFile(file), file.Close()
	}
	return os.Remove(path)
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
	return errors.Join(CopyOwner(path, filepath.Dir(path)), SyncDirectory(filepath.Dir(path)))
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
