package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/dev/chaos/check"
	"github.com/fedstore/fedstore/internal/dev/chaos/history"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

// faultKind injects one fault and undoes whatever is not permanent before it returns. It names the
// affected sites in the event, and leaves them empty if it found no eligible target.
type faultKind struct {
	name   string
	inject injectFunc
	// isDestructive is set for faults that use up part of the promised tolerance.
	isDestructive bool
}

type injectFunc func(c *campaign, ctx context.Context, random *rand.Rand, event *history.Event) error

// faultSequence runs its kinds one at a time in a seeded order, concurrently with other sequences.
type faultSequence struct {
	name           string
	minGap, maxGap time.Duration
	// runsOnce ends the sequence after one fault of each kind.
	runsOnce bool
	kinds    []faultKind
}

var faultSequences = []faultSequence{
	{name: "network", minGap: 2 * time.Second, maxGap: 4 * time.Second, kinds: []faultKind{
		{"partition-minority", (*campaign).partitionMinority, false},
		{"partition-half", (*campaign).partitionHalf, false},
		{"partition-leader", (*campaign).partitionLeader, false},
		{"partition-one-way", (*campaign).partitionOneWay, false},
		{"partition-non-transitive", (*campaign).partitionNonTransitively, false},
		{"slow-links", (*campaign).slowLinks, false},
		{"roll-back-voter", (*campaign).rollBackVoter, true},
	}},
	{name: "processes", minGap: time.Second, maxGap: 3 * time.Second, kinds: []faultKind{
		{"kill-process", (*campaign).killProcess, false},
		{"kill-leader", (*campaign).killLeader, false},
		{"kill-sites", (*campaign).killSites, false},
		{"kill-all-cores", (*campaign).killAllCores, false},
		{"pause-process", (*campaign).pauseProcess, false},
		{"pause-leader", (*campaign).pauseLeader, false},
		{"pause-site", (*campaign).pauseSite, false},
		{"fill-store", (*campaign).fillStore, false},
		{"fill-core", (*campaign).fillCore, false},
	}},
	{name: "commits", minGap: 2 * time.Second, maxGap: 8 * time.Second, kinds: []faultKind{
		{"delay-commit", (*campaign).delayCommit, false},
	}},
	{name: "space", minGap: 5 * time.Second, maxGap: 30 * time.Second, kinds: []faultKind{
		{"fill-site", (*campaign).fillSite, false},
	}},
	{name: "disks", minGap: time.Second, maxGap: 5 * time.Second, kinds: []faultKind{
		{"wipe-fragment-disk", (*campaign).wipeFragmentDisk, true},
		{"wipe-metadata-disk", (*campaign).wipeMetadataDisk, true},
		{"corrupt-fragment-disk", (*campaign).corruptFragmentDisk, true},
		{"corrupt-metadata-disk", (*campaign).corruptMetadataDisk, true},
		{"roll-back-fragment-disk", (*campaign).rollBackFragmentDisk, true},
		{"roll-back-metadata-disk", (*campaign).rollBackMetadataDisk, true},
		{"erase-replica", (*campaign).eraseReplica, true},
	}},
	{name: "membership", minGap: 2 * time.Second, maxGap: 10 * time.Second, runsOnce: true, kinds: []faultKind{
		{"add-site", (*campaign).addSite, false},
		{"remove-site", (*campaign).removeSite, true},
		{"destroy-site", (*campaign).destroySite, true},
	}},
	{name: "absences", minGap: time.Second, maxGap: 6 * time.Second, runsOnce: true, kinds: []faultKind{
		{"site-away", (*campaign).takeSiteAway, false},
		{"lose-and-return-site", (*campaign).loseAndReturnSite, false},
	}},
}

