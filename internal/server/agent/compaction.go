package agent

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fedstore/fedstore/internal/base/compactiontime"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/server/agent/protect"
)

var errPreempted = errors.New("a command has taken over the compaction")

// compactionLock admits one compaction of a collection at a time, because two would make each other obsolete.
type compactionLock struct {
	token *semaphore.Weighted
	// stopAutomatic is set, under mutex, while the automatic compaction holds token.
	mutex         sync.Mutex
	stopAutomatic context.CancelCauseFunc
}

// acquireForCommand stops an automatic compaction, and waits for that of another command.
func (l *compactionLock) acquireForCommand(ctx context.Context) (release func(), _ error) {
	l.mutex.Lock()
	if l.stopAutomatic != nil {
		l.stopAutomatic(errPreempted)
	}
	isAcquired := l.token.TryAcquire(1)
	l.mutex.Unlock()
	if !isAcquired {
		if err := l.token.Acquire(ctx, 1); err != nil {
			return nil, err
		}
	}
	return func() { l.token.Release(1) }, nil
}

// runAutomatic calls run unless a command holds the lock.
func (l *compactionLock) runAutomatic(ctx context.Context, run func(context.Context) error) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	l.mutex.Lock()
	if !l.token.TryAcquire(1) {
		l.mutex.Unlock()
		return nil
	}
	l.stopAutomatic = stop
	l.mutex.Unlock()
	err := run(ctx)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.stopAutomatic = nil
	l.token.Release(1)
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// failureFilter has the message of each collection whose last automatic compaction failed.
type failureFilter map[uint64]string

// recordResult reports whether err is a failure that differs from the collection's previous result.
func (f failureFilter) recordResult(collectionID uint64, err error) (isNewFailure bool) {
	previous := f[collectionID]
	if err == nil {
		delete(f, collectionID)
		return false
	}
	f[collectionID] = err.Error()
	return f[collectionID] != previous
}

// runCompactions compacts what is due, one collection at a time, until ctx ends.
func (a *agent) runCompactions(ctx context.Context) {
	failures := failureFilter{}
	for timing.Sleep(ctx, compactiontime.GetPollInterval(a.runtime.Trust.GetDirectory())) == nil {
		a.mutex.Lock()
		collections := slices.Collect(maps.Values(a.collections))
		a.mutex.Unlock()
		for _, collection := range slices.DeleteFunc(collections, a.isTransferred) {
			err := a.getUpdater(collection.Name).compactionLock.runAutomatic(ctx, func(ctx context.Context) error {
				return protect.Compact(ctx, protect.Compaction{
					Runtime: a.runtime, Collection: collection, Request: &pb.PlanCompactionRequest{},
					ReportWork: func() {},
				})
			})
			if failures.recordResult(collection.Id, err) {
				a.runtime.Logger.Warn("automatic compaction failed", "collection", collection.Name, "error", err)
			}
		}
	}
}

// newCompaction returns a compaction whose work shows as the progress of every command on its collection.
func (a *agent) newCompaction(collection *pb.Collection, request *pb.PlanCompactionRequest) protect.Compaction {
	u := a.getUpdater(collection.Name)
	return protect.Compaction{
		Runtime: a.runtime, Collection: collection, Request: request, ReportWork: func() { u.workCount.Add(1) },
	}
}

