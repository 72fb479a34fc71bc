package agent

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/indexer"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

const (
	progressInterval = 100 * time.Millisecond
	// maxPendingReportCount is the number of failures and warnings at which a scan waits for the
	// client. It keeps a message with the longest paths under 4 MiB.
	maxPendingReportCount = 256
)

var errUnstable = errcode.New(errcode.Corrupt, "skipped because it is being written; the agent indexes it when it stops changing")

var errUnmatchedPattern = errors.New("the exclusion pattern matches nothing in the published directory")

// Republish implements pb.AgentServer.
func (a *agent) Republish(request *pb.PublishRequest, stream pb.Agent_RepublishServer) error {
	return a.Publish(request, stream)
}

// Publish implements pb.AgentServer.
func (a *agent) Publish(request *pb.PublishRequest, stream pb.Agent_PublishServer) error {
	ctx := stream.Context()
	if err := a.requireUnconfirmedOwner(ctx); err != nil {
		return err
	}
	// In other cases the first step with an effect is the registration, which the log refuses for a disabled owner.
	if request.DryRun || request.Move || request.Region != "" {
		if err := a.registry.ConfirmOwner(ctx); err != nil {
			return err
		}
		return a.runPublish(ctx, request, stream)
	}
	err := a.runPublish(ctx, request, stream)
	if err != nil && errcode.Get(err) != errcode.Unavailable {
		return cmp.Or(a.registry.ConfirmOwner(ctx), err) // A disabled owner must not learn what else is wrong.
	}
	return err
}

func (a *agent) runPublish(ctx context.Context, request *pb.PublishRequest, stream pb.Agent_PublishServer) error {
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
	updater := a.indexer.GetUpdater(request.Name)
	call := updater.FileCalls.BeginCall(string(request.Root))
	root, err := dataset.ResolveRoot(a.runtime.Config.PublishRoots, string(request.Root))
	call.End()
	if err != nil {
		return err
	}
	if err := a.registry.CheckCallerRoot(root, request.CallerRoot); err != nil {
		return err
	}
	privatePaths, err := a.indexer.FindPrivatePaths(root)
	if err != nil {
		return err
	}
	if err := a.registry.CheckRegionOrder(ctx, request); err != nil {
		return err
	}
	reporter := &publishReporter{stream: stream, updater: updater, isReported: map[uint64]bool{}}
	if request.Move {
		if err := a.moveCollection(ctx, request, root, reporter); err != nil {
			return err
		}
	}
	stopReports := timing.RepeatInBackground(progressInterval, reporter.sendProgress)
	if err := a.regions.NarrowCollection(ctx, request, root, func(position *pb.Position) { reporter.addPosition(position, false) }); err != nil {
		stopReports()
		return err
	}
	updater.InterruptMonitor()
	// The recorded mounts say nothing about another root. The registration accepts one only after an unpublication,
	// which previous may predate. It may also predate a move whose reply was lost, and that confirms nothing.
	previous := a.registry.FindCollection(request.Name)
	hasOtherRoot := previous != nil && string(previous.Root) != root
	hashedBytes, err := updater.RunCommand(ctx, func(current *collections.Epoch, large *indexer.LargeFiles) error {
		// A core before federation version 3 would apply a queued batch to the index of the next incarnation.
		if _, err := current.Session.Flush(ctx); err != nil {
			return err
		}
		var confirmation indexer.Confirmation
		collection, isEmpty, err := a.registry.RegisterCollection(ctx, request, root, func(position *pb.Position, isCreated bool) {
			confirmation = indexer.NewConfirmation(position.GetIndex())
			reporter.addPosition(position, isCreated)
		})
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
			reporter.addFailure(path, errUnstable)
			a.indexer.QueueChange(request.Name, path, 0)
		}
		job.ReportOmission = func(path string, kind dataset.OmissionKind) {
			reporter.addWarning(path, errors.New(kind.Message))
		}
		if job.Filter, err = dataset.NewFilter(root, collection.Excludes, privatePaths); err != nil {
			return err
		}
		if request.DryRun {
			job.Mode = scan.ModeCount
		} else {
			job.Watcher = updater.GetWatcher()
		}
		position, err := updater.UpdateIndex(ctx, indexer.Update{
			Epoch: current, Collection: collection, IsIndexEmpty: isEmpty, ConfirmsEpoch: !isEmpty, Targets: scan.WholeTree, Job: job,
			Confirmation: confirmation, LargeFiles: large, ConfirmsEmptyRoot: request.ConfirmDeletions,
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
	reporter.counts.HashedBytes.Add(hashedBytes)
	stopReports()
	reporter.sendProgress()
	return err
}

// publishReporter turns the progress of a scan into messages. It is safe for concurrent use.
type publishReporter struct {
	stream  pb.Agent_PublishServer
	updater *indexer.Updater
	counts  scan.Counts

	mutex              sync.Mutex
	failures, warnings []*pb.FileFailure
	positions          []*pb.Position
	isCreated          bool
	isReported         map[uint64]bool
	// lastMessage is the last message sent, without its lists.
	lastMessage *pb.PublishProgress
}

func (r *publishReporter) addFailure(path string, err error) { r.addReport(&r.failures, path, err) }
func (r *publishReporter) addWarning(path string, err error) { r.addReport(&r.warnings, path, err) }

func (r *publishReporter) addReport(reports *[]*pb.FileFailure, path string, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// A repeated scan finds it again.
	key := xxhash.Sum64String(path + "\x00" + err.Error())
	if r.isReported[key] {
		return
	}
	r.isReported[key] = true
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
		SkippedCount: r.counts.SkippedCount.Load(), HashedBytes: r.counts.HashedBytes.Load(), WorkCount: r.updater.WorkCount.Load(), Created: r.isCreated,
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

// moveCollection binds the collection of request to this agent and root.
func (a *agent) moveCollection(ctx context.Context, request *pb.PublishRequest, root string, reporter *publishReporter) error {
	if err := a.registry.CheckMove(ctx, request, root); err != nil {
		return err
	}
	u := a.indexer.GetUpdater(request.Name)
	u.InterruptMonitor()
	unlock, err := u.AcquireLock(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	if err = a.registry.RegisterMove(ctx, request, root, reporter.addPosition); err != nil {
		// The move may have committed, and readers then need this agent even if the command is not repeated.
		a.registry.StartBackground(func(ctx context.Context) { _ = u.RunExclusive(ctx, func(*collections.Epoch) error { return nil }) })
	}
	return err
}
