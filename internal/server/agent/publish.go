package agent

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

const (
	progressInterval = 100 * time.Millisecond
	// maxPendingReportCount is the number of failures and warnings at which a scan waits for the
	// client. It keeps a message with the longest paths under 4 MiB.
	maxPendingReportCount = 256
)

var errUnstable = errcode.New(errcode.Unavailable, "skipped because it is being written; the agent indexes it when it stops changing")

var errUnmatchedPattern = errors.New("the exclusion pattern matches nothing in the published directory")

// Republish implements pb.AgentServer.
func (a *agent) Republish(request *pb.PublishRequest, stream pb.Agent_RepublishServer) error {
	return a.Publish(request, stream)
}

// Publish implements pb.AgentServer.
func (a *agent) Publish(request *pb.PublishRequest, stream pb.Agent_PublishServer) error {
	ctx := stream.Context()
	if err := a.requireOwner(ctx); err != nil {
		return err
	}
	if key := request.ExpectedPublicKey; len(key) > 0 && !bytes.Equal(key, a.runtime.Credentials.GetPublicKey()) {
		return errcode.New(errcode.Conflict, "agent %s is not the one that this profile enrolled, and may run on another "+
			"machine; enrol one here with another --name, or run 'fedstore agent use %[1]s' to publish that machine's files",
			a.runtime.Principal.Name)
	}
	if err := names.ValidateName(request.Name); err != nil {
		return err
	}
	if _, err := dataset.NewFilter("/", request.Excludes, nil); err != nil {
		return err
	}
	if request.Move && request.DryRun {
		return errcode.New(errcode.Invalid, "--move cannot be combined with --dry-run")
	}
	updater := a.getUpdater(request.Name)
	call := updater.fileCalls.BeginCall(string(request.Root))
	root, err := dataset.ResolveRoot(a.runtime.Config.PublishRoots, string(request.Root))
	call.End()
	if err != nil {
		return err
	}
	if err := a.checkCallerRoot(root, request.CallerRoot); err != nil {
		return err
	}
	privatePaths, err := a.findPrivatePaths(root)
	if err != nil {
		return err
	}
	if err := a.checkRegionOrder(ctx, request); err != nil {
		return err
	}
	reporter := &publishReporter{stream: stream, updater: updater}
	if request.Move {
		if err := updater.moveCollection(ctx, request, root, reporter); err != nil {
			return err
		}
	}
	stopReports := timing.RepeatInBackground(progressInterval, reporter.sendProgress)
	if err := a.narrowCollection(ctx, request, root, reporter); err != nil {
		stopReports()
		return err
	}
	if monitor := a.getMonitor(request.Name); monitor != nil {
		monitor.interruptRound()
	}
	// The recorded mounts say nothing about another root. The registration accepts one only after an unpublication,
	// which previous may predate. It may also predate a move whose reply was lost, and that confirms nothing.
	previous := a.findCollection(request.Name)
	hasOtherRoot := previous != nil && string(previous.Root) != root
	err = updater.runExclusive(ctx, func(current *epoch) error {
		// A core before federation version 3 would apply a queued batch to the index of the next incarnation.
		if _, err := current.session.Flush(ctx); err != nil {
			return err
		}
		collection, isEmpty, err := a.registerCollection(ctx, request, root, reporter)
		if err != nil {
			return err
		}
		// A repeated attempt counts the files again, but not the changes that were committed.
		reporter.counts.FileCount.Store(0)
		reporter.counts.TotalBytes.Store(0)
		reporter.counts.SkippedCount.Store(0)
		for i := range reporter.counts.OmissionCounts {
			reporter.counts.OmissionCounts[i].Store(0)
		}
		confirmsDeletions := request.ConfirmDeletions || hasOtherRoot && collection.MoveCount == previous.MoveCount
		job := scan.Job{ConfirmDeletions: confirmsDeletions, Counts: &reporter.counts, ReportFailure: reporter.addFailure}
		job.Rehashes = request.Rehash
		job.ReportUnstable = func(path string) {
			reporter.addWarning(path, errUnstable)
			a.queueChange(request.Name, path, 0)
		}
		job.ReportOmission = func(path string, kind dataset.OmissionKind) {
			reporter.addWarning(path, errors.New(kind.Message))
		}
		if job.Filter, err = dataset.NewFilter(root, collection.Excludes, privatePaths); err != nil {
			return err
		}
		if request.DryRun {
			job.Mode = scan.ModeCount
		} else if monitor := a.getMonitor(request.Name); monitor != nil {
			job.Watcher = monitor.watcher
		}
		position, err := updater.updateIndex(ctx, indexUpdate{
			epoch: current, collection: collection, isIndexEmpty: isEmpty, confirmsEpoch: !isEmpty, targets: scan.WholeTree, job: job,
		})
		reporter.addPosition(position, false)
		if err != nil {
			return err
		}
		for _, pattern := range job.Filter.ListUnmatchedPatterns() {
			reporter.addWarning(pattern, errUnmatchedPattern)
		}
		return nil
	})
	stopReports()
	reporter.sendProgress()
	return err
}

