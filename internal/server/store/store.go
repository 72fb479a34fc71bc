// Package store keeps fragments on the disks of one node.
//
// It accepts a group only from the publisher that holds its reservation, and acknowledges it, with
// signed hashes, only after its files and directories are synced. It never holds two groups of a
// stripe, or two fragments of a stripe on one disk. It deletes a fragment only when the durability log
// shows its generation to be dead, and never the only copy of a manifest's fragment.
// Every read is authorized by a core and verified by checksums, and
// is rebuilt from local parity around one lost or corrupt fragment. The store also runs the repairs
// that target it, and scrubs its disks.
package store

import (
	"context"
	"io/fs"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/network/bandwidth"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/server/store/rebuild"
)

const (
	// reportInterval is a fifth of the silence after which the core considers a store down.
	reportInterval = 2 * time.Second
	// coreTimeout bounds a call to the cores, with its retries. It covers an election.
	coreTimeout = 20 * time.Second
)

// server is the state of a running store.
type server struct {
	pb.UnimplementedStoreMaintenanceServer
	principal   principal.Principal
	credentials *identity.Credentials
	address     string
	trust       *identity.Trust
	dialer      *transport.Dialer
	durability  pb.DurabilityClient
	catalog     pb.CatalogClient
	repair      pb.RepairClient
	limiter     *bandwidth.Limiter
	fetcher     *rebuild.Fetcher
	state       *statedir.Store
	logger      *slog.Logger
	disks       *diskSet
	locks       stripeLocks
	metrics     metrics
	// configInfo identifies the version of the file at configPath that was last applied.
	configPath string
	configInfo fs.FileInfo

	// minLogIndex is the newest durability log index that any change to the disks has relied on, in
	// this run or an earlier one. Every view is at least that new. It is valid once ready is closed.
	minLogIndex atomic.Uint64
	ready       chan struct{}
	markReady   func()
	// instanceEpoch is that of the last report.
	instanceEpoch atomic.Uint64
	// removedDiskIDs is from the response to the last report, and nil before the first.
	removedDiskIDs atomic.Pointer[[]uint64]
	// reportRefusal is set while a core refuses the heartbeats.
	reportRefusal atomic.Pointer[pb.Warning]
	// deletionsPending receives a value when the core may have fragments to delete.
	deletionsPending chan struct{}
	corrections      correctionQueue
	reconciliations  reconciliationSchedule
	lastPreserved    atomic.Pointer[preservedFiles]
	scrubs           scrubSchedule
	adoption         adoptionTrigger
	history          *historyGuard
}

// New opens the configured disks and registers the store's handlers.
func New(runtime *node.Runtime) (node.Service, error) {
	s, err := newServer(runtime, osFileSystem{})
	if err != nil {
		return nil, err
	}
	return s.runLoops, nil
}

func newServer(runtime *node.Runtime, files fileSystem) (*server, error) {
	owner := GetDiskOwner(runtime.Trust.GetDirectory(), runtime.Config)
	s := &server{
		principal: runtime.Principal, credentials: runtime.Credentials, address: runtime.Config.AdvertiseAddress,
		durability: pb.NewDurabilityClient(runtime.Core), catalog: pb.NewCatalogClient(runtime.Core), logger: runtime.Logger,
		disks: &diskSet{
			files: files, owner: owner, allowSharedDevice: runtime.Config.AllowSharedDevice, logger: runtime.Logger,
		},
		locks: stripeLocks{holders: map[uint64]*stripeLock{}},
		ready: make(chan struct{}), deletionsPending: make(chan struct{}, 1),
		repair: pb.NewRepairClient(runtime.Core), limiter: bandwidth.NewLimiter(runtime.Core), state: runtime.State,
		corrections: correctionQueue{stripeIDs: make(chan uint64, maxQueuedCorrectionCount)},
		configPath:  runtime.Config.Path, metrics: newMetrics(runtime.Metrics),
	}
	s.trust, s.dialer = runtime.Trust, runtime.Dialer
	s.fetcher = rebuild.NewFetcher(runtime.Principal.Site, runtime.Dialer, runtime.Trust, s.limiter)
	s.history = loadHistoryGuard(runtime.State, runtime.Logger)
	if runtime.Trust.IsAbandoned(s.history.state.FirstIndex) {
		s.history.state = historyState{}
	}
	s.trust.ObserveLogIndex(s.history.state.FirstIndex)
	runtime.AddWarnings(s.history.listWarnings)
	s.locks.disks = s.disks
	s.markReady = sync.OnceFunc(func() { close(s.ready) })
	if err := s.disks.openDisks(runtime.Config.Disks); err != nil {
		return nil, err
	}
	runtime.Server.HandleBulk("PUT /v1/groups/{stripe}/{group}/{generation}/{log_index}", s.handleUpload)
	runtime.Server.HandleBulk("GET /v1/uploads/{stripe}", s.handleUploadStatus)
	runtime.Server.HandleBulk("POST /v1/read", s.handleRead)
	runtime.Server.HandleBulk("GET /v1/probes/{stripe}", s.handleProbe)
	pb.RegisterStoreMaintenanceServer(runtime.Server, s)
	pb.RegisterDiskChecksServer(runtime.Server, diskChecker{disks: s.disks})
	pb.RegisterStripeWitnessServer(runtime.Server, stripeWitness{server: s})
	s.initializeMaintenance(runtime)
	runtime.ServeReports(nil)
	runtime.AddWarnings(s.disks.listWarnings)
	runtime.AddWarnings(s.listReportWarnings)
	return s, nil
}

