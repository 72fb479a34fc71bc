package jobs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestCancelledScheduleUndoesNoRelease(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		// The offsets cover a run up to the staging of its entries.
		for offset := time.Duration(0); offset < 250*time.Millisecond; offset += 50 * time.Millisecond {
			jobID := f.startJob("data:", "--every", interval.String())
			f.runCommand(0, "unprotect", "data:raw")
			f.cancelDuringRun(jobID, offset)
			f.resumeAgent()
			require.Contains(f.t, string(f.runCommand(0, "ls", "data:raw/a", "--json").Stdout), `"delete_after"`, "offset %s", offset)
		}
	})
}

func TestJobThatIsFencedDuringItsUploadCommitsNoSnapshot(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		for index, fenceJob := range []func(){
			func() {
				f.root = f.WriteFiles(f.t, "moved", f.files)
				f.runCommand(0, "publish", f.root, "--name", "data", "--move")
			},
			func() {
				f.runCommand(0, "unpublish", "data")
				f.runCommand(0, "publish", f.root, "--name", "data")
			},
		} {
			// The upload takes 3 s, so it ends before the agent's first report.
			f.writeFile("large", simtest.GenerateBytes(byte(index), 190e3))
			jobID := f.startJob("data:", "--detach", "--limit-mbit", "1")
			time.Sleep(time.Second)
			fenceJob()
			require.Equal(f.t, "fenced", f.getJob(jobID).State)
			require.Zero(f.t, f.countSnapshots())
			time.Sleep(interval)
			require.Zero(f.t, f.countSnapshots(), "fence %d", index)
		}
	})
}
