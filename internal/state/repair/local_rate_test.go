package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

func TestLimitOfLocalRepairCoversMovesToAnotherStore(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, duration = 4 << 20, 200 * time.Second
	f := newHalfFullFixture(t, 14)
	f.settings["site03"] = &pb.MaintenanceSettings{LocalRepairBytesPerSecond: bytesPerSecond}
	for _, site := range []string{"site03", "site04"} {
		f.addStore(site, "second", len(f.loadTable().GetStore(site, durabilitytest.StoreName).Disks))
		f.emptyStore(t, &pb.Group{Site: site, Store: durabilitytest.StoreName})
	}
	countsBySite := map[string]int{}
	for range duration / time.Second {
		tasks := f.runPass(time.Second)
		f.finishTasks(tasks, true)
		for _, pending := range tasks {
			if pending.Group.Site == pending.sourceSite {
				countsBySite[pending.sourceSite]++
			}
		}
	}
	require.InDelta(t, bytesPerSecond*duration.Seconds()/fullGroupBytes, countsBySite["site03"], 1)
	require.Zero(t, f.loadTable().GetStore("site04", durabilitytest.StoreName).Disks[0].UsedBytes, "the limit delays no other site")
}
