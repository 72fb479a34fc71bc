package jobs

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// startFailingJob protects a new file that is excluded, which only the job's scan finds out.
func (f *fixture) startFailingJob(name string) string {
	f.runCommand(0, "publish", f.root, "--name", "data", "--exclude", name)
	require.NoError(f.t, os.WriteFile(filepath.Join(f.root, name), nil, 0o644))
	return f.startJob("data:"+name, "--detach")
}

func TestJobAndDryRunFailForAnotherOwnersUnsavedFile(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		f.runCommand(0, "project", "create", "study")
		f.runCommand(0, "project", "add", "study", "data:")
		f.runCommand(0, "grant", "study", sim.GetUser(otherSite), "--role", "manager")
		f.runAsManager(0, "publish", f.WriteFiles(f.t, "foreign", map[string][]byte{"file": []byte("foreign")}), "--name", "foreign")
		f.runAsManager(0, "project", "add", "study", "foreign:")
		result := f.runCommand(3, "protect", "study:", "--dry-run")
		require.Contains(f.t, string(result.Stderr), "foreign/file")
		require.NotContains(f.t, string(result.Stdout), "foreign/file")

		jobID := f.startJob("study:", "--detach")
		f.runCommand(3, "job", "wait", jobID)
		require.Equal(f.t, "failed", f.getJob(jobID).State)
		require.Contains(f.t, f.getJob(jobID).Message, "foreign/file")

		f.runAsManager(0, "protect", "foreign:")
		f.runCommand(0, "protect", "study:", "--dry-run")
		f.runCommand(0, "job", "wait", f.startJob("study:", "--detach"))
	})
}

func TestJobThatCanOnlyFailIsRefused(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		f.runAsManager(0, "project", "create", "theirs")
		f.runAsManager(0, "grant", "theirs", sim.GetUser(ownerSite))
		f.runCommand(6, "protect", "data:", "--region", "nowhere", "--dry-run")
		f.runCommand(6, "protect", "data:", "--region", "nowhere", "--detach")
		f.runCommand(3, "protect", "data:absent", "--detach")
		f.runCommand(3, "protect", "data:", "--every", "10s", "--detach", "--update-project", "theirs")
		require.Empty(f.t, simtest.DecodeLines[listedJob](f.t, f.runCommand(0, "job", "list", "--json")))

		f.writeFile("unindexed", []byte("new"))
		f.runCommand(0, "job", "wait", f.startJob("data:unindexed", "--detach"))
	})
}

func TestWaitForAnOverdueScheduleAwaitsItsNextRun(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		jobID := f.startJob("data:", "--every", "10s")
		f.killTarget(ownerAgent)
		time.Sleep(3 * time.Minute)
		require.Equal(f.t, "overdue", f.getJob(jobID).State)
		f.runCommand(4, "job", "wait", jobID, "--timeout", "5s")
		f.writeFile("late", []byte("late"))
		f.startTarget(ownerAgent)
		f.runCommand(0, "job", "wait", jobID)
		f.requireLastSnapshot()
	})
}

func TestScheduleAddsNoExcludedFileToItsProject(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		f.runCommand(0, "project", "create", "study")
		f.runCommand(0, "project", "add", "study", "data:")
		f.startJob("data:", "--every", "10s", "--update-project", "study")
		f.runCommand(0, "unprotect", "data:raw")
		f.writeFile("raw/new", []byte("not saved"))
		f.writeFile("new", []byte("saved"))
		waitForRun()
		f.runCommand(0, "stat", "study:data/new")
		f.runCommand(0, "stat", "study:data/raw/a")
		f.runCommand(3, "stat", "study:data/raw/new")
	})
}

func TestRunSavesAPathWhoseReleaseIsUndoneDuringIt(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		jobID := f.startJob("data:", "--every", "10s", "--limit-mbit", "1")
		f.writeFile("raw/new", []byte("new"))
		f.writeFile("large", simtest.GenerateBytes(1, 500e3))
		for f.getJob(jobID).State != "running" {
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(time.Second)
		f.runCommand(0, "unprotect", "data:raw")
		f.runCommand(0, "unprotect", "data:raw", "--undo")
		f.runCommand(0, "job", "wait", jobID)
		f.requireLastSnapshot()
	})
}

func TestFileThatIsRenamedBeforeItsUploadIsSaved(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		f.writeFile("frame.tmp", []byte("frame"))
		// The uploads wait for the stores, and the scan does not.
		for _, site := range []string{"site02", "site03", "site04", "site05"} {
			f.killTarget(site + "-store")
		}
		jobID := f.startJob("data:", "--detach")
		time.Sleep(time.Second)
		f.runCommand(0, "stat", "data:frame.tmp")
		require.NoError(f.t, os.Rename(filepath.Join(f.root, "frame.tmp"), filepath.Join(f.root, "frame")))
		f.files["frame"] = f.files["frame.tmp"]
		for _, site := range []string{"site02", "site03", "site04", "site05"} {
			f.startTarget(site + "-store")
		}
		f.runCommand(0, "job", "wait", jobID)
		f.requireLastSnapshot("frame.tmp")
	})
}
