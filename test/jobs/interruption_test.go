package jobs

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// cancelDuringRun cancels a schedule at offset after the start of its next run, and leaves the agent paused.
func (f *fixture) cancelDuringRun(jobID string, offset time.Duration) {
	type scheduledJob struct {
		ID      uint64
		NextRun time.Time `json:"next_run"`
	}
	for _, job := range simtest.DecodeLines[scheduledJob](f.t, f.runCommand(0, "job", "list", "--json")) {
		if fmt.Sprint(job.ID) == jobID {
			time.Sleep(time.Until(job.NextRun) + offset)
		}
	}
	require.NoError(f.t, f.PauseTarget(f.t.Context(), ownerAgent))
	f.runCommand(0, "job", "cancel", jobID, "--timeout", "1s")
}

// resumeAgent returns once the agent has ended its cancelled run.
func (f *fixture) resumeAgent() {
	require.NoError(f.t, f.ResumeTarget(f.t.Context(), ownerAgent))
	time.Sleep(2 * time.Second)
}

func TestCancelledScheduleSharesNoLaterFile(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		f.runCommand(0, "project", "create", "study")
		f.runCommand(0, "project", "add", "study", "data:raw")
		// The offsets cover a whole run without changes.
		for offset := time.Duration(0); offset < 600*time.Millisecond; offset += 70 * time.Millisecond {
			f.cancelDuringRun(f.startJob("data:", "--every", interval.String(), "--update-project", "study"), offset)
			path := fmt.Sprint("raw/private-", offset)
			f.writeFile(path, []byte("private"))
			f.resumeAgent()
			f.runCommand(3, "ls", "study:data/"+path)
		}
	})
}
