package agent

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

// maxFailedPathBytes keeps a pb.StageScanRequest under gRPC's limit of 4 MiB, beside maxScannedPathBytes.
const (
	maxFailedPathBytes  = 2 << 20
	maxScannedPathBytes = 1 << 20
)

var errEpochEnded = errors.New("the index may have been restored or written by another process")

var errWrittenDuringScan = errcode.New(errcode.Corrupt, "content changed: it was being rewritten during the scan")

// failedPaths collects what one scan could not read. It is safe for concurrent use.
type failedPaths struct {
	mutex     sync.Mutex
	paths     [][]byte
	byteCount int
}

// addPath adds the directory of a path that is too long.
func (f *failedPaths) addPath(path string) {
	for len(path) > names.MaxPathSize {
		path, _ = dataset.SplitPath(path)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.byteCount += len(path) + 4; f.byteCount <= maxFailedPathBytes {
		f.paths = append(f.paths, []byte(path))
	}
}

// scanTarget makes the index current for target and for what its symbolic links need. It passes the
// scanned paths to visit in batches, and nothing changes the index until the last call has returned. A
// nil result of confirmScan proves that no other process did either. compare may be nil.
func (j *protectJob) scanTarget(
	ctx context.Context, target *protectTarget, compare previewFunc, visit func(*pb.StageScanRequest) error,
) (confirmScan func(context.Context) error, _ error) {
	name := target.collection.Name
	u := j.getUpdater(name)
	if monitor := j.getMonitor(name); monitor != nil {
		monitor.interruptRound()
	}
	err := u.runExclusive(ctx, func(current *epoch) error {
		collection := j.findCollection(name)
		if refusal := u.registrationError.Load(); refusal != nil {
			return *refusal
		}
		if collection.Unpublished {
			return newUnpublishedError(name)
		}
		j.reporter.discardFindings()
		update := indexUpdate{epoch: current, collection: collection}
		if err := j.scanInEpoch(ctx, update, target, compare, visit); err != nil {
			return err
		}
		// The core refuses this empty batch after a restore, an unpublish or another process's epoch.
		sendErr := (&batcher{updater: u, epoch: current, collection: collection}).sendBatch(ctx)
		confirmScan = func(ctx context.Context) error {
			_, err := current.session.Flush(ctx)
			if err = cmp.Or(sendErr, err); err != nil && current.hasEnded() {
				return errcode.New(errcode.Unavailable, "%w: %v", errEpochEnded, err)
			}
			return err
		}
		return nil
	})
	return confirmScan, err
}

func (j *protectJob) scanInEpoch(
	ctx context.Context, update indexUpdate, target *protectTarget, compare previewFunc,
	visit func(*pb.StageScanRequest) error,
) error {
	path := string(target.path)
	u, failed := j.getUpdater(update.collection.Name), &failedPaths{}
	reportFailure := func(path string, err error) {
		failed.addPath(path)
		j.reporter.addFailure(path, err)
	}
	update.job = scan.Job{Counts: &scan.Counts{}, ReportFailure: reportFailure, ReportUnstable: func(path string) {
		reportFailure(path, errWrittenDuringScan)
		j.queueChange(u.name, path, 0)
	}}
	update.job.ReportOmission = j.reporter.addOmission
	var candidates *pb.PathList
	visitPaths := func(paths, traversedDirectories []string) error {
		if failed.byteCount > maxFailedPathBytes {
			return errcode.New(errcode.Other, "the scan could not read over %d paths, so no snapshot is recorded", len(failed.paths))
		}
		position, err := update.epoch.session.Flush(ctx)
		j.reporter.addPosition(position)
		for len(paths)+len(traversedDirectories) > 0 && err == nil {
			request := &pb.StageScanRequest{CollectionId: update.collection.Id, FailedPaths: failed.paths, IndexPosition: position}
			request.Candidates, candidates = candidates, nil
			byteCount := 0
			takePaths := func(source *[]string) (taken [][]byte) {
				for ; len(*source) > 0 && byteCount < maxScannedPathBytes; *source = (*source)[1:] {
					taken, byteCount = append(taken, []byte((*source)[0])), byteCount+len((*source)[0])
				}
				return taken
			}
			request.Paths = takePaths(&paths)
			request.TraversedDirectories = takePaths(&traversedDirectories)
			err = visit(request)
		}
		return err
	}
	update.targets = map[string]scan.Scope{}
	for ancestor := range names.WalkAncestors([]byte(path)) {
		update.targets[string(ancestor)] = 0
	}
	update.targets[path] = scan.ScopeSubtree
	position, err := update.epoch.session.Flush(ctx)
	if err != nil {
		return err
	}
	var preview *scanPreview
	if compare != nil {
		preview = startPreview(ctx, compare, position, update.job.Counts)
		defer preview.cancel()
		update.observeChanges = preview.addChanges
	}
	if _, err := u.updateIndex(ctx, update); err != nil {
		return err
	}
	incoming, err := target.links.findIncomingLinks(ctx, update, update.targets)
	if err != nil {
		return err
	}
	bindPaths := func(paths []string) error {
		// A scan does not count the indexed links beneath a path that it cannot read.
		if err := incoming.bindPaths(ctx, paths); err != nil || update.job.Counts.LinkCount.Load() == 0 && len(failed.paths) == 0 {
			return err
		}
		return target.links.bindLinkTargets(ctx, update, paths)
	}
	if err := bindPaths([]string{path}); err != nil {
		return err
	}
	if err := target.links.bindFormerTargets(ctx, update); err != nil {
		return err
	}
	if update.observeChanges = nil; preview != nil && len(failed.paths) == 0 {
		candidates = preview.getCandidates()
	}
	if err := visitPaths([]string{path}, nil); err != nil || update.job.Counts.LinkCount.Load() == 0 {
		return err
	}
	update.targets = map[string]scan.Scope{path: scan.ScopeSubtree}
	visitTargets := func(paths, traversedDirectories []string) error {
		if err := bindPaths(paths); err != nil {
			return err
		}
		return visitPaths(paths, traversedDirectories)
	}
	_, err = u.scanLinkTargets(ctx, update, visitTargets, j.reporter.addLinkWarning)
	return err
}
