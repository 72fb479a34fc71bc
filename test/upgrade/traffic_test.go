package upgrade

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/bench/indexload"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// The load is proportional to the number of CPUs, up to maxCPUCount.
const (
	maxCPUCount      = 32
	lookupRatePerCPU = 50
	changeRatePerCPU = 25
	cpuCountPerJob   = 8
	filesPerAgent    = 500
)

// traffic repeats the main job and runs the index load, and checks every answer.
type traffic struct {
	t          *testing.T
	federation *federation
	// sites have the owners and readers, whose clients alternate between the two executables.
	sites       []string
	executables [2]string
	jobCount    int
	load        *indexload.Load

	// restartMutex is locked during a restart, and read-locked during a retry.
	restartMutex                           sync.RWMutex
	startedCount, commandCount, retryCount atomic.Int64
	// stopLoops is nil while the traffic is stopped.
	stopLoops func()

	mutex        sync.Mutex
	finishedJobs []job
}

// newTraffic returns stopped traffic between sites.
func newTraffic(t *testing.T, f *federation, sites []string, executables [2]string) *traffic {
	var profiles []string
	for _, site := range sites {
		profiles = append(profiles, f.GetUserProfile(site))
	}
	cpuCount := min(runtime.GOMAXPROCS(0), maxCPUCount)
	// The load outlives t.Context(), so that a failed test can wait for its requests.
	load, err := indexload.PrepareProfiles(context.WithoutCancel(t.Context()), profiles, indexload.Options{
		LookupRate: lookupRatePerCPU * cpuCount, ChangeRate: changeRatePerCPU * cpuCount,
		AgentCount: len(sites), FileCount: filesPerAgent * len(sites), RequestTimeout: time.Minute,
	})
	require.NoError(t, err)
	created := &traffic{t: t, federation: f, sites: sites, executables: executables, load: load}
	created.jobCount = max(1, cpuCount/cpuCountPerJob)
	t.Cleanup(func() {
		assert.NoError(t, load.Close())
		created.stopTraffic()
	})
	return created
}

func (r *traffic) startTraffic() {
	stopCtx, cancel := context.WithCancel(r.t.Context())
	var loops sync.WaitGroup
	for range r.jobCount {
		loops.Go(func() {
			for stopCtx.Err() == nil {
				if err := r.runJob(int(r.startedCount.Add(1))); err != nil && r.t.Context().Err() == nil {
					r.t.Errorf("main job: %v", err)
					return
				}
			}
		})
	}
	loops.Go(func() {
		result := r.load.Run(r.t.Context(), stopCtx.Done())
		r.t.Logf("index load: %s; slowest lookup %.0f ms", result, result.LookupMaxMS)
		if r.t.Context().Err() == nil {
			assert.Zero(r.t, result.ErrorCount, result.FirstError)
			assert.Positive(r.t, result.LookupsPerSecond)
			assert.Positive(r.t, result.ChangesPerSecond)
		}
	})
	r.stopLoops = func() {
		cancel()
		loops.Wait()
	}
}

// stopTraffic lets the running jobs and requests finish.
func (r *traffic) stopTraffic() {
	if r.stopLoops != nil {
		r.stopLoops()
		r.stopLoops = nil
		r.t.Logf("so far: %d main jobs, %d commands, %d retries",
			len(r.getFinishedJobs()), r.commandCount.Load(), r.retryCount.Load())
	}
}

func (r *traffic) getFinishedJobs() []job {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.finishedJobs
}

// runJob runs the main job on a new collection, and ends with a revocation.
func (r *traffic) runJob(number int) error {
	// Consecutive numbers give every site both roles, and all four pairs of clients.
	ownerIndex := number % len(r.sites)
	readerIndex := (ownerIndex + 1 + number*5%(len(r.sites)-1)) % len(r.sites)
	collection := fmt.Sprint("job-", number)
	current, err := r.federation.writeJob(collection, r.sites[ownerIndex], r.sites[readerIndex], smallFiles)
	if err != nil {
		return err
	}
	owner := r.newRetryingRunner(r.executables[number%2], current.ownerSite)
	reader := r.newRetryingRunner(r.executables[number/2%2], current.readerSite)
	for _, runStep := range []func() error{
		func() error { return current.shareDirectory(owner) },
		func() error { return current.fetchProject(reader, "origin") },
		func() error { return current.fetchProject(reader, "durable") },
		func() error { return current.revokeGrant(owner) },
		func() error { return current.checkDenied(reader) },
	} {
		if err := runStep(); err != nil {
			return err
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.finishedJobs = append(r.finishedJobs, current)
	return nil
}

// newRetryingRunner repeats a command once, between two restarts, if its exit code says to try again.
func (r *traffic) newRetryingRunner(executable, site string) commandRunner {
	run := r.federation.newRunner(r.t.Context(), executable, site)
	return func(expectedCode int, arguments ...string) (sim.CommandResult, error) {
		r.commandCount.Add(1)
		result, err := run(expectedCode, arguments...)
		if result.ExitCode != exitUnavailable {
			return result, err
		}
		r.retryCount.Add(1)
		r.t.Logf("retry after %v", err)
		r.restartMutex.RLock()
		defer r.restartMutex.RUnlock()
		return run(expectedCode, arguments...)
	}
}

// restartNodes restarts nodes of site on executable, and returns once a job has finished afterwards.
func (r *traffic) restartNodes(executable, site string, roles ...string) {
	func() {
		r.restartMutex.Lock()
		defer r.restartMutex.Unlock()
		r.federation.restartNodes(r.t, executable, site, roles...)
		r.federation.waitUntilHealthy(r.t, site, "agent")
		r.federation.waitUntilRecovered(r.t, site)
	}()
	r.waitForJobs(1)
}

// waitForJobs returns once jobCount further jobs have finished.
func (r *traffic) waitForJobs(jobCount int) {
	expectedCount := len(r.getFinishedJobs()) + jobCount
	simtest.WaitUntil(r.t, func() error {
		if r.t.Failed() {
			r.t.FailNow()
		}
		if actualCount := len(r.getFinishedJobs()); actualCount < expectedCount {
			return fmt.Errorf("%d jobs have finished, expected %d", actualCount, expectedCount)
		}
		return nil
	})
}
