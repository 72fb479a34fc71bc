package jobs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// An expected failure: see docs/known-issues.md.
func TestProjectJobSavesASmallCollectionBesideALargeOne(t *testing.T) {
	runFixture(t, map[string][]byte{"large": simtest.GenerateBytes(1, 2e6)}, func(f *fixture) {
		f.runCommand(0, "publish", f.WriteFiles(f.t, "small", map[string][]byte{"file": []byte("small")}), "--name", "small")
		f.runCommand(0, "project", "create", "study")
		f.runCommand(0, "project", "add", "study", "data:", "small:")
		jobID := f.startJob("study:", "--detach", "--limit-mbit", "1")
		time.Sleep(10 * time.Second) // The large file takes over 16 s.
		require.Zero(f.t, f.countKeptItems(), "the expected failure is absent; update docs/known-issues.md")
		f.runCommand(0, "job", "wait", jobID)
		require.Equal(f.t, 2, f.countSavedItems())
		f.t.Skip("expected failure: an agent saves the collections of a project one at a time")
	})
}
