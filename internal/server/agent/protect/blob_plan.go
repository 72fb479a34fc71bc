package protect

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

const (
	// maxWindowBytes bounds the content of the units that are examined together.
	maxWindowBytes = blob.PageBlockCount * content.BlockSize
	// maxRetainingPlanCount plans keep their examined blocks in memory: two being encoded, and the next.
	maxRetainingPlanCount = 3
	// maxPlannedBlockCount bounds the table entries of one plan, of about 200 bytes each.
	maxPlannedBlockCount = 1 << 16
	// maxLinkCount bounds the duplicates that wait for one stripe.
	maxLinkCount = 8192
	// describedRangeSize bounds the encoded size in bytes of a dropped range.
	describedRangeSize = 24
	// lookAheadBatchCount batches are looked up while an earlier one is examined.
	lookAheadBatchCount = 4
	// maxOpenWindowCount windows of whole files are examined at once, if together they have at most maxWindowBytes.
	maxOpenWindowCount = 8
)

// planCost is what a plan or a unit uses of the limits of a stripe.
type planCost struct {
	payloadSize, retainedBytes uint64
	pathBytes, blockCount      int
}

func (c planCost) add(other planCost) planCost {
	return planCost{
		c.payloadSize + other.payloadSize, c.retainedBytes + other.retainedBytes,
		c.pathBytes + other.pathBytes, c.blockCount + other.blockCount,
	}
}

func (c planCost) exceedsLimits(limits stripeLimits) bool {
	return c.payloadSize > limits.maxPayloadSize || c.retainedBytes > limits.maxRetainedBytes ||
		c.pathBytes > limits.maxPathBytes || c.blockCount > maxPlannedBlockCount
}

func (u *planUnit) getCost() planCost {
	cost := planCost{pathBytes: len(u.droppedRanges) * describedRangeSize}
	if u.top.Tier == 1 {
		cost.blockCount = len(u.top.children)
	}
	if u.hasRoot() {
		cost.payloadSize = pack.CapsuleSize
	}
	for _, s := range u.segments {
		cost.payloadSize += uint64(s.Size)
		if s.isRetainable {
			cost.retainedBytes += uint64(s.Size - blob.SegmentOverhead)
		}
	}
	return cost
}

// unitWindow is consecutive units that are examined together.
type unitWindow struct {
	units        []*planUnit
	contentBytes uint64
	// links follow units in the job.
	links []*sourceFile
	tasks errgroup.Group
}

// hasWholeFiles reports whether no unit depends on the examination of another.
func (w *unitWindow) hasWholeFiles() bool {
	return !slices.ContainsFunc(w.units, func(unit *planUnit) bool { return unit.top.Tier > 1 || !unit.hasRoot() })
}

// blobPlanner packs the records of a job's blobs into stripes. A stripe's size must be known before its
// reservation, so the planner examines the blocks of the next stripe while earlier ones are sent.
type blobPlanner struct {
	pipeline *jobPipeline
	lookup   *blobLookup
	sendPlan func(context.Context, *stripePlan) error
	// retention bounds the retained blocks of the plans that have been sent.
	retention *semaphore.Weighted
	// examiners bounds the tasks of all windows.
	examiners *semaphore.Weighted
	// linkBatches has an element for every plan, in order.
	linkBatches chan linkBatch

	// window has the units that have not been examined.
	window *unitWindow
	// openWindows are being examined, and are packed in order.
	openWindows []*unitWindow

	// The remaining fields describe the open plan. The last record of each of files is in it.
	files   []*blobFile
	links   []*sourceFile
	cost    planCost
	signals *planSignals
	// chargedBytes is the sum of that of the units.
	chargedBytes int64
}

// planBlobs passes plans to sendPlan until every file has been saved or has failed. After an error from
// the job's files, it saves the files before the error.
func (p *jobPipeline) planBlobs(ctx context.Context, sendPlan func(context.Context, *stripePlan) error) error {
	planner := &blobPlanner{
		pipeline: p, lookup: &blobLookup{pipeline: p}, sendPlan: sendPlan, signals: newPlanSignals(), window: &unitWindow{},
		retention: semaphore.NewWeighted(maxRetainingPlanCount * int64(p.limits.maxRetainedBytes)),
		examiners: semaphore.NewWeighted(int64(getWorkerCount())),
	}
	err := planner.planRound(ctx, p.job.Files)
	for err == nil && !p.retries.isEmpty() {
		err = planner.planRound(ctx, iterateFiles(nil))
	}
	if err == nil {
		err = p.planExtents(ctx, iterateFiles(planner.lookup.listExtentFiles()), sendPlan)
	}
	return cmp.Or(err, planner.lookup.listError)
}

