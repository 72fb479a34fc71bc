package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/placement"
)

func TestRepairYieldsAnUndeclaredLinkDownToAQuarterOfItsRate(t *testing.T) {
	const reachedRate = 8_000_000
	share, site, now := newIdleShare(), &pb.Site{}, time.Now()
	for range 3000 {
		now = now.Add(time.Second / 100)
		share.addGrant(reachedRate/100, 0, now)
	}
	for range 30 {
		share.addProbeRound(2 * maxQueueingDelay)
	}
	require.InEpsilon(t, reachedRate/4, share.getRate(site, true, now), 0.01)
	require.InDelta(t, minUndeclaredRate, share.getRate(site, false, now), 1)
	require.EqualValues(t, 1e6, share.getRate(&pb.Site{RepairBytesPerSecond: 1e6}, true, now))
	for range 110 {
		share.addProbeRound(0)
	}
	require.EqualValues(t, placement.DefaultRepairBytesPerSecond, share.getRate(site, false, now))
}
