package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime/metrics"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	scheduler "github.com/fedstore/fedstore/internal/state/repair"
)

const (
	metadataSiteCount = 14
	metadataDiskCount = 10
	taskPageSize      = 256
)

// MetadataResult summarizes RunMetadataOnly.
type MetadataResult struct {
	StripeCount int `json:"stripe_count"`
	// FirstRepairSeconds runs from the loss of the site to the first committed repair.
	FirstRepairSeconds float64 `json:"first_repair_seconds"`
	Seconds            float64 `json:"seconds"`
	StripesPerSecond   float64 `json:"stripes_per_second"`
	// StatusMS is the time to count the stripes by margin right after the loss.
	StatusMS float64 `json:"status_ms"`
	// PeakHeapBytes is the largest live Go heap during the repair.
	PeakHeapBytes uint64 `json:"peak_heap_bytes"`
	// MinTargetShare and MaxTargetShare are the extreme fractions of the repairs that one site took.
	MinTargetShare float64 `json:"min_target_share"`
	MaxTargetShare float64 `json:"max_target_share"`
}

func (r MetadataResult) String() string {
	return fmt.Sprintf("%d stripes repaired in %.1f s: %.0f/s; the first after %.2f s\nstatus took %.2f ms; peak live heap %s; each site took %.1f%% to %.1f%%",
		r.StripeCount, r.Seconds, r.StripesPerSecond, r.FirstRepairSeconds, r.StatusMS, humanize.IBytes(r.PeakHeapBytes), 100*r.MinTargetShare, 100*r.MaxTargetShare)
}

// metadataRun is one replica that uses only its durability group.
type metadataRun struct {
	replica     *consensus.Node
	driver      *durabilitytest.Driver
	reportEvent func(string)
}

// RunMetadataOnly loses a site that has a group of each of stripeCount stripes of 1 GiB, and repairs
// them through the real scheduler, state machine, log and database, on one replica in directory.
// Stores are modelled: they acknowledge each task at once, and move no bytes.
func RunMetadataOnly(ctx context.Context, directory string, stripeCount int, reportEvent func(string)) (result MetadataResult, err error) {
	loader := newLoader()
	config := consensus.Config{Site: "site01", SiteID: 1, Directories: []string{directory}, Machines: []kv.ApplyFunc{raftgroup.Durability: loader.applyEntry}, Logger: slog.New(slog.DiscardHandler)}
	if err := consensus.Bootstrap(config, nil); err != nil {
		return result, err
	}
	run := &metadataRun{reportEvent: reportEvent}
	if run.replica, err = consensus.Open(config); err != nil {
		return result, err
	}
	ctx, cancel := context.WithCancel(ctx)
	stopped := make(chan error)
	go func() { stopped <- run.replica.Run(ctx) }()
	defer func() {
		cancel()
		err = errors.Join(err, <-stopped, run.replica.Close())
	}()
	run.driver = durabilitytest.NewDriver(run.replica.GetReader(raftgroup.Durability), func(command []byte) ([]byte, error) {
		outcome, err := run.replica.Propose(ctx, consensus.Proposal{Group: raftgroup.Durability, Command: command})
		if err != nil {
			return nil, err
		}
		return outcome.Value, run.replica.WaitApplied(ctx, raftgroup.Durability, outcome.Index)
	})
	if err := run.driver.AddSites(metadataSiteCount, metadataDiskCount); err != nil {
		return result, err
	}
	// The largest pledge gives the last site a group of every stripe. No budget limits the repair.
	lostSite := run.driver.Registry.Sites[metadataSiteCount-1]
	lostSite.PledgeBytes *= 8
	for _, site := range run.driver.Registry.Sites {
		site.RepairBytesPerSecond = 1 << 50
	}
	if err := run.driver.SyncSites(); err != nil {
		return result, err
	}
	start := time.Now()
	if err := loader.loadStripes(ctx, run.driver, stripeCount); err != nil {
		return result, err
	}
	reportEvent(fmt.Sprintf("committed %d stripes in %.0f s", stripeCount, time.Since(start).Seconds()))
	return run.repairSite(ctx, lostSite)
}

