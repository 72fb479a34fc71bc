// Package durabilityservice assembles the RPCs and loops of a core that concern durable copies, from its
// subpackages. It has the stores' reports, the administrators' calls, and the controller, which keeps the durability
// group in step with the directory, the stores' heartbeats and the writers' sessions.
//
// Every call checks the caller's role. Plans are made from the local replica without waiting; the
// state machine validates them, and a refusal is returned only from a linearizable view.
package durabilityservice

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/audit"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/archives"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/backups"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/callers"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/health"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/jobs"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/manifests"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/quotas"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/repair"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/retention"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/snapshots"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/uploads"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/writer"
	"github.com/fedstore/fedstore/internal/server/core/keyservice"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

type service struct {
	site       string
	replica    *local.Replica
	keyMonitor *keyservice.Monitor
	logger     *slog.Logger
	trust      *identity.Trust
	dialer     *transport.Dialer

	health    *health.Monitor
	writer    *writer.Service
	repair    *repair.Service
	retention *retention.Service
	quotas    *quotas.Service

	counts countCache
	// expulsionWarnings is set on the leader.
	expulsionWarnings atomic.Pointer[[]*pb.Warning]
	// addReleases completes a status with the releases of the sites.
	addReleases func(*pb.FederationStatus)
}

// The aliases give the embedded fields of handlers distinct names.
type (
	manifestHandlers  = manifests.Service
	writerHandlers    = writer.Service
	snapshotHandlers  = snapshots.Service
	retentionHandlers = retention.Service
	repairHandlers    = repair.Service
)

// handlers joins the packages, because most gRPC services have calls in several of them.
type handlers struct {
	*service
	*manifestHandlers
	*writerHandlers
	*snapshotHandlers
	*retentionHandlers
	*repairHandlers
	unimplementedHandlers
}

// unimplementedHandlers has its methods one level deeper than the other fields of handlers, which so take precedence.
type unimplementedHandlers struct {
	pb.UnimplementedBlobsServer
	pb.UnimplementedCompactionsServer
	pb.UnimplementedDurabilityServer
	pb.UnimplementedRegionsServer
	pb.UnimplementedRepairServer
	pb.UnimplementedSnapshotsServer
	pb.UnimplementedStorageMaintenanceServer
}

// New registers the services on runtime.Server and returns their loops.
func New(
	runtime *node.Runtime, replica *consensus.Node, keyMonitor *keyservice.Monitor, auditLog *audit.Log,
	addReleases func(*pb.FederationStatus), requestBackup backups.RequestFunc,
) (node.Service, error) {
	if _, err := keyspace.GetHeader(replica.GetReader(raftgroup.Durability)); err != nil {
		return nil, err
	}
	s := registerService(runtime, replica, keyMonitor, auditLog, requestBackup)
	s.addReleases = addReleases
	return func(ctx context.Context) error {
		var loops sync.WaitGroup
		loops.Go(func() { (&controller{service: s}).runLoop(ctx) })
		loops.Go(func() { s.health.RunProbes(ctx) })
		defer loops.Wait()
		if !replica.WaitForVersion(ctx, version.Minimum) {
			return nil
		}
		loops.Go(func() { s.repair.RunScheduler(ctx) })
		loops.Go(func() { s.retention.RunLoops(ctx) })
		loops.Go(func() { s.quotas.RunOwnerSync(ctx) })
		loops.Go(func() { s.runSummaryMigration(ctx) })
		loops.Go(func() { s.health.RunTallies(ctx) })
		return nil
	}, nil
}

func registerService(
	runtime *node.Runtime, consensusNode *consensus.Node, keyMonitor *keyservice.Monitor, auditLog *audit.Log,
	requestBackup backups.RequestFunc,
) *service {
	site, replica := runtime.Principal.Site, &local.Replica{Node: consensusNode}
	authorizer := callers.NewAuthorizer(site, replica, auditLog)
	monitor := health.NewMonitor(runtime, replica, keyMonitor)
	manifestService := manifests.NewService(runtime, replica, authorizer)
	requester := backups.NewRequester(runtime, requestBackup)
	s := &service{
		site: site, replica: replica, keyMonitor: keyMonitor, logger: runtime.Logger, trust: runtime.Trust,
		dialer: runtime.Dialer, health: monitor,
		writer:    writer.NewService(runtime, replica, authorizer, monitor, manifestService),
		repair:    repair.NewService(runtime, replica, monitor, manifestService),
		retention: retention.NewService(runtime, replica, authorizer, manifestService, requester),
		quotas:    quotas.NewService(runtime, replica),
	}
	server := &handlers{
		service: s, manifestHandlers: manifestService, writerHandlers: s.writer, retentionHandlers: s.retention,
		repairHandlers: s.repair, snapshotHandlers: snapshots.NewService(site, replica, authorizer, monitor),
	}
	runtime.AddCollector(s.collectMetrics)
	runtime.AddWarnings(s.listExpulsionWarnings)
	runtime.AddWarnings(s.repair.ListSchedulerWarnings)
	monitor.Register(runtime)
	s.retention.Register(runtime)
	pb.RegisterArchivesServer(runtime.Server, archives.NewService(runtime, replica, authorizer, monitor, requester))
	jobs.Register(runtime, replica, authorizer)
	uploads.Register(runtime, consensusNode, authorizer)
	pb.RegisterBlobsServer(runtime.Server, server)
	pb.RegisterCompactionsServer(runtime.Server, server)
	pb.RegisterDurabilityServer(runtime.Server, server)
	pb.RegisterQuotasServer(runtime.Server, s.quotas)
	pb.RegisterRegionsServer(runtime.Server, server)
	pb.RegisterRepairServer(runtime.Server, server)
	pb.RegisterSnapshotsServer(runtime.Server, server)
	pb.RegisterStorageMaintenanceServer(runtime.Server, server)
	return s
}
