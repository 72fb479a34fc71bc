// Package jobrunner runs the detached and scheduled protects of an agent. It stores nothing: the log has each job, and
// decides when it is due and whether it has ended.
package jobrunner

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
	"github.com/fedstore/fedstore/internal/server/agent/protectjob"
	"github.com/fedstore/fedstore/internal/server/node"
)

const (
	// listInterval bounds the delay of a job whose creator could not wake the agent. A listing is a local read of a core.
	listInterval = 30 * time.Second
	// listRetryDelay follows a listing that has failed.
	listRetryDelay = 2 * time.Second
	listTimeout    = 20 * time.Second
)

// Runner is safe for concurrent use.
type Runner struct {
	runtime  *node.Runtime
	registry *collections.Registry
	protects *protectjob.Service
	core     pb.JobsClient
	// wakeUps holds a token when the jobs must be listed again.
	wakeUps chan struct{}

	mutex sync.Mutex
	// minLogIndex is the index of the durability group that the next listing must include.
	minLogIndex uint64
	// listedJobs has the last known status of each part of a job.
	listedJobs map[partKey]listedJob
	// stops has the parts of jobs that have a goroutine.
	stops map[partKey]context.CancelFunc
	// jobLocks has, by job ID, the lock that lets one of its parts run at a time.
	jobLocks map[uint64]*jobLock
}

// partKey names the part of a job that lies in one collection.
type partKey struct{ jobID, collectionID uint64 }

func getPartKey(job *pb.Job) partKey { return partKey{job.Id, job.Options.CollectionId} }

func comparePartKeys(a, b partKey) int {
	return cmp.Or(cmp.Compare(a.collectionID, b.collectionID), cmp.Compare(a.jobID, b.jobID))
}

type listedJob struct {
	status   *pb.JobStatus
	listTime time.Time
}

func (l listedJob) isActive() bool { return l.status.GetDueNs() != 0 }

type jobLock struct {
	*semaphore.Weighted
	// partCount is the number of parts that have a goroutine.
	partCount int
}

// NewRunner returns a Runner whose RunJobs the caller must start.
func NewRunner(registry *collections.Registry, protects *protectjob.Service) *Runner {
	return &Runner{
		runtime: registry.Runtime, registry: registry, protects: protects, core: pb.NewJobsClient(registry.Runtime.Core),
		wakeUps: make(chan struct{}, 1), stops: map[partKey]context.CancelFunc{}, jobLocks: map[uint64]*jobLock{},
		listedJobs: map[partKey]listedJob{},
	}
}

// WakeUp requests a listing that includes logIndex.
func (r *Runner) WakeUp(logIndex uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.minLogIndex = max(r.minLogIndex, logIndex)
	select {
	case r.wakeUps <- struct{}{}:
	default:
	}
}

// RunJobs runs each active job of the agent when it is due, until ctx ends.
func (r *Runner) RunJobs(ctx context.Context) {
	for {
		delay, err := r.startDueJobs(ctx)
		if err != nil {
			delay = listRetryDelay
			if errcode.Get(err) != errcode.Unavailable {
				delay = listInterval // The owner is disabled, or the site is suspended.
			}
		}
		select {
		case <-r.wakeUps:
		case <-time.After(delay):
		case <-ctx.Done():
			return
		}
	}
}