func (r *metadataRun) repairSite(ctx context.Context, lostSite *pb.Site) (result MetadataResult, err error) {
	start := time.Now()
	lostSite.State = pb.SiteState_SITE_STATE_LOST
	if err := r.driver.SyncSites(); err != nil {
		return result, err
	}
	countStart := time.Now()
	counts, err := r.countStripes()
	if err != nil {
		return result, err
	}
	result.StripeCount, result.StatusMS = int(counts.Degraded), time.Since(countStart).Seconds()*1000

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	loops, loopContext := errgroup.WithContext(ctx)
	loops.Go(func() error { return r.runScheduler(loopContext) })
	repairCounts := make([]int, metadataSiteCount-1)
	for i := range repairCounts {
		loops.Go(func() error { return r.runStore(loopContext, r.driver.Registry.Sites[i].Name, &repairCounts[i]) })
	}
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for counts.Degraded > 0 && err == nil && loopContext.Err() == nil {
		time.Sleep(20 * time.Millisecond)
		if counts, err = r.countStripes(); result.FirstRepairSeconds == 0 && int(counts.GetDegraded()) < result.StripeCount {
			result.FirstRepairSeconds = time.Since(start).Seconds()
		}
		metrics.Read(heap)
		result.PeakHeapBytes = max(result.PeakHeapBytes, heap[0].Value.Uint64())
	}
	result.Seconds = time.Since(start).Seconds()
	r.reportEvent(fmt.Sprintf("repaired %d stripes in %.0f s; checking the metadata", result.StripeCount-int(counts.GetDegraded()), result.Seconds))
	cancel()
	if loopErr := loops.Wait(); err != nil || counts.Degraded > 0 {
		return result, errors.Join(err, loopErr)
	}
	result.StripesPerSecond, result.MinTargetShare = float64(result.StripeCount)/result.Seconds, 1
	for _, count := range repairCounts {
		share := float64(count) / float64(result.StripeCount)
		result.MinTargetShare, result.MaxTargetShare = min(result.MinTargetShare, share), max(result.MaxTargetShare, share)
	}
	view := r.replica.OpenView(raftgroup.Durability)
	defer view.Close()
	checker := durability.Checker{Reader: view, ReportViolation: func(problem string) { err = cmp.Or(err, errors.New(problem)) }}
	checkErr := checker.Run()
	return result, errors.Join(err, checkErr)
}

func (r *metadataRun) countStripes() (*pb.StripeCounts, error) {
	view := r.replica.OpenView(raftgroup.Durability)
	defer view.Close()
	table, err := keyspace.LoadSiteTable(view)
	if err != nil {
		return &pb.StripeCounts{}, err
	}
	return stripestate.CountStripes(view, table)
}

func (r *metadataRun) runScheduler(ctx context.Context) error {
	planner := scheduler.NewScheduler(rand.New(rand.NewPCG(1, 2)))
	getOwnerSite := func(collectionID uint64) (string, bool) { return getOwnerSite(collectionID), true }
	planPass := func() (scheduler.Plan, error) {
		view := r.replica.OpenView(raftgroup.Durability)
		defer view.Close()
		return planner.PlanPass(scheduler.Input{Reader: view, NowNanos: time.Now().UnixNano(), GetOwnerSite: getOwnerSite})
	}
	applyCommand := func(command *pb.DurabilityCommand) error {
		_, err := r.driver.Execute(command)
		return err
	}
	for ctx.Err() == nil {
		delay, err := scheduler.RunPasses(planPass, applyCommand)
		if err != nil {
			return err
		}
		time.Sleep(delay)
	}
	return nil
}

// runStore acknowledges the tasks of one site's store, and adds their number to repairCount.
func (r *metadataRun) runStore(ctx context.Context, site string, repairCount *int) error {
	var cursor []byte
	for ctx.Err() == nil {
		view, command := r.replica.OpenView(raftgroup.Durability), &pb.FinishRepairsCommand{}
		table, err := keyspace.LoadSiteTable(view)
		if err == nil {
			cursor, err = stripestate.ScanRepairs(view, table.GetStore(site, durabilitytest.StoreName), cursor, func(stripe *pb.Stripe, pending *pb.GroupPlacement) error {
				if len(command.Outcomes) == taskPageSize {
					return kv.ErrStopScan
				}
				_, err := stripestate.NewRepairTask(view, stripe, pending)
				command.Outcomes = append(command.Outcomes, &pb.RepairResult{
					StripeId: stripe.Id, GroupIndex: pending.GroupIndex, LogIndex: pending.LogIndex,
					AcknowledgementDigest: stripestate.DigestAcknowledgement(durabilitytest.NewAcknowledgement(stripe.Id, int(pending.GroupIndex), pending.Group)),
				})
				return err
			})
		}
		view.Close()
		*repairCount += len(command.Outcomes)
		switch {
		case err != nil:
		case len(command.Outcomes) == 0:
			err = r.replica.WaitApplied(ctx, raftgroup.Durability, view.AppliedIndex+1)
		default:
			_, err = r.driver.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_FinishRepairs{FinishRepairs: command}})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
