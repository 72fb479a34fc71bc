package repair_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// Each region is filled to a share of what it accepts, and then loses its largest sites.
func TestUnevenPledgesStayRepairable(t *testing.T) {
	for name, pledges := range map[string][]uint64{
		"equal":             slices.Repeat([]uint64{320}, 14),
		"six large":         slices.Concat(slices.Repeat([]uint64{320}, 6), slices.Repeat([]uint64{16}, 8)),
		"ten large":         slices.Concat(slices.Repeat([]uint64{320}, 10), slices.Repeat([]uint64{16}, 4)),
		"one very large":    slices.Concat([]uint64{3200}, slices.Repeat([]uint64{160}, 13)),
		"gradually smaller": {640, 512, 400, 320, 256, 200, 160, 128, 100, 80, 64, 50, 40, 32},
	} {
		for _, filledPercent := range []int{25, 75, 100} {
			t.Run(fmt.Sprint(name, "/", filledPercent), func(t *testing.T) {
				fillRegion := func(maxCount int) (f *fixture, count int) {
					f = newFixture(t, 0)
					for i, site := range f.Directory.Sites {
						site.PledgeBytes = pledges[i] << 20
					}
					require.NoError(t, f.SyncSites())
					for ; count < maxCount; count++ {
						_, err := f.SaveFiles(&pb.FileVersion{CollectionId: 1, Path: fmt.Append(nil, count), Hash: make([]byte, 32), Size: 4 << 20})
						if errcode.Get(err) == errcode.Placement {
							break
						}
						require.NoError(t, err)
					}
					return f, count
				}
				_, fullCount := fillRegion(math.MaxInt)
				for _, lostCount := range []int{1, 2} {
					f, count := fillRegion(fullCount * filledPercent / 100)
					for siteNumber := 1; siteNumber <= lostCount; siteNumber++ {
						f.setState(siteNumber, lost)
					}
					f.repairAll()
					degradedCount := f.countStripes().Degraded
					t.Logf("%d sites lost: %d of %d stripes stay degraded", lostCount, degradedCount, count)
					// Near its limit, a region can lack room at the right sites for a second loss.
					if lostCount == 1 || filledPercent == 25 {
						require.Zero(t, degradedCount)
					}
				}
			})
		}
	}
}
