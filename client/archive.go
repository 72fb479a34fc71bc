package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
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
	"github.com/fedstore/fedstore/internal/base/symlink"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/base/watchdog"
)

// ArchiveOptions configure Archive.
type ArchiveOptions struct {
	// ModifiedBefore, if set, selects only the entries with an earlier modification time.
	ModifiedBefore time.Time
	// DryRun scans, and counts the files that would be archived. It saves and holds nothing.
	DryRun bool
	// AcceptsExcluded, AcceptsAttributes and AcceptsWriters each permit a loss that is otherwise a failure: that of excluded
	// and temporary files, of ACLs and extended attributes, and of what a process has yet to write to an open file.
	AcceptsExcluded, AcceptsAttributes, AcceptsWriters bool
	// ReportProgress, if set, is called with the name of the running step and its progress in bytes.
	ReportProgress func(step string, doneBytes, totalBytes uint64)
	// ReportFailure, if set, is called for each entry whose original must stay.
	ReportFailure func(FileFailure)
	// ReportWarning, if set, is called for each accepted loss, and each entry with properties that no copy keeps.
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

var errNoLinkTargetSupport = errcode.New(errcode.Unavailable, "the release of this site's core cannot archive the targets of symbolic links; upgrade it")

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
	// failsSubtree has a hash of each path that has failed in some step, with true if the entries beneath it fail too.
	failsSubtree map[uint64]bool
	// linkTargets are what the symbolic links within target need from the rest of the collection, as of the last scan.
	linkTargets symlink.NeededPaths
	// heldBytes is the total of the later steps.
	heldBytes uint64
}

