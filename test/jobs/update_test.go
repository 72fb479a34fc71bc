package jobs

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// startSlowUpdatingRun returns once the first run of a schedule that updates project "study" has scanned, and is uploading.
func (f *fixture) startSlowUpdatingRun(target string) (jobID string) {
	f.writeFile("raw/slow", simtest.GenerateBytes(1, 2e6))
	jobID = f.startJob(target, "--every", "2m", "--update-project", "study", "--limit-mbit", "1", "--detach")
	for f.getJob(jobID).DoneBytes == 0 {
		time.Sleep(time.Second)
	}
	return jobID
}

func (f *fixture) createSavedProject(paths ...string) {
	f.runCommand(0, "project", "create", "study")
	f.runCommand(0, append([]string{"project", "add", "study"}, paths...)...)
	f.runCommand(0, "protect", "study:")
}

func (f *fixture) readSharedCopy(path string) string {
	f.t.Helper()
	return string(f.runCommand(0, "cat", "study:"+path, "--source", "durable").Stdout)
}

func TestSchedulePinsTheVersionsOfItsRun(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		f.createSavedProject("data:raw", "data:kept")
		for _, path := range []string{"raw/a", "raw/added", "kept"} {
			f.writeFile(path, []byte("saved"))
		}
		require.NoError(f.t, os.Symlink("deep", filepath.Join(f.root, "raw/link")))
		jobID := f.startSlowUpdatingRun("data:")
		for _, path := range []string{"raw/a", "raw/added", "kept", "raw/late", "raw/deep/late"} {
			f.writeFile(path, []byte("written during the upload"))
		}
		require.NoError(f.t, os.Rename(filepath.Join(f.root, "raw/deep/b"), filepath.Join(f.root, "raw/deep/renamed")))
		f.runCommand(0, "job", "wait", jobID)

		require.Empty(f.t, string(f.runCommand(0, "find", "study:", "--unprotected").Stdout))
		for _, path := range []string{"raw/a", "raw/added", "kept"} {
			require.Equal(f.t, "saved", f.readSharedCopy("data/"+path), path)
		}
		require.Equal(f.t, "b", f.readSharedCopy("data/raw/deep/b"))

		time.Sleep(2 * time.Minute)
		f.runCommand(0, "job", "wait", jobID)
		require.Equal(f.t, "written during the upload", f.readSharedCopy("data/raw/late"))
		require.Equal(f.t, "b", f.readSharedCopy("data/raw/deep/renamed"))
		f.runCommand(3, "stat", "study:data/raw/deep/b")
	})
}

func TestScheduleDoesNotUndoAnUpdateDuringItsRun(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		f.createSavedProject("data:raw")
		jobID := f.startSlowUpdatingRun("data:")
		f.writeFile("raw/a", []byte("redacted"))
		f.runCommand(0, "project", "update", "study")
		pinned := f.runCommand(0, "project", "manifest", "study").Stdout
		f.writeFile("raw/a", []byte("redacted again"))
		f.runCommand(0, "job", "wait", jobID)
		require.Equal(f.t, string(pinned), string(f.runCommand(0, "project", "manifest", "study").Stdout))
	})
}

func TestSchedulePinsOnlySavedVersionsOutsideItsPath(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		otherRoot := f.WriteFiles(f.t, "other", map[string][]byte{"file": []byte("first")})
		f.runCommand(0, "publish", otherRoot, "--name", "other")
		f.createSavedProject("data:", "other:")
		f.writeFile("kept", []byte("second"))
		require.NoError(f.t, os.WriteFile(filepath.Join(otherRoot, "file"), []byte("second"), 0o644))
		jobID := f.startJob("data:raw", "--every", "10s", "--update-project", "study")
		require.Empty(f.t, string(f.runCommand(0, "find", "study:", "--unprotected").Stdout))
		require.Contains(f.t, string(f.runCommand(0, "job", "wait", jobID).Stderr), "other/file")

		f.runCommand(0, "protect", "data:")
		f.runCommand(0, "protect", "other:")
		waitForRun()
		require.Equal(f.t, "second", f.readSharedCopy("data/kept"))
		require.Equal(f.t, "second", f.readSharedCopy("other/file"))
	})
}

