//go:build linux

package scan

import (
	"context"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

func newRenameFixture(t *testing.T) *fixture {
	f := newFixture(t, "incoming/old", "incoming/run/frames/old", "done/old", "done/replaced")
	f.indexesParents = true
	require.NoError(t, f.runScan(Job{}))
	f.writeFile("incoming/new", 1, 10)
	f.writeFile("incoming/run/frames/new", 2, 20)
	return f
}

// newCommandJob returns a job with rounds. changeFiles is called before each comparison of the directories.
func newCommandJob(changeFiles func()) Job {
	return Job{Commit: func(context.Context) error { changeFiles(); return nil }}
}

func (f *fixture) requireExactScan(job Job) {
	require.NoError(f.t, f.runScan(job))
	require.Equal(f.t, f.listExpectedEntries(), f.index)
	require.Empty(f.t, f.failures)
	require.Empty(f.t, f.unstable)
	counts := f.counts
	require.NoError(f.t, f.runScan(Job{}))
	require.Equal(f.t, f.counts.FileCount.Load(), counts.FileCount.Load())
	require.Equal(f.t, f.counts.TotalBytes.Load(), counts.TotalBytes.Load())
}

var renames = [][2]string{
	{"incoming/new", "done/new"}, {"incoming/old", "done/moved"}, {"incoming/new", "done/replaced"},
	{"incoming/run", "done/run"}, {"incoming", "processed"},
}

func TestPathThatIsRenamedAfterItsListingIsIndexedAtItsNewPath(t *testing.T) {
	for _, rename := range renames {
		f := newRenameFixture(t)
		f.requireExactScan(newCommandJob(sync.OnceFunc(func() { f.renamePath(rename[0], rename[1]) })))
		require.NotContains(t, f.index, rename[0])
	}
}

func TestPathThatMovesDuringAScanIsFound(t *testing.T) {
	for _, rename := range renames {
		f := newRenameFixture(t)
		// The scan reports this directory after it has listed the parent, and before it examines the other entries.
		parent, _ := dataset.SplitPath(rename[0])
		trigger := f.getPath(dataset.JoinPath(parent, ".snapshot"))
		require.NoError(t, os.Mkdir(trigger, 0o755))
		job := newCommandJob(func() {})
		job.ReportOmission = func(string, dataset.OmissionKind) {
			assert.NoError(t, os.Remove(trigger))
			f.renamePath(rename[0], rename[1])
		}
		f.requireExactScan(job)
	}
}

func TestFileThatNoListingHasShownIsFound(t *testing.T) {
	f := newRenameFixture(t)
	source := t.TempDir() + "/unlisted"
	require.NoError(t, os.WriteFile(source, nil, 0o644))
	time.Sleep(2 * fineTick)
	f.requireExactScan(newCommandJob(sync.OnceFunc(func() { assert.NoError(t, os.Rename(source, f.getPath("done/new"))) })))
	require.Contains(t, f.index, "done/new")
}

func TestDirectoryThatIsRenamedAndRenamedBackKeepsItsFiles(t *testing.T) {
	f := newRenameFixture(t)
	require.NoError(t, os.Mkdir(f.getPath("incoming/run/frames/.snapshot"), 0o755))
	job := newCommandJob(sync.OnceFunc(func() { f.renamePath("elsewhere", "incoming") }))
	renameOnce := sync.OnceFunc(func() { f.renamePath("incoming", "elsewhere") })
	job.ReportOmission = func(string, dataset.OmissionKind) { renameOnce() }
	require.NoError(t, f.runScan(job))
	require.Contains(t, f.index, "incoming/run/frames/new")
}

func TestLargeFileThatIsRenamedWhileItIsHashedIsNotUnstable(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newRenameFixture(t)
		f.writeFile("incoming/large", 1, maxSmallFileSize+1)
		job := newCommandJob(func() {})
		job.ByteLimiter = rate.NewLimiter(2*maxSmallFileSize, 1<<20)
		stop := timing.RepeatInBackground(time.Millisecond, func() {
			if job.ByteLimiter.Tokens() < 0 {
				_ = os.Rename(f.getPath("incoming/large"), f.getPath("done/large"))
			}
		})
		defer stop()
		f.requireExactScan(job)
		require.Contains(t, f.index, "done/large")
	})
}

func TestScanEndsWhileFilesKeepAppearing(t *testing.T) {
	f, createdCount := newRenameFixture(t), 0
	f.requireScan(newCommandJob(func() {
		createdCount++
		f.writeFile(fmt.Sprintf("done/frame%d", createdCount), 1, 100)
		if createdCount == maxRoundCount {
			f.renamePath("incoming/old", "incoming/renamed")
		}
	}), 10+20+100*maxRoundCount+len("incoming/old"))
	require.Equal(t, maxRoundCount, createdCount)
	require.Empty(t, f.failures)
	require.Empty(t, f.unstable)
	require.Contains(t, f.index, "incoming/old", "the last round deleted a path")
}

