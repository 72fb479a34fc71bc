package indexload

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/dev/bench/traffic"
)

const (
	// probeInterval separates the probes of one site, and pollInterval the lookups of one probe.
	probeInterval = 200 * time.Millisecond
	pollInterval  = 10 * time.Millisecond
	// probeTimeout is the time after which an invisible change counts as an error.
	probeTimeout = 30 * time.Second
)

// pollUntil repeats isVisible until it returns true or an error.
func pollUntil(ctx context.Context, description string, isVisible func() (bool, error)) error {
	for start := time.Now(); ; _ = timing.Sleep(ctx, pollInterval) {
		if visible, err := isVisible(); visible || err != nil {
			return err
		}
		if time.Since(start) > probeTimeout || ctx.Err() != nil {
			return errcode.New(errcode.Unavailable, "%s is not visible after %s", description, probeTimeout)
		}
	}
}

// probeSet times, at every site of the federation, how long after its request was sent a change, a
// grant and a revocation show in lookups.
type probeSet struct {
	// stopCtx ends the probes between two measurements.
	stopCtx context.Context
	loops   sync.WaitGroup
	// recorders holds, by kind, one recorder for each site.
	recorders map[string][]*traffic.Recorder
}

// startProbes probes changes in busyShard. Grants are probed at the sites that have a profile, if
// there are at least two. The returned function reports each p99 at the site where it is highest.
func (l *Load) startProbes(ctx context.Context, busyShard uint32) (stopProbes func() Result, _ error) {
	stopCtx, stop := context.WithCancel(ctx)
	probes := &probeSet{stopCtx: stopCtx, recorders: map[string][]*traffic.Recorder{}}
	for i, site := range l.allSites[0].profile.Trust.GetRegistry().GetSites() {
		host, owner := l.allSites[0], l.allSites[i%len(l.allSites)]
		hostIndex := slices.IndexFunc(l.allSites, func(candidate *siteLoad) bool { return candidate.name == site.Name })
		if hostIndex >= 0 {
			host, owner = l.allSites[hostIndex], l.allSites[(hostIndex+1)%len(l.allSites)]
		}
		if host != owner && hostIndex >= 0 {
			if err := probes.startGrantProbe(ctx, l.namePrefix+"probe-"+site.Name, owner, host); err != nil {
				stop()
				return nil, err
			}
		}
		publisher := l.findPublisher(owner, busyShard)
		probes.startChangeProbe(ctx, publisher, l.newVisitor(publisher.owner, host, site.Name))
	}
	return func() (result Result) {
		stop()
		probes.loops.Wait()
		for kind, recorders := range probes.recorders {
			var worst traffic.Summary
			for _, recorder := range recorders {
				summary := recorder.Summarize(time.Second)
				result.AddResult(Result{ErrorCount: summary.ErrorCount, FirstError: summary.FirstError})
				worst.Count, worst.P99MS = worst.Count+summary.Count, max(worst.P99MS, summary.P99MS)
			}
			result.AddLatency(kind+"_visibility", worst)
		}
		return result
	}, nil
}

// findPublisher returns a publisher in shard if there is one, and prefers those of site.
func (l *Load) findPublisher(site *siteLoad, shard uint32) *syntheticPublisher {
	for _, candidate := range append([]*siteLoad{site}, l.allSites...) {
		// The last publishers are the least busy.
		for _, publisher := range slices.Backward(candidate.publishers) {
			if publisher.collection.Shard == shard {
				return publisher
			}
		}
	}
	return site.publishers[0]
}

// probeStep is one timed operation of a probe.
type probeStep struct {
	kind string
	run  func() error
}

func (p *probeSet) repeatSteps(steps ...probeStep) {
	recorders := make([]*traffic.Recorder, len(steps))
	for i, step := range steps {
		recorders[i] = traffic.NewRecorder()
		p.recorders[step.kind] = append(p.recorders[step.kind], recorders[i])
	}
	p.loops.Go(func() {
		for i := 0; p.stopCtx.Err() == nil; i = (i + 1) % len(steps) {
			start := time.Now()
			recorders[i].Record(start, 1, steps[i].run())
			_ = timing.Sleep(p.stopCtx, probeInterval)
		}
	})
}

func (p *probeSet) startChangeProbe(ctx context.Context, publisher *syntheticPublisher, observer *client.Client) {
	p.repeatSteps(probeStep{"change", func() error {
		fileIndex := rand.IntN(len(publisher.versions))
		expected, err := publisher.changeFiles(ctx, fileIndex, 1)
		if err != nil {
			return err
		}
		return pollUntil(ctx, "a change of "+publisher.name, func() (bool, error) {
			actual, err := publisher.lookUpFile(ctx, observer, fileIndex)
			return actual >= expected, err
		})
	}})
}

func (p *probeSet) startGrantProbe(ctx context.Context, project string, owner, reader *siteLoad) error {
	user, collection := owner.client, owner.publishers[0].name
	if _, err := user.CreateProject(ctx, project); err != nil {
		return err
	}
	path := string(traffic.GetFilePath(0))
	if _, err := user.AddFiles(ctx, project, []client.Target{{Name: collection, Path: path}}, client.ItemOptions{SkipScan: true}); err != nil {
		return err
	}
	waitForAccess := func(changeErr error, isGranted bool) error {
		if changeErr != nil {
			return changeErr
		}
		return pollUntil(ctx, "a change of project "+project, func() (bool, error) {
			_, _, err := reader.client.Stat(ctx, client.Target{Name: project, Path: collection + "/" + path})
			if client.GetErrorKind(err) == client.KindNotFound {
				return !isGranted, nil
			}
			return isGranted, err
		})
	}
	address := reader.client.GetUser()
	p.repeatSteps(
		probeStep{"grant", func() error { return waitForAccess(user.AddGrant(ctx, project, client.Grant{User: address}), true) }},
		probeStep{"revocation", func() error { return waitForAccess(user.RevokeGrant(ctx, project, address), false) }},
	)
	return nil
}
