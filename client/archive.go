package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/commandorder"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/base/watchdog"
)

// ArchiveOptions configure Archive.
type ArchiveOptions struct {
	// ModifiedBefore, if set, selects only the entries with an earlier modification time.
	ModifiedBefore time.Time
	// DryRun scans, and counts the files that would be archived. It saves and holds nothing.
	DryRun bool
	// ReportProgress, if set, is called with the name of the running step and its progress in bytes.
	ReportProgress func(step string, doneBytes, totalBytes uint64)
	// ReportFailure, if set, is called for each entry whose original must stay.
	ReportFailure func(FileFailure)
	// ReportWarning, if set, is called for each entry with attributes that no copy keeps, and each excluded one.
	ReportWarning func(FileFailure)
	// ReportFile, if set, is called for each file and symbolic link that ArchiveResult.FileCount counts. Unless DryRun is
	// set, its original may then be deleted, even if others fail.
	ReportFile func(path string) error
}

// ArchiveResult counts the files and symbolic links that are archived and have an original.
type ArchiveResult struct {
	FileCount, TotalBytes, FailedCount uint64
	// ExcludedCount files and directories within the target are not archived, because of the collection's exclusions.
	ExcludedCount uint64
	SnapshotID    uint64
}

// archiveRun is the state of one call of Archive.
type archiveRun struct {
	client     *Client
	target     Target
	collection *pb.Collection
	options    ArchiveOptions
	// modifiedBeforeNanos is nil if every entry is selected.
	modifiedBeforeNanos *int64
	result              ArchiveResult
	failures            failureSummary
	// hasFailed has a hash of each path that has failed in some step.
	hasFailed map[uint64]bool
	// heldBytes is the total of the later steps.
	heldBytes uint64
}

// Archive keeps the files of target, which names a collection of the user, listed, shared and readable without their
// originals. Without an error, the originals may be deleted: it has protected and held them, read every copy back, had
// every fragment hashed, and three sites have a metadata backup with the hold. It deletes nothing itself. Failures of
// single entries are handled as by Fetch.
func (c *Client) Archive(ctx context.Context, target Target, options ArchiveOptions) (ArchiveResult, error) {
	if err := target.validateFields(); err != nil {
		return ArchiveResult{}, err
	}
	r := &archiveRun{client: c, target: target, options: options, hasFailed: map[uint64]bool{}}
	r.failures.report = options.ReportFailure
	if !options.ModifiedBefore.IsZero() {
		r.modifiedBeforeNanos = new(int64(options.ModifiedBefore.Sub(time.Unix(0, 0))))
	}
	steps := []func(context.Context) error{
		r.checkTarget, r.protectFiles, r.holdFiles, r.checkFragments, r.readCopies, r.waitForBackups, r.inspectOriginals, r.confirmFiles,
	}
	if options.DryRun {
		steps = []func(context.Context) error{r.checkTarget, r.inspectOriginals, r.countOriginals}
	}
	var err error
	for i := 0; i < len(steps) && err == nil; i++ {
		err = steps[i](ctx)
	}
	r.result.FailedCount = r.failures.count
	return r.result, r.failures.getError(err)
}

// addFailure reports the first failure of each path. Its calls do not overlap.
func (r *archiveRun) addFailure(failure FileFailure) {
	if hash := xxhash.Sum64String(failure.Path); !r.hasFailed[hash] {
		r.hasFailed[hash] = true
		r.failures.addFailure([]byte(failure.Path), failure.Err)
	}
}

// hasPassed reports whether no step has failed for path or a directory above it.
func (r *archiveRun) hasPassed(path []byte) bool {
	for ancestor := range names.WalkAncestors(path) {
		if r.hasFailed[xxhash.Sum64(ancestor)] {
			return false
		}
	}
	return true
}

func (r *archiveRun) reportProgress(step string, doneBytes, totalBytes uint64) {
	if r.options.ReportProgress != nil {
		r.options.ReportProgress(step, doneBytes, totalBytes)
	}
}

