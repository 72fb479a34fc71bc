package jobs

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestCompactionWaitsForAdmissionBeyondItsTimeout(t *testing.T) {
	runLimitedJobsFixture(t, 8, 0, "", func(f *fixture) {
		for index := range byte(2) {
			files := map[string][]byte{fmt.Sprint("file", index): simtest.GenerateBytes(index+10, 1700<<10)}
			if directory := f.WriteFiles(f.t, "small", files); index == 0 {
				f.runCommand(0, "publish", directory, "--name", "small")
			}
			f.runCommand(0, "protect", "small:")
		}
		for index := range byte(3) {
			name := fmt.Sprint("limited", index)
			f.runCommand(0, "publish", f.WriteFiles(f.t, name, map[string][]byte{"file": simtest.GenerateBytes(index+1, 6<<20)}), "--name", name)
			f.startJob(name+":", "--detach", "--limit-mbit", "2")
		}
		time.Sleep(5 * time.Second)
		start := time.Now()
		output := f.runCommand(0, "compact", "small", "--timeout", "5s", "--json")
		require.Contains(t, string(output.Stdout), `"replaced_stripe_count":2`)
		// Without admission, the compaction takes 15 s.
		require.Greater(t, time.Since(start), 30*time.Second)
	})
}
