//go:build linux || darwin

package statedir

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// LockDirectory waits for an exclusive lock that lasts until the returned file is closed.
func LockDirectory(path string) (*os.File, error) { return lockDirectory(path, syscall.LOCK_EX) }

// TryLockDirectory is LockDirectory, but returns ErrLocked instead of waiting.
func TryLockDirectory(path string) (*os.File, error) {
	lock, err := lockDirectory(path, syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, ErrLocked
	}
	return lock, err
}

func lockDirectory(path string, operation int) (*os.File, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(directory.Fd()), operation); err != nil {
		_ = directory.Close()
		return nil, fmt.Errorf("lock %q: %w", path, err)
	}
	return directory, nil
}
