//go:build linux

package scan

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"pgregory.net/rapid"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/dev/disktest"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

// fixture scans a directory into a map that stands for the index.
type fixture struct {
	t     require.TestingT
	root  string
	cache statcache.Collection

	mutex              sync.Mutex
	index              map[string]string
	failures, unstable []string
	counts             *Counts
	indexesParents     bool
	// observeSubmission, if set, is called at each submission.
	observeSubmission func()
}

func openDatabase(t *testing.T) *statcache.Database {
	cache, err := statcache.Open([]string{t.TempDir()}, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(cache.Close)
	database, err := cache.Acquire()
	require.NoError(t, err)
	t.Cleanup(database.Release)
	return database
}

// newFixture returns a fixture that has scanned files at paths.
func newFixture(t *testing.T, paths ...string) *fixture {
	f := &fixture{t: t, root: t.TempDir(), cache: openDatabase(t).GetCollection(1), index: map[string]string{}}
	for _, path := range paths {
		require.NoError(t, os.MkdirAll(filepath.Dir(f.getPath(path)), 0o755))
		require.NoError(t, os.WriteFile(f.getPath(path), []byte(path), 0o644))
	}
	require.NoError(t, f.runScan(Job{}))
	require.Len(t, f.index, len(paths))
	return f
}

func (f *fixture) getPath(path string) string { return filepath.Join(f.root, path) }

func describeEntry(entryType pb.EntryType, mode uint32, hash content.Hash) string {
	return fmt.Sprintf("%s %o %x", entryType, mode, hash[:4])
}

// runScan scans the subtrees at paths, or everything if there are none.
func (f *fixture) runScan(job Job, paths ...string) error {
	if len(paths) == 0 {
		return f.scanTargets(job, WholeTree)
	}
	targets := map[string]Scope{}
	for _, path := range paths {
		targets[path] = ScopeSubtree
	}
	return f.scanTargets(job, targets)
}

func (f *fixture) scanTargets(job Job, targets map[string]Scope) error {
	root, err := dataset.OpenRoot([]string{"/"}, f.root)
	require.NoError(f.t, err)
	defer root.Close()
	f.failures, f.unstable, f.counts = nil, nil, &Counts{}
	job.Root, job.Cache, job.Counts, job.WorkCount = root, f.cache, f.counts, &atomic.Uint64{}
	job.Filter = cmp.Or(job.Filter, &dataset.Filter{})
	job.IndexesParents, job.FileCalls = f.indexesParents, &watchdog.FileCalls{}
	appendPath := func(paths *[]string, path string) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		*paths = append(*paths, path)
	}
	job.ReportFailure = func(path string, _ error) { appendPath(&f.failures, path) }
	job.ReportUnstable = func(path string) { appendPath(&f.unstable, path) }
	job.Submit = func(_ context.Context, changes []statcache.Change) error {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if job.Mode == ModeVerify {
			return nil
		}
		if f.observeSubmission != nil {
			f.observeSubmission()
		}
		for _, change := range changes {
			delete(f.index, change.Path)
			if change.Record != nil {
				f.index[change.Path] = describeEntry(change.Record.Type, change.Record.Mode, change.Record.Hash)
			}
		}
		return f.cache.ApplyChanges(changes, nil)
	}
	require.NoError(f.t, DistrustUnsyncedFiles(context.Background(), job))
	return ScanPaths(context.Background(), job, targets)
}

// listExpectedEntries is the reference implementation of a scan.
func (f *fixture) listExpectedEntries() map[string]string {
	expected := map[string]string{}
	addParent := func(path string) {
		delete(expected, path)
		if info, err := os.Stat(f.getPath(path)); err == nil && f.indexesParents {
			expected[path] = describeEntry(pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY, uint32(info.Mode().Perm()), content.Sum(nil))
		}
	}
	require.NoError(f.t, filepath.Walk(f.root, func(path string, info fs.FileInfo, err error) error {
		if err != nil || path == f.root || info.Mode()&fs.ModeNamedPipe != 0 {
			return err
		}
		entryType, data := pb.EntryType_ENTRY_TYPE_DIRECTORY, []byte(nil)
		if info.Mode().IsRegular() {
			entryType = pb.EntryType_ENTRY_TYPE_FILE
			data, err = os.ReadFile(path)
		} else if target, linkErr := os.Readlink(path); linkErr == nil {
			entryType, data = pb.EntryType_ENTRY_TYPE_SYMLINK, []byte(target)
		}
		path = path[len(f.root)+1:]
		parent, _ := dataset.SplitPath(path)
		addParent(parent)
		expected[path] = describeEntry(entryType, uint32(info.Mode().Perm()), content.Sum(data))
		return err
	}))
	return expected
}

