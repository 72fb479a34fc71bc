package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fedstore/fedstore/internal/base/copystate"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/region"
)

// ProtectOptions configure Protect.
type ProtectOptions struct {
	// Region narrows the collection's legal region.
	Region string
	// RetainUntil, if set, is the time before which the copies cannot be released.
	RetainUntil time.Time
	// ReportProgress, if set, is called with the totals so far.
	ReportProgress func(ProtectResult)
	// ReportFailure, if set, is called for each entry that could not be saved.
	ReportFailure func(FileFailure)
	// ReportWarning, if set, is called for each symbolic link whose target is not in the collection, and for
	// each entry that the scan leaves out in whole or in part, such as a credential or a growing file.
	ReportWarning func(FileFailure)
}

// ProtectResult counts what a call has newly saved.
type ProtectResult struct {
	FileCount, TotalBytes, StripeCount uint64
	// StoredBytes is the disk space that the fragments allocate, with parity.
	StoredBytes uint64
	FailedCount uint64
	// UnresolvedLinkCount links were saved without their targets.
	UnresolvedLinkCount uint64
	// SnapshotID is 0 for a project, and under federation version 1.
	SnapshotID uint64
	// PlannedBytes and SentBytes measure progress.
	PlannedBytes, SentBytes uint64
}

// Protect makes durable copies of the files of target that have none, and returns once they are
// saved. For a collection it scans target first, and commits a snapshot of what it found. Only a collection's owner may protect its files; another owner's unprotected file in a
// project is a failure. Failures of single entries are handled as by Fetch.
func (c *Client) Protect(ctx context.Context, target Target, options ProtectOptions) (ProtectResult, error) {
	if err := errors.Join(target.validateFields(), validateText("region", options.Region)); err != nil {
		return ProtectResult{}, err
	}
	info, err := c.getName(ctx, target.Name)
	if err != nil {
		return ProtectResult{}, err
	}
	run := &protectRun{
		client: c, target: target, options: options,
		visitedCollections: map[uint64]bool{}, visitedAgents: map[[2]string]bool{},
	}
	run.failures.report = deduplicateFailures(options.ReportFailure)
	if info.GetProject() == nil {
		err = run.visitCollections(ctx, info)
	} else {
		err = run.visitProject(ctx, info)
	}
	run.result.FailedCount = run.failures.count
	return run.result, run.failures.getError(err)
}

// deduplicateFailures passes each path and message to report once, although a repeated call sends them again.
// It returns nil if report is nil.
func deduplicateFailures(report func(FileFailure)) func(FileFailure) {
	if report == nil {
		return nil
	}
	isReported := map[uint64]bool{}
	return func(failure FileFailure) {
		if hash := hashFailure(failure.Path, failure.Err.Error()); !isReported[hash] {
			isReported[hash] = true
			report(failure)
		}
	}
}

func hashFailure(path, message string) uint64 { return xxhash.Sum64String(path + "\x00" + message) }

// protectRun is the state of one call of Protect.
type protectRun struct {
	client   *Client
	target   Target
	options  ProtectOptions
	result   ProtectResult
	failures failureSummary

	visitedCollections map[uint64]bool
	// visitedAgents is by site and name.
	visitedAgents map[[2]string]bool
	// reportedWarnings has a hash of each warning's path and message.
	reportedWarnings map[uint64]bool
}

// maxProjectPassCount bounds the passes of one Protect over a project that keeps changing.
const maxProjectPassCount = 4