// startDueJobs also stops the runs of jobs that have ended. It returns the time until the next listing. If the listing fails,
// it starts the jobs that are due by the last one, so that they notice an outage.
func (r *Runner) startDueJobs(ctx context.Context) (time.Duration, error) {
	r.mutex.Lock()
	minLogIndex := max(r.minLogIndex, 1)
	r.mutex.Unlock()
	statuses, err := r.listJobs(ctx, minLogIndex)
	r.mutex.Lock()
	hasMissingJobs := len(r.findMissingJobs(statuses)) > 0
	r.mutex.Unlock()
	if err == nil && hasMissingJobs {
		statuses, err = r.listJobs(ctx, 0) // The replica may have been stale.
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		r.announceFences(statuses)
		clear(r.listedJobs)
		for _, status := range statuses {
			r.listedJobs[getPartKey(status.Job)] = listedJob{status, time.Now()}
		}
	} else if errcode.Get(err) != errcode.Unavailable {
		return 0, err
	}
	delay := listInterval
	for _, key := range slices.SortedFunc(maps.Keys(r.listedJobs), comparePartKeys) {
		listed := r.listedJobs[key]
		job, dueDelay := listed.status.Job, time.Duration(listed.status.DueNs-listed.status.NowNs)-time.Since(listed.listTime)
		switch stop := r.stops[key]; {
		case stop != nil && !listed.isActive() && job.End != pb.JobEnd_JOB_END_FINISHED:
			stop()
		case stop != nil || job.End != pb.JobEnd_JOB_END_NONE || err != nil && !listed.isActive():
		case dueDelay > 0:
			delay = min(delay, dueDelay)
		default: // The first call for a fenced job logs its end.
			r.startJob(ctx, job)
		}
	}
	return delay, err
}

// startJob requires r.mutex.
func (r *Runner) startJob(ctx context.Context, job *pb.Job) {
	ctx, stop := context.WithCancel(ctx)
	lock := cmp.Or(r.jobLocks[job.Id], &jobLock{Weighted: semaphore.NewWeighted(1)})
	r.stops[getPartKey(job)], r.jobLocks[job.Id] = stop, lock
	lock.partCount++
	r.registry.StartBackground(func(context.Context) {
		defer stop()
		status, err := r.runJob(ctx, job, lock)
		if err != nil && ctx.Err() == nil {
			r.runtime.Logger.Warn("a job cannot run", "job_id", job.Id, "error", err)
			_ = timing.Sleep(ctx, getRefusalDelay(err)) // The job keeps its entry meanwhile.
		}
		r.mutex.Lock()
		delete(r.stops, getPartKey(job))
		// Only a listing records a fence, because it announces that.
		if status != nil && status.State != pb.JobState_JOB_STATE_FENCED && r.listedJobs[getPartKey(job)].isActive() {
			r.listedJobs[getPartKey(job)] = listedJob{status, time.Now()}
		}
		if lock.partCount--; lock.partCount == 0 {
			delete(r.jobLocks, job.Id)
		}
		r.mutex.Unlock()
		r.WakeUp(status.GetLogIndex())
	})
}

// getRefusalDelay is short for a job that is not due by the log's time, or that has ended.
func getRefusalDelay(err error) time.Duration {
	if errcode.Get(err) == errcode.Conflict {
		return listRetryDelay
	}
	return listInterval
}

// listJobs is linearizable if minLogIndex is 0.
func (r *Runner) listJobs(ctx context.Context, minLogIndex uint64) (statuses []*pb.JobStatus, _ error) {
	if version.Decode(r.runtime.Trust.GetRegistry().GetFederationVersion()) < version.V4 {
		return nil, nil
	}
	if !r.registry.HasOwner() {
		return nil, errcode.New(errcode.Unavailable, "the agent does not know its collections yet")
	}
	request := &pb.ListJobsRequest{MinLogIndex: minLogIndex}
	for _, collection := range r.registry.ListCollections() {
		if !r.registry.IsTransferred(collection) {
			request.JobCollectionIds = append(request.JobCollectionIds, collection.Id)
		}
	}
	if len(request.JobCollectionIds) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	stream, err := r.core.ListJobs(ctx, request)
	for err == nil {
		var status *pb.JobStatus
		if status, err = stream.Recv(); err == nil {
			statuses = append(statuses, status)
		}
	}
	if errors.Is(err, io.EOF) {
		return statuses, nil
	}
	r.mutex.Lock()
	r.minLogIndex = 0 // It may be an index that a restore has lost.
	r.mutex.Unlock()
	return nil, err
}
