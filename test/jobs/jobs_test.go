package jobs

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

func TestDetachedJobKeepsItsLimitAndResumesAfterFailures(t *testing.T) {
	const size, limitMbit = 140e6, 24
	runFixture(t, map[string][]byte{"large": simtest.GenerateBytes(1, size)}, func(f *fixture) {
		startTime := time.Now()
		jobID := f.startJob("data:", "--detach", "--limit-mbit", fmt.Sprint(limitMbit))
		require.Less(f.t, time.Since(startTime), 2*time.Second)
		time.Sleep(71 * time.Second)
		job := f.getJob(jobID)
		require.Equal(f.t, "running", job.State)
		require.InEpsilon(f.t, size, job.TotalBytes, 0.01)
		// The groups at four partners are twice the payload.
		require.InEpsilon(f.t, 70*limitMbit*1e6/8/2, job.DoneBytes, 0.1)

		f.killTarget(ownerAgent)
		require.Contains(f.t, string(f.runCommand(4, "job", "wait", jobID, "--timeout", "2s").Stderr), "continues")
		for _, site := range []string{"site02", "site03", "site04"} {
			f.killTarget(site + "-core")
		}
		f.startTarget(ownerAgent)
		time.Sleep(15 * time.Second)
		for _, site := range []string{"site02", "site03", "site04"} {
			f.startTarget(site + "-core")
		}
		startTime = time.Now()
		var result struct {
			FileCount  uint64 `json:"file_count"`
			TotalBytes uint64 `json:"total_bytes"`
		}
		require.NoError(f.t, f.runCommand(0, "job", "wait", jobID, "--json", "--timeout", "3m").DecodeJSON(&result))
		require.EqualValues(f.t, 1, result.FileCount)
		require.EqualValues(f.t, size, result.TotalBytes)
		require.Less(f.t, time.Since(startTime), 80*time.Second, "the whole upload takes 93 s")
		require.Equal(f.t, "succeeded", f.getJob(jobID).State)
		f.requireLastSnapshot()
	})
}

func TestJobEndsAsItsProtectWouldHave(t *testing.T) {
	topology := sim.NewTopology(5)
	for i := range topology.Sites {
		topology.Sites[i].Pledge = "4MiB"
	}
	runTopologyFixture(t, topology, newSmallFiles(), func(f *fixture) {
		jobID := f.startFailingJob("excluded")
		unknown := f.runCommand(3, "job", "wait", jobID)
		require.Contains(f.t, string(unknown.Stderr), "does not exist")
		require.Empty(f.t, string(unknown.Stdout))
		require.Equal(f.t, "failed", f.getJob(jobID).State)
		f.runCommand(6, "protect", "data:", "--detach", "--region", "nowhere")

		f.runCommand(0, "project", "create", "study")
		f.runCommand(0, "project", "add", "study", "data:raw")
		f.writeFile("raw/a", []byte("changed"))
		require.Contains(f.t, string(f.runCommand(5, "job", "wait", f.startJob("study:", "--detach")).Stderr), "data/raw/a")
		require.Equal(f.t, "b", string(f.runCommand(0, "cat", "study:data/raw/deep/b", "--source", "durable").Stdout))

		other := f.GetUserProfile(otherSite)
		require.Empty(f.t, f.RequireExit(f.t, 0, other, "job", "list").Stdout)
		f.RequireExit(f.t, 3, other, "job", "wait", jobID)
		f.RequireExit(f.t, 3, other, "job", "cancel", jobID)
		f.RequireExit(f.t, 3, other, "protect", "data:", "--detach")
		f.runCommand(3, "protect", "data:", "--every", "off")
		f.runCommand(3, "protect", "data:", "--every", "1h", "--update-project", "absent")
		for _, arguments := range [][]string{
			{"job", "wait", "x"}, {"protect", "data:", "--limit-mbit", "5"}, {"protect", "data:", "--detach", "--limit-mbit", "0"},
			{"protect", "data:", "--every", "1s"}, {"protect", "data:", "--every", ""}, {"protect", "study:", "--every", "1h"},
			{"protect", "data:", "--detach", "--update-project", "study"}, {"protect", "data:", "--every", "off", "--region", "valley"},
		} {
			f.runCommand(2, arguments...)
		}

		f.writeFile("exceeds-pledges", simtest.GenerateBytes(1, 20<<20))
		jobID = f.startJob("data:exceeds-pledges", "--detach")
		f.runCommand(6, "job", "wait", jobID)
		require.Equal(f.t, "failed", f.getJob(jobID).State)
	})
}

