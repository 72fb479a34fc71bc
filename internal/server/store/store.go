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
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/bandwidth"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/server/store/correction"
	"github.com/fedstore/fedstore/internal/server/store/deletion"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/fragment"
	"github.com/fedstore/fedstore/internal/server/store/reconcile"
	"github.com/fedstore/fedstore/internal/server/store/repair"
	"github.com/fedstore/fedstore/internal/server/store/scrub"
)

// server has the parts of a running store.
type server struct {
	disks      *disk.Set
	monitor    *disk.Monitor
	views      *fragment.ViewSource
	corrector  *correction.Corrector
	scrubber   *scrub.Scrubber
	reconciler *reconcile.Reconciler
	deleter    *deletion.Deleter
	executor   *repair.Executor
	reporter   *reporter
	groups     *groupHandler
	checker    *checker
	claimGaps  <-chan struct{}
}

// New opens the configured disks and registers the store's handlers.
func New(runtime *node.Runtime) (node.Service, error) {
	s, err := newServer(runtime, disk.OSFileSystem{})
	if err != nil {
		return nil, err
	}
	return s.runLoops, nil
}

func newServer(runtime *node.Runtime, files disk.FileSystem) (*server, error) {
	owner := disk.GetDiskOwner(runtime.Trust.GetRegistry(), runtime.Config)
	disks, views := disk.NewSet(files, owner, runtime.Config.AllowSharedDevice, runtime.Logger), fragment.NewViewSource(runtime)
	if err := disks.OpenDisks(runtime.Config.Disks); err != nil {
		return nil, err
	}
	corrector, limiter := correction.NewCorrector(runtime, disks, views), bandwidth.NewLimiter(runtime.Core)
	s := &server{
		disks: disks, views: views, corrector: corrector, claimGaps: runtime.ClaimGaps,
		monitor:    disk.NewMonitor(disks, runtime.Trust, views),
		scrubber:   scrub.NewScrubber(runtime, disks, views, corrector),
		reconciler: reconcile.NewReconciler(disks, views, corrector, runtime.Logger),
		deleter:    deletion.NewDeleter(disks, views, corrector, runtime.Logger),
		executor:   repair.NewExecutor(runtime, disks, views, corrector, limiter),
		groups: &groupHandler{
			disks: disks, views: views, corrector: corrector, acknowledger: fragment.NewAcknowledger(runtime, disks, views),
			catalog: pb.NewCatalogClient(runtime.Core), limiter: limiter,
			foreground: bandwidth.NewForegroundMeter(runtime.Principal.Site, runtime.Core),
		},
	}
	s.checker = &checker{disks: disks, views: views, corrector: corrector, deleter: s.deleter}
	s.reporter = &reporter{
		disks: disks, monitor: s.monitor, views: views, corrector: corrector, deleter: s.deleter, logger: runtime.Logger,
		address: runtime.Config.AdvertiseAddress, credentials: runtime.Credentials, configPath: runtime.Config.Path,
	}
	s.registerHandlers(runtime)
	return s, nil
}

func (s *server) registerHandlers(runtime *node.Runtime) {
	runtime.Server.HandleBulk("PUT /v1/groups/{stripe}/{group}/{generation}/{log_index}", s.groups.handleUpload)
	runtime.Server.HandleBulk("GET /v1/uploads/{stripe}", s.groups.handleUploadStatus)
	runtime.Server.HandleBulk("POST /v1/read", s.groups.handleRead)
	runtime.Server.HandleBulk("GET /v1/probes/{stripe}", s.groups.handleProbe)
	pb.RegisterStoreMaintenanceServer(runtime.Server, s.checker)
	pb.RegisterDiskChecksServer(runtime.Server, disk.NewCheckServer(s.disks))
	pb.RegisterStripeWitnessServer(runtime.Server, stripeWitness{disks: s.disks, views: s.views, reconciler: s.reconciler})
	runtime.AddWarnings(func() []*pb.Warning { return s.listMaintenanceWarnings(time.Now()) })
	runtime.GetMaintenanceTimes = s.getMaintenanceTimes
	runtime.AddCollector(s.collectMetrics)
	runtime.ServeReports(nil)
	runtime.AddWarnings(s.disks.ListWarnings)
	runtime.AddWarnings(s.reporter.listReportWarnings)
}

func (s *server) runLoops(ctx context.Context) error {
	var loops sync.WaitGroup
	for _, target := range s.disks.ListAll() {
		// A check of a hung disk must not block shutdown, so these are not awaited.
		go s.monitor.MonitorDisk(ctx, target)
	}
	for _, loop := range []func(context.Context){
		s.reporter.runReports, s.deleter.RunDeletions, s.executor.RunRepairs, s.corrector.RunCorrections,
		s.corrector.RunCorrectionRetries, s.reconciler.RunReconciliations, s.scrubber.RunScrubs, s.groups.foreground.RunReports,
		s.reconciler.RunWatchdog, s.reconcileAfterClaimGaps,
	} {
		loops.Go(func() { loop(ctx) })
	}
	loops.Wait()
	return nil
}

// reconcileAfterClaimGaps looks for the groups that an undetected reversion of the machine would have lost.
func (s *server) reconcileAfterClaimGaps(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.claimGaps:
			s.disks.RequestReconciliation()
			_ = s.reconciler.CheckRecentGroups(ctx) // The reconciliation waits out an error of the cores.
		}
	}
}

func (s *server) listMaintenanceWarnings(now time.Time) []*pb.Warning {
	return slices.Concat(s.reconciler.ListWarnings(now), s.scrubber.ListWarnings(now), s.corrector.ListWarnings(),
		s.disks.Problems.ListWarnings())
}

func (s *server) getMaintenanceTimes() *pb.MaintenanceTimes {
	times := &pb.MaintenanceTimes{Store: s.views.Principal.Name}
	if end := s.reconciler.GetLastEnd(); !end.IsZero() {
		times.ReconciliationEndNs = end.UnixNano()
	}
	if end := s.scrubber.GetLastEnd(); !end.IsZero() {
		times.ScrubEndNs = end.UnixNano()
	}
	times.PreservedCount, times.PreservedBytes = s.reconciler.GetPreservedFiles()
	times.Disks = s.disks.ListHealth()
	for _, health := range times.Disks {
		health.ScrubProgress = s.scrubber.GetProgress(health.Id)
	}
	return times
}

func (s *server) collectMetrics(_ context.Context, samples node.Samples) error {
	for _, health := range s.getMaintenanceTimes().Disks {
		id := strconv.FormatUint(health.Id, 10)
		samples.AddGauge("store_disk_latency_seconds", "Duration of a disk's last probe.", time.Duration(health.LatencyNs).Seconds(), "disk", id)
		samples.AddCounter("store_disk_errors_total", "Failed writes and probes, and damaged fragments, of a disk.", health.ErrorCount, "disk", id)
		if health.ScrubProgress != nil {
			samples.AddGauge("store_disk_scrub_progress", "Part of a disk that its running scrub has verified.", *health.ScrubProgress, "disk", id)
		}
	}
	return nil
}