// planRound returns once the stripes and links of files have finished. Refused files are then in the retries.
func (b *blobPlanner) planRound(ctx context.Context, files iter.Seq2[*pb.FileVersion, error]) error {
	stages, ctx := errgroup.WithContext(ctx)
	batches := make(chan *fileBatch, lookAheadBatchCount)
	b.linkBatches = make(chan linkBatch, maxLaneCount*maxOpenStripeCount)
	stages.Go(func() error {
		defer close(batches)
		return b.lookup.sendBatches(ctx, stages, files, batches)
	})
	stages.Go(func() error { return b.pipeline.linkBatches(ctx, b.linkBatches) })
	stages.Go(func() error {
		defer close(b.linkBatches)
		defer b.abandonWindows()
		for batch := range batches {
			err := b.addBatch(ctx, batch)
			for err == nil && len(batches) == 0 && len(b.openWindows) > 0 {
				err = b.packOldestWindow(ctx)
			}
			if err != nil {
				return err
			}
		}
		return b.closePlan(ctx)
	})
	return stages.Wait()
}

func (b *blobPlanner) addBatch(ctx context.Context, batch *fileBatch) error {
	if err := batch.lookedUp.wait(ctx); err != nil {
		return err
	}
	var packError error
	addUnit := func(unit *planUnit) error {
		size := min(unit.file.version.GetSize(), maxWindowBytes)
		if unit.top.Tier > 1 {
			size = 0
		}
		if b.window.contentBytes+size > maxWindowBytes {
			packError = b.startWindow(ctx)
		}
		b.window.units, b.window.contentBytes = append(b.window.units, unit), b.window.contentBytes+size
		return packError
	}
	for _, file := range batch.files {
		err := file.listUnits(ctx, b.pipeline.job.Source, addUnit)
		if packError != nil {
			return packError
		}
		if err := b.handleFileError(ctx, file, err); err != nil {
			return err
		}
	}
	b.window.links = batch.links
	return b.startWindow(ctx)
}

// handleFileError returns an error only if the job has ended, or must be repeated because the file is not at fault.
func (b *blobPlanner) handleFileError(ctx context.Context, file *blobFile, err error) error {
	switch {
	case err == nil:
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case errors.Is(err, statcache.ErrFailed):
		return err
	case errors.Is(err, errBaseUnreadable):
		b.pipeline.logger.Warn("saving a file without reuse", "error", err)
		b.pipeline.retryFile(file.sourceFile)
	case file.hasFailed.CompareAndSwap(false, true):
		b.pipeline.progress.addFailure(file.version, err)
	}
	return nil
}

// startWindow starts the examination of b.window. It also packs that, unless it has only whole files.
func (b *blobPlanner) startWindow(ctx context.Context) error {
	window, hasWholeFiles := b.window, b.window.hasWholeFiles()
	b.window = &unitWindow{}
	for len(b.openWindows) > 0 && (!hasWholeFiles || !b.hasRoomFor(window)) {
		if err := b.packOldestWindow(ctx); err != nil {
			return err
		}
	}
	for units := range slices.Chunk(window.units, len(window.units)/getWorkerCount()+1) {
		window.tasks.Go(func() error { return b.examineUnits(ctx, units) })
	}
	if b.openWindows = append(b.openWindows, window); hasWholeFiles {
		return nil
	}
	return b.packOldestWindow(ctx)
}

func (b *blobPlanner) hasRoomFor(window *unitWindow) bool {
	contentBytes := window.contentBytes
	for _, open := range b.openWindows {
		contentBytes += open.contentBytes
	}
	return len(b.openWindows) < maxOpenWindowCount && contentBytes <= maxWindowBytes
}

