// Package indexload loads a federation with lookups and index changes. Arrivals are open-loop,
// latency counts from the intended send time, and every answer is checked. Lookups use the Go
// client, one per request; changes come from synthetic agents that use the real batch protocol.
package indexload

import (
	"cmp"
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
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/host"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/dev/bench/traffic"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/network/coreclient"
	"github.com/fedstore/fedstore/internal/network/profile"
)

const (
	defaultRequestTimeout = 10 * time.Second
	setUpTimeout          = 10 * time.Minute
	// setUpConcurrency bounds the publishers that enrol, load or verify their files at once.
	setUpConcurrency = 200
)

// Options describe the load. Rates are per second over the whole federation.
type Options struct {
	LookupRate, ChangeRate int
	// BurstDuration alternates periods at ChangeRate with equal periods without changes; 0 is steady.
	BurstDuration time.Duration
	// AgentCount synthetic publishers hold FileCount files in all.
	AgentCount, FileCount int
	// RequestTimeout bounds one lookup or change, with its retries; 0 is defaultRequestTimeout.
	RequestTimeout time.Duration
}

// Result summarizes a run.
type Result = traffic.Result

// siteLoad is one site's user and the publishers that it owns.
type siteLoad struct {
	name       string
	profile    *profile.Profile
	client     *client.Client
	publishers []*syntheticPublisher
}

// Load is a set of enrolled publishers whose files are in the index.
type Load struct {
	options Options
	// federation is nil unless the load runs on a simulation.
	federation *sim.Federation
	// namePrefix makes the names of this run unique.
	namePrefix string
	allSites   []*siteLoad
	// activeSites share the load equally.
	activeSites atomic.Pointer[[]*siteLoad]
	// isUniform gives all publishers and files the same popularity. It changes only between runs.
	isUniform bool
	// setUpDuration is the time that the publishers took to enrol and to publish their files.
	setUpDuration time.Duration
	// sessionCtx ends the connections of all publishers and visitors.
	sessionCtx   context.Context
	stopSessions context.CancelFunc
}

// Prepare enrols the publishers at the running sites of a simulation and publishes their files.
func Prepare(ctx context.Context, federation *sim.Federation, options Options) (*Load, error) {
	status, err := federation.GetStatus()
	if err != nil {
		return nil, err
	}
	var directories []string
	hosts := map[string]host.Host{}
	for _, site := range status.Sites {
		if site.Processes[0].PID != 0 {
			directories = append(directories, site.UserProfile)
			if hosts[site.UserProfile], err = federation.OpenHost(site.Name); err != nil {
				return nil, err
			}
		}
	}
	if len(directories) == 0 {
		return nil, errcode.New(errcode.Unavailable, "no site of the simulation in %q is running", federation.Directory)
	}
	load, err := prepareOnHosts(ctx, directories, hosts, options)
	if err == nil {
		load.federation = federation
	}
	return load, err
}

// PrepareProfiles is Prepare for any federation. Each profile is a user whose site takes an equal
// share of the load.
func PrepareProfiles(ctx context.Context, profileDirectories []string, options Options) (*Load, error) {
	return prepareOnHosts(ctx, profileDirectories, nil, options)
}

// prepareOnHosts opens each profile on the host that hosts has for its directory, if any.
func prepareOnHosts(ctx context.Context, profileDirectories []string, hosts map[string]host.Host, options Options) (*Load, error) {
	options.AgentCount = max(options.AgentCount, len(profileDirectories))
	options.RequestTimeout = cmp.Or(options.RequestTimeout, defaultRequestTimeout)
	load := &Load{options: options, namePrefix: fmt.Sprintf("load-%08x-", rand.Uint32())}
	load.sessionCtx, load.stopSessions = context.WithCancel(ctx)
	for _, directory := range profileDirectories {
		user, err := profile.OpenOnHost(hosts[directory], directory)
		if err != nil {
			return nil, errors.Join(err, load.Close())
		}
		load.allSites = append(load.allSites, &siteLoad{name: user.Principal.Site, profile: user, client: load.newClient(user)})
	}
	load.activeSites.Store(&load.allSites)
	for number := range options.AgentCount {
		owner := load.allSites[number%len(load.allSites)]
		owner.publishers = append(owner.publishers, load.newPublisher(owner, fmt.Sprint(number), max(1, options.FileCount/options.AgentCount)))
	}
	start := time.Now()
	err := load.visitPublishers(func(publisher *syntheticPublisher) error {
		ctx, cancel := context.WithTimeout(ctx, setUpTimeout)
		defer cancel()
		if err := publisher.enrollAgent(ctx); err != nil {
			return err
		}
		return publisher.publishAllFiles(ctx)
	})
	if err != nil {
		return nil, errors.Join(err, load.Close())
	}
	load.setUpDuration = time.Since(start)
	return load, nil
}