// findFirstAbsent returns the path for which creating path would cause a notification.
func (f *fixture) findFirstAbsent(path string) string {
	if _, err := os.Lstat(f.getPath(filepath.Dir(path))); err != nil {
		return f.findFirstAbsent(filepath.Dir(path))
	}
	return path
}

func (f *fixture) isRegularFile(path string) bool {
	info, err := os.Lstat(f.getPath(path))
	return err == nil && info.Mode().IsRegular()
}

func TestScanEqualsReferenceAfterRandomChanges(t *testing.T) {
	database, collectionID := openDatabase(t), uint64(0)
	// "a.b" sorts between "a" and "a/b".
	paths := rapid.Map(rapid.SliceOfN(rapid.SampledFrom([]string{"a", "a.b", "b"}), 1, 3), func(names []string) string { return strings.Join(names, "/") })
	rapid.Check(t, func(r *rapid.T) {
		collectionID++
		f := &fixture{t: r, root: t.TempDir(), cache: database.GetCollection(collectionID), index: map[string]string{}}
		f.indexesParents = rapid.Bool().Draw(r, "indexesParents")
		require.NoError(r, os.WriteFile(f.getPath("permanent"), nil, 0o644))
		require.NoError(r, f.runScan(Job{}))
		for range 2 {
			changedPaths, movedFiles := []string{"permanent"}, []string{}
			for range rapid.IntRange(0, 12).Draw(r, "operationCount") {
				// An operation that does not fit the current tree fails without effect.
				relativePath, newPath := paths.Draw(r, "path"), paths.Draw(r, "newPath")
				changedPaths = append(changedPaths, f.findFirstAbsent(relativePath), f.findFirstAbsent(newPath))
				path := f.getPath(relativePath)
				_ = os.MkdirAll(filepath.Dir(path), 0o755)
				switch rapid.IntRange(0, 7).Draw(r, "operation") {
				case 7:
					if info, err := os.Lstat(path); err == nil && info.Mode()&fs.ModeSymlink == 0 {
						_ = os.Chmod(path, 0o700)
					}
				case 0, 1:
					if info, err := os.Lstat(path); err != nil || info.Mode().IsRegular() {
						_ = os.WriteFile(path, []byte{rapid.Byte().Draw(r, "content")}, 0o644)
						_ = os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0))
					}
				case 2:
					_ = os.Mkdir(path, 0o750)
				case 3:
					_ = syscall.Mkfifo(path, 0o644)
				case 4:
					_ = os.Symlink(f.getPath("permanent"), path)
				case 5:
					_ = os.Rename(path, f.getPath(newPath))
				case 6:
					if info, err := os.Stat(filepath.Dir(path)); err == nil && info.IsDir() {
						_ = os.RemoveAll(path)
					}
				}
				for indexedPath, description := range f.index {
					if _, err := os.Lstat(f.getPath(filepath.Dir(indexedPath))); err != nil && strings.HasPrefix(description, "ENTRY_TYPE_FILE") {
						movedFiles = append(movedFiles, indexedPath)
					}
				}
			}
			if rapid.Bool().Draw(r, "scansEverything") {
				changedPaths = nil
			}
			require.NoError(r, f.runScan(Job{}, changedPaths...))
			// All files have one size and mtime, so one that is back in a new directory looks like the start of a restore.
			if len(f.failures) > 0 && slices.ContainsFunc(movedFiles, f.isRegularFile) {
				for _, path := range f.failures {
					require.NotContains(r, f.listExpectedEntries(), path, "only a deletion may be withheld")
				}
				require.Subset(r, f.index, f.listExpectedEntries(), "the first scan must index every existing path")
				require.NoError(r, f.runScan(Job{ConfirmDeletions: true}))
			}
			require.Equal(r, f.listExpectedEntries(), f.index)
			require.Empty(r, f.failures)
		}
		require.NoError(r, f.runScan(Job{}))
		require.Zero(r, f.counts.ChangedCount.Load()+f.counts.HashedBytes.Load())
	})
}

