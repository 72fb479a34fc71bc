// Package agent publishes directories in place, serves their blocks to authorized readers, and
// saves them. It has the handlers, and its subpackages do the work.
//
// No byte leaves the agent, or reaches the encoder, before it has been verified against the hash
// that was asked for. The index is the authority on what is published: the agent's own state is a
// cache, which it reconciles with the index whenever it cannot prove that the two are equal.
package agent

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/bandwidth"
	"github.com/fedstore/fedstore/internal/network/origin"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
	"github.com/fedstore/fedstore/internal/server/agent/compactor"
	"github.com/fedstore/fedstore/internal/server/agent/indexer"
	"github.com/fedstore/fedstore/internal/server/agent/jobrunner"
	"github.com/fedstore/fedstore/internal/server/agent/originals"
	"github.com/fedstore/fedstore/internal/server/agent/protect"
	"github.com/fedstore/fedstore/internal/server/agent/protectjob"
	"github.com/fedstore/fedstore/internal/server/agent/regions"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
	"github.com/fedstore/fedstore/internal/server/node"
)

// agent has the handlers.
type agent struct {
	pb.UnimplementedAgentServer
	registry  *collections.Registry
	indexer   *indexer.Service
	originals *originals.Service
	compactor *compactor.Service
	regions   *regions.Service
	jobs      *protectjob.Service
	runner    *jobrunner.Runner
	runtime   *node.Runtime

	foreground *bandwidth.ForegroundMeter
	originLoad origin.Load
}

// New registers the agent's handlers on runtime.Server.
func New(runtime *node.Runtime) (node.Service, error) {
	cache, err := statcache.Open(runtime.Config.StateDirectories, runtime.Logger)
	if err != nil {
		return nil, err
	}
	a := &agent{runtime: runtime, registry: collections.NewRegistry(runtime, cache)}
	a.indexer, a.compactor = indexer.NewService(a.registry), compactor.NewService(a.registry)
	a.originals = originals.NewService(a.indexer)
	a.regions = regions.NewService(a.originals, a.compactor)
	a.registry.RepeatNarrowings = a.regions.RepeatLostNarrowings
	a.jobs = protectjob.NewService(a.originals, a.regions)
	a.runner = jobrunner.NewRunner(a.registry, a.jobs)
	pb.RegisterJobRunnerServer(runtime.Server, jobRunnerServer{agent: a})
	pb.RegisterAgentServer(runtime.Server, a)
	pb.RegisterScanningServer(runtime.Server, scanningServer{agent: a})
	pb.RegisterRestoreRecordsServer(runtime.Server, restoreRecordsServer{agent: a})
	a.foreground = bandwidth.NewForegroundMeter(runtime.Principal.Site, runtime.Core)
	runtime.Server.HandleBulk("POST "+origin.Path, a.serveOrigin)
	protect.RegisterRegeneration(runtime, a.openCollectionSource)
	return func(ctx context.Context) error {
		go a.foreground.RunReports(ctx)
		a.registry.RunUntilStopped(ctx, a.compactor.RunCompactions, a.runner.RunJobs)
		cache.Close()
		return nil
	}, nil
}

// requireOwner requires that the caller is the agent's owner, and that a majority confirms the owner as enabled.
func (a *agent) requireOwner(ctx context.Context) error {
	if err := a.requireUnconfirmedOwner(ctx); err != nil {
		return err
	}
	return a.registry.ConfirmOwner(ctx)
}

// requireUnconfirmedOwner accepts a disabled owner, and needs no majority.
func (a *agent) requireUnconfirmedOwner(ctx context.Context) error {
	peer, err := transport.RequirePeer(ctx, principal.RoleUser)
	if err != nil {
		return err
	}
	owner, err := a.registry.GetOwner(ctx)
	if err == nil && peer.GetAddress() != owner {
		return errcode.New(errcode.Denied, "agent %q does not act for user %q", a.runtime.Principal.GetAddress(), peer.GetAddress())
	}
	return err
}

// Protect implements pb.AgentServer.
func (a *agent) Protect(request *pb.ProtectRequest, stream pb.Agent_ProtectServer) error {
	ctx, err := a.requireProtector(stream.Context(), request)
	if err != nil {
		return err
	}
	return a.jobs.RunProtect(ctx, request, protectjob.Attempt{}, stream)
}