// Compact implements pb.AgentServer.
func (a *agent) Compact(request *pb.CompactRequest, stream pb.Agent_CompactServer) error {
	ctx := stream.Context()
	if err := a.requireOwner(ctx); err != nil {
		return err
	}
	collection := a.getCollection(request.CollectionId)
	if collection == nil {
		return errcode.New(errcode.NotFound, "agent %q does not publish collection %d",
			a.runtime.Principal.GetAddress(), request.CollectionId)
	}
	u := a.getUpdater(collection.Name)
	var mutex sync.Mutex
	var lastWorkCount uint64
	sendProgress := func(progress *pb.CompactProgress) {
		mutex.Lock()
		defer mutex.Unlock()
		if progress.WorkCount = u.workCount.Load(); progress.WorkCount != lastWorkCount || progress.Position != nil {
			lastWorkCount = progress.WorkCount
			_ = stream.Send(progress) // A broken stream cancels ctx.
		}
	}
	defer timing.RepeatInBackground(progressInterval, func() { sendProgress(&pb.CompactProgress{}) })()
	release, err := u.compactionLock.acquireForCommand(ctx)
	if err != nil {
		return err
	}
	defer release()
	for isFirstRun := true; ; isFirstRun = false {
		job, hasSwitched := a.newCompaction(collection, &pb.PlanCompactionRequest{IsRequested: true}), false
		job.ReportSwitch = func(progress *pb.CompactProgress) {
			hasSwitched = true
			sendProgress(progress)
		}
		runErr := protect.Compact(ctx, job)
		// What has been replaced is deleted also if another stripe could not be, and may make room for that.
		err := a.waitUntilReplacedDeleted(ctx, collection)
		if err != nil || errcode.Get(runErr) != errcode.Placement || !isFirstRun && !hasSwitched {
			return cmp.Or(runErr, err)
		}
	}
}

// waitUntilReplacedDeleted returns once no store has a fragment of a replaced stripe of collection.
func (a *agent) waitUntilReplacedDeleted(ctx context.Context, collection *pb.Collection) error {
	deletions := a.newDeletionWaiter(collection)
	for range timing.Repeat(ctx, deletionPollInterval, timing.FixedDelay, timing.Immediately) {
		response, err := deletions.pollDeletions(ctx)
		if err != nil || len(response.SitesWithoutBackup)+len(response.UnconfirmedSites) == 0 {
			return cmp.Or(err, getRetentionError(response))
		}
		if deletions.hasStalled() && len(response.SitesWithoutBackup) == 0 {
			return errcode.New(errcode.Unavailable, "sites %q have not confirmed the deletion of the replaced stripes",
				response.UnconfirmedSites)
		}
	}
	return context.Cause(ctx)
}

func getRetentionError(response *pb.FinishCompactionResponse) error {
	if response.GetRetentionReason() == "" {
		return nil
	}
	return errcode.New(errcode.Unavailable, "%s", response.RetentionReason)
}

// deletionWaiter follows the deletion of the replaced stripes of one collection.
type deletionWaiter struct {
	agent        *agent
	collection   *pb.Collection
	lastProgress time.Time
	// groupCount is that of the last response.
	groupCount uint64
}

func (a *agent) newDeletionWaiter(collection *pb.Collection) *deletionWaiter {
	return &deletionWaiter{agent: a, collection: collection, lastProgress: time.Now()}
}

func (w *deletionWaiter) hasStalled() bool { return time.Since(w.lastProgress) > deletionTimeout }

// pollDeletions has backups taken, and fails once the wait for them has stalled.
func (w *deletionWaiter) pollDeletions(ctx context.Context) (*pb.FinishCompactionResponse, error) {
	response, err := protect.CallCore(ctx, pb.NewCompactionsClient(w.agent.runtime.Core).FinishCompaction,
		&pb.FinishCompactionRequest{CollectionId: w.collection.Id})
	if err != nil {
		return nil, errcode.FromRPC(err)
	}
	// The first count of a repeated request is no progress, or its client would never time out.
	if response.UnconfirmedGroupCount < w.groupCount {
		w.agent.getUpdater(w.collection.Name).workCount.Add(1)
	}
	if response.UnconfirmedGroupCount != w.groupCount {
		w.groupCount, w.lastProgress = response.UnconfirmedGroupCount, time.Now()
	}
	if len(response.SitesWithoutBackup) > 0 && w.hasStalled() {
		return nil, errcode.New(errcode.Unavailable, "the replaced stripes stay until three sites have backed up the "+
			"metadata again, which sites %q have not", response.SitesWithoutBackup)
	}
	return response, nil
}
