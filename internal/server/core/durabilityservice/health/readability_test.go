package health

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/servicetest"
	"github.com/fedstore/fedstore/internal/state/placement"
)

func TestLeaveNeedsReadsAfterTheLastMove(t *testing.T) {
	store := &pb.StorageStore{Id: 1, Name: "store", Address: "site06.invalid:7402", SharedStripeCounts: []uint64{0, 1}}
	emptyStore := &pb.StorageStore{Id: 2, Name: "empty", Down: true}
	table := placement.NewTable([]*pb.StorageSite{{Name: "site06", Stores: []*pb.StorageStore{store, emptyStore}}})
	checkOutcomes := func(outcomes string) error {
		return checkStoresWereRead(table, servicetest.NewProbeTally(store, outcomes), 10*time.Second)
	}
	require.NoError(t, checkOutcomes("rrrff"))
	require.NoError(t, checkOutcomes("roooo"))
	require.ErrorContains(t, checkOutcomes("rrsssr"), "have yet to read")
	require.ErrorContains(t, checkOutcomes("rr???"), "have yet to read")
	store.Down = true
	require.ErrorContains(t, checkOutcomes("rrrrr"), "down or unreadable")
}

func TestOnlyRepeatedFailuresCount(t *testing.T) {
	var history probeHistory
	now, failure := time.Now(), errors.New("connection refused")
	runProbe := func(duration time.Duration, err error) (isFailing bool) {
		history.recordProbe(now, now.Add(duration), err)
		now = now.Add(duration)
		return history.isFailing
	}
	require.False(t, runProbe(probeTimeout, failure), "one timeout")
	require.False(t, runProbe(probeTimeout-time.Second, nil), "a slow response")
	require.False(t, runProbe(time.Second, failure))
	require.False(t, runProbe(time.Second, failure))
	require.True(t, runProbe(minFailureDuration, failure))
	require.False(t, runProbe(time.Second, nil))
}

func TestProbeRateIsBounded(t *testing.T) {
	// maxProbeBytes is what TestProbeReadsACell permits. The budget is 0.1% of 1 Gbit/s.
	const maxProbeBytes, budgetBytesPerSecond = 12_000, 125_000
	for _, siteCount := range []int{2, 14, 100, 1000} {
		for _, storeCount := range []int{1, 4, 64} {
			interval := getProbeInterval(siteCount, storeCount) / probeRetryDivisor
			bytesPerSecond := float64((siteCount-1)*storeCount*maxProbeBytes) / interval.Seconds()
			require.Less(t, bytesPerSecond, float64(budgetBytesPerSecond))
		}
	}
}

func TestDrainUsesOnlyStoresThatWereReadSinceItBegan(t *testing.T) {
	store := &pb.StorageStore{Id: 1, Name: "store", Address: "site06.invalid:7402"}
	leaving := &pb.StorageSite{Name: "site01", UsedBytes: 1}
	table := placement.NewTable([]*pb.StorageSite{leaving, {Name: "site06", Stores: []*pb.StorageStore{store}}})
	var targets drainTargets
	now := time.Now()
	isWithheldAfter := func(outcomes string) bool {
		now = now.Add(2 * time.Second)
		targets.recordTally(table, servicetest.NewProbeTally(store, outcomes), now)
		return len(targets.listWithheldStores(table)) > 0
	}
	require.False(t, isWithheldAfter("?????"), "no site drains")
	leaving.State = pb.SiteState_SITE_STATE_DRAINING
	require.NotEmpty(t, targets.listWithheldStores(table))
	require.True(t, isWithheldAfter("rrrrr"), "these reads precede the drain")
	require.True(t, isWithheldAfter("rrsss"))
	require.False(t, isWithheldAfter("rrrss"))
	require.True(t, isWithheldAfter("rrfff"))
}
