package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

var errEpochEnded = errors.New("the index may have been restored or written by another process")

// completeIndex makes the index of a collection hold all that the agent has published, provided that
// the epoch that it returns is still the core's, which confirmEpoch tests. It scans only if the index has
// differed from the cache since the last full scan. incompleteErr names a file that the scan left out.
func (a *agent) completeIndex(
	ctx context.Context, name string, reportProgress func(),
) (current *epoch, incompleteErr, err error) {
	if current, err = a.getEpoch(ctx); err != nil {
		return nil, nil, err
	}
	u := a.getUpdater(name)
	if refusal := u.registrationError.Load(); refusal != nil {
		return nil, nil, *refusal
	}
	if collection := a.findCollection(name); collection.Unpublished || a.isIndexComplete(collection) {
		return current, nil, nil
	}
	lastWorkCount := u.workCount.Load()
	defer timing.RepeatInBackground(progressInterval, func() {
		if workCount := u.workCount.Load(); workCount != lastWorkCount {
			lastWorkCount = workCount
			reportProgress()
		}
	})()
	if monitor := a.getMonitor(name); monitor != nil {
		monitor.interruptRound()
	}
	var mutex sync.Mutex
	reportFailure := func(path string, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		incompleteErr = cmp.Or(incompleteErr,
			fmt.Errorf("the index of %q may lack %q; run 'fedstore publish' again: %w", name, path, err))
	}
	err = u.runExclusive(ctx, func(attempt *epoch) error {
		current, incompleteErr = attempt, nil
		collection := a.findCollection(name)
		if collection.Unpublished || a.isIndexComplete(collection) {
			return nil
		}
		job := scan.Job{Counts: &scan.Counts{}, ReportFailure: reportFailure, ReportUnstable: func(path string) {
			reportFailure(path, errUnstable)
			a.queueChange(name, path, 0)
		}}
		_, err := u.updateIndex(ctx, indexUpdate{epoch: current, collection: collection, targets: scan.WholeTree, job: job})
		if err == nil && incompleteErr == nil {
			a.markScanned(collection)
		}
		return err
	})
	return current, incompleteErr, err
}

// isIndexComplete is false if the cache cannot be read.
func (a *agent) isIndexComplete(collection *pb.Collection) bool {
	database, err := a.cache.Acquire()
	if err != nil {
		return false
	}
	defer database.Release()
	cache := database.GetCollection(collection.Id)
	isReconciled, err := cache.IsReconciled(collection.Incarnation)
	if err != nil || !isReconciled {
		return false
	}
	needsScan, err := cache.NeedsScan()
	return err == nil && !needsScan
}

// markScanned records a full scan, within runExclusive. An error only causes another scan.
func (a *agent) markScanned(collection *pb.Collection) {
	if database, err := a.cache.Acquire(); err == nil {
		defer database.Release()
		_ = database.GetCollection(collection.Id).SetNeedsScan(false)
	}
}

// confirmEpoch commits an empty batch. It returns errEpochEnded if the core refuses it, as after a restore.
func (a *agent) confirmEpoch(ctx context.Context, current *epoch, collection *pb.Collection) error {
	if collection.Unpublished {
		return nil
	}
	batches := &batcher{updater: a.getUpdater(collection.Name), session: current.session, collectionID: collection.Id}
	err := batches.sendBatch(ctx)
	if err == nil {
		_, err = current.session.Flush(ctx)
	}
	if err != nil && current.hasEnded() {
		return errcode.New(errcode.Unavailable, "%w: %v", errEpochEnded, err)
	}
	return err
}