func TestDirectoryLargerThanOneListing(t *testing.T) {
	var paths []string
	for i := range 3000 {
		paths = append(paths, fmt.Sprint("flat/", i))
	}
	f := newFixture(t, paths...)
	require.NoError(t, os.Rename(f.getPath("flat/7"), f.getPath("flat/seven")))
	require.NoError(t, f.runScan(Job{}))
	require.Equal(t, f.listExpectedEntries(), f.index)
	require.Equal(t, []uint64{3000, 2}, []uint64{f.counts.FileCount.Load(), f.counts.ChangedCount.Load()})
}

func TestEmptyRootDeletesNothingUntilConfirmed(t *testing.T) {
	f := newFixture(t, "file")
	require.NoError(t, os.Remove(f.getPath("file")))
	require.ErrorIs(t, f.runScan(Job{}), errEmptyRoot)
	require.Len(t, f.index, 1)
	require.NoError(t, f.runScan(Job{ConfirmDeletions: true}))
	require.Empty(t, f.index)
}

// Mounting needs privileges, so the test writes the mount point that a scan would have recorded.
func TestFormerMountPointDeletesNothingUntilConfirmed(t *testing.T) {
	f := newFixture(t, "mount/a", "mount/deep/b", "kept", "removed")
	require.NoError(t, f.cache.AddMountPoint("mount"))
	expected := f.listExpectedEntries()
	delete(expected, "removed")
	require.NoError(t, os.Remove(f.getPath("removed")))
	require.NoError(t, os.RemoveAll(f.getPath("mount")))
	for _, change := range []func() error{
		func() error { return nil },
		func() error { return os.Mkdir(f.getPath("mount"), 0o755) },
		func() error { return os.WriteFile(f.getPath("mount/stray"), nil, 0o644) },
	} {
		require.NoError(t, change())
		require.NoError(t, f.runScan(Job{}))
		require.Equal(t, expected, f.index)
		require.Equal(t, []string{"mount"}, f.failures)
	}
	require.NoError(t, f.runScan(Job{ConfirmDeletions: true}))
	require.NoError(t, f.runScan(Job{}))
	require.Equal(t, f.listExpectedEntries(), f.index)
	require.Empty(t, f.failures)
}

func TestEmptyDirectoryDeletesNothingAfterLossOfTheCache(t *testing.T) {
	f := newFixture(t, "mount/deep/a", "kept")
	expected, unexamined := f.listExpectedEntries(), statcache.NewRecord(&pb.FileVersion{})
	require.NoError(t, f.cache.ApplyChanges([]statcache.Change{{Path: "mount/deep/a", Record: &unexamined}}, nil))
	require.NoError(t, os.RemoveAll(f.getPath("mount/deep")))
	require.NoError(t, f.runScan(Job{}))
	require.Equal(t, expected, f.index)
	require.Equal(t, []string{"mount"}, f.failures)
}

// rerunWithoutRoot reports whether the caller is root, whom permissions do not restrict. It has then run the test as
// another user.
func rerunWithoutRoot(t *testing.T) bool {
	const nobody = 65534
	if os.Geteuid() != 0 {
		return false
	}
	command := exec.Command("/proc/self/exe", "-test.run=^"+t.Name()+"$")
	command.Dir, command.Env, command.SysProcAttr = "/", []string{}, &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return true
}

func TestClosedLostAndFoundFailsOnlyIfItWasIndexed(t *testing.T) {
	if rerunWithoutRoot(t) {
		return
	}
	f := newFixture(t, "old/lost+found/a")
	expected := f.listExpectedEntries()
	require.NoError(t, os.Mkdir(f.getPath("lost+found"), 0))
	require.NoError(t, os.Chmod(f.getPath("old/lost+found"), 0))
	t.Cleanup(func() { _ = os.Chmod(f.getPath("old/lost+found"), 0o700) })
	require.NoError(t, f.runScan(Job{}))
	require.Equal(t, expected, f.index)
	require.Equal(t, []string{"old/lost+found"}, f.failures)
}

