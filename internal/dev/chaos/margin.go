package chaos

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/dev/chaos/check"
	"github.com/fedstore/fedstore/internal/dev/chaos/history"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

const (
	fullMarginDuration = 60 * time.Second
	// Without an operator, only these periods start the repair of a dead site and find flipped bits.
	shortGracePeriod, shortScrubInterval = "60s", "40s"
)

// hasShortScrubInterval reports whether a scrub falls within fullMarginDuration. In the other runs without
// an operator, a disk with flipped bits is the one that its site loses in the promised failure.
func (c *campaign) hasShortScrubInterval() bool { return c.options.HasNoOperator && c.seed%2 == 0 }

// awaitFullMargin returns once 'status', at random sites, has shown nothing but full margin for
// fullMarginDuration. The event ends where that period began.
func (c *campaign) awaitFullMargin(ctx context.Context, faultEndTime time.Duration) {
	random := c.newRandom("margin")
	event := history.Event{Kind: history.AwaitRecovery, Start: faultEndTime, Detail: "full margin"}
	_ = c.recordOperation(event, func(event *history.Event) error {
		deadline := faultEndTime + check.RedundancyRecoveryLimit
		for sleepFor(ctx, sampleInterval) {
			isAnswered, err := c.checkMargin(ctx, drawItem(random, c.damage.selectRunningSites(c.sites)))
			now := c.recorder.GetTime()
			switch {
			case err == nil && event.End == 0:
				event.End = now
			case err == nil && now >= event.End+fullMarginDuration:
				return nil
			case err != nil && isAnswered:
				event.End = 0
			}
			if err != nil && (event.End == 0 && now > deadline || now > deadline+2*fullMarginDuration) {
				return err
			}
		}
		return ctx.Err()
	})
}

// checkMargin returns no error if site says that every stripe is whole and survives two more site losses.
func (c *campaign) checkMargin(ctx context.Context, site string) (isAnswered bool, _ error) {
	var status struct {
		Current bool
		Stripes struct {
			Degraded, Unreadable int
			ByMargin             [3]int `json:"by_margin"`
		}
		Warnings []struct{ Kind, Node string }
	}
	output, err := c.runAdminCommand(ctx, site, "status")
	if err != nil {
		return false, err
	}
	if err := json.Unmarshal(output, &status); err != nil {
		return false, err
	}
	stripes := status.Stripes
	if !status.Current || stripes.ByMargin[2] == 0 ||
		stripes.Degraded+stripes.Unreadable+stripes.ByMargin[0]+stripes.ByMargin[1] > 0 {
		return status.Current, fmt.Errorf("status at %s is %+v", site, status)
	}
	return true, nil
}

// exposure is what the manifests and the disks, not the product's reports, say about each loss.
type exposure struct {
	// pairCosts is indexed by two sites. Each stripe with a whole group at both adds to it.
	pairCosts map[[2]string]int
	// diskCosts counts, by disk ID, the intact fragments of groups that already lack one.
	diskCosts map[string]int
}

func (c *campaign) measureExposure(ctx context.Context, status sim.Status) (exposure, error) {
	// A stripe that already lacks something outweighs all whole ones.
	const defectCost = 1 << 20
	var stripes []history.Stripe
	ctx, cancel := context.WithTimeout(ctx, check.ServiceRecoveryLimit)
	defer cancel()
	err := sim.RetryUntilSuccess(ctx, func() (err error) {
		stripes, err = c.listStripes(ctx, c.damage.selectRunningSites(c.sites)[0])
		return err
	})
	intactFragments := map[string]bool{}
	for _, site := range status.Sites {
		if fault, exists := c.damage.getLastingFault(site.Name); exists && fault.deadProcess != site.Name+"-gateway" {
			continue
		}
		for _, disk := range site.Disks {
			for _, file := range readFragmentFiles(disk.Path) {
				intactFragments[fmt.Sprintln(file.stripeID, file.Disk, file.computeCellHash())] = true
			}
		}
	}
	result := exposure{map[[2]string]int{}, map[string]int{}}
	for _, stripe := range stripes {
		if stripe.State == history.CommittedState {
			result.addStripe(stripe, defectCost, func(fragment history.Fragment) bool {
				return intactFragments[fmt.Sprintln(stripe.ID, fragment.Disk, fragment.Hash)]
			})
		}
	}
	return result, err
}

func (e exposure) addStripe(stripe history.Stripe, defectCost int, isIntact func(history.Fragment) bool) {
	var sites, defectiveSites []string
	for _, fragment := range stripe.Fragments {
		if !slices.Contains(sites, fragment.Site) {
			sites = append(sites, fragment.Site)
		}
		if !isIntact(fragment) {
			defectiveSites = append(defectiveSites, fragment.Site)
		}
	}
	for _, fragment := range stripe.Fragments {
		if slices.Contains(defectiveSites, fragment.Site) && isIntact(fragment) {
			e.diskCosts[fragment.Disk]++
		}
	}
	wholeSites := excludeItems(sites, defectiveSites...)
	for _, first := range wholeSites {
		for _, second := range excludeItems(wholeSites, first) {
			e.pairCosts[[2]string{first, second}] += 1 + defectCost*(len(sites)-len(wholeSites))
		}
	}
}

// selectWorstSites returns the two candidates with the highest cost, and the earliest among equals.
func (e exposure) selectWorstSites(candidates []string) []string {
	worst := [2]string{candidates[0], candidates[1]}
	for index, first := range candidates {
		for _, second := range candidates[index+1:] {
			if pair := [2]string{first, second}; e.pairCosts[pair] > e.pairCosts[worst] {
				worst = pair
			}
		}
	}
	return worst[:]
}

// selectWorstDisk returns the disk with the highest cost, and drawnDisk if none has a higher one.
func (e exposure) selectWorstDisk(disks []sim.Disk, drawnDisk sim.Disk) sim.Disk {
	return slices.MaxFunc(append([]sim.Disk{drawnDisk}, disks...), func(a, b sim.Disk) int {
		return e.diskCosts[readDiskID(a.Path)] - e.diskCosts[readDiskID(b.Path)]
	})
}

// getSitesByInfluence returns the running sites: the leaders, then the other voters, then the rest.
func (c *campaign) getSitesByInfluence(ctx context.Context, random *rand.Rand) []string {
	voters := c.findVoters(ctx, random)
	return c.damage.selectRunningSites(slices.Concat(voters, excludeItems(c.sites, voters...)))
}
