package scan

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/once"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

// Files vanish from an unmounted file system without an error. A scan therefore withholds
// deletions when the root is empty, when a former mount point above, at or beneath the root no longer is
// one, when another mount without the recorded files has replaced it, and, where the mount points were lost
// with the cache, when a directory is empty. Archived entries are expected to vanish, and do not count.

// maxProbedFileCount bounds the search for a recorded file on a mount with a new identity, unless one is absent.
const maxProbedFileCount = 4096

const confirmationHint = "nothing was deleted from the index; mount the file system, or publish with --confirm-deletions"

var (
	errEmptyRoot      = errcode.New(errcode.Other, "the published directory is empty and may be an unmounted file system: "+confirmationHint)
	errEmptyDirectory = errcode.New(errcode.Other, "the directory is empty and may be an unmounted file system: "+confirmationHint)
	errUnmounted      = errcode.New(errcode.Other, "a file system is no longer mounted on the directory: "+confirmationHint)
	errUnmountedAbove = errcode.New(errcode.Other,
		"the file system that contained the published directory is no longer mounted: "+confirmationHint)
	errOtherMount = errcode.New(errcode.Other,
		"the directory has none of its indexed files, and their file system may not be mounted: "+confirmationHint)
	errClearedMount = errcode.New(errcode.Other,
		"the directory is on another file system than in its last scan: "+confirmationHint)
)

// IsMissingRootError reports whether a scan has returned err because the root's file system may not be mounted.
func IsMissingRootError(err error) bool {
	return slices.ContainsFunc([]error{errEmptyRoot, errUnmounted, errUnmountedAbove, errOtherMount, errClearedMount},
		func(target error) bool { return errors.Is(err, target) })
}

// checkMounts loads the mount points, and refuses to scan a root that may be unmounted. The mounts outlast the
// records of an unpublished collection, as its snapshots do.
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
	case s.ConfirmDeletions:
		return cmp.Or(errors.Join(s.removeFormerMountPoints(mountPoints), s.recordMount("", s.Root)), s.checkRepublishedRoot())
	case slices.Contains(mountPoints, "") && !s.isMounted(""):
		return errUnmounted
	}
	if err := s.checkEmptyRoot(); err != nil {
		return err
	}
	// The root stays open, so it needs no further checks.
	s.mountPoints = slices.DeleteFunc(mountPoints, func(path string) bool { return path == "" })
	s.mountChecks = map[string]func() error{}
	for _, path := range s.mountPoints {
		s.mountChecks[path] = once.NewValue(func() error { return s.checkMountIdentity(path) })
	}
	return s.checkMountIdentity("")
}

// checkEmptyRoot returns errEmptyRoot if the root has lost all its entries.
func (s *scanner) checkEmptyRoot() error {
	switch {
	case !isCertainlyEmpty(s.Root), s.hasRecords && s.isArchived(""):
		return nil
	case s.isRootOnOtherMount():
		return errEmptyRoot // checkMountIdentity examines what appears on that mount.
	case s.hasRecords:
		return cmp.Or(s.markAsCopy(""), errEmptyRoot)
	}
	return s.checkRepublishedRoot()
}

// checkRepublishedRoot returns errEmptyRoot if the root is empty, and an unpublication has removed its files from the index.
func (s *scanner) checkRepublishedRoot() error {
	if s.hasRecords || s.HasUnpublishedFiles == nil || !isCertainlyEmpty(s.Root) {
		return nil
	}
	if hasFiles, err := s.HasUnpublishedFiles(); err != nil || !hasFiles {
		return err
	}
	return errEmptyRoot
}

// isArchived calls Job.IsArchived at most once for each path.
func (s *scanner) isArchived(path string) bool {
	if s.IsArchived == nil {
		return false
	}
	check, _ := s.archiveChecks.LoadOrStore(path, once.NewValue(func() bool { return s.IsArchived(path) }))
	return check.(func() bool)()
}

func (s *scanner) isRootOnOtherMount() bool {
	recorded, _ := s.Cache.GetMount("") // checkMountIdentity fails too.
	current, err := s.Root.IdentifyMount()
	return err == nil && recorded.Identity != "" && current != recorded
}

// checkMountIdentity returns an error if the records at path, which is the root or a mount point, may belong to
// another mount than the present one. Otherwise it records the present one.
func (s *scanner) checkMountIdentity(path string) error {
	defer s.FileCalls.BeginCall(cmp.Or(path, ".")).End()
	recorded, err := s.Cache.GetMount(path)
	directory, readErr := s.Root.OpenDirectory(path)
	var current dataset.Mount
	if readErr == nil {
		defer directory.Close()
		current, readErr = directory.IdentifyMount()
	}
	// The examination of path reports readErr.
	if err != nil || readErr != nil || current == recorded {
		return err
	}
	if recorded.Identity != "" && current.Depth > recorded.Depth {
		return errUnmountedAbove
	}
	if recorded.Identity != "" && current.Depth == recorded.Depth {
		if err := s.checkClearedMount(path); err != nil {
			return err
		}
	}
	if err := s.mountProbes.runProbe(path, current, s.probeRecordedFiles); err != nil &&
		(!errors.Is(err, errOtherMount) || !s.isArchived(path)) {
		return err
	}
	if s.mountProbes == nil {
		if err := s.markIfCopied(path, true); err != nil {
			return err
		}
	}
	return s.recordMount(path, directory)
}

// checkClearedMount returns errClearedMount if the index has nothing of the mount that was recorded at path. After an
// unpublication, only snapshots may have its files.
func (s *scanner) checkClearedMount(path string) error {
	for _, err := range s.snapshot.ListRecords(dataset.JoinPath(path, "")) {
		return err
	}
	if record, err := s.snapshot.GetRecord(path); err != nil || record != nil {
		return err
	}
	return errClearedMount
}

