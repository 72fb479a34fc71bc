package protectjob

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/once"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/linktree"
	"github.com/fedstore/fedstore/internal/server/agent/protect"
	"github.com/fedstore/fedstore/internal/server/agent/regions"
)

const (
	// A batch has at most maxBatchFileCount files, and ends once their paths have maxBatchPathBytes.
	maxBatchFileCount = 2048
	maxBatchPathBytes = 1 << 20
	// maxCopyCallCount is the number of batches that are pinned or verified at once.
	maxCopyCallCount = 8
)

// markProtectedPaths keeps an unprotect that timed out earlier from releasing paths later. It must precede the
// comparison of paths with their copies, which then sees any release that came first.
func (j *protectJob) markProtectedPaths(ctx context.Context, request *pb.MarkProtectedPathsRequest) error {
	backlog := j.getBacklog()
	_, err := protect.CallBehindBacklog(ctx, backlog, backlog.Durability.MarkProtectedPaths, request)
	return err
}

func (j *protectJob) getBacklog() protect.Backlog {
	return protect.Backlog{Durability: pb.NewDurabilityClient(j.service.runtime.Core), ReportActivity: func() { j.reporter.workCount.Add(1) }}
}

// fileBatch passes files to send in batches.
type fileBatch struct {
	send      func([]*pb.FileVersion) error
	files     []*pb.FileVersion
	pathBytes int
}

func (b *fileBatch) addFile(file *pb.FileVersion) error {
	b.files, b.pathBytes = append(b.files, file), b.pathBytes+len(file.Path)
	if len(b.files) < maxBatchFileCount && b.pathBytes < maxBatchPathBytes {
		return nil
	}
	return b.flushFiles()
}

func (b *fileBatch) flushFiles() error {
	files := b.files
	if len(files) == 0 {
		return nil
	}
	b.files, b.pathBytes = nil, 0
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
	backlog := j.getBacklog()
	response, err := protect.CallBehindBacklog(ctx, backlog, backlog.Durability.ExtendRetention, request)
	j.reporter.addPosition(response.GetPosition())
	return response, err
}

// newPinBatches returns a batch for each pb.PinKind.
func (j *protectJob) newPinBatches(ctx context.Context) []*fileBatch {
	batches := make([]*fileBatch, len(pb.PinKind_name))
	for kind := range batches {
		batches[kind] = &fileBatch{send: func(files []*pb.FileVersion) error {
			_, err := j.extendRetention(ctx, &pb.ExtendRetentionRequest{Files: files, PinsCopies: true, PinKind: pb.PinKind(kind)})
			return err
		}}
	}
	return batches
}

