package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/dev/chaos/check"
	"github.com/fedstore/fedstore/internal/dev/chaos/history"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

const (
	// The last rebalancingRoundCount sites start without room, and each round gives one of them its pledge. The sites before them,
	// from the last owner on, get one round each in which they add disks.
	rebalancingRoundCount = 3
	rebalancingOwnerCount = siteCount - 2*rebalancingRoundCount
	// Each file is a stripe. Together they fill about a third of the pledges, and of each small disk.
	rebalancedFileCount, rebalancedFileSize = 14, 2 << 20
	smallDiskBytes, addedDiskCount          = 8 << 20, 2
	// rebalancingRate makes the moves of a round outlast its first faults.
	rebalancingRate          = "1MiB"
	rebalancingFaultDuration = 20 * time.Second
	movePollInterval         = 100 * time.Millisecond
)

// getRebalancingPledge returns the uneven pledge that the site at roleIndex has in the end.
func getRebalancingPledge(roleIndex int) uint64 { return uint64(80+4*roleIndex) << 20 }

// runRebalancing fills small pledges and disks. Each round adds room, and injects faults from the moment at which a move is
// pending, while the owners read their files. An even seed has the promised failure during the moves of the last round.
func (c *campaign) runRebalancing(ctx context.Context) error {
	if !c.options.MountsTmpfs {
		return errors.New("the scenario needs -mount-tmpfs for its small disks")
	}
	for _, site := range c.sites[rebalancingOwnerCount : rebalancingOwnerCount+rebalancingRoundCount] {
		if err := c.shrinkFragmentDisks(ctx, site); err != nil {
			return err
		}
	}
	restores, err := c.saveRebalancedFiles(ctx)
	if err != nil {
		return err
	}
	stopObservers := startTasks(ctx, c.observeStorage, c.observeProcesses, c.observeReplicas)
	defer stopObservers()
	stopReaders := startTasks(ctx, func(ctx context.Context) { c.readDuringFaults(ctx, restores) })
	defer stopReaders()
	failsDuringMoves := c.seed%2 == 0
	for round := range rebalancingRoundCount {
		if err := errors.Join(c.addRoom(ctx, round), c.waitForPendingMove(ctx)); err != nil {
			return fmt.Errorf("round %d: %w", round, err)
		}
		if failsDuringMoves && round == rebalancingRoundCount-1 {
			break
		}
		if err := c.interruptMoves(ctx, round); err != nil {
			return fmt.Errorf("round %d: %w", round, err)
		}
	}
	stopReaders()
	if !failsDuringMoves {
		for _, condition := range []struct {
			detail string
			verify func(context.Context) error
		}{{"balance", c.verifyBalance}, {"redundancy", c.verifyRedundancy}} {
			event := history.Event{Kind: history.AwaitRecovery, Start: c.recorder.GetTime(), Detail: condition.detail}
			c.awaitCondition(ctx, event, check.RedundancyRecoveryLimit, condition.verify)
		}
	}
	if err := c.injectPromisedFailure(ctx); err != nil {
		return err
	}
	// The user of a destroyed site has no access any more.
	restores = slices.DeleteFunc(restores, func(restore restoreTask) bool { return !c.damage.isRunning(restore.event.Site) })
	c.runRestores(ctx, restores, c.recorder.GetTime())
	return ctx.Err()
}

// shrinkFragmentDisks restarts site with each fragment disk on a small file system.
func (c *campaign) shrinkFragmentDisks(ctx context.Context, site string) error {
	disks, err := c.getDisks(site, sim.HoldsFragments)
	err = errors.Join(err, c.federation.KillTarget(ctx, site))
	for _, disk := range disks {
		err = errors.Join(err, c.moveToTmpfs(disk.Path, smallDiskBytes))
	}
	return errors.Join(err, c.federation.StartTarget(ctx, site))
}