// probedFile is a recorded file or link with the result of its lookup.
type probedFile struct {
	statcache.Record
	path      string
	stat      dataset.Stat
	birthTime time.Time
	isLocal   bool
	err       error
}

func (p *probedFile) seemsUnchanged() bool {
	return p.err == nil && p.stat.Size == p.Size && p.stat.MtimeNanos == p.MtimeNanos
}

// probeFiles looks up the recorded files beneath path while visit returns true. Of an absent directory it visits only one.
func (s *scanner) probeFiles(path string, isSkipped func(path string) bool, visit func(probedFile) bool) error {
	absentDirectory := ""
	for cached, err := range s.snapshot.ListRecords(dataset.JoinPath(path, "")) {
		if err != nil {
			return err
		}
		directoryPath, name := dataset.SplitPath(cached.Path)
		if cached.Type.IsDirectory() || directoryPath == absentDirectory && directoryPath != "" ||
			s.Filter.CoversEntry(cached.Path, false) || isSkipped(cached.Path) {
			continue
		}
		probed := probedFile{Record: cached.Record, path: cached.Path}
		var directory *dataset.Directory
		if directory, probed.err = s.Root.OpenDirectory(directoryPath); probed.err == nil {
			if probed.stat, probed.err = directory.GetStat(name); probed.err == nil {
				probed.birthTime, probed.isLocal = directory.GetBirthTime(name), directory.IsLocal()
			}
			directory.Close()
		} else if dataset.IsAbsent(probed.err) {
			absentDirectory = directoryPath
		}
		if !visit(probed) {
			break
		}
	}
	return nil
}

// probeRecordedFiles returns errOtherMount if a file beneath path is absent, and none has its recorded size and mtime.
func (s *scanner) probeRecordedFiles(path string) (result error) {
	fileCount := 0
	err := s.probeFiles(path, func(string) bool { return false }, func(probed probedFile) bool {
		if probed.seemsUnchanged() {
			result = nil
			return false
		}
		if dataset.IsAbsent(probed.err) {
			result = errOtherMount
		}
		fileCount++
		return fileCount < maxProbedFileCount || result != nil
	})
	return cmp.Or(err, result)
}

// MountProbes remembers the mounts of one collection that lack its recorded files, since proving that takes a lookup
// of every record. The zero value is ready, and safe for concurrent use.
type MountProbes struct {
	// probes has a func() error by mountKey.
	probes sync.Map
}

type mountKey struct {
	path  string
	mount dataset.Mount
}

// runProbe returns probe(path), or errOtherMount if that was its result for mount before. p may be nil.
func (p *MountProbes) runProbe(path string, mount dataset.Mount, probe func(path string) error) error {
	if p == nil {
		return probe(path)
	}
	key := mountKey{path, mount}
	shared, _ := p.probes.LoadOrStore(key, sync.OnceValue(func() error { return probe(path) }))
	err := shared.(func() error)()
	if !errors.Is(err, errOtherMount) {
		p.probes.Delete(key)
	}
	return err
}

// IsOnMissingMount reports whether the absence of path says nothing about its file, because a recorded mount that
// contained it has gone. It changes nothing in cache.
func IsOnMissingMount(root *dataset.Directory, cache statcache.Collection, probes *MountProbes, path string) bool {
	job := Job{Root: root, Cache: cache, Mode: ModeCount, Filter: &dataset.Filter{}, FileCalls: &watchdog.FileCalls{}}
	s := &scanner{Job: job, snapshot: cache.OpenSnapshot(), mountProbes: probes}
	defer s.snapshot.Close()
	mountPoints, _ := cache.ListMountPoints() // checkMountIdentity fails too.
	return s.checkMountIdentity("") != nil || slices.ContainsFunc(mountPoints, func(mountPoint string) bool {
		return names.IsWithin([]byte(path), []byte(mountPoint)) &&
			(!s.isMounted(mountPoint) || s.checkMountIdentity(mountPoint) != nil)
	})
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
	return errors.Join(s.Cache.AddMountPoint(path), s.recordMount(path, directory))
}

func (s *scanner) recordMount(path string, directory *dataset.Directory) error {
	if mount, err := directory.IdentifyMount(); err == nil && s.Mode != ModeCount {
		return errors.Join(s.Cache.SetMount(path, mount), s.beginMountSession(path, directory))
	}
	return nil // Listing the directory reports any error.
}

// reportMissingMount reports whether path is at or beneath a former mount point, and if so names
// that as a failure.
func (s *scanner) reportMissingMount(path string) bool {
	for _, mountPoint := range s.mountPoints {
		if !names.IsWithin([]byte(path), []byte(mountPoint)) {
			continue
		}
		err := errUnmounted
		if s.isMounted(mountPoint) {
			err = s.mountChecks[mountPoint]()
		}
		if err != nil {
			s.reportDirectory(mountPoint, err)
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
			if !isCertainlyEmpty(directory) || s.isArchived(path) {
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

// isCertainlyEmpty ignores what a new file system or the start of a restore has.
func isCertainlyEmpty(directory *dataset.Directory) bool {
	isEmpty := true
	err := directory.ListEntries(func(entries []dataset.Entry) bool {
		isEmpty = !slices.ContainsFunc(entries, func(entry dataset.Entry) bool {
			return entry.Name != "lost+found" && !(&dataset.Filter{}).IsExcluded(entry.Name, entry.Type.IsDirectory())
		})
		return isEmpty
	})
	return isEmpty && err == nil
}
