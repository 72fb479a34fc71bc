package placement

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSmallStripesFromOneViewUseAllDownlinks(t *testing.T) {
	const siteCount, jobCount, payloadSize = 14, 144, 4 << 20
	random, groupCounts := rand.New(rand.NewPCG(1, 2)), map[string]int{}
	for jobIndex := range siteCount * jobCount {
		planner := newTestPlanner(siteCount, 10)
		for siteIndex, site := range planner.Table.Sites {
			site.UsedBytes = uint64(siteIndex) * payloadSize
		}
		planner.Random, planner.OwnerSite = random, planner.Table.Sites[jobIndex%siteCount].Name
		planner.PendingCount = jobIndex / siteCount
		for _, site := range listSiteNames(planAllocatedStripe(t, planner, payloadSize)) {
			groupCounts[site]++
		}
	}
	const meanCount = jobCount * maxGroupCount
	require.Less(t, slices.Max(slices.Collect(maps.Values(groupCounts))), meanCount*115/100, "a site in every stripe has 130% of the mean")
}
