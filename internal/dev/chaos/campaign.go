// Package chaos runs a seeded black-box fault campaign on a simulated federation of real processes.
// It uses only the command line, package client and the documented fragment format, records what
// it sends and receives with package history, and leaves every judgement to package check.
//
// A seed determines the roles of the sites, each client's operations and the fault schedule, but not
// the timing of the processes.
package chaos

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/dev/chaos/history"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

const (
	siteCount       = 14
	collectionCount = 5
	// The sites at these indexes of the shuffled order own the other collections.
	bulkRoleIndex, delayedRoleIndex, largeRoleIndex = collectionCount, collectionCount + 1, collectionCount + 2
	// treeOwnerCount sites from treeRoleIndex on each have a treeOwner, a holdOwner and a regionOwner.
	treeRoleIndex, treeOwnerCount = collectionCount + 3, 3
	// The sites from blobRoleIndex on have the blobOwners.
	blobRoleIndex = treeRoleIndex + 1
	// The first northSiteCount sites of the shuffled order are also in region north.
	northSiteCount = 8
	// smallPledgeBytes is reached in mid-run, so that concurrent writers compete for the remainder.
	smallPledgeBytes   = 2 << 20
	defaultPledgeBytes = 100 << 30
	// requestTimeout is shorter than most faults, so that many operations end with an unknown outcome.
	requestTimeout = 4 * time.Second
	// writeTimeout is longer than most faults, so that delayed and large writes reach their commit.
	writeTimeout = 15 * time.Second
	setupTimeout = 3 * time.Minute
	// retentionPeriod lets released copies be collected during the run.
	retentionPeriod = "8s"
	addedSite       = "site15"
)

// campaign is the state of one seed's run.
type campaign struct {
	options    Options
	seed       uint64
	directory  string
	federation *sim.Federation
	recorder   *history.Recorder
	// sites is in a seeded order that assigns roles: the first collectionCount publish and share
	// datasets. The last leaves, and the one before has a small pledge.
	sites   []string
	clients map[string]*client.Client
	// writeClients protect files. Most are those in clients.
	writeClients map[string]*client.Client
	contents     contentStore
	projects     []*project
	// publishers are all owners that protect files. largePublisher is nil unless hasLargeFile.
	publishers       []*publisher
	delayedPublisher *publisher
	largePublisher   *largePublisher
	treeOwners       []*treeOwner
	holdOwners       []*holdOwner
	archiver         *holdOwner
	quotaOwner       *quotaOwner
	blobOwners       []*blobOwner
	extendedClients  []extendedClient
	releases         releases
	regionFileCount  atomic.Uint64
	mountPoints      []string
	damage           damage
	// extensionSeconds is the time by which a lack of coverage has prolonged the faults.
	extensionSeconds atomic.Int64
	// siteLocks are held by the fault that has stopped a site's processes.
	siteLocks map[string]*sync.Mutex
	// mountMutex keeps a scan of the disks from overlapping an exchange of mount points.
	mountMutex sync.Mutex
	// backgroundTasks outlive the fault phase: waits for grants, and changes of membership.
	backgroundTasks sync.WaitGroup
	// leaveError is the result of removing the leaving site; read it after backgroundTasks have ended.
	leaveError error
}

// newRandom returns a generator that depends only on the seed and stream.
func (c *campaign) newRandom(stream string) *rand.Rand {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(stream))
	return rand.New(rand.NewPCG(c.seed, hash.Sum64()))
}

func (c *campaign) getLeavingSite() string { return c.sites[siteCount-1] }
func (c *campaign) getDataRoot() string    { return filepath.Join(c.directory, "data") }

// isImmediateFailure reports whether the promised failure directly follows the load, without time for
// recovery. Such a seed has no other fault that destroys data.
func (c *campaign) isImmediateFailure() bool {
	return c.seed%4 == 0 && !c.options.HasNoOperator && !c.isUpgrading()
}

func (c *campaign) runPhases(ctx context.Context) error {
	setupContext, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	if err := c.startFederation(setupContext); err != nil {
		return fmt.Errorf("start the federation: %w", err)
	}
	if scenario := c.options.Scenario; scenario != "" {
		c.recorder.Record(history.Event{Kind: history.Scenario, Name: scenario})
		return scenarios[scenario](c, ctx)
	}
	if err := c.createProjects(setupContext); err != nil {
		return fmt.Errorf("create the projects: %w", err)
	}
	c.delayedPublisher = c.addPublisher(c.sites[delayedRoleIndex], "delayed", delayedFileSize)
	if err := errors.Join(c.delayedPublisher.editFile(archivePaths[0], false), sim.RetryUntilSuccess(setupContext, func() error {
		return c.delayedPublisher.publishDirectory(setupContext)
	})); err != nil {
		return fmt.Errorf("publish %s: %w", c.delayedPublisher.collection, err)
	}
	if c.hasLargeFile() {
		if err := c.createLargePublisher(setupContext); err != nil {
			return fmt.Errorf("create the large file: %w", err)
		}
	}
	if c.options.ExtendsLoad {
		if err := c.createExtendedClients(setupContext); err != nil {
			return fmt.Errorf("prepare the extended load: %w", err)
		}
	}

	stopObservers := startTasks(ctx, c.observeStorage, c.observeProcesses, c.observeReplicas)
	defer stopObservers()
	stopClients := startTasks(ctx, c.getClientTasks(ctx)...)
	err := c.runFaultSchedule(ctx)
	faultEndTime := c.recorder.GetTime()
	stopClients()
	if err != nil {
		return fmt.Errorf("inject faults: %w", err)
	}
	if !c.isImmediateFailure() {
		c.awaitRecovery(ctx, faultEndTime)
	}
	c.backgroundTasks.Wait()
	if c.isUpgrading() {
		if err := c.archiveAndExceedQuota(ctx); err != nil {
			return fmt.Errorf("archive and exceed a quota after the upgrade: %w", err)
		}
	}
	if err := c.injectPromisedFailure(ctx); err != nil {
		return fmt.Errorf("inject the promised failure: %w", err)
	}
	c.restoreSavedData(ctx)
	c.probeAllGrants(ctx)
	return ctx.Err()
}