// saveRebalancedFiles returns a read of each file by its owner, and one by a user of another site.
func (c *campaign) saveRebalancedFiles(ctx context.Context) ([]restoreTask, error) {
	restores := make([][]restoreTask, rebalancingOwnerCount)
	var group errgroup.Group
	for index, site := range c.sites[:rebalancingOwnerCount] {
		group.Go(func() (err error) {
			restores[index], err = c.saveAndShareFiles(ctx, site, c.sites[siteCount-1-index])
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(restores...), err
}

func (c *campaign) saveAndShareFiles(ctx context.Context, site, readerSite string) (restores []restoreTask, _ error) {
	collection, project := "saved-"+site, "shared-"+site
	directory := filepath.Join(c.getDataRoot(), collection)
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	commands := [][]string{{"publish", directory, "--name", collection}}
	var saves []history.Event
	for index := range rebalancedFileCount {
		path := fmt.Sprint("file", index)
		data := generateBytes(c.newRandom(collection+path), rebalancedFileSize)
		if err := os.WriteFile(filepath.Join(directory, path), data, 0o644); err != nil {
			return nil, err
		}
		commands = append(commands, []string{"protect", collection + ":" + path})
		for reader, file := range map[string]string{site: collection + ":" + path, readerSite: project + ":" + collection + "/" + path} {
			saves = append(saves, history.Event{Kind: history.Command, Outcome: history.OK, Site: site, Name: file, Hash: computeHash(data)})
			restores = append(restores, restoreTask{history.Event{Kind: history.Observe, Site: reader, Name: file},
				func(ctx context.Context, event *history.Event) (err error) {
					event.Hash, err = c.readHash(ctx, reader, file, "--source", "durable")
					return err
				}})
		}
	}
	commands = append(commands, []string{"project", "create", project}, []string{"project", "add", project, collection + ":"},
		[]string{"grant", project, sim.GetUser(readerSite)})
	start := c.recorder.GetTime()
	if err := c.retryCommands(ctx, site, commands...); err != nil {
		return nil, err
	}
	for _, save := range saves {
		save.Start = start
		c.recorder.Record(save)
	}
	return restores, nil
}

// readDuringFaults records every read but those that were unavailable.
func (c *campaign) readDuringFaults(ctx context.Context, reads []restoreTask) {
	random := c.newRandom("rebalancing reader")
	for sleepFor(ctx, movePollInterval) {
		read := drawItem(random, reads)
		event := read.event
		event.Start = c.recorder.GetTime()
		if err := read.read(ctx, &event); ctx.Err() == nil && classifyError(err) != history.Unavailable {
			_ = c.recordOperation(event, func(*history.Event) error { return err })
		}
	}
}

func (c *campaign) getGrowingSites(round int) (diskSite, pledgeSite string) {
	return c.sites[rebalancingOwnerCount+round], c.sites[siteCount-1-round]
}

func (c *campaign) addRoom(ctx context.Context, round int) error {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	diskSite, pledgeSite := c.getGrowingSites(round)
	for _, site := range []string{diskSite, pledgeSite} {
		pledge := fmt.Sprint(getRebalancingPledge(slices.Index(c.sites, site)))
		if err := sim.RetryUntilSuccess(ctx, func() error {
			_, err := c.runAdminCommand(ctx, site, "site", "set", site, "--pledge", pledge, "--rebalancing-rate", rebalancingRate)
			return err
		}); err != nil {
			return err
		}
	}
	for range addedDiskCount {
		if err := c.federation.AddDisk(ctx, diskSite, func(path string) error { return c.moveToTmpfs(path, smallDiskBytes) }); err != nil {
			return err
		}
	}
	return nil
}

func (c *campaign) waitForPendingMove(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, check.RedundancyRecoveryLimit)
	defer cancel()
	for sleepFor(ctx, movePollInterval) {
		health, err := c.getHealth(ctx, c.sites[0])
		if repair := health.Repair; err == nil && repair.PendingGroupCount > 0 && repair.RemainingBytes == 0 {
			return nil
		}
	}
	return fmt.Errorf("no move was pending within %v", check.RedundancyRecoveryLimit)
}

// interruptMoves kills the stores that receive the moves, beside the ordinary faults of the network and of processes.
func (c *campaign) interruptMoves(ctx context.Context, round int) error {
	scheduleContext, cancel := context.WithTimeout(ctx, rebalancingFaultDuration)
	defer cancel()
	var sequences []faultSequence
	for _, sequence := range faultSequences {
		if sequence.name == "network" || sequence.name == "processes" {
			sequence.name = fmt.Sprint(sequence.name, round)
			sequence.kinds = slices.DeleteFunc(slices.Clone(sequence.kinds), func(kind faultKind) bool { return kind.isDestructive })
			sequences = append(sequences, sequence)
		}
	}
	var group errgroup.Group
	group.Go(func() error { return c.runSequences(ctx, scheduleContext, sequences) })
	group.Go(func() error {
		diskSite, pledgeSite := c.getGrowingSites(round)
		return c.recordOperation(history.Event{Kind: history.Fault, Detail: "kill-move-targets"}, func(event *history.Event) error {
			return c.holdProcessFault(ctx, c.newRandom(fmt.Sprint(event.Detail, round)), event, c.newKillFault([]string{diskSite, pledgeSite}, 2, "-store"))
		})
	})
	return group.Wait()
}

// verifyBalance requires from the manifests that each new site and disk has at least half of its peers' used fraction.
func (c *campaign) verifyBalance(ctx context.Context) error {
	stripes, err := c.listStripes(ctx, c.sites[0])
	usedBytes := map[string]float64{}
	for _, stripe := range stripes {
		for _, fragment := range stripe.Fragments {
			usedBytes[fragment.Site] += float64(fragment.Size)
			usedBytes[fragment.Site+" "+fragment.Disk] += float64(fragment.Size)
		}
	}
	requireEvenFills := func(names []string, getCapacity func(index int) uint64) {
		var fills []float64
		for index, name := range names {
			fills = append(fills, usedBytes[name]/float64(getCapacity(index)))
		}
		if slices.Min(fills) < slices.Max(fills)/2 {
			err = errors.Join(err, fmt.Errorf("%s have the used fractions %.2f", strings.Join(names, ", "), fills))
		}
	}
	requireEvenFills(c.sites, getRebalancingPledge)
	for round := range rebalancingRoundCount {
		site, _ := c.getGrowingSites(round)
		disks, diskErr := c.getDisks(site, sim.HoldsFragments)
		if diskErr != nil {
			return diskErr
		}
		var names []string
		for _, disk := range disks {
			names = append(names, site+" "+disk.ID)
		}
		requireEvenFills(names, func(int) uint64 { return smallDiskBytes })
	}
	return err
}
