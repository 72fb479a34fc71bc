package repair_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// A stripe that spanned all five large sites could be repaired only at the two small ones.
func TestLossOfALargeSiteIsRepairedWithUnevenPledges(t *testing.T) {
	t.Parallel()
	topology := newTopology(7)
	for i := range topology.Sites {
		topology.Sites[i].Pledge = "64MiB"
	}
	topology.Sites[0].Pledge, topology.Sites[1].Pledge = "1MiB", "1MiB"
	topology.RepairGracePeriod = "1s"
	federation := simtest.Start(t, topology)
	federation.RemoveQuota(t, "site01")
	files := saveFiles(t, federation, "data", 14, 512<<10)
	require.Positive(t, getStatus(t, federation).getSite("site07").UsedBytes)

	require.NoError(t, federation.DestroyTarget(t.Context(), "site07"))
	waitForStatus(t, federation, func(s status) bool { return s.getSite("site07").UsedBytes == 0 })
	require.Equal(t, []int{0, 0, 14}, getStatus(t, federation).Stripes.ByMargin)
	requireRestorable(t, federation, "data", files)
}