func TestScheduleKeepsARenamedFileUntilItsNewPathIsSaved(t *testing.T) {
	for name, test := range map[string]struct{ oldPath, newPath string }{
		"to a later path":       {"data/docs", "data/documents"},
		"to an earlier path":    {"data/docs", "data/archive"},
		"out of its path":       {"data/raw/docs", "data/docs"},
		"to another collection": {"data/raw/docs", "other/docs"},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, newSmallFiles(), func(f *fixture) {
				roots := map[string]string{"data": f.root, "other": f.WriteFiles(f.t, "other", map[string][]byte{"file": []byte("first")})}
				getLocalPath := func(projectPath string) string {
					collection, path, _ := strings.Cut(projectPath, "/")
					return filepath.Join(roots[collection], path)
				}
				require.NoError(f.t, os.Mkdir(getLocalPath(test.oldPath), 0o700))
				require.NoError(f.t, os.WriteFile(getLocalPath(test.oldPath+"/protocol"), []byte("protocol"), 0o644))
				f.runCommand(0, "publish", roots["other"], "--name", "other")
				f.createSavedProject("data:", "other:")
				f.runCommand(0, "protect", "data:")
				directoryStatus := string(f.runCommand(0, "stat", "study:"+test.oldPath).Stdout)
				require.Contains(f.t, directoryStatus, "700")

				require.NoError(f.t, os.Rename(getLocalPath(test.oldPath), getLocalPath(test.newPath)))
				require.NoError(f.t, os.Remove(getLocalPath("data/kept")))
				f.runCommand(0, "job", "wait", f.startJob("data:raw", "--every", "10s", "--update-project", "study"))
				waitForRun()
				require.Equal(f.t, "protocol", f.readSharedCopy(test.oldPath+"/protocol"))
				require.Contains(f.t, string(f.runCommand(0, "stat", "study:"+test.oldPath).Stdout), "700")
				f.runCommand(3, "stat", "study:data/kept")

				f.runCommand(0, "protect", "data:")
				f.runCommand(0, "protect", "other:")
				waitForRun()
				require.Equal(f.t, "protocol", f.readSharedCopy(test.newPath+"/protocol"))
				f.runCommand(3, "stat", "study:"+test.oldPath)
			})
		})
	}
}

func TestScheduleRemovesADeletedFileThatHasAnUnsavedDuplicate(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		writeFileWithMtime := func(path, content string, mtimeSeconds int64) {
			f.writeFile(path, []byte(content))
			require.NoError(f.t, os.Chtimes(filepath.Join(f.root, path), time.Time{}, time.Unix(mtimeSeconds, 0)))
		}
		writeFileWithMtime("raw/private", "private", 1000)
		writeFileWithMtime("raw/marker", "", 1000)
		f.createSavedProject("data:")
		writeFileWithMtime("duplicate", "private", 2000)
		writeFileWithMtime("other_marker", "", 2000)
		require.NoError(f.t, os.Remove(filepath.Join(f.root, "raw/private")))
		require.NoError(f.t, os.Remove(filepath.Join(f.root, "raw/marker")))
		f.runCommand(0, "job", "wait", f.startJob("data:raw", "--every", "1h", "--update-project", "study"))
		f.runCommand(3, "stat", "study:data/raw/private")
		f.runCommand(3, "stat", "study:data/raw/marker")
	})
}

func TestScheduleRemovesARenamedFileThatHasNoCopy(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		require.NoError(f.t, os.Mkdir(filepath.Join(f.root, "docs"), 0o755))
		f.writeFile("docs/protocol", []byte("protocol"))
		f.runCommand(0, "project", "create", "study")
		f.runCommand(0, "project", "add", "study", "data:")
		f.runCommand(0, "stat", "study:data/docs/protocol")
		require.NoError(f.t, os.Rename(filepath.Join(f.root, "docs"), filepath.Join(f.root, "documents")))
		f.runCommand(0, "job", "wait", f.startJob("data:raw", "--every", "1h", "--update-project", "study"))
		f.runCommand(3, "stat", "study:data/docs")
		f.runCommand(0, "fetch", "study:", f.t.TempDir())
	})
}
