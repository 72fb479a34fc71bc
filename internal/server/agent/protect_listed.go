package agent

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/protect"
)

// retentionBatchSize keeps a request with the longest paths near 2 MiB.
const retentionBatchSize = 512

// saveWithoutSnapshot is the protect of a collection under federation version 1.
func (j *protectJob) saveWithoutSnapshot(ctx context.Context, target *protectTarget, regions *regionPolicy) (err error) {
	for range maxUpdateAttemptCount {
		paths := [][]byte{target.path}
		var confirmScan func(context.Context) error
		confirmScan, err = j.scanTarget(ctx, target, nil, func(scanned *pb.StageScanRequest) error {
			if len(scanned.Paths) > 0 && !bytes.Equal(scanned.Paths[0], target.path) {
				paths = append(paths, scanned.Paths...)
			}
			return nil
		})
		for _, path := range paths {
			if err == nil {
				part := &protectTarget{collection: target.collection, path: path}
				err = j.saveListedFiles(ctx, part, regions, pb.SessionPurpose_SESSION_PURPOSE_BASE)
			}
		}
		if err == nil {
			err = confirmScan(ctx)
		}
		if !errors.Is(err, errEpochEnded) {
			break
		}
		j.reporter.discardFindings()
	}
	return err
}

// markProtectedPaths keeps an unprotect that timed out earlier from releasing paths later. It must precede the
// comparison of paths with their copies, which then sees any release that came first.
func (j *protectJob) markProtectedPaths(ctx context.Context, collectionID uint64, paths ...[]byte) error {
	request := &pb.MarkProtectedPathsRequest{CollectionId: collectionID, Paths: paths}
	_, err := protect.CallCore(ctx, pb.NewDurabilityClient(j.runtime.Core).MarkProtectedPaths, request)
	if errcode.IsUnimplemented(err) {
		return nil // The core's release predates federation version 3, and so marks.
	}
	return err
}

// markListedFiles marks a project's files rather than target, which would restart each unprotect of other files.
func (j *protectJob) markListedFiles(ctx context.Context, target *protectTarget) error {
	var paths [][]byte
	byteCount := 0
	for entry, err := range j.listEntries(ctx, j.newListRequest(target)) {
		if errcode.Get(err) == errcode.NotFound {
			break // The next listing decides whether that is an error.
		} else if err != nil {
			return err
		}
		j.reporter.workCount.Add(1)
		_, path := names.SplitProjectPath(entry.Path)
		paths, byteCount = append(paths, path), byteCount+len(entry.Path)
		if byteCount >= maxScannedPathBytes {
			if err := j.markProtectedPaths(ctx, target.collection.Id, paths...); err != nil {
				return err
			}
			paths, byteCount = nil, 0
		}
	}
	return j.markProtectedPaths(ctx, target.collection.Id, paths...)
}

func (j *protectJob) newListRequest(target *protectTarget) *pb.ListRequest {
	return &pb.ListRequest{Name: j.request.Name, Path: target.path, IsForProtect: true}
}

// hasCopy reports whether entry has a durable copy, or a released one that a protect can reuse without the original.
func hasCopy(entry *pb.Entry) bool {
	return entry.Durable || entry.DeleteAfterNs != 0 && !entry.IsCopyLost
}

