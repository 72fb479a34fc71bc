package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/dev/chaos/check"
	"github.com/fedstore/fedstore/internal/dev/chaos/history"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

const voterCount = 7

// awaitCondition records when condition first holds. It starts no attempt after limit has passed
// since event.Start, except the first.
func (c *campaign) awaitCondition(ctx context.Context, event history.Event, limit time.Duration, condition func(context.Context) error) {
	_ = c.recordOperation(event, func(*history.Event) error {
		for {
			attemptContext, cancel := context.WithTimeout(ctx, limit)
			err := condition(attemptContext)
			cancel()
			if err == nil || c.recorder.GetTime() > event.Start+limit || !sleepFor(ctx, 500*time.Millisecond) {
				return err
			}
		}
	})
}

// awaitRecovery does what an operator would, which is to replace the failed fragment disks, and
// records when service and full redundancy have returned.
func (c *campaign) awaitRecovery(ctx context.Context, faultEndTime time.Duration) {
	var group sync.WaitGroup
	await := func(detail, name string, limit time.Duration, condition func(context.Context) error) {
		group.Go(func() {
			c.awaitCondition(ctx, history.Event{Kind: history.AwaitRecovery, Start: faultEndTime, Detail: detail, Name: name}, limit, condition)
		})
	}
	var reclamation sync.WaitGroup
	defer reclamation.Wait()
	reclamation.Go(func() { c.reclaimBlobs(ctx, faultEndTime) })
	c.awaitService(await)
	for key, value := range c.damage.failedDisks.Range {
		site, disk := key.(string), value.(sim.Disk)
		// A disk with a damaged label is still mounted.
		wipeDisk := sync.OnceValue(func() error {
			if readLabel(disk.Path) == nil {
				return nil
			}
			return c.federation.WipeDisk(site, disk.ID)
		})
		await("disk replacement", site, check.RedundancyRecoveryLimit, func(ctx context.Context) error {
			if err := wipeDisk(); err != nil {
				return err
			}
			// The replacement must finish without the attestation, for which only narrowings wait.
			if _, err := c.runAdminCommand(ctx, site, "disk", "replace", disk.ID); err != nil {
				return err
			}
			_, err := c.runAdminCommand(ctx, site, "disk", "remove", disk.ID, "--erased")
			return err
		})
	}
	group.Wait()
	c.backgroundTasks.Wait()
	if c.options.HasNoOperator {
		event := history.Event{Kind: history.AwaitRecovery, Start: faultEndTime, Detail: "departure"}
		_ = c.recordOperation(event, func(*history.Event) error { return c.leaveError })
		c.awaitFullMargin(ctx, faultEndTime)
		return
	}
	await("redundancy", "", check.RedundancyRecoveryLimit, c.verifyRedundancy)
	group.Wait()
	await("equal log positions", "", check.RedundancyRecoveryLimit, c.recordDigests)
	group.Wait()
}

// awaitService requires every running site to read, and every running publisher to write.
func (c *campaign) awaitService(await func(detail, name string, limit time.Duration, condition func(context.Context) error)) {
	runningSites := c.damage.selectRunningSites(excludeItems(c.sites, c.getLeavingSite()))
	for _, shared := range c.projects {
		isOwnerRunning := slices.Contains(runningSites, shared.site)
		for _, site := range shared.members {
			if slices.Contains(runningSites, site) {
				await(check.ServiceCondition, "fetch of "+shared.name+" at "+site, check.ServiceRecoveryLimit, func(ctx context.Context) error {
					err := c.resolveAndReadFile(ctx, site, shared.getTarget(fixedPath), client.SourceDurable)
					if err != nil || !isOwnerRunning {
						return err
					}
					return c.resolveAndReadFile(ctx, site, shared.getTarget(fixedPath), client.SourceOrigin)
				})
			}
		}
		if isOwnerRunning {
			await(check.ServiceCondition, "writes of "+shared.site, check.ServiceRecoveryLimit, shared.runEveryWrite)
		}
	}
	for _, extended := range c.extendedClients {
		if random := c.newRandom("service " + extended.name); slices.Contains(runningSites, extended.site) {
			await(check.ServiceCondition, extended.name, check.ServiceRecoveryLimit, func(ctx context.Context) error {
				return extended.confirmService(ctx, random)
			})
		}
	}
	if large := c.largePublisher; large != nil && slices.Contains(runningSites, large.site) {
		await(check.ServiceCondition, "protect of "+large.collection, check.ServiceRecoveryLimit, large.protectOnce)
	}
}

func (p *project) runEveryWrite(ctx context.Context) error {
	if err := errors.Join(p.editFile(workPaths[0], false), p.publishDirectory(ctx)); err != nil {
		return err
	}
	return errors.Join(p.listCollection(ctx, true, getHashesByPath), p.protectFiles(ctx, "work"), p.addItem(ctx, workPaths[0]), p.revokeAccess(ctx, p.site, p.guests[0]))
}

