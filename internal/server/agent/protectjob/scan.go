package protectjob

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/indexer"
	"github.com/fedstore/fedstore/internal/server/agent/linktree"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

const (
	// maxFailedPathBytes keeps a pb.StageScanRequest under gRPC's limit of 4 MiB, beside maxScannedPathBytes.
	maxFailedPathBytes  = 2 << 20
	maxScannedPathBytes = 1 << 20
	// maxTotalFailedPathBytes bounds the memory of a scan, at about three million unreadable paths.
	maxTotalFailedPathBytes = 128 << 20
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
	if f.byteCount += len(path) + 4; f.byteCount <= maxTotalFailedPathBytes {
		f.paths = append(f.paths, []byte(path))
	}
}

// splitRequest passes request to visit with the failed paths. If they are too many for one message, it passes copies for
// consecutive ranges of paths. No scan may be running.
func (f *failedPaths) splitRequest(request *pb.StageScanRequest, visit func(*pb.StageScanRequest) error) error {
	slices.SortFunc(f.paths, bytes.Compare)
	f.paths = slices.CompactFunc(f.paths, bytes.Equal)
	for start := 0; ; {
		part := proto.CloneOf(request)
		if start > 0 {
			part.StartPath = f.paths[start]
			// An earlier path can have descendants in this range only if it is a prefix of its start.
			for length := range len(part.StartPath) {
				if _, isFailed := slices.BinarySearchFunc(f.paths, part.StartPath[:length], bytes.Compare); isFailed {
					part.FailedPaths = append(part.FailedPaths, part.StartPath[:length])
				}
			}
		}
		for byteCount := 0; start < len(f.paths) && byteCount < maxFailedPathBytes; start++ {
			part.FailedPaths, byteCount = append(part.FailedPaths, f.paths[start]), byteCount+len(f.paths[start])+4
		}
		if start < len(f.paths) {
			part.EndPath = f.paths[start]
		}
		if err := visit(part); err != nil || start == len(f.paths) {
			return err
		}
	}
}

// scanTarget makes the index current for target and for what its symbolic links need. It passes the
// scanned paths to visit in batches, and nothing changes the index until the last call has returned. A
// nil result of confirmScan proves that no other process did either. compare may be nil. visit may call
// endComparison once the core has read the index, so that the proof need not wait for the staging.
func (j *protectJob) scanTarget(
	ctx context.Context, target *protectTarget, compare previewFunc,
	visit func(_ *pb.StageScanRequest, endComparison func()) error,
) (confirmScan func(context.Context) error, _ error) {
	name := target.Collection.Name
	u := j.service.indexer.GetUpdater(name)
	u.InterruptMonitor()
	_, err := u.RunCommand(ctx, func(current *collections.Epoch, large *indexer.LargeFiles) error {
		collection := j.service.registry.FindCollection(name)
		if err := u.GetRegistrationError(); err != nil {
			return err
		}
		if collection.Unpublished {
			return newUnpublishedError(name)
		}
		j.reporter.discardFindings()
		update := indexer.Update{Epoch: current, Collection: collection, Confirmation: j.confirmation, LargeFiles: large}
		var sendErr error
		isProofSent := false
		sendProof := func() { sendErr, isProofSent = cmp.Or(sendErr, u.SendEmptyBatch(ctx, update)), true }
		err := j.scanInEpoch(ctx, update, target, compare, func(request *pb.StageScanRequest) error {
			isProofSent = false
			return visit(request, sendProof)
		})
		if err != nil {
			return err
		}
		if !isProofSent {
			sendProof()
		}
		confirmScan = func(ctx context.Context) error {
			_, err := current.Session.Flush(ctx)
			if err = cmp.Or(sendErr, err); err != nil && current.HasEnded() {
				return errcode.New(errcode.Unavailable, "%w: %v", errEpochEnded, err)
			}
			return err
		}
		return nil
	})
	return confirmScan, err
}

