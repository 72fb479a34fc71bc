// Package protect saves durable copies of file versions.
//
// A job packs its files into stripes and takes each through reserve, upload and commit. Stripes
// overlap, so the uplink carries the next while one is synced and committed. Every block is verified
// against its indexed hash before it is encrypted, and every reservation gets a fresh seed, so one
// key and nonce never seal two different plaintexts. A file counts as saved only after all its
// stripes have committed. Memory use does not depend on the size or the number of files.
package protect

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/node"
)

const (
	// maxOpenStripeCount bounds one lane's stripes between reservation and commit. Two send at full
	// rate; the others wait for syncs, a commit, or a slow site that finishes in the background.
	maxOpenStripeCount = 8
	// One TCP stream carries about streamBytesPerSecond on a long path with default buffers. A job
	// sends enough stripes side by side, each in a lane, to fill its site's declared link.
	streamBytesPerSecond = 20e6
	minStreamCount       = 8
	// maxLaneCount fills 10 Gbit/s with the default layout, in about 500 MiB of buffers.
	maxLaneCount = 7
	// A stripe that its record count has ended below one part in smallStripeDivisor of the largest payload, or 8 MiB, is sent
	// in less time than its reservation takes. So it does not delay that of its successor.
	smallStripeDivisor = 128
	// maxOpenRecordCount bounds a job's records from their plan to their commit, which take about 3 kB each. It covers the
	// two stripes that a core admits, and those being reserved and sent.
	maxOpenRecordCount = 7 * pack.MaxItemCount
)

// Job describes one run over files of one collection.
type Job struct {
	Runtime    *node.Runtime
	Source     content.Source
	Collection *pb.Collection
	// Memory is shared by the jobs of an agent. Without it, the job has a budget of its own.
	Memory *MemoryBudget
	// Region narrows the collection's region if it is not empty.
	Region           string
	RetainUntilNanos int64
	// Purpose tells what will refer to the copies.
	Purpose pb.SessionPurpose
	// ResolveRegions is for RunByRegion.
	ResolveRegions RegionResolver
	// route is nil unless RunByRegion has started the job.
	route *regionRoute
	// Files yields the versions that have no durable copy, in path order.
	Files iter.Seq2[*pb.FileVersion, error]
	// IsOvertaken, if set, reports whether a later job has another version of a path. A link reads no original that
	// would tell, so such a file fails instead.
	IsOvertaken func(*pb.FileVersion) bool
	// IsUnstable, if set, reports whether Source has read the file at path without a lease.
	IsUnstable func(path []byte) bool
	// BeginLinks, if set, precedes IsOvertaken for files. end follows the call that links them.
	BeginLinks func(files []*pb.FileVersion) (end func())
	// Limiter, if set, paces the bytes of the fragments. MaxPayloadSize, unless it is 0, bounds those of a stripe.
	Limiter        *rate.Limiter
	MaxPayloadSize uint64
	// BeginCommit, if set, precedes each call that commits items in a stripe. end follows the call.
	BeginCommit func(stripeID uint64, items []*pb.PackItem) (end func())
	// Report receives the job's cumulative counts when they change. Calls do not overlap, and the
	// last one precedes the return of Run.
	Report func(*pb.ProtectProgress)
}

// appendIfUnstable appends the path of file to paths if IsUnstable reports it.
func (j *Job) appendIfUnstable(paths [][]byte, file *pb.FileVersion) [][]byte {
	if j.IsUnstable != nil && j.IsUnstable(file.Path) {
		return append(paths, file.Path)
	}
	return paths
}

// Run saves the job's files. A file that has changed or cannot be read is reported as a failure, and
// the others are saved. An error means that the job stopped early; the counted files are saved.
func Run(ctx context.Context, job Job) error {
	limits := defaultLimits
	if job.MaxPayloadSize != 0 {
		limits.maxPayloadSize = min(limits.maxPayloadSize, max(job.MaxPayloadSize, 2*limits.minSplitSize))
	}
	p := newPipeline(job, pb.NewDurabilityClient(job.Runtime.Core), limits)
	p.blobs, p.saved = pb.NewBlobsClient(job.Runtime.Core), newOwnerReader(job.Runtime, job.Collection.GetName())
	p.enableAdmission()
	return p.runJob(ctx)
}

// jobPipeline runs one job.
type jobPipeline struct {
	job      Job
	limits   stripeLimits
	dialer   *transport.Dialer
	logger   *slog.Logger
	session  *session
	progress *progressTracker
	workers  *semaphore.Weighted
	// retainedBytes and openRecords are the job's parts of job.Memory.
	retainedBytes, openRecords *quotaAccount
	// sendingStripeCount counts the stripes that most stores have yet to acknowledge. At zero, only
	// slow groups use the uplink.
	sendingStripeCount atomic.Int32
	// uploads is nil if the job's stripes need no admission.
	uploads pb.UploadsClient

	// blobs and saved are nil unless the job writes format 2.
	blobs   pb.BlobsClient
	saved   savedBlobs
	retries retryQueue
}

func newPipeline(job Job, durability pb.DurabilityClient, limits stripeLimits) *jobPipeline {
	p := &jobPipeline{
		job: job, limits: limits, dialer: job.Runtime.Dialer, logger: job.Runtime.Logger,
		session:  newSession(durability, job),
		progress: &progressTracker{current: &pb.ProtectProgress{}},
		workers:  semaphore.NewWeighted(int64(getWorkerCount())),
	}
	p.openAccounts(cmp.Or(job.Memory, NewMemoryBudget()))
	p.session.reportActivity = p.progress.reportActivity
	return p
}

// oneTimeSignal is an event that happens once.
type oneTimeSignal struct {
	done chan struct{}
	fire func()
}

func newSignal() oneTimeSignal {
	done := make(chan struct{})
	return oneTimeSignal{done, sync.OnceFunc(func() { close(done) })}
}

func (s oneTimeSignal) hasFired() bool {
	select {
	case <-s.done:
		return true
	default:
		return false
	}
}

func (s oneTimeSignal) wait(ctx context.Context) error {
	select {
	case <-s.done:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// stripeSignals marks the stages of a stripe that its successors wait for, in order of occurrence.
type stripeSignals struct {
	// nearlySent follows once most streams have begun all but nearlySentBatchCount batches. A successor that started
	// earlier would halve the rate of the encoder's whole window, and delay the commit.
	nearEnd, encoded, nearlySent, mostlySent oneTimeSignal
}

func newStripeSignals() *stripeSignals {
	return &stripeSignals{newSignal(), newSignal(), newSignal(), newSignal()}
}

func (s *stripeSignals) markEncoded() {
	s.nearEnd.fire()
	s.encoded.fire()
}

func (s *stripeSignals) markDone() {
	s.markEncoded()
	s.nearlySent.fire()
	s.mostlySent.fire()
}

func (p *jobPipeline) runJob(ctx context.Context) error { return p.runSession(ctx, p.writeStripes) }

// runSession calls write while it renews the session and reports progress, and then ends the session.
func (p *jobPipeline) runSession(ctx context.Context, write func(context.Context) error) error {
	var background sync.WaitGroup
	reportContext, stopReports := context.WithCancel(context.WithoutCancel(ctx))
	background.Go(func() { p.progress.sendReports(reportContext, p.job.Report) })
	renewalContext, stopRenewals := context.WithCancel(ctx)
	background.Go(func() { p.session.renewUntilDone(renewalContext) })

	err := write(ctx)
	stopRenewals()
	stopReports()
	background.Wait()

	// Saved files do not depend on the end of the session, so the caller does not wait for it.
	if p.session.mayBeOpen.Load() {
		go func() {
			if err := p.session.endSession(ctx); err != nil {
				p.logger.Warn("ending a protect session failed, so it will expire", "error", err)
			}
		}()
	}
	if errcode.Get(err) == errcode.Conflict {
		return errcode.New(errcode.Unavailable, "%w; run protect again to save the remaining files", err)
	}
	return err
}

// writeStripes writes all planned stripes. After an error it starts no more, but lets the open ones finish.
func (p *jobPipeline) writeStripes(ctx context.Context) error {
	defer p.retainedBytes.closeAccount()
	defer p.openRecords.closeAccount()
	startContext, stopStarting := context.WithCancelCause(ctx)
	defer stopStarting(nil)
	var running sync.WaitGroup
	plans := make(chan *stripePlan, 1)
	var planError error
	running.Go(func() {
		defer close(plans)
		planError = p.sendPlans(startContext, plans)
	})
	var firstError atomic.Pointer[error]
	lanes := &laneGroup{pipeline: p, plans: plans, startContext: startContext, running: &running}
	lanes.fail = func(err error) {
		firstError.CompareAndSwap(nil, &err)
		stopStarting(err)
	}
	// The first reservation tells the layout, and so the number of streams in a stripe.
	var addLanes sync.Once
	lanes.observeReservation = func(stripe *pb.Stripe) {
		addLanes.Do(func() {
			site := p.job.Runtime.Trust.GetSite(p.job.Runtime.Principal.Site)
			laneCount := getLaneCount(site.GetLinkBytesPerSecond(), len(stripe.GetGroups()))
			if limiter := p.job.Limiter; limiter != nil { // Further lanes would only delay each stripe's commit.
				laneCount = min(laneCount, 1+int(float64(limiter.Limit())/streamBytesPerSecond)/len(stripe.GetGroups()))
			}
			for range laneCount - 1 {
				running.Go(func() { lanes.runLane(ctx) })
			}
		})
	}
	running.Go(func() { lanes.runLane(ctx) })
	running.Wait()
	if err := firstError.Load(); err != nil {
		return *err
	}
	return planError
}

// getLaneCount takes 0 for a link whose rate is not declared.
func getLaneCount(linkBytesPerSecond uint64, groupCount int) int {
	streamCount := max(minStreamCount, linkBytesPerSecond/streamBytesPerSecond)
	return int(min(maxLaneCount, (streamCount-1)/uint64(max(1, groupCount))+1))
}

// laneGroup has what the lanes of one job share.
type laneGroup struct {
	pipeline *jobPipeline
	plans    <-chan *stripePlan
	// startContext ends when no more stripes may start.
	startContext       context.Context
	running            *sync.WaitGroup
	fail               func(error)
	observeReservation func(*pb.Stripe)
}

// runLane starts stripes one after another, each when its predecessors are far enough.
func (l *laneGroup) runLane(ctx context.Context) {
	openStripes := semaphore.NewWeighted(maxOpenStripeCount)
	previous, beforePrevious := newStripeSignals(), newStripeSignals()
	previous.markDone()
	beforePrevious.markDone()
	for {
		<-previous.nearEnd.done
		plan, isOpen := <-l.plans
		if !isOpen {
			return
		}
		if err := openStripes.Acquire(l.startContext, 1); err != nil {
			l.fail(err)
			plan.finishPlan(err)
			return
		}
		signals, predecessors := newStripeSignals(), [2]*stripeSignals{previous, beforePrevious}
		if plan.payloadSize < l.pipeline.limits.maxPayloadSize/smallStripeDivisor {
			signals.nearEnd.fire()
		}
		previous, beforePrevious = signals, previous
		l.running.Go(func() {
			defer openStripes.Release(1)
			defer signals.markDone()
			err := l.runPlan(ctx, plan, signals, predecessors)
			if err != nil {
				l.fail(err)
			}
			plan.finishPlan(err)
		})
	}
}

// runPlan reserves a stripe, and writes it once the last of its lane is nearly sent and the one before is mostly sent.
func (l *laneGroup) runPlan(ctx context.Context, plan *stripePlan, signals *stripeSignals, predecessors [2]*stripeSignals) error {
	// The refusal of a later reservation must not cancel this one, which may have got the last room.
	stripe, err := l.pipeline.reserveStripe(ctx, plan)
	if err != nil {
		return err
	}
	if stripe != nil {
		l.observeReservation(stripe.reservation.GetStripes()[0])
	}
	<-predecessors[0].encoded.done
	<-predecessors[0].nearlySent.done
	<-predecessors[1].mostlySent.done
	if plan.releaseRetention != nil {
		l.running.Go(func() {
			// Each retained block is released as it is encoded.
			<-signals.encoded.done
			plan.releaseRetention()
		})
	}
	return l.pipeline.writeStripe(ctx, stripe, signals)
}

func (p *jobPipeline) sendPlans(ctx context.Context, plans chan<- *stripePlan) error {
	openRecords := semaphore.NewWeighted(maxOpenRecordCount)
	sendPlan := func(ctx context.Context, plan *stripePlan) error {
		recordCount := int64(len(plan.runs))
		if openRecords.Acquire(ctx, recordCount) != nil || p.openRecords.waitAndCharge(ctx, recordCount) != nil {
			return context.Cause(ctx)
		}
		plan.releaseRecords = func() {
			p.openRecords.releaseAmount(recordCount)
			openRecords.Release(recordCount)
		}
		p.progress.updateCounts(func(current *pb.ProtectProgress) { current.PlannedBytes += plan.payloadSize })
		return sendOrCancel(ctx, plans, plan)
	}
	if p.blobs != nil {
		return p.planBlobs(ctx, sendPlan)
	}
	return p.planExtents(ctx, p.job.Files, sendPlan)
}

// planExtents passes plans of format 1 to sendPlan.
func (p *jobPipeline) planExtents(
	ctx context.Context, files iter.Seq2[*pb.FileVersion, error], sendPlan func(context.Context, *stripePlan) error,
) error {
	for plan, err := range planStripes(files, p.limits) {
		if err == nil {
			err = sendPlan(ctx, plan)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// reservedStripe is a plan with its reservation.
type reservedStripe struct {
	plan        *stripePlan
	reservation *pb.ReserveStripesResponse
	// regionVersion is the one under which every file of plan had the job's region.
	regionVersion uint64
}

// reserveStripe reserves the files of plan that have not failed or moved. It returns nil if there are none.
func (p *jobPipeline) reserveStripe(ctx context.Context, plan *stripePlan) (*reservedStripe, error) {
	regionVersion, err := p.job.route.getRegionVersion(ctx, plan)
	if err != nil {
		return nil, err
	}
	remaining := plan.removeFailedFiles()
	if removedSize := plan.payloadSize - remaining.payloadSize; removedSize > 0 {
		p.progress.updateCounts(func(current *pb.ProtectProgress) { current.PlannedBytes -= removedSize })
	}
	if len(remaining.runs) == 0 {
		return nil, nil
	}
	remaining.keyTableSize = getKeyTableSize(p.job.Runtime, remaining.countKeyTableEntries(), remaining.payloadSize)
	reservation, err := p.session.reserveStripe(ctx, remaining, regionVersion)
	if p.job.route.isSuperseded(ctx, remaining, regionVersion, err) {
		return p.reserveStripe(ctx, remaining)
	}
	if err != nil {
		return nil, fmt.Errorf("reserve a stripe of %d bytes: %w", remaining.payloadSize, err)
	}
	p.progress.updateCounts(func(current *pb.ProtectProgress) { current.PlannedBytes += remaining.keyTableSize })
	return &reservedStripe{remaining, reservation, regionVersion}, nil
}

// writeStripe uploads and commits a stripe. If a failed file or a narrowing makes it obsolete, the other
// files get a new reservation and seed. Each repetition has fewer files or follows another narrowing.
func (p *jobPipeline) writeStripe(ctx context.Context, stripe *reservedStripe, signals *stripeSignals) error {
	for stripe != nil {
		err := p.uploadAndCommit(ctx, stripe, signals)
		if !errors.Is(err, errStripeObsolete) && !p.job.route.isSuperseded(ctx, stripe.plan, stripe.regionVersion, err) {
			return err
		}
		stripeID, plan := stripe.reservation.GetStripes()[0].GetId(), stripe.plan
		if err := p.session.abortStripe(ctx, stripeID); err != nil {
			return fmt.Errorf("abort stripe %d: %w", stripeID, err)
		}
		p.progress.updateCounts(func(current *pb.ProtectProgress) { current.PlannedBytes += plan.payloadSize })
		if stripe, err = p.reserveStripe(ctx, plan); err != nil {
			return err
		}
	}
	return nil
}