// visitProject succeeds only if it has saved one version of the project. Each collection is listed
// separately, so a pass over several is repeated unless the project's items were the same before and after it.
// info may be stale.
func (r *protectRun) visitProject(ctx context.Context, info *pb.NameInfo) error {
	for passCount := 1; ; passCount++ {
		passErr := r.visitCollections(ctx, info)
		current, err := r.getCurrentName(ctx)
		if err != nil {
			return cmp.Or(passErr, err)
		}
		// info lacks a collection that another profile has just added.
		if err := cmp.Or(passErr, r.visitCollections(ctx, current), r.failWithheldItems(ctx, current)); err != nil || r.failures.count > 0 {
			return err
		}
		startVersion, endVersion := info.GetProject().GetItemVersion(), current.GetProject().GetItemVersion()
		switch {
		case len(r.visitedCollections) == 0 && r.target.Path != "":
			return errcode.New(errcode.NotFound, "%q does not exist in %q", r.target.Path, r.target.Name)
		case len(r.visitedCollections) <= 1 || startVersion == endVersion:
			return nil
		case passCount == maxProjectPassCount:
			return errcode.New(errcode.VersionChanged, "project %q changed during each of %d passes, last from version "+
				"%d to %d, so no version is known to be saved whole: run protect again",
				r.target.Name, passCount, startVersion, endVersion)
		}
		info = current
		clear(r.visitedCollections)
		clear(r.visitedAgents)
	}
}

func (r *protectRun) getCurrentName(ctx context.Context) (*pb.NameInfo, error) {
	ctx, cancel := context.WithTimeout(ctx, r.client.options.Timeout)
	defer cancel()
	request := &pb.GetNameRequest{Name: r.target.Name, Consistency: &pb.Consistency{Linearizable: true}, ListsWithheld: true}
	return r.client.catalog.GetName(ctx, request)
}

// visitCollections handles the collections of info that the target selects, unless they have been
// handled. It returns the first error. No copy is verified before the last agent has uploaded.
func (r *protectRun) visitCollections(ctx context.Context, info *pb.NameInfo) (firstErr error) {
	selectedName, _ := names.SplitProjectPath([]byte(r.target.Path))
	var ownCollections []*pb.Collection // One for each agent.
	var savedForeignCollections []*pb.Collection
	for _, collection := range info.GetCollections() {
		isSelected := info.GetProject() == nil || selectedName == "" || collection.GetName() == selectedName
		if !isSelected || r.visitedCollections[collection.GetId()] {
			continue
		}
		r.visitedCollections[collection.GetId()] = true
		agent := [2]string{collection.GetAgentSite(), collection.GetAgentName()}
		// The agent decides whether the user manages a collection that the target names.
		if collection.GetOwner() != r.client.GetUser() && info.GetProject() != nil {
			earlierCount := r.failures.count
			firstErr = cmp.Or(firstErr, r.checkForeignCollection(ctx, collection))
			if r.failures.count == earlierCount {
				savedForeignCollections = append(savedForeignCollections, collection)
			}
		} else if !r.visitedAgents[agent] {
			r.visitedAgents[agent] = true
			ownCollections = append(ownCollections, collection)
		}
	}
	var failureCounts []uint64
	for i, collection := range ownCollections {
		earlierCount, isLast := r.failures.count, i == len(ownCollections)-1
		firstErr = cmp.Or(firstErr, r.callAgent(ctx, collection, !isLast || firstErr != nil))
		if !isLast {
			failureCounts = append(failureCounts, r.failures.count-earlierCount)
		}
	}
	for i, failureCount := range failureCounts {
		if firstErr == nil {
			firstErr = r.verifyCopies(ctx, ownCollections[i], failureCount)
		}
	}
	// Their owners may have released or pruned copies during the uploads.
	for _, collection := range savedForeignCollections {
		if firstErr == nil && len(ownCollections) > 0 {
			firstErr = r.checkForeignCollection(ctx, collection)
		}
	}
	return firstErr
}

// verifyCopies repeats a call that deferred its verification and had failureCount failures.
func (r *protectRun) verifyCopies(ctx context.Context, collection *pb.Collection, failureCount uint64) error {
	earlier := r.result
	r.failures.count -= failureCount // The call tries these files again.
	err := r.callAgent(ctx, collection, false)
	if failureCount == 0 {
		// A file that was uploaded again counts once.
		r.result.FileCount, r.result.TotalBytes = earlier.FileCount, earlier.TotalBytes
	}
	return err
}

