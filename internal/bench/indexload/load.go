// Package indexload loads a simulated federation with lookups and index changes from all sites.
// Arrivals are open-loop, latency counts from the intended send time, and every answer is checked.
// Lookups use the Go client, one per request; changes use the agents' batch protocol.
package indexload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/errcode"
	"github.com/fedstore/fedstore/internal/profile"
	"github.com/fedstore/fedstore/internal/sim"
	"github.com/fedstore/fedstore/internal/transport"
)

const (
	requestTimeout = 10 * time.Second
	// setUpConcurrency bounds the publishers that enrol and load their files at once.
	setUpConcurrency = 200
	// zipfExponent skews the popularity of publishers and of files.
	zipfExponent = 1.1
)

// Options describe the load. Rates are per second over the whole federation.
type Options struct {
	LookupRate, ChangeRate int
	// BurstDuration alternates periods at ChangeRate with equal periods without changes; 0 is steady.
	BurstDuration time.Duration
	// AgentCount synthetic publishers hold FileCount files in all.
	AgentCount, FileCount int
}

// siteLoad is one site's user and the publishers that it owns.
type siteLoad struct {
	name       string
	profile    *profile.Profile
	client     *client.Client
	publishers []*syntheticPublisher
}

// Load is a set of enrolled publishers whose files are in the index.
type Load struct {
	options  Options
	allSites []*siteLoad
	// activeSites share the load equally.
	activeSites      atomic.Pointer[[]*siteLoad]
	stopSessions     context.CancelFunc
	lookups, changes *recorder
	requests         sync.WaitGroup
}

// Prepare enrols the publishers at the running sites and publishes their files.
func Prepare(ctx context.Context, federation *sim.Federation, options Options) (*Load, error) {
	status, err := federation.GetStatus()
	if err != nil {
		return nil, err
	}
	sites := slices.DeleteFunc(status.Sites, func(site sim.SiteStatus) bool { return site.Processes[0].PID == 0 })
	if len(sites) == 0 {
		return nil, errcode.New(errcode.Unavailable, "no site of the simulation in %q is running", federation.Directory)
	}
	options.AgentCount = max(options.AgentCount, len(sites))
	load := &Load{options: options, lookups: newRecorder(), changes: newRecorder()}
	ctx, load.stopSessions = context.WithCancel(ctx)
	var setUp errgroup.Group
	setUp.SetLimit(setUpConcurrency)
	runID := rand.Uint32()
	for siteIndex, site := range sites {
		user, err := profile.Open(site.UserProfile)
		if err != nil {
			return nil, errors.Join(err, load.Close(), setUp.Wait())
		}
		owner := &siteLoad{name: site.Name, profile: user, client: client.NewFromProfile(user, client.Options{Timeout: requestTimeout})}
		load.allSites = append(load.allSites, owner)
		for number := siteIndex; number < options.AgentCount; number += len(sites) {
			publisher := newSyntheticPublisher(fmt.Sprintf("load-%08x-%d", runID, number), max(1, options.FileCount/options.AgentCount))
			owner.publishers = append(owner.publishers, publisher)
			setUp.Go(func() error {
				proxy, err := transport.ParseProxy(user.Proxy, user.NoProxy)
				if err != nil {
					return err
				}
				return publisher.start(ctx, user, proxy)
			})
		}
	}
	if err := setUp.Wait(); err != nil {
		return nil, errors.Join(err, load.Close())
	}
	for _, site := range load.allSites {
		if err := site.waitForReplica(ctx); err != nil {
			return nil, errors.Join(err, load.Close())
		}
	}
	load.activeSites.Store(&load.allSites)
	return load, nil
}

// waitForReplica returns once the site's replica has the last file of each of its publishers.
func (s *siteLoad) waitForReplica(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, setUpTimeout)
	defer cancel()
	for _, publisher := range s.publishers {
		if err := sim.RetryUntilSuccess(ctx, func() error { return publisher.lookUpFile(ctx, s.client, len(publisher.versions)-1) }); err != nil {
			return err
		}
	}
	return nil
}

// ExcludeSites moves the load of sites, whose users and agents are about to vanish, to the others.
func (l *Load) ExcludeSites(names ...string) {
	remaining := slices.DeleteFunc(slices.Clone(*l.activeSites.Load()), func(site *siteLoad) bool { return slices.Contains(names, site.name) })
	l.activeSites.Store(&remaining)
}

// Run generates load until stop is closed or ctx ends, and waits for the outstanding requests.
func (l *Load) Run(ctx context.Context, stop <-chan struct{}) Result {
	start := time.Now()
	var generators sync.WaitGroup
	generators.Go(func() { l.generateLookups(ctx, stop) })
	generators.Go(func() { l.generateChanges(ctx, stop) })
	generators.Wait()
	l.requests.Wait()
	elapsed := time.Since(start)
	for _, site := range l.allSites {
		for _, publisher := range site.publishers {
			publisher.flush(ctx, l.changes)
		}
	}
	return newResult(l.lookups, l.changes, elapsed)
}

// Close disconnects the publishers and clients. Their collections stay in the index.
func (l *Load) Close() error {
	l.stopSessions()
	var err error
	for _, site := range l.allSites {
		err = errors.Join(err, site.client.Close(), site.profile.Close())
	}
	return err
}