func (c *campaign) startFederation(ctx context.Context) error {
	topology := sim.NewTopology(siteCount)
	topology.RetentionPeriod = retentionPeriod
	if c.options.HasNoOperator {
		topology.RepairGracePeriod = shortGracePeriod
	}
	if c.hasShortScrubInterval() {
		topology.ScrubInterval = shortScrubInterval
	}
	for _, site := range topology.Sites {
		c.sites = append(c.sites, site.Name)
	}
	c.sites = shuffleItems(c.newRandom("roles"), c.sites)
	if c.isUpgrading() {
		c.assignPreviousRelease()
	}
	c.clients, c.writeClients = map[string]*client.Client{}, map[string]*client.Client{}
	c.siteLocks = map[string]*sync.Mutex{addedSite: {}}
	for index := range topology.Sites {
		site := &topology.Sites[index]
		roleIndex, pledgedBytes := slices.Index(c.sites, site.Name), uint64(defaultPledgeBytes)
		site.Regions = getSiteRegions(roleIndex)
		if c.options.Scenario == history.DeparturesScenario && roleIndex < collectionCount {
			site.Regions = append(site.Regions, remainingRegion)
		}
		if roleIndex == siteCount-2 {
			pledgedBytes = smallPledgeBytes
		}
		site.Pledge = fmt.Sprint(pledgedBytes)
		if c.options.Scenario == history.RebalancingScenario {
			pledgedBytes = getRebalancingPledge(roleIndex)
			if site.Pledge = fmt.Sprint(pledgedBytes); roleIndex >= siteCount-rebalancingRoundCount {
				site.Pledge = "1KiB"
			}
		}
		c.siteLocks[site.Name] = &sync.Mutex{}
		c.recorder.Record(history.Event{Kind: history.Setup, Site: site.Name, Regions: site.Regions, PledgedBytes: pledgedBytes})
	}
	c.recorder.Record(history.Event{Kind: history.Setup, Site: addedSite, Regions: []string{"valley"}, PledgedBytes: defaultPledgeBytes})
	if err := os.MkdirAll(c.getDataRoot(), 0o755); err != nil {
		return err
	}
	if err := c.federation.Start(ctx, topology, c.getDataRoot()); err != nil {
		return err
	}
	if err := c.requireClockExecutable(); err != nil && c.options.ExtendsFaults {
		return err
	}
	for _, site := range c.getTmpfsSites() {
		if err := c.moveSiteToTmpfs(ctx, site); err != nil {
			return err
		}
	}
	for roleIndex, site := range c.sites {
		siteClient, err := client.Open(c.federation.GetUserProfile(site), client.Options{Timeout: requestTimeout})
		if err != nil {
			return err
		}
		c.clients[site], c.writeClients[site] = siteClient, siteClient
		if roleIndex == delayedRoleIndex || roleIndex == largeRoleIndex {
			if c.writeClients[site], err = client.Open(c.federation.GetUserProfile(site), client.Options{Timeout: writeTimeout}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *campaign) stopFederation() error {
	ctx, cancel := context.WithTimeout(context.Background(), setupTimeout)
	defer cancel()
	err := c.federation.Stop(ctx)
	c.backgroundTasks.Wait()
	for site, siteClient := range c.clients {
		err = errors.Join(err, siteClient.Close())
		if writeClient := c.writeClients[site]; writeClient != nil && writeClient != siteClient {
			err = errors.Join(err, writeClient.Close())
		}
	}
	for _, mountPoint := range c.mountPoints {
		err = errors.Join(err, unmountTmpfs(mountPoint))
	}
	return err
}

// startTasks runs each task until its context ends. The returned function ends it and waits.
func startTasks(ctx context.Context, tasks ...func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	for _, task := range tasks {
		group.Go(func() { task(ctx) })
	}
	return func() {
		cancel()
		group.Wait()
	}
}

// sleepFor reports whether duration passed before ctx ended.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	return timing.Sleep(ctx, duration) == nil
}

// retrySteps runs the steps in order, each until it succeeds.
func retrySteps(ctx context.Context, steps ...func() error) error {
	for _, step := range steps {
		if err := sim.RetryUntilSuccess(ctx, step); err != nil {
			return err
		}
	}
	return nil
}

func generateBytes(random *rand.Rand, size int) []byte {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], random.Uint64())
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(data)
	return data
}

func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(random.Int64N(int64(maximum-minimum)))
}

func drawItem[T any](random *rand.Rand, items []T) T { return items[random.IntN(len(items))] }

// drawSkewedItem draws from a Zipf distribution in which the first item is the most popular.
func drawSkewedItem[T any](random *rand.Rand, items []T) T {
	return items[rand.NewZipf(random, 1.2, 1, uint64(len(items)-1)).Uint64()]
}

func shuffleItems[T any](random *rand.Rand, items []T) []T {
	items = slices.Clone(items)
	random.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}

func excludeItems(items []string, excluded ...string) []string {
	return slices.DeleteFunc(slices.Clone(items), func(item string) bool { return slices.Contains(excluded, item) })
}
