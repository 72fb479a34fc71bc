package durabilityservice

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

const countedStripeCount = 60

func newCountedState(t *testing.T) (reader kv.Reader, loadTable func() *keyspace.SiteTable) {
	driver := durabilitytest.NewMemoryDriver(kv.NewMemory())
	require.NoError(t, driver.AddSites(14, 12))
	for i := range countedStripeCount {
		_, err := driver.SaveFiles(&pb.FileVersion{CollectionId: 1, Path: fmt.Append(nil, i), Hash: make([]byte, 32), Size: 1 << 20})
		require.NoError(t, err)
	}
	return driver.Reader, func() *keyspace.SiteTable {
		table, err := keyspace.LoadSiteTable(driver.Reader)
		require.NoError(t, err)
		return table
	}
}

// scanlessReader fails the test at any scan.
type scanlessReader struct {
	kv.Reader
	t *testing.T
}

func (r scanlessReader) NewIterator(lower, upper []byte) (kv.Iterator, error) {
	r.t.Error("a request has scanned the index")
	return r.Reader.NewIterator(lower, upper)
}

func TestStatusOfManyStripesScansNothingAndShowsEveryFailure(t *testing.T) {
	reader, loadTable := newCountedState(t)
	table, counter := loadTable(), &countCache{}
	store := table.Sites[0].Stores[0]
	store.SharedStripeCounts[store.Id], store.Disks[0].Failed = maxInlineCountCost+1, true
	getCounts := func() *pb.StripeCounts {
		counts, err := counter.getCounts(scanlessReader{reader, t}, table)
		require.NoError(t, err)
		return counts
	}
	require.True(t, getCounts().IsEstimate)
	require.True(t, counter.isRequested.Load())
	require.NoError(t, counter.countStripes(t.Context(), reader, table))
	expected, err := stripestate.CountStripes(reader, table)
	require.NoError(t, err)
	for range 2 {
		actual := getCounts()
		require.False(t, actual.IsEstimate)
		require.Positive(t, actual.AgeNs)
		require.Equal(t, expected.Degraded, actual.Degraded)
		require.Equal(t, expected.ByMargin, actual.ByMargin)
		limitMargin(actual, actual.Total, 0)
	}

	store.Disks[1].Failed = true
	require.True(t, getCounts().IsEstimate)
	require.Zero(t, getCounts().ByMargin[2])
}

func TestEstimatedCountsAreNeverBetterThanTheExactOnes(t *testing.T) {
	reader, loadTable := newCountedState(t)
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		table := loadTable()
		for range random.IntN(12) {
			store := table.Sites[random.IntN(5)].Stores[0]
			switch disk := store.Disks[random.IntN(len(store.Disks))]; random.IntN(6) {
			case 0:
				store.Down = true
			case 1:
				disk.UnconfirmedLogIndex, disk.UnconfirmedStripeId = 1, countedStripeCount
			default:
				disk.Failed = true
			}
		}
		exact, err := stripestate.CountStripes(reader, table)
		require.NoError(t, err)
		estimate, err := stripestate.EstimateStripeCounts(reader, table)
		require.NoError(t, err)
		exactCount, estimatedCount := exact.Unreadable, estimate.Unreadable
		require.GreaterOrEqual(t, estimatedCount+estimate.Degraded, exactCount+exact.Degraded)
		for margin := range exact.ByMargin {
			require.GreaterOrEqual(t, estimatedCount, exactCount, "margins below %d", margin)
			exactCount, estimatedCount = exactCount+exact.ByMargin[margin], estimatedCount+estimate.ByMargin[margin]
		}
		require.Equal(t, exactCount, estimatedCount)
	}
}
