package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/dev/chaos/history"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

const (
	orderRoundCount, stalledSiteCount, killedCoreCount = 6, 4, 2
	// abandonmentTimeout ends a command before its first failover.
	abandonmentTimeout = time.Second
	// failoverTimeout lets a client give up its own core and repeat a command at another.
	failoverTimeout = 40 * time.Second
	// deliveryDuration lets a healed link deliver what it has held.
	deliveryDuration = 5 * time.Second
)

// commandPair has two opposite commands on one object.
type commandPair struct {
	name, site, hash string
	enable, disable  []string
	// observe returns hash after enable. After disable it returns no hash, with or without an error.
	observe func(context.Context) (string, error)
}

// createCommandPairs creates a collection and a project of site for each pair.
func (c *campaign) createCommandPairs(ctx context.Context, site, memberSite, suffix string) ([]commandPair, error) {
	var pairs []commandPair
	var group errgroup.Group
	for _, kind := range []string{"grant", "item", "publication", "copy"} {
		collection := fmt.Sprint(kind, "-", site, suffix)
		directory, hash, err := c.writeScenarioFile(collection)
		if err != nil {
			return nil, errors.Join(err, group.Wait())
		}
		project, file, item := "p-"+collection, collection+":"+scenarioFileName, collection+"/"+scenarioFileName
		publish, add := []string{"publish", directory, "--name", collection}, []string{"project", "add", project, file}
		grant := []string{"grant", project, sim.GetUser(memberSite)}
		setup := [][]string{publish, {"project", "create", project}, add, grant}
		pair := commandPair{name: collection, site: site, hash: hash}
		pair.observe = func(ctx context.Context) (string, error) { return c.readHash(ctx, memberSite, project+":"+item) }
		switch kind {
		case "grant":
			pair.enable, pair.disable = grant, []string{"revoke", project, sim.GetUser(memberSite)}
		case "item":
			pair.enable, pair.disable = add, []string{"project", "remove", project, item}
		case "publication":
			pair.enable, pair.disable = publish, []string{"unpublish", collection}
		case "copy":
			pair.enable, pair.disable = []string{"protect", file}, []string{"unprotect", file}
			pair.observe = func(ctx context.Context) (string, error) { return c.getDurableHash(ctx, site, file) }
			setup = [][]string{publish, pair.enable}
		}
		pairs = append(pairs, pair)
		group.Go(func() error { return c.retryCommands(ctx, site, setup...) })
	}
	return pairs, group.Wait()
}

// getDurableHash returns the hash of file if 'stat' reports a durable copy, and history.UnverifiedCopy for an
// unverified one, which neither a protect nor an unprotect may leave.
func (c *campaign) getDurableHash(ctx context.Context, site, file string) (string, error) {
	output, err := c.runCommand(ctx, c.federation.GetUserProfile(site), "stat", file)
	if err != nil {
		return "", err
	}
	var entry struct {
		Hash       string `json:"hash"`
		Durable    bool   `json:"durable"`
		Unverified bool   `json:"unverified"`
	}
	if err := json.Unmarshal(output, &entry); err != nil || !entry.Durable && !entry.Unverified {
		return "", err
	}
	if entry.Unverified {
		return history.UnverifiedCopy, nil
	}
	return entry.Hash, nil
}

// runOppositeCommands stalls the links of some sites to one leader, in one or both directions, while
// their users run opposite commands. It observes each object after the links have recovered.
func (c *campaign) runOppositeCommands(ctx context.Context) error {
	for roundIndex := range orderRoundCount {
		if err := c.runOrderRound(ctx, roundIndex); err != nil {
			return fmt.Errorf("round %d: %w", roundIndex, err)
		}
	}
	return nil
}

