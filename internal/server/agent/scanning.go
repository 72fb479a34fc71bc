package agent

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/indexer"
	"github.com/fedstore/fedstore/internal/server/agent/linktree"
	"github.com/fedstore/fedstore/internal/server/agent/originals"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

// scanningServer implements pb.ScanningServer.
type scanningServer struct {
	pb.UnimplementedScanningServer
	agent *agent
}

type scanStream = grpc.ServerStreamingServer[pb.ScanProgress]

// runRequest is runScanRequest for a core, to which it streams the progress.
func (s scanningServer) runRequest(
	request *pb.ScanRequest, stream scanStream, run func(context.Context, *indexer.Updater, indexer.Update) error,
) error {
	if _, err := transport.RequirePeer(stream.Context(), principal.RoleCore); err != nil {
		return err
	}
	return s.agent.runScanRequest(stream.Context(), request, func(workCount uint64) {
		_ = stream.Send(&pb.ScanProgress{WorkCount: workCount}) // A broken stream cancels the scan.
	}, run)
}

// runScanRequest calls run within RunExclusive, with an update of the request's paths.
func (a *agent) runScanRequest(
	ctx context.Context, request *pb.ScanRequest, reportWork func(workCount uint64),
	run func(context.Context, *indexer.Updater, indexer.Update) error,
) error {
	targets := map[string]scan.Scope{}
	for _, path := range request.Paths {
		if err := names.ValidatePrefix(path); err != nil {
			return err
		}
		targets[string(path)] = scan.ScopeSubtree
	}
	if _, err := a.registry.GetEpoch(ctx); err != nil {
		return err
	}
	collection := a.registry.GetCollection(request.CollectionId)
	if collection == nil {
		return errcode.New(errcode.NotFound, "agent %q does not publish collection %d",
			a.runtime.Principal.GetAddress(), request.CollectionId)
	}
	if err := a.registry.CheckCallerRoot(string(collection.Root), request.CallerRoot); err != nil {
		return err
	}
	u := a.indexer.GetUpdater(collection.Name)
	if err := u.GetRegistrationError(); err != nil {
		return err
	}
	lastWorkCount := u.WorkCount.Load()
	defer timing.RepeatInBackground(progressInterval, func() {
		if workCount := u.WorkCount.Load(); workCount != lastWorkCount {
			lastWorkCount = workCount
			reportWork(workCount)
		}
	})()
	job := scan.Job{Counts: &scan.Counts{}}
	u.InterruptMonitor()
	job.Watcher = u.GetWatcher()
	_, err := u.RunCommand(ctx, func(current *collections.Epoch, large *indexer.LargeFiles) error {
		return run(ctx, u, indexer.Update{Epoch: current, Collection: a.registry.GetCollection(collection.Id), Targets: targets,
			Job: job, LargeFiles: large})
	})
	return err
}

// ScanPaths implements pb.ScanningServer.
func (s scanningServer) ScanPaths(request *pb.ScanRequest, stream scanStream) error {
	result := &pb.ScanProgress{}
	err := s.runRequest(request, stream, func(ctx context.Context, u *indexer.Updater, update indexer.Update) (err error) {
		var mutex sync.Mutex
		var failure error
		update.ConfirmsEpoch = !request.ChecksEpoch
		update.Job.ReportFailure = func(path string, err error) {
			mutex.Lock()
			defer mutex.Unlock()
			failure = cmp.Or(failure, fmt.Errorf("%q: %w", cmp.Or(path, "."), err))
		}
		update.Job.ReportUnstable = func(path string) {
			update.Job.ReportFailure(path, errcode.New(errcode.Conflict, "it is being written"))
			s.agent.indexer.QueueChange(u.Name, path, 0)
		}
		if _, err = u.UpdateIndex(ctx, update); err == nil && request.FollowsLinks {
			_, err = linktree.ScanLinkTargets(ctx, u, update, nil, func(_, _ []string) error { return nil }, func(string, error) {})
		}
		epoch, sequence, position := update.Epoch.Session.GetAcknowledged()
		if result.Position = cmp.Or(position, &pb.Position{}); request.ChecksEpoch {
			result.EpochProof = &pb.EpochProof{
				Agent: transport.ToSubject(s.agent.runtime.Principal), Epoch: epoch, Sequence: sequence,
				Incarnation: update.Collection.Incarnation, MoveCount: update.Collection.MoveCount,
			}
		}
		return cmp.Or(err, failure)
	})
	if err == nil && result.EpochProof != nil {
		result.EpochProof.InstanceEpoch, err = s.agent.runtime.Core.WaitForEpoch(stream.Context())
	}
	if err != nil {
		return err
	}
	return stream.Send(result)
}

