package repair

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"
)

var stripeCount = flag.Int("stripes", 5000, "number of stripes on the lost site")

func TestEveryStripeOfALostSiteIsRepaired(t *testing.T) {
	result, err := RunMetadataOnly(t.Context(), t.TempDir(), *stripeCount, func(event string) { t.Log(event) })
	require.NoError(t, err)
	t.Log(result)
	require.Equal(t, *stripeCount, result.StripeCount)
	require.Less(t, result.PeakHeapBytes, uint64(256<<20))
	require.Greater(t, result.MinTargetShare, 0.03, "13 sites share the work")
}