func (r *archiveRun) checkTarget(ctx context.Context) error {
	info, err := r.client.getName(ctx, r.target.Name)
	if err != nil {
		return err
	}
	if info.GetProject() != nil || len(info.GetCollections()) != 1 {
		return errcode.New(errcode.Invalid, "%q is a project, expected a collection", r.target.Name)
	}
	r.collection = info.Collections[0]
	versionContext, cancel := context.WithTimeout(ctx, r.client.options.Timeout)
	defer cancel()
	if err := r.client.profile.Core.RequireVersion(versionContext, version.V4, "archives"); err != nil {
		return err
	}
	// The cheapest call fails now for another owner or a restore, and not after the upload.
	return r.readBackupProgress(ctx, true)
}

func (r *archiveRun) protectFiles(ctx context.Context) error {
	var failureCount int
	result, err := r.client.Protect(ctx, r.target, ProtectOptions{
		ReportProgress: func(result ProtectResult) {
			r.reportProgress("protect", min(result.SentBytes, result.PlannedBytes), result.PlannedBytes)
		},
		ReportFailure: func(failure FileFailure) {
			// A file that is too new for the archive may fail. The later steps name every other one again.
			if failureCount++; r.modifiedBeforeNanos == nil {
				r.addFailure(failure)
			}
		},
	})
	if r.result.SnapshotID = result.SnapshotID; result.SnapshotID != 0 && (err == nil || failureCount > 0) {
		return nil
	}
	return cmp.Or(err, errcode.New(errcode.Other, "the protect has committed no snapshot"))
}

// readStep passes the pages of one of the core's steps to visit, and resumes a broken stream.
func (r *archiveRun) readStep(
	ctx context.Context, call func(pb.ArchivesClient, context.Context, *pb.ArchiveRequest, ...grpc.CallOption) (grpc.ServerStreamingClient[pb.ArchiveProgress], error),
	visit func(*pb.ArchiveProgress) error,
) error {
	request := &pb.ArchiveRequest{
		Collection: r.target.Name, Path: []byte(r.target.Path), SnapshotId: r.result.SnapshotID, ModifiedBeforeNs: r.modifiedBeforeNanos,
	}
	open := func(ctx context.Context) (grpc.ServerStreamingClient[pb.ArchiveProgress], error) {
		return call(pb.NewArchivesClient(r.client.profile.Core), ctx, proto.CloneOf(request))
	}
	err := watchdog.ReadStream(ctx, r.client.options.Timeout, open, func(progress *pb.ArchiveProgress) error {
		for _, failure := range progress.Failures {
			r.addFailure(FileFailure{Path: string(failure.Path), Err: errcode.FromFailure(failure.Failure)})
		}
		if len(progress.ResumeAt) > 0 {
			request.Start = progress.ResumeAt
		}
		err := errors.Join(visit(progress), r.client.positions.recordPositions([]*pb.Position{progress.Position}))
		if err == nil && progress.IsLast {
			return errStopped // A retry would count the page again.
		}
		return err
	})
	if errors.Is(err, errStopped) {
		return nil
	}
	return cmp.Or(err, errcode.New(errcode.Other, "the core has ended a step of the archive before its last page"))
}

func (r *archiveRun) holdFiles(ctx context.Context) error {
	return r.readStep(commandorder.BeginCommand(ctx), pb.ArchivesClient.HoldArchive, func(progress *pb.ArchiveProgress) error {
		r.heldBytes += progress.TotalBytes
		r.reportProgress("hold", 0, r.heldBytes)
		return nil
	})
}

func (r *archiveRun) checkFragments(ctx context.Context) error {
	var doneBytes uint64
	return r.readStep(ctx, pb.ArchivesClient.CheckArchive, func(progress *pb.ArchiveProgress) error {
		doneBytes += progress.TotalBytes
		r.reportProgress("hash fragments", doneBytes, r.heldBytes)
		return nil
	})
}