func TestReadErrorDeletesNothing(t *testing.T) {
	if rerunWithoutRoot(t) {
		return
	}
	f := newFixture(t, "closed/a", "closed/b", "unlistable/a", "unreadable")
	expected := f.listExpectedEntries()
	for path, mode := range map[string]fs.FileMode{"closed": 0, "unlistable": 0o100, "unreadable": 0} {
		require.NoError(t, os.Chmod(f.getPath(path), mode))
		t.Cleanup(func() { _ = os.Chmod(f.getPath(path), 0o700) })
	}
	require.NoError(t, f.runScan(Job{}))
	require.Equal(t, expected, f.index)
	require.ElementsMatch(t, []string{"closed", "unlistable", "unreadable"}, f.failures)

	g := newFixture(t, "unlistable/a")
	g.indexesParents = true
	require.NoError(t, errors.Join(g.runScan(Job{}), os.Chmod(g.getPath("unlistable"), 0o100)))
	require.NoError(t, errors.Join(g.runScan(Job{}, "unlistable/a"), os.Chmod(g.getPath("unlistable"), 0o700)))
	require.Empty(t, g.failures, "an ancestor of the scanned path needs no listing")
}

// No file system produces these errors on demand, so the test passes them to the code that decides.
func TestIOErrorDeletesNothing(t *testing.T) {
	for _, err := range []error{syscall.EIO, syscall.ESTALE, syscall.ENOTCONN, syscall.EMFILE, syscall.ETIMEDOUT} {
		for _, directoryErr := range []error{nil, err} {
			var reported []error
			job := Job{ReportFailure: func(_ string, err error) { reported = append(reported, err) }}
			e := examiner{scanner: &scanner{Job: job}, directoryErr: directoryErr}
			e.handleStatError("file", &statcache.Record{}, err)
			require.Empty(t, e.changes)
			require.Len(t, reported, 1)
			require.ErrorIs(t, reported[0], err)
		}
	}
}

func TestScheduledScanIsPacedAndReadsNothing(t *testing.T) {
	f := newFixture(t, "same", "edited")
	require.NoError(t, os.WriteFile(f.getPath("edited"), []byte("EDITED"), 0o644))
	limiter := rate.NewLimiter(1e-9, 100)
	require.NoError(t, f.runScan(Job{Mode: ModeDetect, FileLimiter: limiter}))
	require.Equal(t, []uint64{1, 0}, []uint64{f.counts.ChangedCount.Load(), f.counts.HashedBytes.Load()})
	require.InDelta(t, 100-3, limiter.Tokens(), 0.1, "two files and one directory")
}

// hashWhileChanging calls change after the first read of a file that held "growing".
func hashWhileChanging(t *testing.T, allowsGrowth bool, change func(path string)) (content.Hash, error) {
	f := newFixture(t, "growing")
	root, err := dataset.OpenRoot([]string{"/"}, f.root)
	require.NoError(t, err)
	defer root.Close()
	stat, err := root.GetStat("growing")
	require.NoError(t, err)
	descriptor, err := root.OpenFile("growing")
	require.NoError(t, err)
	defer descriptor.Close()
	changeOnce := sync.OnceFunc(func() { change(f.getPath("growing")) })
	file := &stableFile{File: descriptor, stat: stat, allowsGrowth: allowsGrowth}
	return file.hashContent(t.Context(), content.HashOptions{ReportProgress: func(int) { changeOnce() }})
}

func TestFileThatChangesWhileHashedIsUnstableUnlessItOnlyGrows(t *testing.T) {
	for _, test := range []struct {
		text                   string
		allowsGrowth, isStable bool
	}{
		{"GROWING", true, false}, {"GROWING more", true, false}, {"grow", true, false},
		{"growing more", false, false}, {"growing more", true, true},
	} {
		hash, err := hashWhileChanging(t, test.allowsGrowth, func(path string) {
			require.NoError(t, os.WriteFile(path, []byte(test.text), 0o644))
		})
		if test.isStable {
			require.NoError(t, err)
			require.Equal(t, content.Sum([]byte("growing")), hash)
		} else {
			require.ErrorIs(t, err, errUnstable, test.text)
		}
	}
}