// checkOtherItems fails the items of a project that the user's agents do not save.
func (r *protectRun) checkOtherItems(ctx context.Context, checksForeignFiles bool) error {
	info, err := r.getCurrentName(ctx)
	for _, collection := range info.GetCollections() {
		if err == nil && checksForeignFiles && collection.GetOwner() != r.client.GetUser() {
			err = r.checkForeignCollection(ctx, collection)
		}
	}
	if err != nil {
		return err
	}
	return r.failWithheldItems(ctx, info)
}

func newForeignRefusal(collection *pb.Collection) error {
	return errcode.New(errcode.Denied, "only the owner of collection %q, %s, may protect it", collection.GetName(), collection.GetOwner())
}

// checkForeignCollection fails the selected files of another owner that have no durable copy with
// the requested region and retention, so that success holds for the whole target.
func (r *protectRun) checkForeignCollection(ctx context.Context, collection *pb.Collection) error {
	refusal := newForeignRefusal(collection)
	path, hasLinks := cmp.Or(r.target.Path, collection.GetName()), false
	err := r.scanForeignFiles(ctx, path, refusal, func(entry Entry, failure error) {
		hasLinks = hasLinks || entry.Type == TypeSymlink && failure == nil
		if failure != nil {
			r.failures.addFailure([]byte(entry.Path), failure)
		}
	})
	if err != nil || !hasLinks || path == collection.GetName() {
		return err
	}
	return r.checkForeignTargets(ctx, collection.GetName(), refusal)
}

// scanForeignFiles passes each entry within path to visit, with the result of checkForeignCopy.
func (r *protectRun) scanForeignFiles(ctx context.Context, path string, refusal error, visit func(Entry, error)) error {
	selected := Target{Name: r.target.Name, Path: path}
	check := &pb.RegionCheck{}
	options := ListOptions{Recursive: true, Linearizable: true, requiredRegion: r.options.Region, regionCheck: check}
	options.includesLinkTargets = r.target.Path != ""
	for entry, err := range r.client.List(ctx, selected, options) {
		if r.target.Path == "" && errcode.Get(err) == errcode.NotFound {
			break // Every file of the collection has been removed from the project.
		} else if err != nil {
			return err
		}
		visit(entry, r.checkForeignCopy(entry, check.InnerRegions, refusal))
	}
	if check.Failure != nil {
		violation := errcode.FromFailure(check.Failure)
		r.failures.addFailure([]byte(selected.Path), fmt.Errorf("%w, and %s", violation, refusal.Error()))
	}
	return nil
}

// checkForeignCopy returns nil if the copy of entry satisfies the options, and otherwise includes refusal.
func (r *protectRun) checkForeignCopy(entry Entry, innerRegions []string, refusal error) error {
	switch {
	case entry.Withdrawn:
	case !entry.isCopyKept:
		return refusal
	case entry.Unstable:
		return errcode.New(errcode.Corrupt, "its copy is unstable, so it may mix several versions, and %s", refusal.Error())
	case !entry.DeleteAfter.IsZero():
		return fmt.Errorf("its copy will be deleted after %s, and %w",
			entry.DeleteAfter.UTC().Format(time.RFC3339), refusal)
	case !entry.Durable:
		return fmt.Errorf("%s, and %w", copystate.Unverified.Explain(), refusal)
	case r.options.Region != "" && !slices.Contains(innerRegions, entry.Region) &&
		!region.IsInside(r.client.profile.Trust.GetRegistry().GetSites(), entry.Region, r.options.Region):
		return errcode.New(errcode.Placement, "it is saved in region %q, which is not inside region %q, and %s",
			entry.Region, r.options.Region, refusal.Error())
	case entry.RetainUntil.Before(r.options.RetainUntil):
		return fmt.Errorf("it is not retained until %s, and %w", r.options.RetainUntil.UTC().Format(time.RFC3339), refusal)
	}
	return nil
}

// reportWarning reports each warning once, although a repeated scan or call sends it again.
func (r *protectRun) reportWarning(warning *pb.FileFailure) {
	if r.options.ReportWarning == nil {
		return
	}
	if r.reportedWarnings == nil {
		r.reportedWarnings = map[uint64]bool{}
	}
	path := string(warning.GetPath())
	hash := hashFailure(path, warning.GetFailure().GetMessage())
	if !r.reportedWarnings[hash] {
		r.reportedWarnings[hash] = true
		r.options.ReportWarning(FileFailure{Path: path, Err: errcode.FromFailure(warning.GetFailure())})
	}
}

