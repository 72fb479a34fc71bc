package scan

import (
	"errors"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
)

// Files vanish from an unmounted file system without an error. A scan therefore withholds
// deletions when the root is empty, when a former mount point no longer is one, and, where the
// mount points were lost with the cache, when a directory is empty.

const confirmationHint = "nothing was deleted from the index; mount the file system, or publish with --confirm-deletions"

var (
	errEmptyRoot      = errcode.New(errcode.Other, "the published directory is empty and may be an unmounted file system: "+confirmationHint)
	errEmptyDirectory = errcode.New(errcode.Other, "the directory is empty and may be an unmounted file system: "+confirmationHint)
	errUnmounted      = errcode.New(errcode.Other, "a file system is no longer mounted on the directory: "+confirmationHint)
)

// checkMounts loads the mount points, and refuses to scan a root that may be unmounted.
func (s *scanner) checkMounts() error {
	mountPoints, err := s.Cache.ListMountPoints()
	for cached, recordErr := range s.snapshot.ListRecords("") {
		if cached.Path != "" || recordErr != nil {
			s.hasRecords, err = true, errors.Join(err, recordErr)
			break
		}
	}
	switch {
	case err != nil:
		return err
	case s.ConfirmDeletions || !s.hasRecords:
		return s.removeFormerMountPoints(mountPoints)
	case slices.Contains(mountPoints, "") && !s.isMounted(""):
		return errUnmounted
	case isCertainlyEmpty(s.Root):
		return errEmptyRoot
	}
	// The root stays open, so it needs no further checks.
	s.mountPoints = slices.DeleteFunc(mountPoints, func(path string) bool { return path == "" })
	return nil
}

func (s *scanner) removeFormerMountPoints(mountPoints []string) error {
	for _, path := range mountPoints {
		if s.Mode == ModeIndex && !s.isMounted(path) {
			if err := s.Cache.RemoveMountPoint(path); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *scanner) recordMountPoint(path string, directory *dataset.Directory) error {
	if isMountPoint, _ := directory.IsMountPoint(); !isMountPoint || s.Mode == ModeCount || slices.Contains(s.mountPoints, path) {
		return nil // Listing the directory reports any error.
	}
	return s.Cache.AddMountPoint(path)
}

// reportMissingMount reports whether path is at or beneath a former mount point, and if so names
// that as a failure.
func (s *scanner) reportMissingMount(path string) bool {
	for _, mountPoint := range s.mountPoints {
		if names.IsWithin([]byte(path), []byte(mountPoint)) && !s.isMounted(mountPoint) {
			s.reportDirectory(mountPoint, errUnmounted)
			return true
		}
	}
	return false
}

// reportEmptyAncestor reports whether the nearest existing ancestor of the absent path is empty, and
// if so names it as a failure.
func (s *scanner) reportEmptyAncestor(path string) bool {
	for path, _ = dataset.SplitPath(path); path != "" && !s.ConfirmDeletions; path, _ = dataset.SplitPath(path) {
		if directory, err := s.Root.OpenDirectory(path); err == nil {
			defer directory.Close()
			if !isCertainlyEmpty(directory) {
				return false
			}
			s.reportDirectory(path, errEmptyDirectory)
			return true
		}
	}
	return false
}

func (s *scanner) isMounted(path string) bool {
	directory, err := s.Root.OpenDirectory(path)
	if err != nil {
		return false
	}
	defer directory.Close()
	isMountPoint, _ := directory.IsMountPoint()
	return isMountPoint
}

func isCertainlyEmpty(directory *dataset.Directory) bool {
	isEmpty := true
	err := directory.ListEntries(func([]dataset.Entry) bool {
		isEmpty = false
		return false
	})
	return isEmpty && err == nil
}
