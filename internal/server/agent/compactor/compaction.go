// Package compactor runs one compaction of each collection at a time, and waits for the deletion of what it replaces.
package compactor

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fedstore/fedstore/internal/base/compactiontime"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
	"github.com/fedstore/fedstore/internal/server/agent/protect"
)

var errPreempted = errors.New("a command has taken over the compaction")

const (
	// deletionTimeout bounds one attempt's wait for the stores, which learn of deletions every 2 s. The
	// client repeats the request until its own timeout.
	deletionTimeout      = 4 * time.Second
	DeletionPollInterval = 200 * time.Millisecond
)

// Service runs the compactions of the agent's collections.
type Service struct {
	registry *collections.Registry
	// locks has a *compactionLock by collection name.
	locks sync.Map
}

// NewService returns a service for the collections of registry.
func NewService(registry *collections.Registry) *Service {
	return &Service{registry: registry}
}

func (c *Service) getLock(name string) *compactionLock {
	lock, _ := c.locks.LoadOrStore(name, &compactionLock{token: semaphore.NewWeighted(1)})
	return lock.(*compactionLock)
}

// AcquireCompaction keeps all other compactions of the collection with name from running until release is called.
func (c *Service) AcquireCompaction(ctx context.Context, name string) (release func(), _ error) {
	return c.getLock(name).acquireForCommand(ctx)
}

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

// RunCompactions compacts what is due, one collection at a time, until ctx ends.
func (c *Service) RunCompactions(ctx context.Context) {
	failures := failureFilter{}
	for timing.Sleep(ctx, compactiontime.GetPollInterval(c.registry.Runtime.Trust.GetRegistry())) == nil {
		for _, collection := range slices.DeleteFunc(c.registry.ListCollections(), c.registry.IsTransferred) {
			err := c.getLock(collection.Name).runAutomatic(ctx, func(ctx context.Context) error {
				return protect.Compact(ctx, protect.Compaction{
					Runtime: c.registry.Runtime, Collection: collection, Request: &pb.PlanCompactionRequest{},
					ReportWork: func() {},
				})
			})
			if failures.recordResult(collection.Id, err) {
				c.registry.Runtime.Logger.Warn("automatic compaction failed", "collection", collection.Name, "error", err)
			}
		}
	}
}

// NewCompaction returns a compaction whose work shows as the progress of every command on its collection.
func (c *Service) NewCompaction(collection *pb.Collection, request *pb.PlanCompactionRequest) protect.Compaction {
	state := c.registry.GetState(collection.Name)
	return protect.Compaction{
		Runtime: c.registry.Runtime, Collection: collection, Request: request, ReportWork: func() { state.WorkCount.Add(1) },
	}
}

// waitUntilReplacedDeleted returns once no store has a fragment of a replaced stripe of collection.
func (c *Service) waitUntilReplacedDeleted(ctx context.Context, collection *pb.Collection) error {
	deletions := c.NewDeletionWaiter(collection)
	for range timing.Repeat(ctx, DeletionPollInterval, timing.FixedDelay, timing.Immediately) {
		response, err := deletions.PollDeletions(ctx)
		if err != nil || len(response.SitesWithoutBackup)+len(response.UnconfirmedSites) == 0 {
			return cmp.Or(err, GetRetentionError(response))
		}
		if deletions.HasStalled() && len(response.SitesWithoutBackup) == 0 {
			return errcode.New(errcode.Unavailable, "sites %q have not confirmed the deletion of the replaced stripes",
				response.UnconfirmedSites)
		}
	}
	return context.Cause(ctx)
}

func GetRetentionError(response *pb.FinishCompactionResponse) error {
	if response.GetRetentionReason() == "" {
		return nil
	}
	return errcode.New(errcode.Unavailable, "%s", response.RetentionReason)
}

// DeletionWaiter follows the deletion of the replaced stripes of one collection.
type DeletionWaiter struct {
	registry     *collections.Registry
	collection   *pb.Collection
	LastProgress time.Time
	// groupCount is that of the last response.
	groupCount uint64
}

func (c *Service) NewDeletionWaiter(collection *pb.Collection) *DeletionWaiter {
	return &DeletionWaiter{registry: c.registry, collection: collection, LastProgress: time.Now()}
}

func (w *DeletionWaiter) HasStalled() bool { return time.Since(w.LastProgress) > deletionTimeout }

// PollDeletions has backups taken, and fails once the wait for them has stalled.
func (w *DeletionWaiter) PollDeletions(ctx context.Context) (*pb.FinishCompactionResponse, error) {
	response, err := protect.CallCore(ctx, pb.NewCompactionsClient(w.registry.Runtime.Core).FinishCompaction,
		&pb.FinishCompactionRequest{CollectionId: w.collection.Id})
	if err != nil {
		return nil, errcode.FromRPC(err)
	}
	// The first count of a repeated request is no progress, or its client would never time out.
	if response.UnconfirmedGroupCount < w.groupCount {
		w.registry.GetState(w.collection.Name).WorkCount.Add(1)
	}
	if response.UnconfirmedGroupCount != w.groupCount {
		w.groupCount, w.LastProgress = response.UnconfirmedGroupCount, time.Now()
	}
	if len(response.SitesWithoutBackup) > 0 && w.HasStalled() {
		return nil, errcode.New(errcode.Unavailable, "the replaced stripes stay until three sites have backed up the "+
			"metadata again, which sites %q have not", response.SitesWithoutBackup)
	}
	return response, nil
}

// CompactCollection compacts collection for a command, and returns once the replaced stripes are deleted.
func (c *Service) CompactCollection(ctx context.Context, collection *pb.Collection, sendProgress func(*pb.CompactProgress)) error {
	release, err := c.AcquireCompaction(ctx, collection.Name)
	if err != nil {
		return err
	}
	defer release()
	for isFirstRun := true; ; isFirstRun = false {
		job, hasSwitched := c.NewCompaction(collection, &pb.PlanCompactionRequest{IsRequested: true}), false
		job.ReportSwitch = func(progress *pb.CompactProgress) {
			hasSwitched = true
			sendProgress(progress)
		}
		runErr := protect.Compact(ctx, job)
		// What has been replaced is deleted also if another stripe could not be, and may make room for that.
		err := c.waitUntilReplacedDeleted(ctx, collection)
		if err != nil || errcode.Get(runErr) != errcode.Placement || !isFirstRun && !hasSwitched {
			return cmp.Or(runErr, err)
		}
	}
}
