package indexload

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/dev/bench/traffic"
)

// rescanSampleCount random files of a rescan are looked up afterwards.
const rescanSampleCount = 10_000

// Case is one measurement on a prepared Load. The cases failover and large need a simulation.
type Case struct {
	Name string
	// Duration is that of the cases load, failover and each part of peak and large, and of the probes after a rescan.
	Duration time.Duration
	// WarmUp is how long the load runs before the measurement, so that compactions of the initial
	// files have ended. Only its errors count.
	WarmUp time.Duration
	// LargeFileCount is the size of the rescan or of the project.
	LargeFileCount int
}

// underLoad holds the cases that run during the open-loop load. Each adds its figures to result.
var underLoad = map[string]func(l *Load, ctx context.Context, c Case, result *Result) error{
	"load":      (*Load).waitForDuration,
	"failover":  (*Load).destroyBusiestSite,
	"rescan":    (*Load).rescanFiles,
	"project":   (*Load).buildProject,
	"reconnect": (*Load).reconnectAgents,
}

// GetCaseNames returns the valid values of Case.Name.
func GetCaseNames() []string { return append(slices.Sorted(maps.Keys(underLoad)), "large", "peak") }

// RunCase measures c, and then checks that the index holds the last version of every file.
func (l *Load) RunCase(ctx context.Context, c Case) (result Result, err error) {
	if c.Name == "large" {
		return l.measureLargeIndex(ctx, c)
	}
	warmUp := l.runForDuration(ctx, c.WarmUp)
	usage, err := l.beginUsage()
	if err != nil {
		return result, err
	}
	if measure := underLoad[c.Name]; measure == nil {
		result = l.measurePeak(ctx, c)
	} else {
		stop, background := make(chan struct{}), make(chan Result)
		go func() { background <- l.Run(ctx, stop) }()
		var measured Result
		err = measure(l, ctx, c, &measured)
		close(stop)
		result = <-background
		result.AddResult(measured)
	}
	if err = errors.Join(err, usage.addFigures(&result)); err != nil {
		return result, err
	}
	result.AddResult(warmUp)
	result.AddError(l.VerifyChanges(ctx))
	if c.Name == "rescan" && l.federation != nil {
		err = l.measureStorage(ctx, l.namePrefix+"rescan", c.LargeFileCount, c.LargeFileCount+l.countFiles(), &result)
	}
	return result, errors.Join(err, ctx.Err())
}

func (l *Load) runForDuration(ctx context.Context, duration time.Duration) Result {
	if duration <= 0 {
		return Result{}
	}
	stop := make(chan struct{})
	time.AfterFunc(duration, func() { close(stop) })
	return l.Run(ctx, stop)
}

// countFiles returns the number of files that the publishers of the load hold.
func (l *Load) countFiles() int {
	return l.options.AgentCount * len(l.allSites[0].publishers[0].versions)
}

func (l *Load) waitForDuration(ctx context.Context, c Case, _ *Result) error {
	_ = timing.Sleep(ctx, c.Duration)
	return nil
}

// destroyBusiestSite destroys the site with the most leaders after a third of the duration. Its
// users and agents keep sending, through other sites.
func (l *Load) destroyBusiestSite(ctx context.Context, c Case, result *Result) error {
	_ = timing.Sleep(ctx, c.Duration/3)
	health, err := l.federation.GetHealth(ctx, l.allSites[0].name)
	if err != nil {
		return err
	}
	busiest := slices.MaxFunc(l.allSites, func(a, b *siteLoad) int { return health.Leaders[a.name] - health.Leaders[b.name] })
	result.SetFigure("destroyed_leader_count", float64(health.Leaders[busiest.name]))
	if err := l.federation.DestroyTarget(ctx, busiest.name); err != nil {
		return err
	}
	_ = timing.Sleep(ctx, c.Duration*2/3)
	return nil
}

// measurePeak runs lookups and then batches in closed loops.
func (l *Load) measurePeak(ctx context.Context, c Case) Result {
	lookups := traffic.RunClosedLoop(ctx, c.Duration, traffic.PeakLookupCallerCount, 1, func(int) func() error {
		drawFile := l.newFileSource()
		return func() error {
			publisher, fileIndex := drawFile()
			_, err := publisher.lookUpFile(ctx, publisher.owner.client, fileIndex)
			return err
		}
	})
	batchSize := min(traffic.PeakBatchSize, len(l.allSites[0].publishers[0].versions))
	changes := traffic.RunClosedLoop(ctx, c.Duration, traffic.PeakChangeCallerCount, batchSize, func(callerIndex int) func() error {
		publishers := l.allSites[callerIndex%len(l.allSites)].publishers
		publisher := publishers[callerIndex/len(l.allSites)%len(publishers)]
		return func() error {
			_, err := publisher.changeFiles(ctx, rand.IntN(len(publisher.versions)), batchSize)
			return err
		}
	})
	return traffic.NewResult(lookups, changes)
}

