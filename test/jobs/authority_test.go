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

func TestManualProtectOfALinkReturnsItsTargetToTheSchedule(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		require.NoError(f.t, os.Symlink("raw/a", filepath.Join(f.root, "link")))
		f.startJob("data:", "--every", interval.String())
		for _, protectLink := range []func(){
			func() { f.runCommand(0, "protect", "data:link") },
			func() { f.runCommand(0, "job", "wait", f.startJob("data:link", "--detach")) },
		} {
			f.runCommand(0, "unprotect", "data:raw")
			waitForRun()
			f.runCommand(3, "cat", "data:raw/a", "--at", "+1h")
			protectLink()
			waitForRun()
			require.Equal(f.t, "a", string(f.runCommand(0, "cat", "data:raw/a", "--at", "+1h").Stdout))
			f.runCommand(3, "cat", "data:raw/deep/b", "--at", "+1h")
		}
	})
}

func TestFencedProjectJobPinsNothing(t *testing.T) {
	runFixture(t, map[string][]byte{"large": simtest.GenerateBytes(1, 190e3)}, func(f *fixture) {
		f.runCommand(0, "project", "create", "study")
		f.runCommand(0, "project", "add", "study", "data:")
		// The upload takes 3 s, so it ends before the agent's first report.
		jobID := f.startJob("study:", "--detach", "--limit-mbit", "1")
		time.Sleep(time.Second)
		f.runCommand(0, "publish", f.WriteFiles(f.t, "moved", f.files), "--name", "data", "--move")
		require.Equal(f.t, "fenced", f.getJob(jobID).State)
		time.Sleep(interval)
		require.NotContains(f.t, string(f.runCommand(0, "ls", "study:data", "--json").Stdout), `"durable":true`)
	})
}

func TestRevocationStopsTheRunningProtectOfAManager(t *testing.T) {
	topology := sim.NewTopology(5)
	topology.Sites[0].LinkMbit = new(8.0)
	runTopologyFixture(t, topology, map[string][]byte{"large": simtest.GenerateBytes(1, 2e6)}, func(f *fixture) {
		f.runCommand(0, "grant", "data", sim.GetUser(otherSite), "--role", "manager")
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			f.RequireExit(f.t, 3, f.GetUserProfile(otherSite), "protect", "data:")
		}()
		time.Sleep(time.Second) // The upload takes 4 s.
		f.runCommand(0, "revoke", "data", sim.GetUser(otherSite))
		<-ended
		require.Zero(f.t, f.countSnapshots())
	})
}
