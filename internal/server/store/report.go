package store

import (
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/server/store/correction"
	"github.com/fedstore/fedstore/internal/server/store/deletion"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/fragment"
)

// reportInterval is a fifth of the silence after which the core considers a store down.
const reportInterval = 2 * time.Second

// reporter sends the store's heartbeats, and passes their responses to the other loops.
type reporter struct {
	disks       *disk.Set
	monitor     *disk.Monitor
	views       *fragment.ViewSource
	corrector   *correction.Corrector
	deleter     *deletion.Deleter
	address     string
	credentials *identity.Credentials
	logger      *slog.Logger
	// configInfo identifies the version of the file at configPath that was last applied.
	configPath string
	configInfo fs.FileInfo
	// instanceEpoch is that of the last report.
	instanceEpoch atomic.Uint64
	// reportRefusal is set while a core refuses the heartbeats.
	reportRefusal atomic.Pointer[pb.Warning]
	// reloadFailure is set while the file at configPath cannot be applied.
	reloadFailure atomic.Pointer[pb.Warning]
}

// runReports sends the heartbeat, and sends it early when a disk changes.
func (r *reporter) runReports(ctx context.Context) {
	r.disks.WaitForBindings(ctx)
	ticker := time.NewTicker(reportInterval)
	defer ticker.Stop()
	for wasFailing := false; ; {
		r.reloadDisks(ctx)
		err := r.sendReport(ctx)
		if err != nil && !wasFailing && ctx.Err() == nil {
			r.logger.Warn("reporting to the core failed; retrying", "error", err)
		}
		wasFailing = err != nil
		var refusal *pb.Warning
		if errcode.Get(err) == errcode.Conflict {
			message := "the store counts as down: " + err.Error()
			refusal = &pb.Warning{Kind: "store_refused", Message: message, IsCritical: true}
		}
		r.reportRefusal.Store(refusal)
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-r.disks.Changed:
		}
	}
}

func (r *reporter) listReportWarnings() []*pb.Warning {
	return slices.DeleteFunc([]*pb.Warning{r.reportRefusal.Load(), r.reloadFailure.Load()}, func(warning *pb.Warning) bool { return warning == nil })
}

// reloadDisks applies changes to the list of disks in the configuration file. It keeps the present
// list, and raises a warning, while the file is unreadable or invalid.
func (r *reporter) reloadDisks(ctx context.Context) {
	err := r.applyConfiguration(ctx)
	if err == nil {
		r.reloadFailure.Store(nil)
		return
	}
	r.configInfo = nil
	warning := &pb.Warning{Kind: "configuration_ignored", Message: "the store keeps its earlier list of disks: " + err.Error()}
	if r.reloadFailure.Swap(warning).GetMessage() != warning.Message {
		r.logger.Error("the changed configuration is ignored", "error", err)
	}
}

func (r *reporter) applyConfiguration(ctx context.Context) error {
	info, err := os.Stat(r.configPath)
	if err != nil || r.configInfo != nil && os.SameFile(info, r.configInfo) && info.ModTime().Equal(r.configInfo.ModTime()) && info.Size() == r.configInfo.Size() {
		return err
	}
	r.configInfo = info
	configuration, err := config.LoadNode(r.configPath)
	if err != nil {
		return err
	}
	if actual := configuration.GetPrincipal(); actual != r.views.Principal {
		return fmt.Errorf("%s configures %s, expected %s", r.configPath, actual, r.views.Principal)
	}
	for _, added := range r.disks.SetPaths(configuration.Disks) {
		go r.monitor.MonitorDisk(ctx, added)
	}
	return nil
}

func (r *reporter) sendReport(ctx context.Context) error {
	// A short timeout keeps retries from delivering an old state of the disks.
	ctx, cancel := context.WithTimeout(ctx, 2*reportInterval)
	defer cancel()
	response, err := r.views.Durability.ReportStore(ctx, &pb.ReportStoreRequest{
		Address: r.address, PublicKey: r.credentials.GetPublicKey(), Disks: r.disks.GetReports(),
	})
	if err == nil && r.instanceEpoch.Swap(response.InstanceEpoch) != response.InstanceEpoch && r.views.IsReady() {
		r.disks.RequestReconciliation() // Another instance may have taken groups meanwhile.
	}
	if err == nil {
		r.disks.UpdateConfirmationRequests(response.GetUnconfirmedLogIndexes())
		r.monitor.SetRemovedDisks(response.RemovedDiskIds)
	}
	if err == nil && (response.GetHasDeletions() || !r.views.IsReady()) {
		r.deleter.RequestPass()
	}
	if err == nil {
		r.views.History.UpdateWarning(response.GetRestoreLogIndex())
	}
	if err == nil && r.corrector.Adoption.NeedsReconciliation(response) {
		r.disks.RequestReconciliation()
	}
	return err
}