// extendedSequences run beside faultSequences with Options.ExtendsFaults.
var extendedSequences = []faultSequence{
	{name: "clocks", minGap: 2 * time.Second, maxGap: 10 * time.Second, kinds: []faultKind{
		{"clock-ahead", newClockFault(1, false), false},
		{"clock-behind", newClockFault(-1, false), false},
		{"leader-clock-ahead", newClockFault(1, true), false},
		{"leader-clock-behind", newClockFault(-1, true), false},
	}},
	{name: "hangs", minGap: 5 * time.Second, maxGap: 20 * time.Second, kinds: []faultKind{
		{"hang-fragment-disk", (*campaign).hangFragmentDisk, false},
		{"hang-metadata-disk", (*campaign).hangMetadataDisk, false},
	}},
	{name: "damage", minGap: time.Second, maxGap: 4 * time.Second, runsOnce: true, kinds: []faultKind{
		{"flip-fragment-disk", newBitFlipFault(sim.HoldsFragments), true},
		{"flip-metadata-disk", newBitFlipFault(sim.HoldsMetadata), true},
		{"revert-site", (*campaign).revertSite, true},
	}},
	{name: "roles", minGap: 2 * time.Second, maxGap: 20 * time.Second, runsOnce: true, kinds: []faultKind{
		{"dead-gateway", newDeadRoleFault("-gateway"), true},
		{"dead-store", newDeadRoleFault("-store"), true},
		{"dead-core", newDeadRoleFault("-core"), true},
		{"block-store", (*campaign).blockStore, true},
	}},
	{name: "identities", minGap: time.Second, maxGap: 4 * time.Second, kinds: []faultKind{
		{"move-disks", (*campaign).moveDisks, false},
		{"foreign-disk", (*campaign).mountForeignDisk, false},
		{"clone-store", newCloneFault("-store"), false},
		{"clone-gateway", newCloneFault("-gateway"), false},
		{"clone-agent", newCloneFault("-agent"), false},
		{"block-port", (*campaign).blockPort, false},
	}},
}

func (c *campaign) getMaxFaultDuration() time.Duration { return 2 * c.options.FaultDuration }

// waitForCoverage waits for Options.FaultDuration, and then until the load has its minimum of successful
// operations, or ctx ends.
func (c *campaign) waitForCoverage(ctx context.Context) {
	delay := c.options.FaultDuration
	for sleepFor(ctx, delay) && !check.HasLoadCoverage(c.recorder.ListSummaries()) {
		delay = time.Second
		c.extensionSeconds.Add(1)
	}
}

// runFaultSchedule starts faults for one to two times Options.FaultDuration, and returns when all have ended.
func (c *campaign) runFaultSchedule(ctx context.Context) error {
	scheduleContext, cancel := context.WithTimeout(ctx, c.getMaxFaultDuration())
	defer cancel()
	go func() {
		c.waitForCoverage(scheduleContext)
		cancel()
	}()
	sequences := faultSequences
	if c.options.ExtendsFaults {
		sequences = slices.Concat(sequences, extendedSequences)
	}
	var upgrade errgroup.Group
	if c.isUpgrading() {
		upgrade.Go(func() error { return c.upgradeFederation(ctx) })
	}
	if err := errors.Join(c.runSequences(ctx, scheduleContext, sequences), upgrade.Wait()); err != nil || c.options.HasNoOperator {
		return err
	}
	return c.endLastingFaults(ctx)
}

