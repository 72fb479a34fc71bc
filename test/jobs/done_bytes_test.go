package jobs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestSucceededJobWithReusedBlocksIsListedAsComplete(t *testing.T) {
	runFixture(t, map[string][]byte{"large": simtest.GenerateBytes(1, 4<<20)}, func(f *fixture) {
		f.runCommand(0, "protect", "data:")
		f.writeFile("large", append(f.files["large"], "appended"...))
		jobID := f.startJob("data:", "--detach")
		f.runCommand(0, "job", "wait", jobID)
		job := f.getJob(jobID)
		require.GreaterOrEqual(f.t, job.TotalBytes, uint64(4<<20))
		require.Equal(f.t, job.TotalBytes, job.DoneBytes)
	})
}