func TestCancelledJobCommitsNothing(t *testing.T) {
	runFixture(t, map[string][]byte{"file": simtest.GenerateBytes(1, 300e3)}, func(f *fixture) {
		// The agent hears nothing of the cancellation until its upload has ended.
		jobID := f.startJob("data:", "--detach", "--limit-mbit", "1")
		time.Sleep(3500 * time.Millisecond)
		require.NoError(f.t, f.PauseTarget(f.t.Context(), ownerAgent))
		require.Contains(f.t, string(f.runCommand(0, "job", "cancel", jobID).Stdout), "cancelled")
		require.NoError(f.t, f.ResumeTarget(f.t.Context(), ownerAgent))
		time.Sleep(20 * time.Second)
		f.killTarget(ownerAgent)
		f.startTarget(ownerAgent)
		time.Sleep(20 * time.Second)
		require.Zero(f.t, f.countSnapshots())
		require.Contains(f.t, string(f.runCommand(1, "job", "wait", jobID).Stderr), "cancelled")
	})
}

func TestScheduleProtectsUpdatesAndShowsFailures(t *testing.T) {
	alertRules, err := os.ReadFile("../../deploy/alerts.yml")
	require.NoError(t, err)
	runFixture(t, newSmallFiles(), func(f *fixture) {
		f.runCommand(0, "project", "create", "study")
		f.runCommand(0, "project", "add", "study", "data:raw")
		f.runCommand(0, "grant", "study", sim.GetUser(otherSite))
		replacedID := f.startJob("data:", "--every", "1h")
		jobID := f.startJob("data:", "--every", interval.String(), "--update-project", "study")
		require.Equal(f.t, "cancelled", f.getJob(replacedID).State)
		f.requireLastSnapshot()
		f.writeFile("raw/new", []byte("new"))
		waitForRun()
		f.requireLastSnapshot()
		require.Equal(f.t, "new", string(f.RunAsUser(f.t, otherSite, "cat", "study:data/raw/new", "--source", "durable").Stdout))
		waitForRun()
		require.Equal(f.t, 2, f.countSnapshots(), "a run without changes adds none")
		requireFlag := func(expected int) {
			metrics, err := f.GetCoreMetrics(f.t.Context(), ownerSite)
			require.NoError(f.t, err)
			for _, name := range regexp.MustCompile(`fedstore_schedule_\w+`).FindAllString(string(alertRules), -1) {
				require.Contains(f.t, metrics, fmt.Sprintf(`%s{collection="data",job_id="%s"} `, name, jobID))
			}
			require.Contains(f.t, metrics, fmt.Sprintf(`fedstore_schedule_failing{collection="data",job_id="%s"} %d`, jobID, expected))
		}
		requireFlag(0)

		// A schedule never confirms deletions.
		hidden := filepath.Join(f.t.TempDir(), "hidden")
		require.NoError(f.t, os.Rename(f.root, hidden))
		require.NoError(f.t, os.Mkdir(f.root, 0o755))
		time.Sleep(4 * interval)
		require.NotEmpty(f.t, f.getJob(jobID).Message)
		requireFlag(1)
		require.Equal(f.t, "new", string(f.RunAsUser(f.t, otherSite, "cat", "study:data/raw/new", "--source", "durable").Stdout))
		require.NoError(f.t, os.Remove(f.root))
		require.NoError(f.t, os.Rename(hidden, f.root))
		time.Sleep(4 * interval)
		requireFlag(0)

		f.killTarget(ownerAgent)
		time.Sleep(2*time.Minute + 2*interval)
		require.Equal(f.t, "overdue", f.getJob(jobID).State)
		requireFlag(1)
		f.runCommand(0, "protect", "data:", "--every", "off")
		snapshotCount := f.countSnapshots()
		f.writeFile("late", nil)
		f.startTarget(ownerAgent)
		waitForRun()
		require.Equal(f.t, snapshotCount, f.countSnapshots())
	})
}

func TestScheduleLeavesAReleasedPathOut(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		jobID := f.startJob("data:", "--every", interval.String())
		f.runCommand(0, "unprotect", "data:raw")
		f.writeFile("raw/later", []byte("later"))
		f.writeFile("kept", []byte("changed"))
		waitForRun()
		f.requireLastSnapshot("raw/a", "raw/deep/b", "raw/later")
		require.Contains(f.t, string(f.runCommand(0, "job", "wait", jobID).Stderr), "left out")

		f.runCommand(0, "protect", "data:raw/deep")
		f.writeFile("raw/deep/b", []byte("changed"))
		waitForRun()
		f.requireLastSnapshot("raw/a", "raw/later")
		f.runCommand(0, "unprotect", "data:raw", "--undo")
		waitForRun()
		f.requireLastSnapshot()

		f.runCommand(0, "unprotect", "data:")
		snapshotCount := f.countSnapshots()
		waitForRun()
		require.Contains(f.t, string(f.runCommand(1, "job", "wait", jobID).Stderr), "unprotect has released")
		require.Equal(f.t, snapshotCount, f.countSnapshots())
	})
}

