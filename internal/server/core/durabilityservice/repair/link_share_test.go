package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

const testLinkRate = 125e6

func newIdleShare() *linkShare {
	share := &linkShare{}
	for range 30 {
		share.addProbeRound(0)
	}
	return share
}

func TestRepairRateOfAnIdleLink(t *testing.T) {
	for site, expected := range map[*pb.Site]uint64{
		{LinkBytesPerSecond: testLinkRate}:                            0.9 * testLinkRate,
		{LinkBytesPerSecond: 10e6}:                                    5e6,
		{LinkBytesPerSecond: testLinkRate, RepairBytesPerSecond: 1e6}: 1e6,
		{}: 250e6 / 8,
	} {
		require.Equal(t, expected, newIdleShare().getRate(site, true, time.Now()), site)
	}
	require.EqualValues(t, testLinkRate/4, new(linkShare).getRate(&pb.Site{LinkBytesPerSecond: testLinkRate}, true, time.Now()),
		"a link that has not been probed")
}

func TestRepairYieldsToForegroundTrafficInItsDirection(t *testing.T) {
	share, site, now := newIdleShare(), &pb.Site{LinkBytesPerSecond: testLinkRate}, time.Now()
	share.addForeground(3<<20, 0, now)
	require.EqualValues(t, testLinkRate/4, share.getRate(site, true, now))
	require.EqualValues(t, 0.9*testLinkRate, share.getRate(site, false, now))
	require.EqualValues(t, testLinkRate/4, share.getRate(site, true, now.Add(300*time.Millisecond)))
	require.InDelta(t, 0.9*testLinkRate, share.getRate(site, true, now.Add(10*time.Second)), 1e5)
}

func TestRepairYieldsToAStandingQueueButNotToABurst(t *testing.T) {
	share, site, now := newIdleShare(), &pb.Site{LinkBytesPerSecond: testLinkRate}, time.Now()
	for _, delay := range []time.Duration{time.Second, time.Second, 0, time.Second, time.Second} {
		share.addProbeRound(delay)
	}
	require.EqualValues(t, 0.9*testLinkRate, share.getRate(site, false, now))
	for range 10 {
		share.addProbeRound(2 * maxQueueingDelay)
	}
	require.InDelta(t, testLinkRate/4, share.getRate(site, false, now), 1e5)
}

func TestRepairYieldsFromAReservationOnInProportionToItsSize(t *testing.T) {
	share, site, now := newIdleShare(), &pb.Site{LinkBytesPerSecond: testLinkRate}, time.Now()
	share.expectUpload(site, []uint64{1000}, now)
	require.InDelta(t, 0.9*testLinkRate, share.getRate(site, true, now), 1e5)
	share.expectUpload(site, []uint64{1 << 30, 1 << 30}, now)
	require.EqualValues(t, testLinkRate/4, share.getRate(site, true, now.Add(time.Second)))
	require.EqualValues(t, 0.9*testLinkRate, share.getRate(site, false, now.Add(time.Second)))
	require.InDelta(t, 0.9*testLinkRate, share.getRate(site, true, now.Add(10*time.Second)), 1e5, "no byte has followed")
}
