package statustext

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestRepairEndIsNotExtrapolatedFromItsFirstSeconds(t *testing.T) {
	for _, test := range []struct {
		window, remaining time.Duration
		hasEstimate       bool
	}{
		{time.Second, 71 * time.Minute, false},
		{time.Second, 20 * time.Second, true},
		{time.Minute, 12 * 24 * time.Hour, true},
	} {
		repair := &pb.RepairStatus{BytesPerSecond: 1000, RemainingBytes: uint64(test.remaining.Milliseconds()), RateWindowNs: int64(test.window)}
		require.Equal(t, test.hasEstimate, EstimateRepairEnd(repair) != "", "%+v", test)
	}
}