// saveListedFiles saves the versions that the requested name lists within target, and changes no snapshot.
func (j *protectJob) saveListedFiles(
	ctx context.Context, target *protectTarget, regions *regionPolicy, purpose pb.SessionPurpose,
) error {
	if purpose == pb.SessionPurpose_SESSION_PURPOSE_PROJECT {
		if err := j.markListedFiles(ctx, target); err != nil {
			return err
		}
	}
	updatesByKind := make([]*pb.ExtendRetentionRequest, len(pb.PinKind_name))
	for kind := range updatesByKind {
		updatesByKind[kind] = &pb.ExtendRetentionRequest{
			RetainUntilNs: j.request.RetainUntilNs, PinsCopies: purpose == pb.SessionPurpose_SESSION_PURPOSE_PROJECT,
			PinKind: pb.PinKind(kind),
		}
	}
	var offlineErr error
	updateCopies := func(update *pb.ExtendRetentionRequest) (err error) {
		if len(update.Files) > 0 {
			_, err = pb.NewDurabilityClient(j.runtime.Core).ExtendRetention(ctx, update)
		}
		update.Files = nil
		if update.PinKind == pb.PinKind_PIN_KIND_SUPERSEDED && errcode.Get(err) == errcode.Conflict {
			// A copy has become degraded since the listing. The other files are still saved.
			offlineErr = cmp.Or(offlineErr, errcode.New(errcode.Unavailable, "%v", errcode.FromRPC(err)))
			return nil
		}
		return err
	}
	listUnsavedFiles := func(yield func(*pb.FileVersion, error) bool) {
		for entry, err := range j.listEntries(ctx, j.newListRequest(target)) {
			// A project still names a collection after all its items have been removed.
			if errcode.Get(err) == errcode.NotFound && len(j.request.Path) == 0 && len(target.path) > 0 {
				return
			}
			j.reporter.workCount.Add(1)
			if entry.GetIsCopyOffline() && offlineErr == nil {
				offlineErr = newOfflineError(entry.Path)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			update := updatesByKind[entry.PinKind]
			// The origin cannot supply a superseded version, so its copy is pinned even if it is released.
			usesCopy := entry.Durable || update.PinsCopies && entry.PinKind != pb.PinKind_PIN_KIND_CURRENT
			needsPin := update.PinsCopies && (!entry.IsPinned || !entry.Durable)
			if regions.linkErr != nil && !usesCopy && !hasCopy(entry) {
				continue
			}
			// A refused file fails, but keeps its released copy, whose redundancy has not been checked.
			keepsRefusedCopy := update.PinsCopies && !usesCopy && hasCopy(entry) && !entry.File.Type.IsDirectory() &&
				regions.refusals.findRefusal(entry.File.Path) != nil
			if keepsRefusedCopy {
				update = updatesByKind[pb.PinKind_PIN_KIND_DEGRADED]
			}
			if keepsRefusedCopy || usesCopy && (needsPin || entry.RetainUntilNs < update.RetainUntilNs) {
				if update.Files = append(update.Files, entry.File); len(update.Files) == retentionBatchSize {
					err = updateCopies(update)
				}
			}
			if usesCopy {
				j.reporter.addExistingCopy(entry)
			}
			if (err != nil || !usesCopy) && (!yield(entry.File, err) || err != nil) {
				return
			}
		}
		for _, update := range updatesByKind {
			if err := updateCopies(update); err != nil {
				yield(nil, err)
				return
			}
		}
	}
	err := j.saveFiles(ctx, target, regions, purpose, listUnsavedFiles)
	var pinErr error
	if purpose == pb.SessionPurpose_SESSION_PURPOSE_PROJECT && (err != nil || j.reporter.hasFailures()) {
		pinErr = j.pinReleasedCopies(ctx, target)
	}
	return cmp.Or(err, pinErr, offlineErr)
}

// pinReleasedCopies cancels the releases within target that failed uploads have left. The pins are degraded, so the
// next protect checks the redundancy of these copies before it reports them as saved.
func (j *protectJob) pinReleasedCopies(ctx context.Context, target *protectTarget) (pinErr error) {
	request := &pb.ExtendRetentionRequest{
		RetainUntilNs: j.request.RetainUntilNs, PinsCopies: true, PinKind: pb.PinKind_PIN_KIND_DEGRADED,
	}
	sendBatch := func() {
		if len(request.Files) > 0 {
			_, err := pb.NewDurabilityClient(j.runtime.Core).ExtendRetention(ctx, request)
			request.Files, pinErr = nil, cmp.Or(pinErr, err)
		}
	}
	for entry, err := range j.listEntries(ctx, j.newListRequest(target)) {
		if errcode.Get(err) == errcode.NotFound {
			break // target has no items.
		} else if err != nil {
			pinErr = cmp.Or(pinErr, err)
			break
		}
		j.reporter.workCount.Add(1)
		if entry.DeleteAfterNs != 0 && hasCopy(entry) {
			if request.Files = append(request.Files, entry.File); len(request.Files) == retentionBatchSize {
				sendBatch()
			}
		}
	}
	sendBatch()
	return pinErr
}