// runSequences starts faults until scheduleContext ends, and returns when all have ended.
func (c *campaign) runSequences(ctx, scheduleContext context.Context, sequences []faultSequence) error {
	var group errgroup.Group
	skippedKinds := c.getSkippedKinds()
	for _, sequence := range sequences {
		group.Go(func() error {
			random := c.newRandom("faults " + sequence.name)
			kinds := slices.DeleteFunc(shuffleItems(random, sequence.kinds), func(kind faultKind) bool {
				return (kind.isDestructive && c.isImmediateFailure()) || slices.Contains(skippedKinds, kind.name)
			})
			for index := 0; index < len(kinds) || (len(kinds) > 0 && !sequence.runsOnce); index++ {
				if !sleepFor(scheduleContext, drawDuration(random, sequence.minGap, sequence.maxGap)) {
					break
				}
				kind := kinds[index%len(kinds)]
				event := history.Event{Kind: history.Fault, Detail: kind.name, Start: c.recorder.GetTime(), Outcome: history.OK}
				if err := kind.inject(c, ctx, c.newRandom(fmt.Sprint(kind.name, index)), &event); err != nil {
					return fmt.Errorf("%s of %v: %w", kind.name, event.Sites, err)
				}
				if len(event.Sites) > 0 {
					c.recorder.Record(event)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// waitDuringFault lets a fault last from below an election timeout to above requestTimeout.
func waitDuringFault(ctx context.Context, random *rand.Rand) {
	sleepFor(ctx, drawDuration(random, 500*time.Millisecond, 7*time.Second))
}

// damage keeps the faults within the promised tolerance: one disk per site, and two whole sites
// (one destroyed and one rolled back), none of which counts as repaired before the faults end.
type damage struct {
	mutex sync.Mutex
	// damagedSites have had a destructive fault; goneSites no longer run.
	damagedSites, goneSites []string
	usedKinds               []string
	// failedDisks and corruptedDisks map a site to its fragment disk that needs replacement or has flipped bits.
	failedDisks, corruptedDisks sync.Map
	// lastingFaults maps a site to its lastingFault.
	lastingFaults sync.Map
	// restoredFiles are the fragment files that a rollback put back, which the product did not place.
	restoredFiles sync.Map
}

// useOnce reports whether kind is being used for the first time.
func (d *damage) useOnce(kind string) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isFirstUse := !slices.Contains(d.usedKinds, kind)
	d.usedKinds = append(d.usedKinds, kind)
	return isFirstUse
}

func (d *damage) markGone(site string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.goneSites = append(d.goneSites, site)
}

func (d *damage) selectRunningSites(sites []string) []string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return excludeItems(sites, d.goneSites...)
}

func (d *damage) isRunning(site string) bool { return len(d.selectRunningSites([]string{site})) > 0 }

// lockSites locks up to count of the candidates, in order, that run and that no other fault has locked.
func (c *campaign) lockSites(candidates []string, count int) (sites []string, unlock func()) {
	return c.lockMatchingSites(candidates, count, func(site string) bool {
		_, hasLastingFault := c.damage.getLastingFault(site)
		return c.damage.isRunning(site) && !hasLastingFault
	})
}

func (c *campaign) lockMatchingSites(candidates []string, count int, isMatch func(string) bool) ([]string, func()) {
	var sites []string
	for _, site := range candidates {
		if len(sites) < count && c.siteLocks[site].TryLock() {
			if !isMatch(site) {
				c.siteLocks[site].Unlock()
				continue
			}
			sites = append(sites, site)
		}
	}
	return sites, func() {
		for _, site := range sites {
			c.siteLocks[site].Unlock()
		}
	}
}

// damageSite runs action on the first candidate that has had no destructive fault, under its lock.
func (c *campaign) damageSite(candidates []string, event *history.Event, action func(site string) error) error {
	c.damage.mutex.Lock()
	candidates = excludeItems(candidates, slices.Concat(c.damage.damagedSites, c.getReservedSites(), c.getUpgradeOnlySites(),
		[]string{c.getLeavingSite(), addedSite})...)
	c.damage.mutex.Unlock()
	sites, unlock := c.lockSites(candidates, 1)
	defer unlock()
	if len(sites) == 0 {
		return nil
	}
	c.damage.mutex.Lock()
	isUndamaged := !slices.Contains(c.damage.damagedSites, sites[0])
	c.damage.damagedSites = append(c.damage.damagedSites, sites[0])
	c.damage.mutex.Unlock()
	if !isUndamaged {
		return nil
	}
	event.Sites = sites
	return action(sites[0])
}

// findVoters returns the voters, those that lead the most groups first. Without an answer it
// returns arbitrary sites.
func (c *campaign) findVoters(ctx context.Context, random *rand.Rand) []string {
	sites := shuffleItems(random, c.sites)
	health, err := c.getHealth(ctx, c.damage.selectRunningSites(sites)[0])
	if err != nil || len(health.Voters) == 0 {
		return sites[:7]
	}
	voters := shuffleItems(random, health.Voters)
	slices.SortStableFunc(voters, func(a, b string) int { return health.Leaders[b] - health.Leaders[a] })
	return voters
}