func (r *archiveRun) readCopies(ctx context.Context) error {
	var mutex sync.Mutex
	var failures []FileFailure
	_, err := r.client.verifyCopies(ctx, r.target, VerifyOptions{
		SnapshotID: r.result.SnapshotID,
		ignoresEntry: func(entry *pb.Entry) bool {
			isTooNew := r.modifiedBeforeNanos != nil && entry.GetFile().GetMtimeNs() >= *r.modifiedBeforeNanos
			return isTooNew || entry.IsArchiveOnly || !r.hasPassed(entry.Path)
		},
		ReportProgress: func(result VerifyResult) { r.reportProgress("read back", result.ReadBytes, r.heldBytes) },
	}, func(path []byte, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		failures = append(failures, FileFailure{Path: string(path), Err: fmt.Errorf("read its copy back: %w", err)})
	})
	for _, failure := range failures {
		r.addFailure(failure)
	}
	return err
}

func (r *archiveRun) waitForBackups(ctx context.Context) error {
	return r.readBackupProgress(ctx, false)
}

func (r *archiveRun) readBackupProgress(ctx context.Context, isProbe bool) error {
	request := &pb.ArchiveBackupRequest{Collection: r.target.Name, IsProbe: isProbe}
	open := func(ctx context.Context) (pb.Archives_BackUpArchiveClient, error) {
		return pb.NewArchivesClient(r.client.profile.Core).BackUpArchive(ctx, request)
	}
	return watchdog.ReadStream(ctx, r.client.options.Timeout, open, func(progress *pb.ArchiveBackupProgress) error {
		if r.reportProgress("wait for backups", r.heldBytes, r.heldBytes); progress.HasTimedOut {
			return errcode.New(errcode.Unavailable, "fewer than three sites have a metadata backup with the archive, so keep the "+
				"originals and run it again; these have none yet: %s", strings.Join(progress.SitesWithoutBackup, ", "))
		}
		return nil
	})
}

// inspectOriginals follows the long steps, so that the index has what was written meanwhile.
func (r *archiveRun) inspectOriginals(ctx context.Context) error {
	reportWarning := deduplicateFailures(r.options.ReportWarning)
	if reportWarning == nil {
		reportWarning = func(FileFailure) {}
	}
	isExcluded := map[uint64]bool{} // The agent may scan more than once.
	request := &pb.InspectRequest{Path: []byte(r.target.Path), ModifiedBeforeNs: r.modifiedBeforeNanos}
	return r.client.inspectPath(ctx, r.collection, request, func() {},
		func(progress *pb.InspectProgress) {
			for _, failure := range progress.Failures {
				r.addFailure(FileFailure{Path: string(failure.Path), Err: errcode.FromFailure(failure.Failure)})
			}
			for _, warning := range progress.Warnings {
				reportWarning(FileFailure{Path: string(warning.Path), Err: errcode.FromFailure(warning.Failure)})
			}
			for _, path := range progress.ExcludedPaths {
				isExcluded[xxhash.Sum64(path)] = true
				r.result.ExcludedCount = uint64(len(isExcluded))
				reportWarning(FileFailure{Path: string(path), Err: errors.New("it is excluded from the collection, and so not archived")})
			}
		})
}

func (r *archiveRun) countFile(path string, size uint64) error {
	if !r.hasPassed([]byte(path)) {
		return nil
	}
	r.result.FileCount, r.result.TotalBytes = r.result.FileCount+1, r.result.TotalBytes+size
	if r.options.ReportFile == nil {
		return nil
	}
	return r.options.ReportFile(path)
}

func (r *archiveRun) confirmFiles(ctx context.Context) error {
	return r.readStep(ctx, pb.ArchivesClient.ConfirmArchive, func(progress *pb.ArchiveProgress) (err error) {
		if len(progress.Sizes) != len(progress.Paths) {
			return errcode.New(errcode.Other, "the core sent %d paths and %d sizes", len(progress.Paths), len(progress.Sizes))
		}
		for i := 0; i < len(progress.Paths) && err == nil; i++ {
			err = r.countFile(string(progress.Paths[i]), progress.Sizes[i])
		}
		return err
	})
}

func (r *archiveRun) countOriginals(ctx context.Context) error {
	for entry, err := range r.client.List(ctx, r.target, ListOptions{Recursive: true, Linearizable: true}) {
		isOldEnough := r.options.ModifiedBefore.IsZero() || entry.ModificationTime.Before(r.options.ModifiedBefore)
		if err == nil && entry.Type != TypeDirectory && !entry.ArchiveOnly && isOldEnough {
			err = r.countFile(entry.Path, entry.Size)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
