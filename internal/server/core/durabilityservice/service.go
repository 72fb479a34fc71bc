// Package durabilityservice serves the Durability, Repair and StorageMaintenance RPCs of a core. It also runs
// the loops that keep the durability group in step with the directory, the stores' heartbeats and the
// writers' sessions, and, on the group's leader, schedule repairs and delete released copies.
//
// Every call checks the caller's role. Plans are made from the local replica without waiting; the
// state machine validates them, and a refusal is returned only from a linearizable view.
package durabilityservice

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/audit"
	"github.com/fedstore/fedstore/internal/server/core/keyservice"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/state/durability"
)

// maxPlanAttempts bounds how often a request is planned again because the state moved on.
const maxPlanAttempts = 8

type service struct {
	pb.UnimplementedBlobsServer
	pb.UnimplementedCompactionsServer
	pb.UnimplementedDiskChecksServer
	pb.UnimplementedDurabilityServer
	pb.UnimplementedRegionsServer
	pb.UnimplementedRepairServer
	pb.UnimplementedSnapshotsServer
	pb.UnimplementedStorageMaintenanceServer
	site         string
	replica      *consensus.Node
	keyMonitor   *keyservice.Monitor
	logger       *slog.Logger
	counts       countCache
	trust        *identity.Trust
	auditLog     *audit.Log
	dialer       *transport.Dialer
	prober       prober
	drainTargets drainTargets
	budgets      budgetTable
	repairRate   rateMeter
	// visibilityCache has the project versions that sweeps and prunes have read.
	visibilityCache visibilityCache
	// remoteHeartbeats has the reports that other cores have received.
	remoteHeartbeats heartbeatTable
	// expulsionWarnings and repairWarnings are set on the leader.
	expulsionWarnings, repairWarnings atomic.Pointer[[]*pb.Warning]
	// addReleases completes a status with the releases of the sites.
	addReleases func(*pb.FederationStatus)
	// requestBackup is backup.Schedule.RequestPosition of this core.
	requestBackup func(ctx context.Context, minLogIndex uint64) uint64
}

// New registers the services on runtime.Server and returns their loops.
func New(
	runtime *node.Runtime, replica *consensus.Node, keyMonitor *keyservice.Monitor, auditLog *audit.Log,
	addReleases func(*pb.FederationStatus), requestBackup func(ctx context.Context, minLogIndex uint64) uint64,
) (node.Service, error) {
	if _, err := durability.GetHeader(replica.GetReader(raftgroup.Durability)); err != nil {
		return nil, err
	}
	s := registerService(runtime, replica, keyMonitor, auditLog)
	s.addReleases, s.requestBackup = addReleases, requestBackup
	return func(ctx context.Context) error {
		var loops sync.WaitGroup
		loops.Go(func() { (&controller{service: s}).runLoop(ctx) })
		loops.Go(func() { s.runProbes(ctx) })
		defer loops.Wait()
		if !replica.WaitForVersion(ctx, version.Minimum) {
			return nil
		}
		loops.Go(func() { s.runScheduler(ctx) })
		loops.Go(func() { s.runRetention(ctx) })
		loops.Go(func() { s.runFutureReleases(ctx) })
		loops.Go(func() { s.runSweeps(ctx) })
		loops.Go(func() { s.runMarkExpiry(ctx) })
		loops.Go(func() { s.runReplacedDeletions(ctx) })
		loops.Go(func() { s.runSummaryMigration(ctx) })
		loops.Go(func() { s.runTallies(ctx) })
		return nil
	}, nil
}

func registerService(runtime *node.Runtime, replica *consensus.Node, keyMonitor *keyservice.Monitor, auditLog *audit.Log) *service {
	s := &service{site: runtime.Principal.Site, replica: replica, keyMonitor: keyMonitor, logger: runtime.Logger,
		trust: runtime.Trust, auditLog: auditLog, dialer: runtime.Dialer}
	runtime.AddCollector(s.collectMetrics)
	runtime.AddWarnings(s.listLeaderWarnings)
	runtime.AddWarnings(s.prober.listWarnings)
	pb.RegisterStoreProbesServer(runtime.Server, &s.prober)
	pb.RegisterBlobsServer(runtime.Server, s)
	pb.RegisterCompactionsServer(runtime.Server, s)
	pb.RegisterDiskChecksServer(runtime.Server, s)
	pb.RegisterDurabilityServer(runtime.Server, s)
	pb.RegisterRegionsServer(runtime.Server, s)
	pb.RegisterRepairServer(runtime.Server, s)
	pb.RegisterSnapshotsServer(runtime.Server, s)
	pb.RegisterStorageMaintenanceServer(runtime.Server, s)
	return s
}

// proposeCommand returns the result of command and its log index.
func (s *service) proposeCommand(ctx context.Context, command *pb.DurabilityCommand) (*pb.DurabilityResult, uint64, error) {
	return s.proposeRequest(ctx, nil, command)
}

