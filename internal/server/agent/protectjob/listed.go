package protectjob

import (
	"cmp"
	"context"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/once"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/linktree"
	"github.com/fedstore/fedstore/internal/server/agent/protect"
	"github.com/fedstore/fedstore/internal/server/agent/regions"
)

// retentionBatchSize keeps a request with the longest paths near 2 MiB.
const retentionBatchSize = 512

// markProtectedPaths keeps an unprotect that timed out earlier from releasing paths later. It must precede the
// comparison of paths with their copies, which then sees any release that came first.
func (j *protectJob) markProtectedPaths(ctx context.Context, collectionID uint64, paths ...[]byte) error {
	request := &pb.MarkProtectedPathsRequest{
		CollectionId: collectionID, Paths: paths, IsForProject: j.service.registry.FindCollection(j.request.Name).GetId() != collectionID,
	}
	_, err := protect.CallCore(ctx, pb.NewDurabilityClient(j.service.runtime.Core).MarkProtectedPaths, request)
	return err
}

// fileBatch passes files to send in batches of at most retentionBatchSize.
type fileBatch struct {
	send  func([]*pb.FileVersion) error
	files []*pb.FileVersion
}

func (b *fileBatch) addFile(file *pb.FileVersion) error {
	b.files = append(b.files, file)
	if len(b.files) < retentionBatchSize {
		return nil
	}
	return b.flushFiles()
}

func (b *fileBatch) flushFiles() error {
	files := b.files
	if len(files) == 0 {
		return nil
	}
	b.files = nil
	return b.send(files)
}

func flushBatches(batches []*fileBatch) error {
	for _, batch := range batches {
		if err := batch.flushFiles(); err != nil {
			return err
		}
	}
	return nil
}

func (j *protectJob) extendRetention(
	ctx context.Context, request *pb.ExtendRetentionRequest,
) (*pb.ExtendRetentionResponse, error) {
	response, err := protect.CallCore(ctx, pb.NewDurabilityClient(j.service.runtime.Core).ExtendRetention, request)
	j.reporter.addPosition(response.GetPosition())
	return response, err
}

// newRetentionBatches returns a batch for each pb.PinKind.
func (j *protectJob) newRetentionBatches(ctx context.Context, retainUntilNanos int64, pinsCopies bool) []*fileBatch {
	batches := make([]*fileBatch, len(pb.PinKind_name))
	for kind := range batches {
		batches[kind] = &fileBatch{send: func(files []*pb.FileVersion) error {
			_, err := j.extendRetention(ctx, &pb.ExtendRetentionRequest{
				Files: files, RetainUntilNs: retainUntilNanos, PinsCopies: pinsCopies, PinKind: pb.PinKind(kind),
			})
			return err
		}}
	}
	return batches
}

// claimListedFiles marks a project's files within target, and pins those whose copies are due for deletion. A mark
// of target itself would restart each unprotect of other files.
func (j *protectJob) claimListedFiles(ctx context.Context, target *protectTarget) error {
	var paths [][]byte
	byteCount, batchesByKind := 0, j.newRetentionBatches(ctx, 0, true)
	releasedByKind := make([][]*pb.FileVersion, len(batchesByKind))
	// saveTarget reports the refusal. No other error prevents the cancellation of a release.
	isRegionRefused := once.NewValue(func() bool {
		return errcode.Get(j.service.regions.NewPolicy(j.request, &target.Target).CheckRequestedRegion(ctx)) == errcode.Placement
	})
	// The mark precedes the pins, because it refuses a repetition that would undo a later release.
	claimPaths := func() error {
		if err := j.markProtectedPaths(ctx, target.Collection.Id, paths...); err != nil {
			return err
		}
		for kind, files := range releasedByKind {
			for batch := range slices.Chunk(files, retentionBatchSize) {
				if err := batchesByKind[kind].send(batch); err != nil {
					return err
				}
			}
		}
		clear(releasedByKind)
		paths, byteCount = nil, 0
		return nil
	}
	for entry, err := range linktree.ListItems(ctx, j.service.registry, j.newListRequest(target), target.Linked) {
		if errcode.Get(err) == errcode.NotFound {
			break // The next listing decides whether that is an error.
		} else if err != nil {
			return err
		}
		j.reporter.workCount.Add(1)
		if entry.DeleteAfterNs != 0 && regions.HasCopy(entry) && !isRegionRefused() {
			kind := entry.PinKind
			if !entry.Durable {
				kind = pb.PinKind_PIN_KIND_DEGRADED
			}
			releasedByKind[kind] = append(releasedByKind[kind], entry.File)
		}
		_, path := names.SplitProjectPath(entry.Path)
		// A directory's mark would cover its files outside the project. That of a descendant covers the directory.
		if last := len(paths) - 1; last >= 0 && names.IsWithin(path, paths[last]) {
			paths = paths[:last]
		}
		paths, byteCount = append(paths, path), byteCount+len(entry.Path)
		if byteCount >= maxScannedPathBytes {
			if err := claimPaths(); err != nil {
				return err
			}
		}
	}
	return claimPaths()
}