func (s *server) runLoops(ctx context.Context) error {
	var loops sync.WaitGroup
	for _, target := range s.disks.listAll() {
		// A check of a hung disk must not block shutdown, so these are not awaited.
		go s.monitorDisk(ctx, target)
	}
	for _, loop := range []func(context.Context){s.runReports, s.runDeletions, s.runRepairs, s.runMaintenance} {
		loops.Go(func() { loop(ctx) })
	}
	loops.Wait()
	return nil
}

// runReports sends the heartbeat, and sends it early when a disk changes.
func (s *server) runReports(ctx context.Context) {
	s.disks.waitForBindings(ctx)
	ticker := time.NewTicker(reportInterval)
	defer ticker.Stop()
	for wasFailing := false; ; {
		s.reloadDisks(ctx)
		err := s.sendReport(ctx)
		if err != nil && !wasFailing && ctx.Err() == nil {
			s.logger.Warn("reporting to the core failed; retrying", "error", err)
		}
		wasFailing = err != nil
		var refusal *pb.Warning
		if errcode.Get(err) == errcode.Conflict {
			message := "the store counts as down: " + err.Error()
			refusal = &pb.Warning{Kind: "store_refused", Message: message, IsCritical: true}
		}
		s.reportRefusal.Store(refusal)
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-s.disks.changed:
		}
	}
}

func (s *server) listReportWarnings() []*pb.Warning {
	if refusal := s.reportRefusal.Load(); refusal != nil {
		return []*pb.Warning{refusal}
	}
	return nil
}

// reloadDisks applies changes to the list of disks in the configuration file. It keeps the present
// list while the file is unreadable or invalid.
func (s *server) reloadDisks(ctx context.Context) {
	info, err := os.Stat(s.configPath)
	if err != nil || s.configInfo != nil && os.SameFile(info, s.configInfo) && info.ModTime().Equal(s.configInfo.ModTime()) && info.Size() == s.configInfo.Size() {
		return
	}
	s.configInfo = info
	configuration, err := config.LoadNode(s.configPath)
	if err != nil {
		s.logger.Error("the changed configuration is ignored", "error", err)
		return
	}
	if configuration.GetPrincipal() == s.principal {
		for _, added := range s.disks.setPaths(configuration.Disks) {
			go s.monitorDisk(ctx, added)
		}
	}
}

func (s *server) sendReport(ctx context.Context) error {
	// A short timeout keeps retries from delivering an old state of the disks.
	ctx, cancel := context.WithTimeout(ctx, 2*reportInterval)
	defer cancel()
	response, err := s.durability.ReportStore(ctx, &pb.ReportStoreRequest{
		Address: s.address, PublicKey: s.credentials.GetPublicKey(), Disks: s.disks.getReports(),
	})
	if err == nil && s.instanceEpoch.Swap(response.InstanceEpoch) != response.InstanceEpoch && s.isReady() {
		notifyChannel(s.disks.attached) // Another instance may have taken groups meanwhile.
	}
	if err == nil {
		s.disks.updateConfirmationRequests(response.GetUnconfirmedLogIndexes())
		s.removedDiskIDs.Store(&response.RemovedDiskIds)
	}
	if err == nil && (response.GetHasDeletions() || !s.isReady()) {
		notifyChannel(s.deletionsPending)
	}
	if err == nil {
		s.history.updateWarning(response.GetRestoreLogIndex())
	}
	if err == nil && s.adoption.needsReconciliation(response) {
		notifyChannel(s.disks.attached)
	}
	return err
}

func (s *server) isReady() bool {
	select {
	case <-s.ready:
		return true
	default:
		return false
	}
}

func (s *server) runDeletions(ctx context.Context) {
	for round := newDeletionRound(nil); ; round = newDeletionRound(round.checkTimes) {
		select {
		case <-ctx.Done():
			return
		case <-s.deletionsPending:
		}
		for {
			postponedCount := len(round.checkTimes)
			deletedCount, err := s.runDeletionPass(ctx, round)
			if err != nil && ctx.Err() == nil {
				s.logger.Warn("deleting retired fragments failed", "error", err)
			}
			if err != nil || deletedCount == 0 && len(round.checkTimes) == postponedCount {
				break
			}
		}
	}
}
