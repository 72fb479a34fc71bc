package dataset

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"
)

// CompareTrees returns an error unless both trees have the same files, directories and symbolic
// links, and the files have the same bytes, permissions and modification times. It ignores devices,
// sockets and FIFOs, and shares no code with the client's verification.
func CompareTrees(expectedRoot, actualRoot string) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	expectedErr := walkTree(expectedRoot, func(path string) error {
		group.Go(func() error {
			return compareEntries(filepath.Join(expectedRoot, path), filepath.Join(actualRoot, path))
		})
		return nil
	})
	actualErr := walkTree(actualRoot, func(path string) error {
		if _, err := os.Lstat(filepath.Join(expectedRoot, path)); err != nil {
			return fmt.Errorf("unexpected entry %q in %q", path, actualRoot)
		}
		return nil
	})
	return errors.Join(expectedErr, actualErr, group.Wait())
}

func walkTree(root string, visit func(relativePath string) error) error {
	// The separator makes WalkDir follow a root that is a symbolic link.
	root = filepath.Clean(root) + string(filepath.Separator)
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || path == root || entry.Type()&^(fs.ModeDir|fs.ModeSymlink) != 0 {
			return err
		}
		return visit(path[len(root):])
	})
}

func compareEntries(expectedPath, actualPath string) error {
	expected, expectedErr := os.Lstat(expectedPath)
	actual, actualErr := os.Lstat(actualPath)
	switch {
	case expectedErr != nil || actualErr != nil:
		return errors.Join(expectedErr, actualErr)
	case expected.Mode().Type() != actual.Mode().Type():
		return fmt.Errorf("%q has mode %s, expected %s", actualPath, actual.Mode(), expected.Mode())
	case expected.IsDir():
		return nil
	case expected.Mode().Type() == fs.ModeSymlink:
		expectedTarget, expectedErr := os.Readlink(expectedPath)
		actualTarget, actualErr := os.Readlink(actualPath)
		if expectedTarget != actualTarget {
			return fmt.Errorf("%q points to %q, expected %q", actualPath, actualTarget, expectedTarget)
		}
		return errors.Join(expectedErr, actualErr)
	case expected.Size() != actual.Size() || expected.Mode().Perm() != actual.Mode().Perm() || !expected.ModTime().Equal(actual.ModTime()):
		return fmt.Errorf("%q is %q, expected %q", actualPath, fs.FormatFileInfo(actual), fs.FormatFileInfo(expected))
	}
	return compareContents(expectedPath, actualPath, expected.Size())
}

func compareContents(expectedPath, actualPath string, size int64) error {
	var files [2]*os.File
	var buffers [2][]byte
	for index, path := range []string{expectedPath, actualPath} {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		files[index], buffers[index] = file, make([]byte, min(size, 1<<20))
	}
	for offset := int64(0); offset < size; offset += int64(len(buffers[0])) {
		for index, file := range files {
			buffers[index] = buffers[index][:min(int64(len(buffers[index])), size-offset)]
			if _, err := io.ReadFull(file, buffers[index]); err != nil {
				return fmt.Errorf("read %q: %w", file.Name(), err)
			}
		}
		if !bytes.Equal(buffers[0], buffers[1]) {
			return fmt.Errorf("%q differs from %q in the %d bytes at offset %d", actualPath, expectedPath, len(buffers[0]), offset)
		}
	}
	return nil
}
