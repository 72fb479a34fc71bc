package jobs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// An expected failure: see docs/known-issues.md.
func TestProjectJobSavesItsCollectionsSimultaneously(t *testing.T) {
	runFixture(t, map[string][]byte{"large": simtest.GenerateBytes(1, 2e6)}, func(f *fixture) {
		f.runCommand(0, "publish", f.WriteFiles(f.t, "other", map[string][]byte{"large": simtest.GenerateBytes(2, 2e6)}), "--name", "other")
		f.runCommand(0, "project", "create", "study")
		f.runCommand(0, "project", "add", "study", "data:", "other:")
		jobID := f.startJob("study:", "--detach", "--limit-mbit", "1")
		for f.countKeptItems() == 0 {
			require.Equal(f.t, "running", f.getJob(jobID).State)
			time.Sleep(2 * time.Second)
		}
		time.Sleep(10 * time.Second) // Each file takes over 16 s, and simultaneous uploads would end together.
		require.Equal(f.t, 1, f.countKeptItems(), "the expected failure is absent; update docs/known-issues.md")
		f.runCommand(0, "job", "wait", jobID)
		require.Equal(f.t, 2, f.countSavedItems())
		f.t.Skip("expected failure: an agent saves the collections of a project one at a time")
	})
}
