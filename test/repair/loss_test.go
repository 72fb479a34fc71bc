package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/bench/repair"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestRepairTraffic(t *testing.T) {
	t.Parallel()
	// With eight sites the layout is 4+2, so decoding reads four groups.
	for _, test := range []struct {
		loss, originals                          string
		minBytesPerLostByte, maxBytesPerLostByte float64
	}{
		{"disk", "intact", -0.05, 0.05},
		{"site", "intact", 0.8, 1.1},
		{"site", "changed", 3, 4},
		// Most stripes lose two groups, which share a read: 2.8 in all, against 3.6 with a read for each.
		{"two-sites", "changed", 2, 3.1},
	} {
		t.Run(test.loss+"-"+test.originals, func(t *testing.T) {
			t.Parallel()
			federation := simtest.Start(t, sim.NewTopology(8))
			job := repair.Job{
				Options:    repair.Options{Loss: test.loss, Originals: test.originals, StripeCount: 56, StripeBytes: 2 << 20, RepairMbit: 10, LookupRate: 100},
				Federation: federation.Federation, WorkDirectory: federation.PublishRoot, ReportEvent: func(string) {},
			}
			if test.originals == "intact" {
				job.RepairMbit = 3
			}
			result, err := job.Run(t.Context())
			require.NoError(t, err)
			t.Log(result)
			// A loaded machine lengthens the repair, and with it the share of the heartbeats.
			cost := (float64(result.CrossSiteBytes) - result.IdleBytesPerSecond*result.Seconds) / float64(result.LostBytes)
			require.InDelta(t, (test.minBytesPerLostByte+test.maxBytesPerLostByte)/2, cost, (test.maxBytesPerLostByte-test.minBytesPerLostByte)/2)
			require.GreaterOrEqual(t, result.Seconds, 0.8*result.BudgetSeconds, "the budgets pace the repair")
			require.Zero(t, result.LookupsDuring.ErrorCount, result.LookupsDuring.FirstError)
		})
	}
}

func TestSiteReturnsDuringItsRepairWhileAnotherIsLost(t *testing.T) {
	t.Parallel()
	topology := newTopology(9)
	topology.RepairGracePeriod = "1s"
	topology.Sites[1].Regions = []string{"elsewhere"}
	federation := simtest.Start(t, topology)
	files := saveFiles(t, federation, "data", 30, 1<<20)
	startTraffic(t, federation, "data:file0", files["file0"])
	// At 1 Mbit/s the owner needs over half a minute to regenerate one site.
	federation.RunAsAdmin(t, owner, "site", "set", owner, "--repair-mbit", "1")
	usedBytes := getStatus(t, federation).getSite("site09").UsedBytes

	require.NoError(t, federation.KillTarget(t.Context(), "site09"))
	waitForStatus(t, federation, func(s status) bool { return s.Repair.RepairedGroupCount > 0 && s.Repair.EstimatedEnd != "" })
	// The scheduler misses the loss, the return and the election of its successor.
	scheduler := getDurabilityLeader(t, federation) + "-core"
	require.NoError(t, federation.PauseTarget(t.Context(), scheduler))
	require.NoError(t, federation.DestroyTarget(t.Context(), "site08"))
	require.NoError(t, federation.StartTarget(t.Context(), "site09"))
	time.Sleep(3 * time.Second)
	require.NoError(t, federation.ResumeTarget(t.Context(), scheduler))
	returned := waitForStatus(t, federation, func(s status) bool { return s.getSite("site09").State == "up" })
	require.Positive(t, returned.getSite("site09").UsedBytes, "it keeps the groups that had not moved")
	require.Less(t, returned.getSite("site09").UsedBytes, usedBytes)

	more := saveFiles(t, federation, "more", 4, 1<<20)
	waitForStatus(t, federation, func(s status) bool { return s.getSite("site08").State == "lost" })
	federation.RunAsAdmin(t, owner, "site", "set", owner, "--repair-mbit", "200")
	waitUntilClean(t, federation)
	require.Zero(t, getStatus(t, federation).getSite("site08").UsedBytes)

	for _, site := range []string{"site06", "site07"} {
		require.NoError(t, federation.DestroyTarget(t.Context(), site+"-store"))
	}
	requireRestorable(t, federation, "data", files)
	requireRestorable(t, federation, "more", more)
}

func TestStripeWithNoLegalTargetStaysDegraded(t *testing.T) {
	t.Parallel()
	topology := newTopology(7)
	for _, i := range []int{4, 5, 6} {
		topology.Sites[i].Regions = []string{"elsewhere"}
	}
	federation := simtest.Start(t, topology)
	files := saveFiles(t, federation, "data", 3, 300<<10)
	startTraffic(t, federation, "data:file0", files["file0"])
	require.NoError(t, federation.DestroyTarget(t.Context(), "site04"))
	federation.RunAsAdmin(t, owner, "site", "declare-lost", "site04")
	current := getStatus(t, federation)
	require.Equal(t, []int{0, 3, 0}, current.Stripes.ByMargin)
	require.Equal(t, 3, current.Stripes.Degraded)
	require.Contains(t, string(federation.RunAsAdmin(t, owner, "status").Stdout), "needs a legal site")

	require.NoError(t, federation.AddSite(t.Context(), sim.SiteTopology{Name: "site08", DiskCount: new(4)}))
	waitUntilClean(t, federation)
	require.Equal(t, current.getSite("site04").UsedBytes, getStatus(t, federation).getSite("site08").UsedBytes)
	requireRestorable(t, federation, "data", files)
}
