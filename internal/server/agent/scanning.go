package agent

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

// scanningServer implements pb.ScanningServer.
type scanningServer struct {
	pb.UnimplementedScanningServer
	agent *agent
}

type scanStream = grpc.ServerStreamingServer[pb.ScanProgress]

// runRequest calls run within runExclusive, with an update of the request's paths, and streams the progress.
func (s scanningServer) runRequest(
	request *pb.ScanRequest, stream scanStream, run func(context.Context, *updater, indexUpdate) error,
) error {
	a, ctx := s.agent, stream.Context()
	if _, err := transport.RequirePeer(ctx, principal.RoleCore); err != nil {
		return err
	}
	targets := map[string]scan.Scope{}
	for _, path := range request.Paths {
		if err := names.ValidatePrefix(path); err != nil {
			return err
		}
		targets[string(path)] = scan.ScopeSubtree
	}
	if _, err := a.getEpoch(ctx); err != nil {
		return err
	}
	collection := a.getCollection(request.CollectionId)
	if collection == nil {
		return errcode.New(errcode.NotFound, "agent %q does not publish collection %d",
			a.runtime.Principal.GetAddress(), request.CollectionId)
	}
	if err := a.checkCallerRoot(string(collection.Root), request.CallerRoot); err != nil {
		return err
	}
	u := a.getUpdater(collection.Name)
	if refusal := u.registrationError.Load(); refusal != nil {
		return *refusal
	}
	lastWorkCount := u.workCount.Load()
	defer timing.RepeatInBackground(progressInterval, func() {
		if workCount := u.workCount.Load(); workCount != lastWorkCount {
			lastWorkCount = workCount
			_ = stream.Send(&pb.ScanProgress{WorkCount: workCount}) // A broken stream cancels ctx.
		}
	})()
	job := scan.Job{Counts: &scan.Counts{}}
	if monitor := a.getMonitor(collection.Name); monitor != nil {
		monitor.interruptRound()
		job.Watcher = monitor.watcher
	}
	return u.runExclusive(ctx, func(current *epoch) error {
		return run(ctx, u, indexUpdate{epoch: current, collection: a.getCollection(collection.Id), targets: targets,
			job: job})
	})
}

// ScanPaths implements pb.ScanningServer.
func (s scanningServer) ScanPaths(request *pb.ScanRequest, stream scanStream) error {
	var position *pb.Position
	err := s.runRequest(request, stream, func(ctx context.Context, u *updater, update indexUpdate) (err error) {
		var mutex sync.Mutex
		var failure error
		update.confirmsEpoch = true
		update.job.ReportFailure = func(path string, err error) {
			mutex.Lock()
			defer mutex.Unlock()
			failure = cmp.Or(failure, fmt.Errorf("%q: %w", cmp.Or(path, "."), err))
		}
		update.job.ReportUnstable = func(path string) {
			update.job.ReportFailure(path, errcode.New(errcode.Conflict, "it is being written"))
			s.agent.queueChange(u.name, path, 0)
		}
		if position, err = u.updateIndex(ctx, update); err != nil || !request.FollowsLinks {
			return cmp.Or(err, failure)
		}
		targetPosition, err := u.scanLinkTargets(ctx, update, func(_, _ []string) error { return nil },
			func(string, error) {})
		position = cmp.Or(targetPosition, position)
		return cmp.Or(err, failure)
	})
	if err != nil {
		return err
	}
	return stream.Send(&pb.ScanProgress{Position: position})
}

// ResolveLinks implements pb.ScanningServer.
func (s scanningServer) ResolveLinks(request *pb.ScanRequest, stream scanStream) error {
	if count := len(request.Paths); count > linkBatchCount {
		return errcode.New(errcode.Invalid, "the request has %d links, expected at most %d", count, linkBatchCount)
	}
	paths := make([]string, len(request.Paths))
	for i, path := range request.Paths {
		paths[i] = string(path)
	}
	var messages []*pb.ResolvedLink
	err := s.runRequest(request, stream, func(ctx context.Context, u *updater, update indexUpdate) error {
		job, release, err := u.prepareJob(ctx, update)
		if err != nil {
			return err
		}
		defer release()
		tree := originTree{updater: u, collection: update.collection, job: job, prefersIndex: request.UsesIndexedLinks}
		links, err := tree.resolveLinks(ctx, paths)
		for _, link := range links {
			messages = append(messages, link.toMessage(job.Filter))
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
	link := s.agent.newLinkTranslator(string(request.Root)).resolveTexts(string(request.Paths[0]), textByPath)
	return stream.Send(&pb.ScanProgress{Link: link.toMessage(&dataset.Filter{})})
}