// checkRegionOrder fails if a later command has overtaken request. A change of the region precedes the registration,
// which would fail too late. The log checks the order of a registration without a root, and then refuses it.
func (a *agent) checkRegionOrder(ctx context.Context, request *pb.PublishRequest) error {
	known := a.findCollection(request.Name)
	if request.DryRun || known == nil || request.Region == "" || request.Region == known.Region {
		return nil
	}
	_, err := a.publishing.RegisterCollection(ctx, &pb.RegisterCollectionRequest{Name: request.Name, ChangesOptions: true})
	if errcode.Get(err) == errcode.Invalid {
		return nil
	}
	return err
}

// registerCollection returns the collection with the request's options, and whether its index is
// known to be empty. A dry run changes nothing, and gives a new collection the unused ID 0.
func (a *agent) registerCollection(ctx context.Context, request *pb.PublishRequest, root string, reporter *publishReporter) (*pb.Collection, bool, error) {
	if request.DryRun {
		collection, err := a.previewRegistration(ctx, request, root)
		return collection, collection.GetId() == 0, err
	}
	u, lost := a.getUpdater(request.Name), a.findLostCollection(request.Name)
	known := cmp.Or(lost, a.findCollection(request.Name))
	var current *pb.Collection
	if len(request.InheritedExcludes) > 0 {
		var err error
		if current, err = a.readCollection(ctx, request.Name); errcode.Get(err) == errcode.Unavailable {
			return nil, false, err // The registration reports a refusal.
		}
	}
	excludes := names.MergeExclusions(known.GetExcludes(), listAddedExclusions(request, current), request.RemovedExcludes)
	region := request.Region
	if region == "" && (lost != nil || u.registrationError.Load() != nil) {
		region = known.GetRegion() // The restored one may be wider.
	}
	response, err := a.publishing.RegisterCollection(ctx, &pb.RegisterCollectionRequest{
		Name: request.Name, Root: []byte(root), Excludes: excludes, Region: region,
		ChangesOptions: region != "" && region != known.GetRegion() ||
			len(excludes) > 0 && !slices.Equal(excludes, known.GetExcludes()),
	})
	u.isRegistrationUnconfirmed = err != nil
	if err != nil {
		return nil, false, err
	}
	u.registrationError.Store(nil)
	a.recordRegistrations(response.Position.GetIndex(), response.Collection)
	a.setCollection(response.Collection, a.runtime.Config.GetRescanInterval())
	reporter.addPosition(response.Position, response.Created)
	if lost != nil && request.Region != "" {
		if err := a.deleteLostNarrowing(lost, request.Region); err != nil {
			return nil, false, err
		}
	}
	return response.Collection, response.Created, u.saveRootAlias(root, string(request.Root))
}

// publishReporter turns the progress of a scan into messages. It is safe for concurrent use.
type publishReporter struct {
	stream  pb.Agent_PublishServer
	updater *updater
	counts  scan.Counts

	mutex              sync.Mutex
	failures, warnings []*pb.FileFailure
	positions          []*pb.Position
	isCreated          bool
	// lastMessage is the last message sent, without its lists.
	lastMessage *pb.PublishProgress
}

func (r *publishReporter) addFailure(path string, err error) { r.addReport(&r.failures, path, err) }
func (r *publishReporter) addWarning(path string, err error) { r.addReport(&r.warnings, path, err) }

func (r *publishReporter) addReport(reports *[]*pb.FileFailure, path string, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	*reports = append(*reports, &pb.FileFailure{Path: []byte(cmp.Or(path, ".")), Failure: errcode.ToFailure(err)})
	if len(r.failures)+len(r.warnings) >= maxPendingReportCount {
		r.sendLocked()
	}
}

func (r *publishReporter) addPosition(position *pb.Position, isCreated bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isCreated = r.isCreated || isCreated
	if position != nil {
		r.positions = append(r.positions, position)
	}
}

// sendProgress sends a message if anything has changed.
func (r *publishReporter) sendProgress() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sendLocked()
}

func (r *publishReporter) sendLocked() {
	totals := &pb.PublishProgress{
		FileCount: r.counts.FileCount.Load(), TotalBytes: r.counts.TotalBytes.Load(), ChangedCount: r.counts.ChangedCount.Load(),
		SkippedCount: r.counts.SkippedCount.Load(), HashedBytes: r.counts.HashedBytes.Load(), WorkCount: r.updater.workCount.Load(), Created: r.isCreated,
	}
	totals.OmissionCounts = map[string]uint64{}
	for i, kind := range dataset.OmissionKinds {
		if count := r.counts.OmissionCounts[i].Load(); count > 0 {
			totals.OmissionCounts[kind.Name] = count
		}
	}
	message := proto.CloneOf(totals)
	message.Failures, message.Warnings, message.Positions = r.failures, r.warnings, r.positions
	if !proto.Equal(message, r.lastMessage) {
		r.lastMessage, r.failures, r.warnings, r.positions = totals, nil, nil, nil
		_ = r.stream.Send(message) // A broken stream cancels the scan's context.
	}
}
