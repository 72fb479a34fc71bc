package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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