func (c *campaign) verifyRedundancy(ctx context.Context) error {
	if c.leaveError != nil {
		return fmt.Errorf("site %s did not leave: %w", c.getLeavingSite(), c.leaveError)
	}
	sites := c.damage.selectRunningSites(c.sites)
	health, err := c.getHealth(ctx, sites[0])
	if err != nil {
		return err
	}
	runningVoters, stripes := c.damage.selectRunningSites(health.Voters), health.Stripes
	if len(runningVoters) < voterCount || len(excludeItems(sites, health.KeyHolders...)) > 0 || !health.DurableWritesReady || stripes.Degraded+stripes.Unreadable > 0 {
		return fmt.Errorf("running voters %v, key holders %v, durable writes ready %t, stripes %+v", runningVoters, health.KeyHolders, health.DurableWritesReady, stripes)
	}
	output, err := c.federation.RunCommand(ctx, c.federation.GetAdminProfile(sites[0]), "--json", "fsck")
	if err != nil {
		return fmt.Errorf("%.300s: %w", output.Stdout, err)
	}
	return c.compareDisksWithManifests(ctx, sites[0])
}

// compareDisksWithManifests confirms the result of fsck from outside: nothing is reserved, and the
// disks hold every fragment of every manifest with its hash, and no other.
func (c *campaign) compareDisksWithManifests(ctx context.Context, site string) error {
	stripes, err := c.listStripes(ctx, site)
	if err != nil {
		return err
	}
	status, err := c.federation.GetStatus()
	if err != nil {
		return err
	}
	describe := func(stripeID uint64, fragment history.Fragment) string {
		return fmt.Sprintf("stripe %d group %d fragment %d with hash %s on disk %s of %s", stripeID, fragment.Group, fragment.Index, fragment.Hash, fragment.Disk, fragment.Site)
	}
	expectedFragments := map[string]bool{}
	for _, stripe := range stripes {
		if stripe.State != history.CommittedState {
			return fmt.Errorf("stripe %d is %s", stripe.ID, stripe.State)
		}
		for _, fragment := range stripe.Fragments {
			expectedFragments[describe(stripe.ID, fragment)] = true
		}
	}
	for _, siteStatus := range status.Sites {
		for _, disk := range siteStatus.Disks {
			for _, file := range readFragmentFiles(disk.Path) {
				file.Site, file.Hash = siteStatus.Name, file.computeCellHash()
				description := describe(file.stripeID, file.Fragment)
				if !expectedFragments[description] {
					return fmt.Errorf("no manifest lists %s", description)
				}
				delete(expectedFragments, description)
			}
		}
	}
	if len(expectedFragments) > 0 {
		return fmt.Errorf("%d fragments are missing, such as %s", len(expectedFragments), slices.Min(slices.Collect(maps.Keys(expectedFragments))))
	}
	return nil
}

// injectPromisedFailure destroys two sites, a publisher and a voter, and one disk at every other site.
// Without an operator it selects the sites and disks that cost most.
func (c *campaign) injectPromisedFailure(ctx context.Context) error {
	random := c.newRandom("promised failure")
	publisherSite := drawItem(random, c.damage.selectRunningSites(c.sites[:collectionCount]))
	destroyedSites := []string{publisherSite, excludeItems(c.damage.selectRunningSites(c.findVoters(ctx, random)), publisherSite)[0]}
	status, err := c.federation.GetStatus()
	if err != nil {
		return err
	}
	var costs exposure
	if c.options.HasNoOperator {
		if costs, err = c.measureExposure(ctx, status); err != nil {
			return err
		}
		destroyedSites = costs.selectWorstSites(c.getSitesByInfluence(ctx, random))
	}
	var group errgroup.Group
	for _, site := range status.Sites {
		if site.Destroyed {
			continue
		}
		// Half of the sites lose a metadata disk. A replaced disk is known to the simulator by its first ID.
		disk := site.Disks[random.IntN(len(site.Disks)-2)]
		if random.IntN(2) == 0 {
			disk = site.Disks[len(site.Disks)-1-random.IntN(2)]
		}
		disk = costs.selectWorstDisk(site.Disks, disk)
		corrupted, isCorrupted := c.damage.corruptedDisks.Load(site.Name)
		if isCorrupted && c.options.HasNoOperator && !c.hasShortScrubInterval() {
			disk = corrupted.(sim.Disk)
		}
		event := history.Event{Kind: history.Fault, Detail: "promised-failure", Sites: []string{site.Name}, Disk: readDiskID(disk.Path)}
		group.Go(func() error {
			c.siteLocks[site.Name].Lock()
			defer c.siteLocks[site.Name].Unlock()
			return c.recordOperation(event, func(event *history.Event) error {
				if !slices.Contains(destroyedSites, site.Name) {
					return c.federation.WipeDisk(site.Name, disk.ID)
				}
				event.Disk = check.AllDisks
				c.damage.markGone(site.Name)
				return c.federation.DestroyTarget(ctx, site.Name)
			})
		})
	}
	return group.Wait()
}

// probeAllGrants lets every user try every project, so that the grants checker sees a grant that the
// promised failure lost, or a revocation that it undid.
func (c *campaign) probeAllGrants(ctx context.Context) {
	var group sync.WaitGroup
	for _, shared := range c.projects {
		group.Go(func() {
			for _, site := range slices.Concat(shared.members, shared.guests) {
				_ = c.resolveAndReadFile(ctx, site, shared.getTarget(fixedPath), client.SourceAuto) // The history has the outcome.
			}
		})
	}
	group.Wait()
}