// claimListedFiles marks a project's files within target, and pins those whose copies are due for deletion. A mark
// of target itself would restart each unprotect of other files.
func (j *protectJob) claimListedFiles(ctx context.Context, target *protectTarget) error {
	var paths [][]byte
	byteCount, batchesByKind := 0, j.newPinBatches(ctx)
	releasedByKind := make([][]*pb.FileVersion, len(batchesByKind))
	// saveTarget reports the refusal. No other error prevents the cancellation of a release.
	isRegionRefused := once.NewValue(func() bool {
		return errcode.Get(j.service.regions.NewPolicy(j.request, &target.Target).CheckRequestedRegion(ctx)) == errcode.Placement
	})
	// The mark precedes the pins, because it refuses a repetition that would undo a later release.
	claimPaths := func() error {
		request := &pb.MarkProtectedPathsRequest{CollectionId: target.Collection.Id, Paths: paths, IsForProject: true}
		if err := j.markProtectedPaths(ctx, request); err != nil {
			return err
		}
		for kind, files := range releasedByKind {
			for _, file := range files {
				if err := batchesByKind[kind].addFile(file); err != nil {
					return err
				}
			}
		}
		clear(releasedByKind)
		paths, byteCount = nil, 0
		return flushBatches(batchesByKind)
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

// saveListedFiles runs the stages plan and upload for the versions that a project pins within target.
func (j *protectJob) saveListedFiles(ctx context.Context, target *protectTarget, policy *regions.Policy) error {
	listing, endListing := j.service.getLocks(target.Collection.Name).projectUploads.beginListing()
	defer endListing()
	uploads, planContext := j.startUploads(ctx, target, policy, protect.Job{
		Source: j.source, Purpose: pb.SessionPurpose_SESSION_PURPOSE_PROJECT,
		IsOvertaken: listing.isSuperseded, BeginLinks: listing.beginPinCall,
	})
	// The uploads that have been planned finish even if a pin fails.
	err := j.planListedFiles(planContext, target, policy, listing, uploads)
	uploads.endPlan(nil)
	return uploads.waitForUploads(err)
}

// planListedFiles pins the listed versions that have a copy, and passes the others to uploads.
func (j *protectJob) planListedFiles(
	ctx context.Context, target *protectTarget, policy *regions.Policy, listing *uploadListing, uploads *uploadStage,
) error {
	pins, ctx := errgroup.WithContext(ctx)
	pins.SetLimit(maxCopyCallCount)
	batchesByKind := j.newPinBatches(ctx)
	listing.redirectOvertakenPins(batchesByKind)
	pinBatches := make([]*fileBatch, len(batchesByKind))
	for kind, batch := range batchesByKind {
		pinBatches[kind] = &fileBatch{send: func(files []*pb.FileVersion) error {
			pins.Go(func() error { return batch.send(files) })
			return ctx.Err()
		}}
	}
	unsaved, unverified := &fileBatch{send: uploads.addFiles}, &fileBatch{send: target.unverified.addFiles}
	var offlineErr error
	planEntry := func(entry *pb.Entry) error {
		j.reporter.workCount.Add(1)
		if entry.IsCopyOffline && offlineErr == nil {
			offlineErr = newOfflineError(entry.Path)
		}
		if !entry.Superseded {
			listing.addCurrentVersion(entry.File)
			if err := listing.waitForEarlierPins(ctx, entry.File); err != nil {
				return err
			}
		}
		// The origin cannot supply a superseded version, so its copy is pinned even if it is released.
		usesCopy := entry.Durable || entry.PinKind != pb.PinKind_PIN_KIND_CURRENT
		if policy.LinkErr != nil && !usesCopy && !regions.HasCopy(entry) {
			return nil
		}
		if isSaved := entry.Durable && !entry.IsUnverified && entry.RetainUntilNs >= j.request.RetainUntilNs; !isSaved {
			if err := unverified.addFile(entry.File); err != nil {
				return err
			}
		}
		if !usesCopy {
			if entry.IsUnstable { // Saving the copy again keeps its mark.
				j.reporter.addFailure(string(entry.File.Path), errKeptUnstable)
			}
			listing.addPath(entry.File.Path)
			return unsaved.addFile(entry.File)
		}
		j.reporter.addExistingCopy(entry)
		if !entry.IsPinned || !entry.Durable || listing.hasEarlierUpload(entry.File.Path) {
			return pinBatches[entry.PinKind].addFile(entry.File)
		}
		return nil
	}
	var err error
	for entry, listErr := range linktree.ListItems(ctx, j.service.registry, j.newListRequest(target), target.Linked) {
		// A project still names a collection after all its items have been removed.
		if errcode.Get(listErr) == errcode.NotFound && (len(j.request.Path) == 0 || j.attempt.IsForWholeProject) && len(target.Path) > 0 {
			break
		}
		if err = listErr; err == nil {
			err = planEntry(entry)
		}
		if err != nil {
			break
		}
	}
	if err = cmp.Or(err, unsaved.flushFiles()); err == nil {
		uploads.endFirstPart()
		err = flushBatches(append(pinBatches, unverified))
	}
	return cmp.Or(pins.Wait(), err, offlineErr)
}