func (c *campaign) runOrderRound(ctx context.Context, roundIndex int) error {
	random := c.newRandom(fmt.Sprint("order ", roundIndex))
	sites := shuffleItems(random, c.sites)
	var pairs []commandPair
	for _, site := range sites[:stalledSiteCount] {
		created, err := c.createCommandPairs(ctx, site, sites[siteCount-1], fmt.Sprint("-", roundIndex))
		if err != nil {
			return err
		}
		pairs = append(pairs, created...)
	}
	leader, err := c.findLeader(ctx, []string{"access", "durability"}[roundIndex%2])
	if err != nil {
		return err
	}
	stalledSites := excludeItems(sites[:stalledSiteCount], leader)
	fault := []struct {
		name      string
		partition sim.Partition
	}{
		{"stall-link", sim.Partition{Sites: stalledSites, Others: []string{leader}, CutsRelays: true}},
		{"stall-requests", sim.Partition{Sites: stalledSites, Others: []string{leader}, CutsRelays: true, OneWay: true}},
		{"stall-replies", sim.Partition{Sites: []string{leader}, Others: stalledSites, CutsRelays: true, OneWay: true}},
	}[roundIndex%3]
	event := history.Event{Kind: history.Fault, Detail: fault.name, Sites: slices.Concat(stalledSites, []string{leader})}
	if err := c.recordOperation(event, func(*history.Event) error {
		return c.stallLinks(ctx, fault.partition, stalledSites[:killedCoreCount], func() { c.runCommandPairs(ctx, random, pairs) })
	}); err != nil {
		return err
	}
	if !sleepFor(ctx, deliveryDuration) {
		return ctx.Err()
	}
	var observers sync.WaitGroup
	for _, pair := range pairs {
		observers.Go(func() {
			event := history.Event{Kind: history.Observe, Site: pair.site, Name: pair.name}
			_ = c.recordOperation(event, func(event *history.Event) (err error) { // The history has the outcome.
				event.Hash, err = pair.observe(ctx)
				return err
			})
		})
	}
	observers.Wait()
	return ctx.Err()
}

// stallLinks holds partition while runCommands runs. It kills the cores of killedSites once their first
// proposals are in the stalled links, so that later commands overtake those through other cores.
func (c *campaign) stallLinks(ctx context.Context, partition sim.Partition, killedSites []string, runCommands func()) error {
	err := c.federation.AddPartition(partition)
	var commands sync.WaitGroup
	commands.Go(runCommands)
	sleepFor(ctx, 2*abandonmentTimeout)
	for _, site := range killedSites {
		err = errors.Join(err, c.federation.KillTarget(ctx, site+"-core"))
	}
	commands.Wait()
	err = errors.Join(err, c.federation.HealPartitions())
	for _, site := range killedSites {
		err = errors.Join(err, c.federation.StartTarget(ctx, site+"-core"))
	}
	return err
}

// runCommandPairs runs one command of each pair, which may be abandoned before its failover, and then its opposite.
func (c *campaign) runCommandPairs(ctx context.Context, random *rand.Rand, pairs []commandPair) {
	var group sync.WaitGroup
	for _, pair := range pairs {
		commands, hashes := [][]string{pair.enable, pair.disable}, []string{pair.hash, ""}
		if random.IntN(2) == 0 {
			slices.Reverse(commands)
			slices.Reverse(hashes)
		}
		timeouts := []time.Duration{drawItem(random, []time.Duration{abandonmentTimeout, failoverTimeout}), failoverTimeout}
		group.Go(func() {
			for index, arguments := range commands {
				event := history.Event{Kind: history.Command, Site: pair.site, Name: pair.name, Hash: hashes[index]}
				event.Detail = fmt.Sprint(arguments)
				_ = c.recordOperation(event, func(*history.Event) error { // The history has the outcome.
					return c.runUserCommand(ctx, pair.site, addTimeout(arguments, timeouts[index])...)
				})
			}
		})
	}
	group.Wait()
}

func (c *campaign) findLeader(ctx context.Context, raftGroup string) (leader string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	err := sim.RetryUntilSuccess(ctx, func() error {
		var status struct {
			Groups []struct {
				Name   string `json:"group"`
				Leader string `json:"leader"`
			} `json:"groups"`
		}
		err := c.federation.RunJSON(ctx, c.federation.GetAdminProfile(c.sites[0]), &status, "core", "status")
		for _, group := range status.Groups {
			if group.Name == raftGroup && group.Leader != "" {
				leader = group.Leader
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("group %q has no leader", raftGroup))
	})
	return leader, err
}