// A ctime that looks old by the agent's clock may be the present tick of a file server.
func TestFileIsReadOneTickAfterItsExaminationWhateverItsAge(t *testing.T) {
	for ctime, expectedDelay := range map[time.Time]time.Duration{time.Unix(1000, 0): coarseTick, time.Unix(1000, 1): fineTick} {
		start := time.Now()
		ctx, cancel := context.WithCancel(t.Context())
		s := &scanner{Job: Job{Filter: &dataset.Filter{}, FileCalls: &watchdog.FileCalls{}}, mountPoints: []string{"mount"}}
		s.readerSlots = semaphore.NewWeighted(1)
		s.ReportFailure = func(string, error) { cancel() }
		root, err := dataset.OpenRoot([]string{"/"}, t.TempDir())
		require.NoError(t, err)
		s.Root = root
		// The absent mount point makes the first access to the file end the call.
		pending := pendingPath{knownPath: knownPath{path: "mount/file"}, stat: dataset.Stat{CtimeNanos: ctime.UnixNano()}}
		_, err = s.readChunk(ctx, []pendingPath{pending}, start, 1)
		root.Close()
		cancel()
		require.ErrorIs(t, err, context.Canceled)
		require.GreaterOrEqual(t, time.Since(start), expectedDelay)
	}
}

func TestSecondWriteThroughAMappingIsFound(t *testing.T) {
	f := newFixture(t, "mapped")
	file, err := os.OpenFile(f.getPath("mapped"), os.O_RDWR, 0)
	require.NoError(t, err)
	mapping, err := syscall.Mmap(int(file.Fd()), 0, len("mapped"), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	require.NoError(t, errors.Join(err, file.Close()))
	for _, value := range []byte("abc") {
		mapping[0] = value
		require.NoError(t, f.runScan(Job{}))
		require.Equal(t, f.listExpectedEntries(), f.index)
	}
	mapping[0] = 'd'
	require.NoError(t, syscall.Munmap(mapping))
	require.NoError(t, f.runScan(Job{}))
	require.Equal(t, f.listExpectedEntries(), f.index)
	require.NoError(t, f.runScan(Job{}))
	require.Zero(t, f.counts.HashedBytes.Load())
}

func TestRecordOfThePreviousReleaseIsInspectedWithoutHashing(t *testing.T) {
	f := newFixture(t, "data", "key")
	require.NoError(t, os.WriteFile(f.getPath("key"), []byte("FSST\x01\x00 seed"), 0o600))
	root, err := dataset.OpenRoot([]string{"/"}, f.root)
	require.NoError(t, err)
	defer root.Close()
	for _, path := range []string{"data", "key"} {
		stat, err := root.GetStat(path)
		require.NoError(t, err)
		record := &statcache.Record{Stat: stat, Hash: content.Sum([]byte(path)), IsTrusted: true}
		require.NoError(t, f.cache.ApplyChanges([]statcache.Change{{Path: path, Record: record}}, nil))
	}
	require.NoError(t, f.runScan(Job{}))
	require.Equal(t, []string{"data"}, slices.Collect(maps.Keys(f.index)))
	require.Zero(t, f.counts.HashedBytes.Load())
}

func TestUnmountDeletesNothing(t *testing.T) {
	f := newFixture(t, "kept")
	require.NoError(t, os.Mkdir(f.getPath("mount"), 0o755))
	if err := syscall.Mount("none", f.getPath("mount"), "tmpfs", 0, ""); err != nil {
		disktest.SkipOutsideCI(t, "mounting is not permitted: %v", err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(f.getPath("mount"), syscall.MNT_DETACH) })
	require.NoError(t, os.WriteFile(f.getPath("mount/file"), nil, 0o644))
	require.NoError(t, f.runScan(Job{}))
	expected := f.listExpectedEntries()
	require.NoError(t, syscall.Unmount(f.getPath("mount"), syscall.MNT_DETACH))
	require.NoError(t, f.runScan(Job{}))
	require.Equal(t, expected, f.index)
	require.Equal(t, []string{"mount"}, f.failures)
}
