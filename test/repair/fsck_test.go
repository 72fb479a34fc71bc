package repair_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestFsckPassesDuringWritesMovesAndDeletions(t *testing.T) {
	t.Parallel()
	topology := newTopology(7)
	topology.RetentionPeriod = "1s"
	federation := simtest.Start(t, topology)
	saveFiles(t, federation, "kept", 8, 200<<10)
	var checks sync.WaitGroup
	var isDone atomic.Bool
	defer checks.Wait()
	defer isDone.Store(true)
	for _, site := range []string{owner, "site04"} {
		checks.Go(func() {
			runCount := 0
			for isLast := false; !isLast; runCount++ {
				isLast = isDone.Load()
				var result struct {
					RequiredCount int `json:"required_count"`
					CheckedCount  int `json:"checked_count"`
				}
				err := federation.RunJSON(t.Context(), federation.GetAdminProfile(site), &result, "fsck")
				if !assert.NoError(t, err) || !assert.Positive(t, result.CheckedCount) ||
					!assert.Equal(t, result.RequiredCount, result.CheckedCount) {
					return
				}
			}
			t.Logf("fsck passed %d times at %s", runCount, site)
		})
	}

	for round := range 3 {
		name := fmt.Sprint("released", round)
		saveFiles(t, federation, name, 8, 100<<10+round)
		federation.RunAsUser(t, owner, "unprotect", name+":")
	}
	federation.RunAsAdmin(t, "site03", "site", "set", "site03", "--pledge", "1")
	federation.RunAsAdmin(t, "site02", "disk", "remove", listDisks(t, federation, "site02")[0].ID)
	final := waitForStatus(t, federation, func(s status) bool {
		return s.Stripes.Total <= 8 && s.getSite("site03").UsedBytes == 0 && s.Repair.PendingGroupCount == 0
	})
	require.Positive(t, final.Repair.RepairedGroupCount)
}
