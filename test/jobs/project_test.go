package jobs

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// createStudy makes a project of "data" and of two more collections, each of whose uploads takes 3 s at 1 Mbit/s.
func (f *fixture) createStudy() {
	for index, name := range []string{"first", "second"} {
		f.runCommand(0, "publish", f.WriteFiles(f.t, name, map[string][]byte{"file": simtest.GenerateBytes(byte(index), 190e3)}), "--name", name)
	}
	f.runCommand(0, "project", "create", "study")
	f.runCommand(0, "project", "add", "study", "data:", "first:", "second:")
}

func (f *fixture) countSavedItems() int {
	return f.countItems(`"durable":true`)
}

func (f *fixture) countKeptItems() int {
	return f.countSavedItems() + f.countItems(`"unverified":true`)
}

func (f *fixture) countItems(field string) int {
	return strings.Count(string(f.runCommand(0, "find", "study:", "--json").Stdout), field)
}

func TestOneJobProtectsEveryCollectionOfAProject(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		f.createStudy()
		startTime := time.Now()
		jobID := f.startJob("study:", "--detach", "--limit-mbit", "1")
		require.Len(f.t, simtest.DecodeLines[listedJob](f.t, f.runCommand(0, "job", "list", "--json")), 1)
		time.Sleep(time.Second)
		f.killTarget(ownerAgent)
		f.startTarget(ownerAgent)
		f.runCommand(0, "job", "wait", jobID)
		require.Greater(f.t, time.Since(startTime), 6*time.Second, "the collections share the limit")
		job := f.getJob(jobID)
		require.Equal(f.t, "succeeded", job.State)
		require.InEpsilon(f.t, 380e3, job.TotalBytes, 0.01)
		require.Equal(f.t, 5, f.countSavedItems())
		require.Equal(f.t, simtest.GenerateBytes(1, 190e3), f.runCommand(0, "cat", "study:second/file", "--source", "durable").Stdout)

		// The wait checks the files of other owners, as protect does.
		f.runCommand(0, "grant", "study", sim.GetUser(otherSite), "--role", "manager")
		f.runAsManager(0, "publish", f.WriteFiles(f.t, "foreign", map[string][]byte{"file": []byte("foreign")}), "--name", "foreign")
		f.runAsManager(0, "project", "add", "study", "foreign:")
		jobID = f.startJob("study:", "--detach")
		require.Contains(f.t, string(f.runCommand(3, "job", "wait", jobID).Stderr), "foreign/file")
		f.runAsManager(3, "job", "wait", f.startManagerJob("study:", "--detach", "--retain-until", "+1d"))
		f.runCommand(3, "job", "wait", jobID) // The job has failed, although the file has been saved since.
		f.runCommand(0, "job", "wait", f.startJob("study:", "--detach"))
	})
}

func TestJobOfAProjectEndsInEveryCollection(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		f.createStudy()
		jobID := f.startJob("study:", "--detach", "--limit-mbit", "1")
		require.Contains(f.t, string(f.runCommand(0, "job", "cancel", jobID).Stdout), "cancelled")
		savedCount := f.countKeptItems()
		time.Sleep(interval)
		require.Equal(f.t, savedCount, f.countKeptItems())
		require.Less(f.t, savedCount, 4)

		jobID = f.startJob("study:", "--detach", "--limit-mbit", "1")
		f.runCommand(0, "project", "remove", "study", "data:kept")
		require.Contains(f.t, string(f.runCommand(5, "job", "wait", jobID).Stderr), "no version is known to be saved whole")
		require.Equal(f.t, "failed", f.getJob(jobID).State)
	})
}

func TestJobOfAProjectFailsIfItGainsASecondCollection(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		files := map[string][]byte{"a": simtest.GenerateBytes(1, 400e3), "b": simtest.GenerateBytes(2, 400e3), "c": []byte("c")}
		f.runCommand(0, "publish", f.WriteFiles(f.t, "first", files), "--name", "first")
		f.runCommand(0, "project", "create", "study")
		f.runCommand(0, "project", "add", "study", "first:a", "first:c")
		jobID := f.startJob("study:", "--detach", "--limit-mbit", "1")
		f.runCommand(0, "project", "remove", "study", "first:c")
		f.runCommand(0, "job", "wait", jobID) // One collection is listed in one version.

		f.runCommand(0, "project", "add", "study", "first:b")
		jobID = f.startJob("study:", "--detach", "--limit-mbit", "1")
		f.runCommand(0, "project", "add", "study", "data:")
		require.Contains(f.t, string(f.runCommand(5, "job", "wait", jobID).Stderr), "no version is known to be saved whole")
	})
}
