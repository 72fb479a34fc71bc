//go:build linux || darwin

package statedir

import (
	"fmt"
	"os"
	"syscall"
)

// LockDirectory waits for an exclusive lock that lasts until the returned file is closed.
func LockDirectory(path string) (*os.File, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX); err != nil {
		_ = directory.Close()
		return nil, fmt.Errorf("lock %q: %w", path, err)
	}
	return directory, nil
}
