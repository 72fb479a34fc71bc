package repair_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/repair"
)

var seedCount = flag.Uint64("seed-count", 48, "number of federations of TestEveryAcceptedStripeIsRepaired")

// Each federation has unequal disk counts, second stores and a region inside another, and is partly or completely
// full. Two sites then fail, each in one of several ways, which leaves every stripe a working target.
func TestEveryAcceptedStripeIsRepaired(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			simulateFailures(t, seed).requireRepaired()
		})
	}
}

// In these federations the only target's pledge is full, and only the groups in its other store can leave.
func TestEvictionsFromAnotherStoreFreeTheSitesPledge(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{142, 253} {
		simulateFailures(t, seed).requireRepaired()
	}
}

func simulateFailures(t *testing.T, seed uint64) *timedFixture {
	random := rand.New(rand.NewPCG(seed, 2))
	f := newRandomFixture(t, random)
	// An empty store that fails every repair is added after the writes, so it is no part of their reserve.
	f.addStore(f.Registry.Sites[random.IntN(len(f.Registry.Sites))].Name, "failing", 10)
	f.isFailing = func(target *pb.Group) bool { return target.Store == "failing" }
	var flappingNumbers []int
	for _, siteIndex := range random.Perm(len(f.Registry.Sites))[:2] {
		switch name := f.Registry.Sites[siteIndex].Name; random.IntN(4) {
		case 0:
			f.setState(siteIndex+1, lost)
		case 1:
			f.declareStoreLost(name)
		case 2:
			f.declareStoreLost(name)
			f.addStore(name, "replacement", 2+random.IntN(9))
		default:
			f.setStoreDown(name, true)
			flappingNumbers = append(flappingNumbers, siteIndex+1)
		}
	}
	for range 3 {
		f.now += gracePeriod / 3
		for _, state := range []pb.SiteState{unreachable, up} {
			for _, siteNumber := range flappingNumbers {
				f.setState(siteNumber, state)
			}
			f.runRepairs(1)
		}
	}
	if random.IntN(2) == 0 {
		f.scheduler = repair.NewScheduler(random) // a new leader
	}
	f.now += time.Minute
	return f
}

func newRandomFixture(t *testing.T, random *rand.Rand) *timedFixture {
	diskCounts := make([]int, 6+random.IntN(9))
	for i := range diskCounts {
		diskCounts[i] = []int{2, 4, 4, 6, 10, 10, 10}[random.IntN(7)]
	}
	f := newTimedFixture(t, version.V3, diskCounts...)
	f.isPublished = random.IntN(2) == 0
	for _, site := range f.Registry.Sites {
		site.PledgeBytes = uint64(16+random.IntN(16)) << 20
		if random.IntN(4) == 0 {
			f.addStore(site.Name, "store2", 2+random.IntN(9))
		}
	}
	narrowCount, maxStripeCount := 6+random.IntN(len(diskCounts)-5), []int{10, 30, 1000}[random.IntN(3)]
	f.addNarrowRegion(narrowCount)
	t.Logf("disk counts %d, %d sites in the narrow region, up to %d stripes in each", diskCounts, narrowCount, maxStripeCount)
	regions := []string{durabilitytest.Region, durabilitytest.NarrowRegion}
	for _, regionIndex := range random.Perm(len(regions)) {
		f.saveStripes(regions[regionIndex], maxStripeCount)
	}
	return f
}