func (b *blobPlanner) examineUnits(ctx context.Context, units []*planUnit) error {
	if b.examiners.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	defer b.examiners.Release(1)
	for _, unit := range units {
		if unit.file.hasFailed.Load() {
			continue
		}
		err := unit.examineUnit(ctx, b.pipeline.job.Source, b.pipeline.retainedBytes)
		if err := b.handleFileError(ctx, unit.file, err); err != nil {
			return err
		}
	}
	return nil
}

func (b *blobPlanner) packOldestWindow(ctx context.Context) error {
	window := b.openWindows[0]
	b.openWindows = slices.Delete(b.openWindows, 0, 1)
	if err := window.tasks.Wait(); err != nil {
		return err
	}
	b.pipeline.progress.reportActivity()
	for _, unit := range window.units {
		if err := b.packUnit(ctx, unit); err != nil {
			return err
		}
	}
	if b.links = append(b.links, window.links...); len(b.links) >= maxLinkCount {
		return b.closePlan(ctx)
	}
	return nil
}

// abandonWindows waits for the examinations that an error has left.
func (b *blobPlanner) abandonWindows() {
	for _, window := range b.openWindows {
		_ = window.tasks.Wait()
	}
}

// packUnit adds the unit to its file's record in the open plan, or in the next if it does not fit.
func (b *blobPlanner) packUnit(ctx context.Context, unit *planUnit) error {
	file, cost := unit.file, unit.getCost()
	file.droppedRanges = append(file.droppedRanges, unit.droppedRanges...)
	if file.hasFailed.Load() || len(unit.segments) == 0 {
		b.pipeline.retainedBytes.releaseAmount(unit.chargedBytes.Load())
		return nil
	}
	hasOpenRecord := func() bool { return len(b.files) > 0 && b.files[len(b.files)-1] == file }
	if !hasOpenRecord() {
		cost.pathBytes += len(file.version.GetPath())
	}
	if len(b.files) > 0 && b.cost.add(cost).exceedsLimits(b.pipeline.limits) {
		if err := b.closePlan(ctx); err != nil {
			return err
		}
	}
	if !hasOpenRecord() {
		record := &blobRecord{description: &pb.BlobRecord{}, signals: b.signals}
		if file.base != nil {
			record.description.BaseHash = file.base.version.GetHash()
		}
		b.files, file.records = append(b.files, file), append(file.records, record)
	}
	record := file.records[len(file.records)-1]
	record.segments = append(record.segments, unit.segments...)
	record.description.DroppedRanges = append(record.description.DroppedRanges, file.droppedRanges...)
	file.droppedRanges, b.cost = nil, b.cost.add(cost)
	b.chargedBytes += unit.chargedBytes.Load()
	if unit.hasRoot() {
		record.parts, record.resumedParts = file.records[:len(file.records)-1], file.resumedParts
	}
	if len(b.files) == b.pipeline.limits.maxRecordCount {
		return b.closePlan(ctx)
	}
	return nil
}

// closePlan sends the open plan, once its retained blocks fit in memory beside those of earlier plans.
func (b *blobPlanner) closePlan(ctx context.Context) error {
	plan := &stripePlan{formatVersion: blob.FormatVersion, signals: b.signals}
	for _, file := range b.files {
		run := blockRun{file: file.sourceFile, record: file.records[len(file.records)-1]}
		run.firstBlock, run.blockCount = run.record.layOut(file.version.GetSize())
		plan.addRun(run)
	}
	links, weight := linkBatch{b.links, b.signals}, int64(min(b.cost.retainedBytes, b.pipeline.limits.maxRetainedBytes))
	chargedBytes := b.chargedBytes
	b.files, b.links, b.cost, b.signals, b.chargedBytes = nil, nil, planCost{}, newPlanSignals(), 0
	if len(plan.runs) == 0 {
		plan.signals.finished.fire()
		return sendOrCancel(ctx, b.linkBatches, links)
	}
	if err := b.retention.Acquire(ctx, weight); err != nil {
		return context.Cause(ctx)
	}
	plan.releaseRetention = sync.OnceFunc(func() {
		b.pipeline.retainedBytes.releaseAmount(chargedBytes)
		b.retention.Release(weight)
	})
	if err := b.sendPlan(ctx, plan); err != nil {
		return err
	}
	return sendOrCancel(ctx, b.linkBatches, links)
}

func sendOrCancel[T any](ctx context.Context, channel chan<- T, value T) error {
	select {
	case channel <- value:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