func TestRoundReportsARewrittenFileOnlyIfItPrecedesTheScan(t *testing.T) {
	for _, precedesScan := range []bool{false, true} {
		runInVirtualTime(t, func(t *testing.T) {
			f, source := newRenameFixture(t), t.TempDir()+"/table"
			startWriter := sync.OnceFunc(func() {
				waitForKernelTime(time.Now())
				file, err := os.Create(source)
				require.NoError(t, err)
				require.NoError(t, file.Truncate(8*maxSmallFileSize))
				t.Cleanup(func() { _ = file.Close() })
				t.Cleanup(writePeriodically(fineTick, func() { _, _ = file.WriteAt([]byte{1}, 0) }))
			})
			if precedesScan {
				startWriter()
				time.Sleep(time.Until(getKernelTime(unix.CLOCK_REALTIME)) + 2*fineTick)
			}
			job := newCommandJob(sync.OnceFunc(func() {
				startWriter()
				assert.NoError(t, os.Rename(source, f.getPath("done/table")))
			}))
			job.ByteLimiter = rate.NewLimiter(8*maxSmallFileSize, 1<<20)
			require.NoError(t, f.runScan(job))
			require.NotContains(t, f.index, "done/table")
			require.Equal(t, precedesScan, len(f.unstable) == 1)
		})
	}
}

func TestRecordedPathThatIsRenamedBetweenThePassesLeavesTheIndex(t *testing.T) {
	for _, rename := range [][2]string{{"incoming/old", "done/replaced"}, {"incoming/run", "done/run"}} {
		f := newRenameFixture(t)
		// The second pass reports this directory before it lists any other than the root.
		require.NoError(t, os.Mkdir(f.getPath(".snapshot"), 0o755))
		job := newCommandJob(func() {})
		job.ReportOmission = func(string, dataset.OmissionKind) {
			assert.NoError(t, os.Remove(f.getPath(".snapshot")))
			f.renamePath(rename[0], rename[1])
		}
		f.requireExactScan(job)
	}
}

func TestUnchangedDirectoryIsNotComparedWithItsRecords(t *testing.T) {
	f := newRenameFixture(t)
	root, err := dataset.OpenRoot([]string{"/"}, f.root)
	require.NoError(t, err)
	defer root.Close()
	s := &scanner{Job: newCommandJob(func() {}), startTime: time.Now().Add(coarseTick)}
	for _, path := range []string{"done", "incoming"} {
		require.NoError(t, os.Chmod(f.getPath("incoming"), 0o755))
		stat, err := root.GetStat(path)
		require.NoError(t, err)
		record, err := f.cache.GetRecord(path)
		require.NoError(t, err)
		s.noteEarlierChange(path, stat, statcache.Listing{IsTrusted: true}, record)
	}
	require.Equal(t, map[string]bool{"incoming": true}, s.incompleteDirectories.paths)
}

func TestPathThatMovesInEveryRoundFailsOnlyIfItPrecedesTheScan(t *testing.T) {
	for _, precedesScan := range []bool{false, true} {
		f, source, stepCount := newRenameFixture(t), t.TempDir()+"/task", 0
		getStepPath := func() string { return fmt.Sprintf("done/step%d", stepCount) }
		createTask := sync.OnceFunc(func() {
			require.NoError(t, os.MkdirAll(source+"/.snapshot", 0o755))
			require.NoError(t, os.WriteFile(source+"/input", nil, 0o644))
		})
		if precedesScan {
			createTask()
		}
		time.Sleep(2 * fineTick)
		job := newCommandJob(sync.OnceFunc(func() {
			createTask()
			assert.NoError(t, os.Rename(source, f.getPath(getStepPath())))
		}))
		job.NamesEveryOmission = true
		// Each round reports the directory .snapshot before it examines the file beside it.
		job.ReportOmission = func(string, dataset.OmissionKind) {
			formerPath := getStepPath()
			stepCount++
			f.renamePath(formerPath, getStepPath())
		}
		require.NoError(t, f.runScan(job))
		expectedStepCount := maxRoundCount
		if precedesScan {
			expectedStepCount += maxExtraRoundCount
		}
		require.Equal(t, expectedStepCount, stepCount)
		require.Equal(t, precedesScan, len(f.failures) == 1, "failures: %q", f.failures)
	}
}

func TestMovedPathThatIsDeletedInTheLastRoundIsNoFailure(t *testing.T) {
	f, stepCount := newRenameFixture(t), 0
	source := t.TempDir() + "/rotated"
	require.NoError(t, os.MkdirAll(source+"/.snapshot", 0o755))
	require.NoError(t, os.WriteFile(source+"/log", nil, 0o644))
	time.Sleep(2 * fineTick)
	job := newCommandJob(func() {
		if stepCount++; stepCount < maxRoundCount {
			f.writeFile(fmt.Sprintf("done/frame%d", stepCount), 1, 100)
		} else if stepCount == maxRoundCount {
			assert.NoError(t, os.Rename(source, f.getPath("done/rotated")))
		}
	})
	job.ReportOmission = func(string, dataset.OmissionKind) { assert.NoError(t, os.RemoveAll(f.getPath("done/rotated"))) }
	f.requireExactScan(job)
}

func TestDirectoryThatVanishesBeforeItsLookupIsOlderOnlyIfItIsListedAgain(t *testing.T) {
	root, err := dataset.OpenRoot([]string{"/"}, t.TempDir())
	require.NoError(t, err)
	defer root.Close()
	ages, entry := &inodeAges{}, dataset.Entry{Name: "vanished", Inode: 1, Type: pb.EntryType_ENTRY_TYPE_DIRECTORY}
	require.False(t, ages.isOlder(root, entry, time.Now()))
	require.True(t, ages.isOlder(root, entry, time.Now()))
}