// ResolveLinks implements pb.ScanningServer.
func (s scanningServer) ResolveLinks(request *pb.ScanRequest, stream scanStream) error {
	if count := len(request.Paths); count > linktree.LinkBatchCount {
		return errcode.New(errcode.Invalid, "the request has %d links, expected at most %d", count, linktree.LinkBatchCount)
	}
	paths := make([]string, len(request.Paths))
	for i, path := range request.Paths {
		paths[i] = string(path)
	}
	var messages []*pb.ResolvedLink
	err := s.runRequest(request, stream, func(ctx context.Context, u *indexer.Updater, update indexer.Update) error {
		job, release, err := u.PrepareJob(ctx, update)
		if err != nil {
			return err
		}
		defer release()
		tree := linktree.OriginTree{Updater: u, Collection: update.Collection, Job: job, PrefersIndex: request.UsesIndexedLinks}
		links, err := tree.ResolveLinks(ctx, paths)
		for _, link := range links {
			messages = append(messages, link.ToMessage(job.Filter))
		}
		return err
	})
	for i := 0; i < len(messages) && err == nil; i++ {
		err = stream.Send(&pb.ScanProgress{Link: messages[i]})
	}
	return err
}

// ResolvePinnedLink implements pb.ScanningServer, for cores of federation version 3.
func (s scanningServer) ResolvePinnedLink(request *pb.ScanRequest, stream scanStream) error {
	if _, err := transport.RequirePeer(stream.Context(), principal.RoleCore); err != nil {
		return err
	}
	if count := len(request.Paths); count != 1 {
		return errcode.New(errcode.Invalid, "the request has %d paths, expected 1", count)
	}
	textByPath := map[string][]byte{}
	for _, pinned := range request.PinnedLinks {
		textByPath[string(pinned.Path)] = pinned.Text
	}
	link := linktree.ResolveTexts(s.agent.indexer.NewLinkTranslator(string(request.Root)), string(request.Paths[0]), textByPath)
	return stream.Send(&pb.ScanProgress{Link: link.ToMessage(&dataset.Filter{})})
}

// ReadLinkTargets implements pb.ScanningServer. An unreadable copy omits only its own link.
func (s scanningServer) ReadLinkTargets(request *pb.ScanRequest, stream scanStream) error {
	a := s.agent
	if _, err := transport.RequirePeer(stream.Context(), principal.RoleCore); err != nil {
		return err
	}
	if count := len(request.Links); count > linktree.LinkBatchCount {
		return errcode.New(errcode.Invalid, "the request has %d links, expected at most %d", count, linktree.LinkBatchCount)
	}
	for _, link := range request.Links {
		if link.Type != pb.EntryType_ENTRY_TYPE_SYMLINK || link.CollectionId != request.CollectionId ||
			len(link.Hash) != content.HashSize || link.Size > names.MaxPathSize {
			return errcode.New(errcode.Invalid, "%.200q is not a symbolic link of collection %d", link.Path, request.CollectionId)
		}
	}
	collection := &pb.Collection{Id: request.CollectionId, Name: request.Collection, Root: request.Root}
	engine := a.originals.NewCopyEngine()
	var mutex sync.Mutex
	tasks, ctx := errgroup.WithContext(stream.Context())
	tasks.SetLimit(originals.MaxLinkReadCount)
	for _, link := range request.Links {
		tasks.Go(func() error {
			target := a.indexer.GetCachedLinkTarget(collection, link)
			if target == nil && a.originals.IsLinkVersion(ctx, collection, link) {
				target, _ = a.originals.ReadLinkTarget(ctx, collection, engine, link)
			}
			mutex.Lock()
			defer mutex.Unlock()
			return stream.Send(&pb.ScanProgress{LinkTarget: target})
		})
	}
	return tasks.Wait()
}