func (j *protectJob) scanInEpoch(
	ctx context.Context, update indexer.Update, target *protectTarget, compare previewFunc,
	visit func(*pb.StageScanRequest) error,
) error {
	path := string(target.Path)
	u, failed := j.service.indexer.GetUpdater(update.Collection.Name), &failedPaths{}
	reportFailure := func(path string, err error) {
		failed.addPath(path)
		j.reporter.addFailure(path, err)
	}
	update.Job = scan.Job{Counts: &scan.Counts{}, ReportFailure: reportFailure, ReportUnstable: func(path string) {
		reportFailure(path, errWrittenDuringScan)
		if stat, err := j.source.GetStat(update.Collection.Id, path); err == nil && scan.CanCapture(stat) {
			target.changing.addPath(path)
		}
		j.service.indexer.QueueChange(u.Name, path, 0)
	}}
	update.Job.Captures = target.changing.captures
	update.Job.ReportOmission = j.reporter.addOmission
	var candidates *pb.PathList
	visitPaths := func(paths, traversedDirectories []string) error {
		if failed.byteCount > maxTotalFailedPathBytes || failed.byteCount > maxFailedPathBytes && !j.service.isVersionActive(version.V4) {
			return errcode.New(errcode.Other, "the scan could not read at least %d paths, so no snapshot is recorded", len(failed.paths))
		}
		var unstablePaths [][]byte
		for _, path := range update.Job.Captures.ListUnstablePaths() {
			if unstablePaths, candidates = append(unstablePaths, []byte(path)), nil; !j.reporter.hasFailed([]byte(path)) {
				j.reporter.addFailure(path, errSavedUnstable)
			}
		}
		position, err := update.Epoch.Session.Flush(ctx)
		j.reporter.addPosition(position)
		for len(paths)+len(traversedDirectories) > 0 && err == nil {
			request := &pb.StageScanRequest{CollectionId: update.Collection.Id, IndexPosition: position, UnstablePaths: unstablePaths}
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
			err = failed.splitRequest(request, visit)
		}
		return err
	}
	update.Targets = map[string]scan.Scope{}
	for ancestor := range names.WalkAncestors([]byte(path)) {
		update.Targets[string(ancestor)] = 0
	}
	update.Targets[path] = scan.ScopeSubtree
	position, err := update.Epoch.Session.Flush(ctx)
	if err != nil {
		return err
	}
	var preview *scanPreview
	if compare != nil {
		preview = startPreview(ctx, compare, position, update.Job.Counts)
		defer preview.cancel()
		update.ObserveChanges = preview.addChanges
	}
	if _, err := u.UpdateIndex(ctx, update); err != nil {
		return err
	}
	update.LargeFiles = nil // Nothing may repeat the scan once it is being staged.
	incoming, err := target.links.FindIncomingLinks(ctx, update, update.Targets, failed.paths)
	if err != nil {
		return err
	}
	bindPaths := func(paths []string) error {
		// A scan does not count the indexed links beneath a path that it cannot read.
		if err := incoming.BindPaths(ctx, paths); err != nil || update.Job.Counts.LinkCount.Load() == 0 && len(failed.paths) == 0 {
			return err
		}
		return target.links.BindLinkTargets(ctx, update, paths)
	}
	if err := bindPaths([]string{path}); err != nil {
		return err
	}
	if err := target.links.BindFormerTargets(ctx, update); err != nil {
		return err
	}
	if update.ObserveChanges = nil; preview != nil && len(failed.paths) == 0 {
		candidates = preview.getCandidates()
	}
	if err := visitPaths([]string{path}, nil); err != nil {
		return err
	}
	if update.Job.Counts.LinkCount.Load() == 0 {
		if hasLinks, err := linktree.HasArchivedLinks(ctx, u, update.Collection, path); !hasLinks {
			return err
		}
	}
	update.Targets = map[string]scan.Scope{path: scan.ScopeSubtree}
	visitTargets := func(paths, traversedDirectories []string) error {
		if err := bindPaths(paths); err != nil {
			return err
		}
		return visitPaths(paths, traversedDirectories)
	}
	_, err = linktree.ScanLinkTargets(ctx, u, update, nil, visitTargets, j.reporter.addLinkWarning)
	return err
}