// rescanFiles sends c.LargeFileCount files from one publisher, and probes what others notice.
func (l *Load) rescanFiles(ctx context.Context, c Case, result *Result) error {
	large := l.newPublisher(l.allSites[0], "rescan", c.LargeFileCount)
	if err := large.enrollAgent(ctx); err != nil {
		return err
	}
	stopProbes, err := l.startProbes(ctx, large.collection.Shard)
	if err != nil {
		return err
	}
	start := time.Now()
	err = large.publishAllFiles(ctx)
	elapsed := time.Since(start).Seconds()
	// A replica behind a thin link is still catching up.
	_ = timing.Sleep(ctx, c.Duration)
	result.AddResult(stopProbes())
	if err != nil {
		return err
	}
	result.SetFigure("rescan_seconds", elapsed)
	result.SetFigure("rescan_files_per_second", float64(c.LargeFileCount)/elapsed)
	var samples sync.WaitGroup
	recorder := traffic.NewRecorder()
	for range traffic.PeakChangeCallerCount {
		samples.Go(func() {
			for range rescanSampleCount / traffic.PeakChangeCallerCount {
				start := time.Now()
				_, err := large.lookUpFile(ctx, large.owner.client, rand.IntN(c.LargeFileCount))
				recorder.Record(start, 1, err)
			}
		})
	}
	samples.Wait()
	result.AddLatency("uniform_lookup", recorder.Summarize(time.Second))
	return nil
}

// buildProject times each operation on a project of c.LargeFileCount files, and on one of one file.
func (l *Load) buildProject(ctx context.Context, c Case, result *Result) error {
	if len(l.allSites) < 2 {
		return errcode.New(errcode.Invalid, "the case %q needs the profiles of two users", c.Name)
	}
	owner, reader := l.allSites[0], l.allSites[1]
	user := client.NewFromProfile(owner.profile, client.Options{})
	for label, fileCount := range map[string]int{"large": c.LargeFileCount, "small": 1} {
		source, project := l.newPublisher(owner, label, fileCount), l.namePrefix+label+"-project"
		if err := source.enrollAgent(ctx); err != nil {
			return err
		}
		if err := source.publishAllFiles(ctx); err != nil {
			return err
		}
		if _, err := user.CreateProject(ctx, project); err != nil {
			return err
		}
		for _, step := range []struct {
			name string
			run  func() error
		}{
			{"add", func() error {
				_, err := user.AddFiles(ctx, project, []client.Target{{Name: source.name}}, client.ItemOptions{SkipScan: true})
				return err
			}},
			{"grant", func() error { return user.AddGrant(ctx, project, client.Grant{User: reader.client.GetUser()}) }},
			{"list", func() error { return source.verifyListing(ctx, reader.client, project) }},
			{"revoke", func() error { return user.RevokeGrant(ctx, project, reader.client.GetUser()) }},
		} {
			start := time.Now()
			if err := step.run(); err != nil {
				return fmt.Errorf("%s project %s: %w", step.name, project, err)
			}
			result.SetFigure(label+"_project_"+step.name+"_seconds", time.Since(start).Seconds())
		}
	}
	return nil
}

// reconnectAgents drops the connections of all publishers at once, and times until each has
// connected again and committed a change.
func (l *Load) reconnectAgents(ctx context.Context, _ Case, result *Result) error {
	ctx, cancel := context.WithTimeout(ctx, setUpTimeout)
	defer cancel()
	recorder, start := traffic.NewRecorder(), time.Now()
	var agents sync.WaitGroup
	for _, site := range l.allSites {
		for _, publisher := range site.publishers {
			agents.Go(func() {
				err := publisher.reconnectAgent(ctx)
				if err == nil {
					_, err = publisher.changeFiles(ctx, 0, 1)
				}
				recorder.Record(start, 1, err)
			})
		}
	}
	agents.Wait()
	summary := recorder.Summarize(time.Since(start))
	result.AddLatency("reconnect", summary)
	result.SetFigure("reconnect_seconds", summary.MaxMS/1000)
	return nil
}