// Archive keeps the files of target, which names a collection of the user, listed, shared and readable without their
// originals. It holds the targets of its symbolic links too, but those are listed and shared only while they have originals.
// Without an error, the originals may be deleted: it has protected and held them, read every copy back, had
// every fragment hashed, and three sites have a metadata backup with the hold. It deletes nothing itself. Failures of
// single entries are handled as by Fetch.
func (c *Client) Archive(ctx context.Context, target Target, options ArchiveOptions) (ArchiveResult, error) {
	if err := target.validateFields(); err != nil {
		return ArchiveResult{}, err
	}
	r := &archiveRun{client: c, target: target, options: options, failsSubtree: map[uint64]bool{}}
	r.failures.report = options.ReportFailure
	if !options.ModifiedBefore.IsZero() {
		r.modifiedBeforeNanos = new(int64(options.ModifiedBefore.Sub(time.Unix(0, 0))))
	}
	steps := []func(context.Context) error{
		r.checkTarget, r.protectFiles, r.findLinkTargets, r.holdFiles, r.checkFragments, r.readCopies, r.waitForBackups,
		r.loadCollection, r.inspectOriginals, r.confirmFiles, r.confirmCollection, r.reportLinkTargets,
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

// addFailure also fails the entries beneath the path.
func (r *archiveRun) addFailure(failure FileFailure) { r.recordFailure(failure, true) }

// recordFailure reports the first failure of each path. Its calls do not overlap.
func (r *archiveRun) recordFailure(failure FileFailure, failsSubtree bool) {
	hash := xxhash.Sum64String(failure.Path)
	hasFailedSubtree, hasFailed := r.failsSubtree[hash]
	if r.failsSubtree[hash] = failsSubtree || hasFailedSubtree; !hasFailed {
		r.failures.addFailure([]byte(failure.Path), failure.Err)
	}
}

// hasPassed reports whether no step has failed for path or a subtree that has it.
func (r *archiveRun) hasPassed(path []byte) bool {
	for ancestor := range names.WalkAncestors(path) {
		if failsSubtree, hasFailed := r.failsSubtree[xxhash.Sum64(ancestor)]; failsSubtree || hasFailed && len(ancestor) == len(path) {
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

type archiveCall func(pb.ArchivesClient, context.Context, *pb.ArchiveRequest, ...grpc.CallOption) (grpc.ServerStreamingClient[pb.ArchiveProgress], error)

// readStep passes the pages of one of the core's steps to visit: those of the link targets, and then those of the target.
func (r *archiveRun) readStep(ctx context.Context, call archiveCall, visit func(*pb.ArchiveProgress) error) error {
	for _, linkTargets := range append(splitLinkTargets(r.linkTargets), nil) {
		if err := r.readPages(ctx, call, linkTargets, visit); err != nil {
			return err
		}
	}
	return nil
}

// readPages resumes a broken stream.
func (r *archiveRun) readPages(ctx context.Context, call archiveCall, linkTargets [][]byte, visit func(*pb.ArchiveProgress) error) error {
	request := &pb.ArchiveRequest{
		Collection: r.target.Name, Path: []byte(r.target.Path), LinkTargets: linkTargets, SnapshotId: r.result.SnapshotID,
		ModifiedBeforeNs: r.modifiedBeforeNanos,
	}
	open := func(ctx context.Context) (grpc.ServerStreamingClient[pb.ArchiveProgress], error) {
		return call(pb.NewArchivesClient(r.client.profile.Core), ctx, proto.CloneOf(request))
	}
	err := watchdog.ReadStream(ctx, r.client.options.Timeout, open, func(progress *pb.ArchiveProgress) error {
		if isPage := progress.IsLast || len(progress.ResumeAt) > 0; isPage && len(linkTargets) > 0 && !progress.IsForLinkTargets {
			return errNoLinkTargetSupport
		}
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
	err := r.readSubtreeCopies(ctx, r.target.Path, r.isNamed)
	if err != nil || len(r.linkTargets) == 0 {
		return err
	}
	return r.readSubtreeCopies(ctx, getCommonAncestor(r.linkTargets), func(entry *pb.Entry) bool {
		return r.linkTargets.CoversPath(string(entry.Path)) && !r.isNamed(entry)
	})
}

// isNamed reports whether the target and ModifiedBefore select entry.
func (r *archiveRun) isNamed(entry *pb.Entry) bool {
	isTooNew := r.modifiedBeforeNanos != nil && entry.GetFile().GetMtimeNs() >= *r.modifiedBeforeNanos
	return !isTooNew && names.IsWithin(entry.Path, []byte(r.target.Path))
}

func (r *archiveRun) readSubtreeCopies(ctx context.Context, subtree string, isSelected func(*pb.Entry) bool) error {
	var mutex sync.Mutex
	var failures []FileFailure
	_, err := r.client.verifyCopies(ctx, Target{Name: r.target.Name, Path: subtree}, VerifyOptions{
		SnapshotID: r.result.SnapshotID,
		ignoresEntry: func(entry *pb.Entry) bool {
			return entry.IsArchiveOnly || !isSelected(entry) || !r.hasPassed(entry.Path)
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

// scanTarget updates the index for the target and for r.linkTargets, which it replaces.
func (r *archiveRun) scanTarget(ctx context.Context, request *pb.InspectRequest, visit func(*pb.InspectProgress)) error {
	request.Path, request.ModifiedBeforeNs = []byte(r.target.Path), r.modifiedBeforeNanos
	request.FollowsLinks = r.target.Path != "" || r.modifiedBeforeNanos != nil
	beginAttempt := func() { r.linkTargets = symlink.NeededPaths{} }
	return r.client.inspectPath(ctx, r.collection, request, beginAttempt, func(progress *pb.InspectProgress) {
		for _, path := range progress.LinkTargets {
			r.linkTargets[string(path)] = true
		}
		visit(progress)
	})
}

// findLinkTargets also keeps the hold from reviving a file that was deleted during the upload. Only the findings of the last
// scan count.
func (r *archiveRun) findLinkTargets(ctx context.Context) error {
	return r.scanTarget(ctx, &pb.InspectRequest{}, func(*pb.InspectProgress) {})
}

// inspectOriginals follows the long steps, so that the index has what was written meanwhile.
func (r *archiveRun) inspectOriginals(ctx context.Context) error {
	reportWarning := deduplicateFailures(r.options.ReportWarning)
	if reportWarning == nil {
		reportWarning = func(FileFailure) {}
	}
	isExcluded := map[uint64]bool{} // The agent may scan more than once.
	request := &pb.InspectRequest{
		FindsWriters: !r.options.AcceptsWriters, AcceptsExcluded: r.options.AcceptsExcluded, AcceptsAttributes: r.options.AcceptsAttributes,
	}
	return r.scanTarget(ctx, request, func(progress *pb.InspectProgress) {
		for _, failure := range progress.Failures {
			r.recordFailure(FileFailure{Path: string(failure.Path), Err: errcode.FromFailure(failure.Failure)}, !progress.IsOmission)
		}
		for _, warning := range progress.Warnings {
			reportWarning(FileFailure{Path: string(warning.Path), Err: errcode.FromFailure(warning.Failure)})
		}
		for _, path := range progress.ExcludedPaths {
			if !names.IsWithin(path, request.Path) {
				continue // An agent of an earlier release also names those beneath link targets.
			}
			isExcluded[xxhash.Sum64(path)] = true
			r.result.ExcludedCount = uint64(len(isExcluded))
			// An agent of an earlier release names the path only here.
			finding := FileFailure{Path: string(path), Err: errors.New("it is excluded from the collection, and so not archived")}
			if r.options.AcceptsExcluded {
				reportWarning(finding)
			} else {
				r.addFailure(finding)
			}
		}
	})
}

// loadCollection precedes the last scan, so that confirmCollection has the registration that this scan has used.
func (r *archiveRun) loadCollection(ctx context.Context) error {
	info, err := lookUp(ctx, r.client, func(ctx context.Context, _ *pb.Consistency) (*pb.NameInfo, error) {
		return r.client.catalog.GetName(ctx, &pb.GetNameRequest{Name: r.target.Name, Consistency: &pb.Consistency{Linearizable: true}})
	})
	if err != nil {
		return err
	}
	if len(info.Collections) != 1 || info.Collections[0].Id != r.collection.Id {
		return errcode.New(errcode.Conflict, "%q has become the name of other data during the archive", r.target.Name)
	}
	r.collection = info.Collections[0]
	return nil
}

// confirmCollection fails if entries that the last scan has indexed may have left the index before confirmFiles read them.
func (r *archiveRun) confirmCollection(ctx context.Context) error {
	scanned := r.collection
	if err := r.loadCollection(ctx); err != nil {
		return err
	}
	if now := r.collection; now.Incarnation != scanned.Incarnation || now.MoveCount != scanned.MoveCount || !slices.Equal(now.Excludes, scanned.Excludes) {
		return errcode.New(errcode.Conflict, "collection %q has been unpublished, moved or given other exclusions during the archive; "+
			"keep the originals and run it again", r.target.Name)
	}
	return nil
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
		for i := 0; i < len(progress.Paths) && err == nil && !progress.IsForLinkTargets; i++ {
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