// proposeRequest is proposeCommand, except that a repeated requestID gets the result of the first.
func (s *service) proposeRequest(ctx context.Context, requestID []byte, command *pb.DurabilityCommand) (*pb.DurabilityResult, uint64, error) {
	activeVersion := s.replica.GetVersion(raftgroup.Durability)
	command.FormatVersion = durability.GetFormatVersion(activeVersion)
	canPin := command.GetCommitStripe() != nil || command.GetLinkCopies() != nil || command.GetUpdateCopies().GetPinsCopies()
	if canPin {
		command.ProposerIndex = s.replica.GetAppliedIndex(raftgroup.Durability)
	}
	outcome, err := s.replica.Propose(ctx, consensus.Proposal{Group: raftgroup.Durability, Message: command, RequestID: requestID})
	if err != nil {
		return nil, 0, err
	}
	result := &pb.DurabilityResult{}
	if err := proto.Unmarshal(outcome.Value, result); err != nil {
		return nil, 0, fmt.Errorf("decode result of durability entry %d: %w", outcome.Index, err)
	}
	return result, outcome.Index, nil
}

// proposeAndApply returns once the local replica has applied command.
func (s *service) proposeAndApply(ctx context.Context, command *pb.DurabilityCommand) error {
	_, logIndex, err := s.proposeCommand(ctx, command)
	if err != nil {
		return err
	}
	return s.replica.WaitApplied(ctx, raftgroup.Durability, logIndex)
}

// snapshot is a point-in-time view of the durability group with its site table.
type snapshot struct {
	*consensus.View
	table *durability.SiteTable
}

// openSnapshot returns a snapshot that the caller must close.
func (s *service) openSnapshot() (snapshot, error) {
	view := s.replica.OpenView(raftgroup.Durability)
	table, err := durability.LoadSiteTable(view)
	if err != nil {
		view.Close()
		return snapshot{}, err
	}
	return snapshot{View: view, table: table}, nil
}

// openCurrentSnapshot is openSnapshot for a linearizable read.
func (s *service) openCurrentSnapshot(ctx context.Context) (snapshot, error) {
	if err := s.replica.WaitLinearizable(ctx, raftgroup.Durability); err != nil {
		return snapshot{}, err
	}
	return s.openSnapshot()
}

func (s *service) loadSiteTable() (*durability.SiteTable, error) {
	state, err := s.openSnapshot()
	if err != nil {
		return nil, err
	}
	state.Close()
	return state.table, nil
}

// retryIfStale calls attempt on the local state. After an error that stale state could cause, it
// catches up with groups and calls attempt again, so the common case costs no round trip.
func retryIfStale[T any](ctx context.Context, s *service, attempt func() (T, error), groups ...raftgroup.ID) (T, error) {
	result, err := attempt()
	switch errcode.Get(err) {
	case errcode.NotFound, errcode.Denied, errcode.Conflict, errcode.Placement:
		if err := s.replica.WaitLinearizable(ctx, groups...); err != nil {
			return result, err
		}
		return attempt()
	default:
		return result, err
	}
}

// proposePlan proposes the command that plan derives from a snapshot, and plans again while the
// state machine finds the plan outdated. It returns the result's stripes, annotated.
func (s *service) proposePlan(ctx context.Context, plan func(snapshot) (*pb.DurabilityCommand, error)) ([]*pb.Stripe, uint64, error) {
	var table *durability.SiteTable
	planLocally := func() (*pb.DurabilityCommand, error) {
		state, err := s.openSnapshot()
		if err != nil {
			return nil, err
		}
		defer state.Close()
		table = state.table
		return plan(state)
	}
	for attemptCount := 1; ; attemptCount++ {
		command, err := planLocally()
		if code := errcode.Get(err); code == errcode.Placement || code == errcode.Conflict {
			if err := s.catchUp(ctx); err != nil {
				return nil, 0, err
			}
			command, err = planLocally()
		}
		if err != nil {
			return nil, 0, err
		}
		result, logIndex, err := s.proposeCommand(ctx, command)
		if code := errcode.Get(err); code != errcode.Placement && code != errcode.Conflict || attemptCount == maxPlanAttempts {
			if err != nil {
				return nil, 0, err
			}
			return result.Stripes, logIndex, s.annotateStripes(ctx, table, result.Stripes, logIndex)
		}
		if err := s.replica.WaitLinearizable(ctx, raftgroup.Durability); err != nil {
			return nil, 0, err
		}
	}
}

// annotateStripes annotates stripes, which exist at logIndex. The result of a retried request may
// name stores that table does not have yet.
func (s *service) annotateStripes(ctx context.Context, table *durability.SiteTable, stripes []*pb.Stripe, logIndex uint64) (err error) {
	for _, stripe := range stripes {
		for _, group := range stripe.Groups {
			if table.GetStore(group.Site, group.Store) != nil {
				continue
			}
			if err := s.replica.WaitApplied(ctx, raftgroup.Durability, logIndex); err != nil {
				return err
			}
			if table, err = s.loadSiteTable(); err != nil {
				return err
			}
		}
		table.Annotate(stripe)
	}
	return nil
}

// catchUp returns once the local site table reflects every entry, of the access group too, that
// committed before the call.
func (s *service) catchUp(ctx context.Context) error {
	if err := s.replica.WaitLinearizable(ctx, raftgroup.Access, raftgroup.Durability); err != nil {
		return err
	}
	return s.syncSites(ctx)
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }
