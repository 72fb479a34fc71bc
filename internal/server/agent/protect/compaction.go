package protect

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/fetch"
	"github.com/fedstore/fedstore/internal/fetch/stripereader"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/network/bandwidth"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/state/placement"
)

const (
	// maxConflictCount bounds the consecutive plans that concurrent changes make obsolete.
	maxConflictCount = 8
	// maxSkippedStripeCount ends a run in which that many stripes could not be read.
	maxSkippedStripeCount = 1024
	// A requested compaction starts another plan while fewer than maxRunningPlanCount are running, and their targets
	// have less than maxRunningBytes. A plan of small files takes about 15 round trips, and sends only 2 MB.
	maxRunningPlanCount = 8
	maxRunningBytes     = 128 << 20
)

// Compaction describes one run over the stripes of a collection.
type Compaction struct {
	Runtime    *node.Runtime
	Collection *pb.Collection
	// Request selects the work. The run changes it.
	Request *pb.PlanCompactionRequest
	// ReportWork is called concurrently whenever the run makes progress.
	ReportWork func()
	// ReportSwitch, if set, receives the counts of each switch.
	ReportSwitch func(*pb.CompactProgress)
	// Limiter, if set, paces the bytes of the new fragments.
	Limiter *rate.Limiter
}

// compactor runs one Compaction.
type compactor struct {
	Compaction
	core    pb.CompactionsClient
	limiter *bandwidth.Limiter
	// getEngine is lazy, because most runs find no work.
	getEngine func() *fetch.Engine
	// limiter covers only the agent's own site.
	readPacer, writePacer *partnerPacer
}

// Compact replaces stripes until the core plans no more. It leaves out a stripe that it cannot read and
// verify, and a region that takes no stripe, and then fails at the end. The replaced stripes stay until the cores
// delete them.
func Compact(ctx context.Context, job Compaction) error {
	runtime := job.Runtime
	readPacer, writePacer := newPartnerPacers(job)
	c := &compactor{job, pb.NewCompactionsClient(runtime.Core), bandwidth.NewLimiter(runtime.Core),
		sync.OnceValue(func() *fetch.Engine {
			return fetch.NewEngine(fetch.NewRemote(runtime.Core, runtime.Dialer, runtime.Trust), coreTimeout)
		}), readPacer, writePacer}
	request := job.Request
	request.CollectionId, request.SaltsLabels = job.Collection.Id, hasVersion4(runtime)
	s := &planScheduler{
		compactor: c, maxRunningCount: 1, finished: make(chan *planRun, maxRunningPlanCount), refusalByRegion: map[string]error{},
	}
	if request.IsRequested && request.Narrowing == nil {
		s.maxRunningCount = maxRunningPlanCount
	}
	err := s.runPlans(ctx)
	for len(s.running) > 0 {
		err = cmp.Or(err, s.finishRun(ctx))
	}
	if err != nil {
		return err
	}
	for _, region := range slices.Sorted(maps.Keys(s.refusalByRegion)) {
		if refusal := s.refusalByRegion[region]; errcode.Get(refusal) == errcode.Placement {
			return cmp.Or(s.firstFailure, refusal)
		}
	}
	return s.firstFailure
}

// newLostStripeError is not errcode.Unavailable, which a client would retry until its timeout.
func newLostStripeError(stripeID uint64, job Compaction) error {
	remainder := "expired data"
	if narrowing := job.Request.Narrowing; narrowing != nil {
		remainder = fmt.Sprintf("data outside region %q", narrowing.Region)
	}
	return errcode.New(errcode.Corrupt, "stripe %d is lost, so its remaining fragments keep %s until no copy uses it; "+
		"`fedstore ls -r -l --versions %s:` marks those copies with L: protect their originals again, or release them "+
		"with `snapshot prune` or `unprotect`", stripeID, remainder, job.Collection.Name)
}

// sourceFailure tells why a stripe cannot be copied.
type sourceFailure struct {
	stripeID uint64
	cause    error
}

func (c *compactor) getBacklog() Backlog {
	return Backlog{pb.NewDurabilityClient(c.Runtime.Core), c.ReportWork}
}

// confirmFailure returns nil if the stripe has been deleted since it was planned.
func (c *compactor) confirmFailure(ctx context.Context, failure sourceFailure) error {
	manifest, err := CallCore(ctx, pb.NewDurabilityClient(c.Runtime.Core).GetStripe,
		&pb.GetStripeRequest{StripeId: failure.stripeID})
	if err == nil && manifest.GetStripe().GetReferenceCount() == 0 {
		return nil
	}
	return fmt.Errorf("copy stripe %d: %w", failure.stripeID, failure.cause)
}

// runPlan writes nothing if it sets run.failures.
func (c *compactor) runPlan(ctx context.Context, run *planRun) error {
	plan := run.plan
	seeds, err := c.unwrapSeeds(ctx, plan.Sources)
	if err != nil {
		return err
	}
	copied := newCopiedContent(plan, seeds, c.readRanges)
	failures := copied.loadSources(ctx)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if run.failures = failures; len(failures) > 0 {
		return nil
	}
	pipeline := newPipeline(Job{
		Runtime: c.Runtime, Collection: c.Collection, Limiter: c.Limiter, Report: func(*pb.ProtectProgress) { c.ReportWork() },
	}, pb.NewDurabilityClient(c.Runtime.Core), defaultLimits)
	pipeline.enableAdmission()
	var writeErr error
	_ = pipeline.runSession(ctx, func(ctx context.Context) error {
		writeErr = c.replaceSources(ctx, pipeline, run, copied)
		return writeErr
	})
	return writeErr // runSession would hide a conflict, which a new plan resolves
}

func listStripeIDs(stripes []*pb.Stripe) (stripeIDs []uint64) {
	for _, stripe := range stripes {
		stripeIDs = append(stripeIDs, stripe.Id)
	}
	return stripeIDs
}

func (c *compactor) unwrapSeeds(ctx context.Context, sources []*pb.Stripe) (map[uint64]pack.Seed, error) {
	return newOwnerReader(c.Runtime, c.Collection.Name).getSeeds(ctx, sources[0].KeyId, listStripeIDs(sources))
}

// readRanges is a rangeReader that keeps within the repair budget.
func (c *compactor) readRanges(
	ctx context.Context, stripe *pb.Stripe, ranges []stripereader.Range, visit func(*stripereader.Batch) error,
) error {
	byteCount := 0
	for _, current := range ranges {
		byteCount += current.Size
	}
	stopReports := c.reportWhileWaiting()
	err := cmp.Or(c.limiter.WaitToReceive(ctx, byteCount), c.readPacer.waitForTransfer(ctx, stripe, uint64(byteCount)))
	stopReports()
	if err != nil {
		return err
	}
	err = c.getEngine().ReadPayload(ctx, c.Collection.Name, stripe, ranges, visit)
	if err == nil {
		c.ReportWork()
	}
	return err
}

// replaceSources writes the targets of plan, and switches to them.
func (c *compactor) replaceSources(
	ctx context.Context, pipeline *jobPipeline, run *planRun, copied *copiedContent,
) error {
	plan := run.plan
	command := &pb.SwitchStripesCommand{SourceStripeIds: listStripeIDs(plan.Sources)}
	var targets []*pb.Stripe
	for targetIndex, target := range plan.Targets {
		tableSize := getKeyTableSize(c.Runtime, countKeyTableEntries(target), target.PayloadSize)
		reservation, err := c.reserveTarget(ctx, pipeline.session, plan, target, tableSize)
		if tableSize > 0 && errcode.Get(err) == errcode.Placement {
			// Only a target that is no larger than its sources may use the room for repair.
			reservation, err = c.reserveTarget(ctx, pipeline.session, plan, target, 0)
		}
		if err != nil {
			return fmt.Errorf("reserve a stripe of %d bytes: %w", target.PayloadSize, err)
		}
		if err := c.writeTarget(ctx, pipeline, reservation, copied, targetIndex); err != nil {
			return err
		}
		targets = append(targets, reservation.Stripes[0])
	}
	command.TargetStripeIds = slices.Sorted(slices.Values(listStripeIDs(targets)))
	position, err := CallBehindBacklog(ctx, c.getBacklog(), c.core.SwitchStripes,
		&pb.SwitchStripesRequest{SessionId: pipeline.session.template.SessionId, Command: command})
	if err == nil {
		run.switched = &pb.CompactProgress{
			ReplacedStripeCount: uint64(len(plan.Sources)), ReplacedBytes: getStoredSize(plan.Sources...),
			WrittenStripeCount: uint64(len(targets)), WrittenBytes: getStoredSize(targets...),
			Position: &pb.Position{Group: raftgroup.Durability, Index: position.Index},
		}
	}
	return err
}

func (c *compactor) reserveTarget(
	ctx context.Context, session *session, plan *pb.CompactionPlan, target *pb.CompactionTarget, keyTableSize uint64,
) (*pb.ReserveStripesResponse, error) {
	session.mayBeOpen.Store(true)
	return CallBehindBacklog(ctx, c.getBacklog(), session.durability.ReserveStripes, &pb.ReserveStripesRequest{
		SessionId: session.template.SessionId, RequestId: []byte(rand.Text()),
		CollectionId: c.Collection.Id, Region: target.Region, RegionVersion: plan.RegionVersion,
		Purpose: pb.SessionPurpose_SESSION_PURPOSE_COMPACTION, SourceStripeIds: listStripeIDs(plan.Sources),
		FormatVersion: plan.Sources[0].FormatVersion, PayloadSizes: []uint64{target.PayloadSize + keyTableSize},
	})
}

// getStoredSize requires stripes that have been read or written, and so have a valid geometry.
func getStoredSize(stripes ...*pb.Stripe) (size uint64) {
	for _, stripe := range stripes {
		storedBytes, _ := placement.GetStoredBytes(stripe)
		size += storedBytes
	}
	return size
}

func (c *compactor) writeTarget(
	ctx context.Context, pipeline *jobPipeline, reservation *pb.ReserveStripesResponse, copied *copiedContent,
	targetIndex int,
) error {
	if len(reservation.GetStripes()) != 1 {
		return errcode.New(errcode.Other, "the core reserved %d stripes, expected one", len(reservation.GetStripes()))
	}
	stripe := reservation.Stripes[0]
	payload, err := copied.newPayload(targetIndex, stripe.Id, reservation.FederationPublicKey)
	if err != nil {
		return err
	}
	if hasVersion4(pipeline.job.Runtime) {
		payload.addLabelSalts()
	}
	itemsChecksum := pack.SumItems(payload.items)
	if recordBytes := payload.target.PayloadSize; stripe.PayloadSize > recordBytes {
		payload.keyTable = newKeyTable(payload.sealer.GetPublicKey(), stripe.Id, payload.seed, payload.items, recordBytes)
	}
	paced := pacedPayload{payload, func(ctx context.Context, byteCount uint64) error {
		defer c.reportWhileWaiting()()
		if err := c.writePacer.waitForTransfer(ctx, stripe, min(byteCount, stripe.PayloadSize)); err != nil {
			return err
		}
		// Only the groups' streams are sent. Their stores add the local parity.
		groupCount := uint64(len(stripe.Groups))
		share := min(byteCount, stripe.PayloadSize) * groupCount / (groupCount - placement.ParityGroupCount)
		return c.limiter.WaitToSend(ctx, int(share))
	}}
	commit := func(request *pb.CommitStripeRequest) (*pb.CommitStripeResponse, error) {
		capsule, err := getVerifiedPackCapsule(payload.sealer, stripe.Id, payload.seed)
		if err = cmp.Or(err, payload.verifyItems(stripe.Id)); err != nil {
			return nil, err
		}
		request.PackCapsule, request.Items, request.ItemsChecksum = capsule, payload.items, &itemsChecksum
		return pipeline.session.commitStripe(ctx, request)
	}
	return pipeline.sendStripe(ctx, reservation, paced, newStripeSignals(), commit)
}

// pacedPayload delays the encoder, so that the upload's monitors do not take the delay for a slow store.
type pacedPayload struct {
	rangeFiller
	waitToSend func(ctx context.Context, payloadBytes uint64) error
}

func (p pacedPayload) fillRange(ctx context.Context, target *checkedRange) error {
	if err := p.waitToSend(ctx, uint64(len(target.data))); err != nil {
		return err
	}
	return p.rangeFiller.fillRange(ctx, target)
}