func TestUnprotectFencesAJobThatHasSavedNothing(t *testing.T) {
	files := newSmallFiles()
	files["raw/large"] = simtest.GenerateBytes(1, 1e6)
	runFixture(t, files, func(f *fixture) {
		f.runCommand(0, "project", "create", "study")
		f.runCommand(0, "project", "add", "study", "data:raw")
		jobID, projectJobID := f.startJob("data:", "--detach", "--limit-mbit=1"), f.startJob("study:", "--detach", "--limit-mbit=1")
		f.killTarget(ownerAgent)
		require.Contains(f.t, string(f.runCommand(3, "unprotect", "data:raw").Stderr), "jobs leave it out")
		f.startTarget(ownerAgent)
		require.Contains(f.t, string(f.runCommand(1, "job", "wait", jobID).Stderr), "left out")
		f.requireLastSnapshot("raw/a", "raw/deep/b", "raw/large")
		require.Equal(f.t, "fenced", f.getJob(projectJobID).State)
		require.NotContains(f.t, string(f.runCommand(0, "ls", "study:data/raw", "--json").Stdout), `"durable":true`)
	})
}

func TestEndedAuthorityFencesASchedule(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		for _, change := range []struct {
			reason string
			run    func()
		}{
			{"unpublished", func() {
				f.runCommand(0, "unpublish", "data")
				f.runCommand(0, "publish", f.root, "--name", "data")
			}},
			{"transferred", func() {
				f.runCommand(0, "transfer", "data", sim.GetUser(otherSite))
				f.RunAsUser(f.t, otherSite, "transfer", "data", sim.GetUser(ownerSite))
			}},
			{"moved", func() {
				f.root = f.WriteFiles(f.t, "moved", f.files)
				f.runCommand(0, "publish", f.root, "--name", "data", "--move")
			}},
		} {
			jobID := f.startJob("data:", "--every", interval.String())
			change.run()
			f.writeFile(change.reason, nil)
			snapshotCount := f.countSnapshots()
			waitForRun()
			job := f.getJob(jobID)
			require.Equal(f.t, "fenced", job.State, change.reason)
			require.Contains(f.t, job.Message, change.reason)
			require.Equal(f.t, snapshotCount, f.countSnapshots(), change.reason)
		}

		// A run has the authority that its user has then.
		f.startJob("data:", "--every", interval.String())
		user, _, _ := strings.Cut(sim.GetUser(ownerSite), "@")
		snapshotCount := f.countSnapshots()
		f.RunAsAdmin(f.t, ownerSite, "user", "disable", user)
		f.writeFile("disabled", nil)
		waitForRun()
		require.NoError(f.t, f.PauseTarget(f.t.Context(), ownerAgent))
		f.RunAsAdmin(f.t, ownerSite, "user", "enable", user, "--keep-credentials")
		require.Equal(f.t, snapshotCount, f.countSnapshots())
		require.NoError(f.t, f.ResumeTarget(f.t.Context(), ownerAgent))
		time.Sleep(time.Minute)
		f.requireLastSnapshot()

		f.RunAsAdmin(f.t, ownerSite, "user", "revoke-credentials", user)
		metrics, err := f.GetCoreMetrics(f.t.Context(), ownerSite)
		require.NoError(f.t, err)
		require.Contains(f.t, metrics, `fedstore_jobs{state="fenced"} 4`)
	})
}

func TestJobsNeedVersion4(t *testing.T) {
	t.Parallel()
	virtual.RunAtVersion3(t, sim.NewTopology(5), func(t *testing.T, federation *simtest.Federation) {
		f := &fixture{Federation: federation, t: t, files: newSmallFiles()}
		f.runCommand(0, "publish", f.WriteFiles(t, "data", f.files), "--name", "data")
		require.Contains(t, string(f.runCommand(4, "protect", "data:", "--detach").Stderr), "need federation version 4")
		virtual.AllowActivation(t, federation)
		time.Sleep(15 * time.Second)
		f.runCommand(0, "job", "wait", f.startJob("data:", "--detach"))
		f.requireLastSnapshot()
	})
}
