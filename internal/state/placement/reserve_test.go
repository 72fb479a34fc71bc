package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestAdmissionKeepsRoomAtLegalSites(t *testing.T) {
	for name, test := range map[string]struct {
		pledgesMiB []uint64
		// expectedMiB is what the sites hold in all when the region is full.
		expectedMiB float64
	}{
		"four sites have no spare":           {[]uint64{1000, 1000, 1000, 1000, 0}, 2000},
		"one spare":                          {[]uint64{1000, 1000, 1000, 1000, 1000}, 3000},
		"one small spare":                    {[]uint64{1000, 1000, 1000, 1000, 300}, 1200},
		"two small spares":                   {[]uint64{1000, 1000, 1000, 1000, 400, 300}, 1200},
		"a negligible site lowers nothing":   {[]uint64{1000, 1000, 1000, 1000, 1000, 10}, 3000},
		"small spares add up to the reserve": {[]uint64{1000, 1000, 1000, 1000, 200, 200, 200, 200}, 1200},
	} {
		planner := newTestPlanner(len(test.pledgesMiB), 4)
		for i, site := range planner.Table.Sites {
			site.PledgeBytes = test.pledgesMiB[i] << 20
		}
		var err error
		for err == nil {
			err = planner.PlanStripe(&pb.Stripe{Region: "valley", PayloadSize: 1 << 20})
		}
		require.ErrorContains(t, err, "too few pledged bytes", name)
		var usedMiB float64
		for _, site := range planner.Table.Sites {
			usedMiB += float64(site.UsedBytes) / (1 << 20)
		}
		require.InEpsilon(t, test.expectedMiB, usedMiB, 0.03, name)
	}
}
