package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/durability"
)

func TestBatchReaderObservesWritesAfterItsFirstRead(t *testing.T) {
	f := newFixture(t, 14, 10)
	stripe, _ := f.reserveFiles(newFile("a", 1000))
	reader := durability.NewBatchReader(f.state)
	defer reader.Close()
	getFirstSite := func(stripeID uint64) string {
		actual, err := durability.GetStripe(reader, stripeID)
		require.NoError(t, err)
		if actual == nil {
			return ""
		}
		return actual.Groups[0].Site
	}
	require.Empty(t, getFirstSite(stripe.Id-1))
	require.Equal(t, stripe.Groups[0].Site, getFirstSite(stripe.Id))
	moved := f.reassignGroup(stripe, 0)
	require.NotEqual(t, stripe.Groups[0].Site, moved.Groups[0].Site)
	require.Equal(t, moved.Groups[0].Site, getFirstSite(stripe.Id))
}

func TestBatchReaderEqualsPointReads(t *testing.T) {
	const stripeCount = 40
	f := newFixture(t, 7, 4)
	for i := range stripeCount {
		if stripe, _ := f.reserveFiles(newFile("a", 1000)); i%3 == 0 {
			f.requireApplied(newAbortCommand(stripe))
		}
	}
	reader := durability.NewBatchReader(f.state)
	defer reader.Close()
	for _, stripeID := range []uint64{1, 2, 3, 4, 5, 8, 30, 31, 33, 9, 12, 39, 40, 41, 20} {
		actual, err := durability.GetStripe(reader, stripeID)
		require.NoError(t, err)
		require.True(t, proto.Equal(f.getStripe(stripeID), actual), "stripe %d", stripeID)
	}
}