func (j *protectJob) newListRequest(target *protectTarget) *pb.ListRequest {
	return &pb.ListRequest{Name: j.request.Name, Path: target.Path, IsForProtect: true}
}

// saveListedFiles saves the versions that the requested name lists within target, and changes no snapshot.
func (j *protectJob) saveListedFiles(
	ctx context.Context, target *protectTarget, policy *regions.Policy, purpose pb.SessionPurpose,
) error {
	pinsCopies, retainUntilNanos := purpose == pb.SessionPurpose_SESSION_PURPOSE_PROJECT, j.getImmediateRetention(target)
	batchesByKind := j.newRetentionBatches(ctx, retainUntilNanos, pinsCopies)
	unverified := &fileBatch{send: target.unverified.addFiles}
	listing, endListing := j.service.getLocks(target.Collection.Name).projectUploads.beginListing()
	defer endListing()
	target.isOvertaken, target.beginLinks = listing.isOvertaken, listing.beginPinCall
	listing.redirectOvertakenPins(batchesByKind)
	var offlineErr error
	listUnsavedFiles := func(yield func(*pb.FileVersion, error) bool) {
		for entry, err := range linktree.ListItems(ctx, j.service.registry, j.newListRequest(target), target.Linked) {
			// A project still names a collection after all its items have been removed.
			if errcode.Get(err) == errcode.NotFound && len(j.request.Path) == 0 && len(target.Path) > 0 {
				return
			}
			j.reporter.workCount.Add(1)
			if entry.GetIsCopyOffline() && offlineErr == nil {
				offlineErr = newOfflineError(entry.Path)
			}
			if err == nil && pinsCopies && !entry.Superseded {
				listing.addCurrentVersion(entry.File)
				err = listing.waitForEarlierPins(ctx, entry.File)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			// The origin cannot supply a superseded version, so its copy is pinned even if it is released.
			usesCopy := entry.Durable || pinsCopies && entry.PinKind != pb.PinKind_PIN_KIND_CURRENT
			needsPin := pinsCopies && (!entry.IsPinned || !entry.Durable || listing.hasEarlierUpload(entry.File.Path))
			if policy.LinkErr != nil && !usesCopy && !regions.HasCopy(entry) {
				continue
			}
			if usesCopy && (needsPin || entry.RetainUntilNs < retainUntilNanos) {
				err = batchesByKind[entry.PinKind].addFile(entry.File)
			}
			isSaved := entry.Durable && !entry.IsUnverified && entry.RetainUntilNs >= j.request.RetainUntilNs
			if err == nil && !isSaved && target.unverified != nil {
				err = unverified.addFile(entry.File)
			}
			if usesCopy {
				j.reporter.addExistingCopy(entry)
			} else if pinsCopies {
				listing.addPath(entry.File.Path)
			}
			if (err != nil || !usesCopy) && (!yield(entry.File, err) || err != nil) {
				return
			}
		}
		if err := flushBatches(append(batchesByKind, unverified)); err != nil {
			yield(nil, err)
		}
	}
	err := j.saveFiles(ctx, target, policy, purpose, listUnsavedFiles)
	return cmp.Or(err, offlineErr)
}
