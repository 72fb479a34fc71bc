package jobs

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/network/config"
)

// installFailureCommand returns a function that lists the calls of job_failure_command, as "ID ERROR".
func (f *fixture) installFailureCommand() (listCalls func() []string) {
	configuration, err := config.LoadNode(filepath.Join(f.Directory, "sites", ownerSite, "config", "agent.toml"))
	require.NoError(f.t, err)
	outputPath := filepath.Join(f.t.TempDir(), "calls")
	require.NoError(f.t, os.WriteFile(outputPath, nil, 0o644))
	configuration.JobFailureCommand = []string{"/bin/sh", "-c", `echo "$FEDSTORE_JOB_ID $FEDSTORE_JOB_ERROR" >>"$0"`, outputPath}
	f.killTarget(ownerAgent)
	require.NoError(f.t, configuration.Save(configuration.Path))
	f.startTarget(ownerAgent)
	return func() []string {
		output, err := os.ReadFile(outputPath)
		require.NoError(f.t, err)
		return strings.FieldsFunc(string(output), func(character rune) bool { return character == '\n' })
	}
}

func (f *fixture) requireFailingCount(expected int) {
	f.t.Helper()
	metrics, err := f.GetCoreMetrics(f.t.Context(), ownerSite)
	require.NoError(f.t, err)
	require.Contains(f.t, metrics, fmt.Sprintf("\nfedstore_jobs_failing %d\n", expected))
}

func TestFencedScheduleIsReportedUntilItIsReplacedOrCancelled(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		listCalls := f.installFailureCommand()
		requireReport := func(callCount int, jobID, reason string) {
			time.Sleep(40 * time.Second)
			require.Len(f.t, listCalls(), callCount)
			require.Regexp(f.t, "^"+jobID+" .*"+reason, listCalls()[callCount-1])
			f.requireFailingCount(1)
		}
		jobID := f.startJob("data:", "--every", "1h")
		f.runCommand(0, "unpublish", "data")
		requireReport(1, jobID, "unpublished")

		f.runCommand(0, "publish", f.root, "--name", "data")
		f.writeFile("slow", simtest.GenerateBytes(1, 2e6))
		jobID = f.startJob("data:", "--every", "1h", "--detach", "--limit-mbit", "1")
		f.requireFailingCount(0)
		f.root = f.WriteFiles(f.t, "moved", f.files)
		f.runCommand(0, "publish", f.root, "--name", "data", "--move")
		requireReport(2, jobID, "moved")
		f.runCommand(0, "protect", "data:", "--every", "off")
		f.requireFailingCount(0)

		jobID = f.startJob("data:", "--every", "1h")
		f.runCommand(0, "transfer", "data", sim.GetUser(otherSite))
		requireReport(3, jobID, "transferred")
		f.runCommand(0, "job", "cancel", jobID)
		f.requireFailingCount(0)
	})
}

func TestFailureCommandRunsDuringAnOutage(t *testing.T) {
	for name, stoppedSites := range map[string][]string{
		"no majority": {"site02", "site03", "site04"}, "no core": {"site01", "site02", "site03", "site04", "site05"},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, newSmallFiles(), func(f *fixture) {
				listCalls := f.installFailureCommand()
				f.startJob("data:raw", "--every", "1h")
				jobID := f.startJob("data:", "--every", "10s")
				for _, site := range stoppedSites {
					f.killTarget(site + "-core")
				}
				time.Sleep(2 * time.Minute)
				require.NotEmpty(f.t, listCalls())
				for _, call := range listCalls() {
					require.True(f.t, strings.HasPrefix(call, jobID+" "), "the other schedule is not due: %s", call)
				}
			})
		})
	}
}

func TestListShowsTheLastFailureDuringTheNextRun(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		jobID := f.startJob("data:later", "--every", "30s", "--detach", "--limit-mbit", "1")
		f.runCommand(3, "job", "wait", jobID)
		f.writeFile("later", simtest.GenerateBytes(1, 2e6))
		time.Sleep(35 * time.Second)
		require.Equal(f.t, "running", f.getJob(jobID).State)
		require.Contains(f.t, f.getJob(jobID).Message, "does not exist")
		f.runCommand(0, "job", "wait", jobID)
		require.Empty(f.t, f.getJob(jobID).Message)
	})
}

func TestScheduleOfAStoppedAgentNamesItAndHasNoCurrentResult(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		jobID := f.startJob("data:", "--every", "10s")
		f.killTarget(ownerAgent)
		waitForRun()
		f.runCommand(4, "job", "wait", jobID, "--timeout", "5s")
		time.Sleep(2 * time.Minute)
		require.Contains(f.t, f.getJob(jobID).Message, "@"+ownerSite)
	})
}

func TestEndOfAScheduleCanBeRepeated(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		jobID := f.startJob("data:raw", "--every", "1h")
		for range 2 {
			require.Contains(f.t, string(f.runCommand(0, "protect", "data:raw", "--every", "off").Stdout), jobID)
		}
		f.runCommand(3, "protect", "data:typo", "--every", "off")
		// The user may mean the schedule that still covers the path.
		f.startJob("data:", "--every", "1h")
		f.runCommand(3, "protect", "data:raw", "--every", "off")
	})
}

func TestJobThatEndsLastIsKept(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		f.writeFile("raw/slow", simtest.GenerateBytes(1, 4e6))
		longJobID := f.startJob("data:raw", "--detach", "--limit-mbit", "1")
		for range 32 {
			f.runCommand(0, "job", "wait", f.startJob("data:kept", "--detach"))
		}
		require.Equal(f.t, "running", f.getJob(longJobID).State)
		f.runCommand(0, "job", "wait", longJobID)
		f.startJob("data:kept", "--detach")
		f.runCommand(0, "job", "wait", longJobID)
	})
}
