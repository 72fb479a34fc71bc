//go:build !linux && !darwin

package statedir

import (
	"errors"
	"fmt"
	"os"
)

// LockDirectory returns errors.ErrUnsupported.
func LockDirectory(path string) (*os.File, error) {
	return nil, fmt.Errorf("lock %q: %w", path, errors.ErrUnsupported)
}

// TryLockDirectory returns errors.ErrUnsupported.
func TryLockDirectory(path string) (*os.File, error) { return LockDirectory(path) }
