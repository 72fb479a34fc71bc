package jobs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestCancellationDoesNotStallAnotherJob(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		cancelledID := f.startJob("data:raw", "--every", "1h")
		f.writeFile("large", simtest.GenerateBytes(1, 190e3))
		jobID := f.startJob("data:", "--detach", "--limit-mbit", "1")
		time.Sleep(time.Second)
		f.runCommand(0, "job", "cancel", cancelledID)
		startTime := time.Now()
		f.runCommand(0, "job", "wait", jobID)
		require.Less(f.t, time.Since(startTime), interval, "the upload takes 3 s")
		f.requireLastSnapshot()
	})
}