// callAgent saves the target's files in all collections of the agent of collection.
func (r *protectRun) callAgent(ctx context.Context, collection *pb.Collection, defersVerification bool) error {
	request := &pb.ProtectRequest{
		Name: r.target.Name, Path: []byte(r.target.Path), Region: r.options.Region,
		RetainUntilNs: toNanos(r.options.RetainUntil), DefersVerification: defersVerification,
	}
	if collection.GetName() == r.target.Name {
		var err error
		if request.CallerRoot, err = r.client.getCallerRoot(collection); err != nil {
			return err
		}
	}
	earlierFailures := &failureSummary{count: r.failures.count, first: r.failures.first, code: r.failures.code}
	// committing has the counts of an interrupted call if its commit has taken effect.
	var earlier, committing ProtectResult
	var warningCount uint64
	var stallReason string
	return agentCall[pb.ProtectProgress]{
		site: collection.GetAgentSite(), name: collection.GetAgentName(), target: collection.GetName(),
		open: func(ctx context.Context, agent pb.AgentClient) (pb.Agent_ProtectClient, error) {
			// Each attempt tries every unsaved file, so its failures replace those of the last.
			earlier, warningCount = r.result, 0
			r.failures.count, r.failures.first, r.failures.code = earlierFailures.count, earlierFailures.first, earlierFailures.code
			return agent.Protect(ctx, request)
		},
		visit: func(progress *pb.ProtectProgress) (uint64, error) {
			for _, failure := range progress.GetFailures() {
				r.failures.addFailure(failure.GetPath(), errcode.FromFailure(failure.GetFailure()))
			}
			warningCount += uint64(len(progress.GetWarnings()))
			for _, warning := range slices.Concat(progress.GetWarnings(), progress.GetOmissions()) {
				r.reportWarning(warning)
			}
			stallReason = progress.GetStallReason()
			// A call reuses what earlier calls saved, whether or not their counts arrived.
			earlier.FileCount = max(earlier.FileCount, progress.GetReusedFileCount())
			earlier.TotalBytes = max(earlier.TotalBytes, progress.GetReusedBytes())
			if count := progress.GetCommittingFileCount(); count > 0 {
				committing = ProtectResult{FileCount: earlier.FileCount + count, TotalBytes: earlier.TotalBytes + progress.GetCommittingBytes()}
			}
			if progress.GetSnapshotId() != 0 && progress.GetPlannedBytes()+progress.GetUnsavedBytes()+progress.GetFileCount()+r.failures.count == 0 {
				earlier.FileCount, earlier.TotalBytes = max(earlier.FileCount, committing.FileCount), max(earlier.TotalBytes, committing.TotalBytes)
			}
			r.result = ProtectResult{
				FileCount: earlier.FileCount + progress.GetFileCount(), TotalBytes: earlier.TotalBytes + progress.GetTotalBytes(),
				StripeCount: earlier.StripeCount + progress.GetStripeCount(), StoredBytes: earlier.StoredBytes + progress.GetStoredBytes(),
				PlannedBytes: earlier.TotalBytes + progress.GetPlannedBytes(), SentBytes: earlier.TotalBytes + progress.GetSentBytes(),
				FailedCount: r.failures.count, UnresolvedLinkCount: warningCount, SnapshotID: progress.GetSnapshotId(),
			}
			if r.options.ReportProgress != nil {
				r.options.ReportProgress(r.result)
			}
			work := progress.GetSentBytes() + progress.GetPlannedBytes() + progress.GetStripeCount() + progress.GetFileCount() +
				progress.GetWorkCount() + r.failures.count
			return work, r.client.positions.recordPositions(progress.GetPositions())
		},
		getDurableWork: func() uint64 { return r.result.FileCount },
		getStallReason: func() string { return stallReason },
	}.runCall(ctx, r.client)
}
