package profile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/fedstore/fedstore/internal/base/statedir"
)

// IsWritable reports whether a file can be created in directory, which it creates if necessary.
func IsWritable(directory string) bool {
	path := filepath.Join(directory, ".probe")
	if os.MkdirAll(directory, 0o700) != nil || os.WriteFile(path, nil, 0o600) != nil {
		return false
	}
	err := os.Remove(path)
	return err == nil || errors.Is(err, fs.ErrNotExist) // Another process may have removed it.
}

// getCachePath returns the path of name in the user's cache directory, which stands in for a read-only profile.
func getCachePath(name string) (string, error) {
	base, err := os.UserCacheDir()
	return filepath.Join(base, "fedstore", name), err
}

func writeCacheFile(name string, data []byte) (string, error) {
	path, err := getCachePath(name)
	if err == nil {
		err = os.MkdirAll(filepath.Dir(path), 0o700)
	}
	if err != nil {
		return "", err
	}
	return path, statedir.WriteFile(path, data)
}

// SavePublicFile writes data, which is no secret, for other programs, and returns its absolute path. It uses
// the profile in directory, else the user's cache directory, else a new temporary directory.
func SavePublicFile(directory, name string, data []byte) (string, error) {
	path := filepath.Join(ResolveDirectory(directory), name)
	profileErr := statedir.WriteFile(path, data)
	if profileErr == nil {
		return filepath.Abs(path)
	}
	if path, err := writeCacheFile(name, data); err == nil {
		return filepath.Abs(path)
	}
	temporary, err := os.MkdirTemp("", "fedstore-")
	if path = filepath.Join(temporary, name); err == nil {
		err = statedir.WriteFile(path, data)
	}
	if err != nil {
		return "", fmt.Errorf("%w; in the temporary directory: %w", profileErr, err)
	}
	return filepath.Abs(path)
}
