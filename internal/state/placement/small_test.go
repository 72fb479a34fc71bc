package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func planAllocatedStripe(t require.TestingT, planner *Planner, payloadSize uint64) *pb.Stripe {
	stripe := &pb.Stripe{Region: "valley", PayloadSize: payloadSize, CountsAllocatedBytes: true}
	require.NoError(t, planner.PlanStripe(stripe))
	return stripe
}

func getUsedBytes(table *Table) (usedBytes uint64) {
	for _, site := range table.Sites {
		usedBytes += site.UsedBytes
	}
	return usedBytes
}

func TestSmallPayloadGetsTheLayoutWithTheFewestBlocks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		siteCount, diskCount := rapid.IntRange(5, 14).Draw(t, "siteCount"), rapid.IntRange(2, 10).Draw(t, "diskCount")
		payloadSize := rapid.Uint64Range(1, minWidePayloadSize-1).Draw(t, "payloadSize")
		widest := planAllocatedStripe(t, newTestPlanner(siteCount, diskCount), minWidePayloadSize).Layout
		planner := newTestPlanner(siteCount, diskCount)
		stripe := planAllocatedStripe(t, planner, payloadSize)
		require.NotContains(t, listSiteNames(stripe), planner.OwnerSite)
		require.LessOrEqual(t, stripe.Layout.DataGroupCount, widest.DataGroupCount)
		require.LessOrEqual(t, stripe.Layout.DataFragmentCount, widest.DataFragmentCount)
		usedBytes, fragmentCount := getUsedBytes(planner.Table), GetFragmentCount(stripe.Layout)
		require.Zero(t, usedBytes%(fragmentCount*diskBlockSize))
		for groupCount := uint32(2); groupCount <= widest.DataGroupCount; groupCount++ {
			for count := uint32(1); count <= widest.DataFragmentCount; count++ {
				stripe.Layout = &pb.Layout{DataGroupCount: groupCount, DataFragmentCount: count}
				otherBytes, err := GetStoredBytes(stripe)
				require.NoError(t, err)
				require.LessOrEqual(t, usedBytes, otherBytes)
				require.True(t, usedBytes < otherBytes || fragmentCount <= GetFragmentCount(stripe.Layout))
			}
		}
	})
}

func TestSmallStripesHaveEightFilesAndSpreadOverAllPartners(t *testing.T) {
	planner := newTestPlanner(14, 10)
	for range 1300 {
		require.EqualValues(t, 8, GetFragmentCount(planAllocatedStripe(t, planner, 1200).Layout))
	}
	require.EqualValues(t, 1300*8*diskBlockSize, getUsedBytes(planner.Table))
	for _, site := range planner.Table.Sites[1:] {
		require.InEpsilon(t, 800*diskBlockSize, site.UsedBytes, 0.02)
	}
}

func TestStripeOfVersion1KeepsItsLayoutAndItsCharge(t *testing.T) {
	planner, stripe := newTestPlanner(14, 10), &pb.Stripe{Region: "valley", PayloadSize: 1200}
	require.NoError(t, planner.PlanStripe(stripe))
	require.EqualValues(t, 90, GetFragmentCount(stripe.Layout))
	require.Less(t, getUsedBytes(planner.Table), uint64(90*200))
}

// At 1 Mbit/s a link delays a group of over 2,500 bytes, and only three partners are faster.
func TestSmallLayoutAddsNoDelayOnSlowLinks(t *testing.T) {
	planner := newTestPlanner(14, 10)
	for i, site := range planner.Table.Sites {
		site.LinkBytesPerSecond = 125e6
		if i > 3 {
			site.LinkBytesPerSecond = 125e3
		}
	}
	require.EqualValues(t, 2, planAllocatedStripe(t, planner, 4000).Layout.DataGroupCount)
	require.EqualValues(t, 3, planAllocatedStripe(t, planner, 7000).Layout.DataGroupCount)
}