func (l *Load) newClient(user *profile.Profile) *client.Client {
	return client.NewFromProfile(user, client.Options{Timeout: l.options.RequestTimeout})
}

// newVisitor returns the user of owner, connected from host's network to the core of coreSite.
func (l *Load) newVisitor(owner, host *siteLoad, coreSite string) *client.Client {
	visitor := profile.New(owner.profile.Credentials, owner.profile.Trust, host.profile.Dialer.GetProxy())
	visitor.Core = coreclient.New(visitor.Dialer, visitor.Trust, coreSite)
	context.AfterFunc(l.sessionCtx, func() { _ = visitor.Close() })
	return l.newClient(visitor)
}

// visitPublishers calls visit concurrently for the publishers of all sites.
func (l *Load) visitPublishers(visit func(*syntheticPublisher) error) error {
	var visits errgroup.Group
	visits.SetLimit(setUpConcurrency)
	for i := range l.allSites[0].publishers {
		for _, site := range l.allSites {
			if i < len(site.publishers) {
				visits.Go(func() error { return visit(site.publishers[i]) })
			}
		}
	}
	return visits.Wait()
}

// ExcludeSites moves the load of sites, whose users and agents are about to vanish, to the others.
func (l *Load) ExcludeSites(names ...string) {
	remaining := slices.DeleteFunc(slices.Clone(*l.activeSites.Load()), func(site *siteLoad) bool { return slices.Contains(names, site.name) })
	l.activeSites.Store(&remaining)
}

// newFileSource returns a function that picks a site uniformly, and a publisher and a file with
// Zipf popularity, unless l.isUniform. It is not safe for concurrent use.
func (l *Load) newFileSource() func() (*syntheticPublisher, int) {
	first := l.allSites[0].publishers
	newSource := traffic.NewSkewedSource
	if l.isUniform {
		newSource = func(count int) func() int { return func() int { return rand.IntN(count) } }
	}
	drawPublisher, drawFile := newSource(len(first)), newSource(len(first[0].versions))
	return func() (*syntheticPublisher, int) {
		sites := *l.activeSites.Load()
		publishers := sites[rand.IntN(len(sites))].publishers
		return publishers[drawPublisher()%len(publishers)], drawFile()
	}
}

// Run generates load until stop is closed or ctx ends, and waits for the outstanding requests.
func (l *Load) Run(ctx context.Context, stop <-chan struct{}) Result {
	arrivalCtx, stopArrivals := context.WithCancel(ctx)
	lookups, changes, start := traffic.NewRecorder(), traffic.NewRecorder(), time.Now()
	var generators sync.WaitGroup
	generators.Go(func() {
		drawFile := l.newFileSource()
		traffic.RunOpenLoop(arrivalCtx, float64(l.options.LookupRate), 1, lookups, func() func() error {
			publisher, fileIndex := drawFile()
			return func() error {
				_, err := publisher.lookUpFile(ctx, publisher.owner.client, fileIndex)
				return err
			}
		})
	})
	generators.Go(func() {
		drawFile, batchSize := l.newFileSource(), min(traffic.BatchSize, len(l.allSites[0].publishers[0].versions))
		for burst := l.options.BurstDuration; arrivalCtx.Err() == nil && l.options.ChangeRate > 0; _ = timing.Sleep(arrivalCtx, burst) {
			burstCtx, cancel := context.WithCancel(arrivalCtx)
			if burst > 0 {
				time.AfterFunc(burst, cancel)
			}
			traffic.RunOpenLoop(burstCtx, float64(l.options.ChangeRate)/float64(batchSize), batchSize, changes, func() func() error {
				publisher, firstFile := drawFile()
				return func() error {
					_, err := publisher.changeFiles(ctx, firstFile, batchSize)
					return err
				}
			})
			cancel()
		}
	})
	select {
	case <-stop:
	case <-ctx.Done():
	}
	stopArrivals()
	elapsed := time.Since(start)
	generators.Wait()
	return traffic.NewResult(lookups.Summarize(elapsed), changes.Summarize(elapsed))
}

// VerifyChanges waits for the outstanding batches, and checks that the index holds the last version of every file.
func (l *Load) VerifyChanges(ctx context.Context) error {
	return l.visitPublishers(func(publisher *syntheticPublisher) error { return publisher.verifyChanges(ctx) })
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
