package fetch

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch/stripereader"
	"github.com/fedstore/fedstore/internal/format/content"
)

// errReassigned ends a request whose next block is read from fragments.
var errReassigned = errors.New("the next block was reassigned")

// runQueue holds the blocks that one pass of a job needs from one agent. Each is pending, or belongs to exactly one
// request or read, so none is delivered twice. The origin takes runs from the start, and fragments from the end.
type runQueue struct {
	*scheduler
	job *job
	// originCtx ends when the origin has failed.
	originCtx context.Context
	// probeCtx ends when no run is left.
	probeCtx    context.Context
	cancelProbe context.CancelFunc
	hasCopies   bool
	// compressionRatio is the content that one byte of the copies holds, and at least 1.
	compressionRatio float64
	// changed wakes takeRequest.
	changed chan struct{}
	running sync.WaitGroup

	// pending has no empty run.
	pending       []blockRun
	pendingWeight int64
	requests      []*originRequest
	reads         []*copyRead
}

// originRequest is one request to an agent.
type originRequest struct {
	queue  *runQueue
	ctx    context.Context
	cancel context.CancelCauseFunc
	// isReceiving is set during a wait for the network.
	isReceiving atomic.Bool

	// runs are the blocks that it is still to deliver. They shrink at both ends.
	runs   []blockRun
	weight int64
	// message is nil until the request is sent. It then has a run for each of runs.
	message *pb.ReadOriginRequest
	// runIndex is the run in which the response continues.
	runIndex    int
	hasResponse bool
}

// copyRead reads runs of a queue from fragments.
type copyRead struct {
	queue                         *runQueue
	ctx                           context.Context
	cancel                        context.CancelFunc
	startTime                     time.Time
	weight                        int64
	receivedSize, deliveredWeight atomic.Int64
}

func getRunWeight(size uint64) int64 { return max(int64(size), minRunWeight) }

func (r blockRun) isEmpty() bool { return r.firstBlock >= r.endBlock }

// getTransferWeight is in bytes.
func (r blockRun) getTransferWeight() int64 {
	if r.isEmpty() {
		return 0
	}
	return getRunWeight(min(r.file.getSize(), r.endBlock*content.BlockSize) - r.firstBlock*content.BlockSize)
}

// appendMissingRuns appends the runs of the missing blocks of r.
func (r blockRun) appendMissingRuns(runs []blockRun) []blockRun {
	for nextBlock := r.firstBlock; ; {
		firstBlock, blockCount := r.file.findMissingRun(nextBlock, r.endBlock)
		if blockCount == 0 {
			return runs
		}
		nextBlock = firstBlock + blockCount
		runs = append(runs, blockRun{r.file, firstBlock, nextBlock})
	}
}

// countBlocks returns the number of blocks, at most those of r, that have weight bytes.
func (r blockRun) countBlocks(weight int64) uint64 {
	return min(r.endBlock-r.firstBlock, content.GetBlockCount(uint64(weight)))
}

// newRunQueue returns the missing blocks of files. The caller adds it to its scheduler, and calls closeQueue.
func (j *job) newRunQueue(originCtx context.Context, owner *scheduler, files []*file) *runQueue {
	q := &runQueue{
		scheduler: owner, job: j, originCtx: originCtx, changed: make(chan struct{}, 1),
		hasCopies: slices.ContainsFunc(files, (*file).hasFallback), compressionRatio: estimateCompressionRatio(files),
	}
	q.probeCtx, q.cancelProbe = context.WithCancel(originCtx)
	var runs []blockRun
	for _, f := range files {
		runs = f.getRun().appendMissingRuns(runs)
	}
	q.addPending(runs)
	return q
}

// estimateCompressionRatio considers the blobs whose entries have all their ranges.
func estimateCompressionRatio(files []*file) float64 {
	var contentSize, storedSize uint64
	for _, f := range files {
		if header := f.entry.GetBlob(); header != nil && !header.GetHasMoreRanges() {
			contentSize, storedSize = contentSize+f.getSize(), storedSize+uint64(header.GetRoot().GetSize())
			for _, stored := range header.GetRanges() {
				storedSize += uint64(stored.GetSize())
			}
		}
	}
	return min(max(float64(contentSize)/float64(storedSize+1), 1), maxCompressionRatio)
}

// closeQueue waits for the requests and reads. It requires that takeRequest has returned nil, or originCtx has ended.
func (q *runQueue) closeQueue() {
	q.mutex.Lock()
	q.hasCopies = false
	q.mutex.Unlock()
	q.cancelProbe()
	q.running.Wait()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.queues = slices.DeleteFunc(q.queues, func(other *runQueue) bool { return other == q })
}

func (q *runQueue) signalChange() {
	select {
	case q.changed <- struct{}{}:
	default:
	}
}

// addPending puts runs first. It requires q.mutex.
func (q *runQueue) addPending(runs []blockRun) {
	if runs = slices.DeleteFunc(runs, blockRun.isEmpty); len(runs) > 0 {
		for _, run := range runs {
			q.pendingWeight += run.getTransferWeight()
		}
		q.pending = append(runs, q.pending...)
	}
	q.signalChange()
}

// sumRequestWeights requires q.mutex.
func (q *runQueue) sumRequestWeights() (weight int64) {
	for _, request := range q.requests {
		weight += request.weight
	}
	return weight
}

// takeRequest waits for the next request, of which the caller must call endRequest, and returns it with its weight.
// It returns nil when all runs have ended, or the origin has failed.
func (q *runQueue) takeRequest(batchSize int64) (*originRequest, int64) {
	for q.originCtx.Err() == nil {
		q.mutex.Lock()
		request := q.cutRequest(batchSize)
		weight, isAdmitted, isBusy := request.weight, len(q.pending) == 0, len(q.requests)+len(q.reads) > 0
		q.mutex.Unlock()
		if weight > 0 {
			return request, weight
		}
		if isAdmitted && q.job.reportAdmission != nil {
			q.job.reportAdmission()
		}
		if isAdmitted && !isBusy {
			break
		}
		select {
		case <-q.changed:
		case <-q.originCtx.Done():
		}
	}
	return nil, 0
}

// cutRequest requires q.mutex. If nothing is due, the request has weight 0 and is not added.
func (q *runQueue) cutRequest(batchSize int64) *originRequest {
	request, pathSize := &originRequest{queue: q}, 0
	if q.hasCopies && !q.job.bypassesWindows {
		batchSize = q.limitBatchSize(batchSize)
	}
	for len(q.pending) > 0 && request.weight < batchSize && len(request.runs) < maxBatchRunCount && pathSize < maxBatchPathSize {
		rest := &q.pending[0]
		run := *rest
		q.pendingWeight -= rest.getTransferWeight()
		if run.file.canUse(&run.file.originErr) {
			run.endBlock = run.firstBlock + run.countBlocks(batchSize-request.weight)
			request.runs, request.weight = append(request.runs, run), request.weight+run.getTransferWeight()
			pathSize += len(run.file.entry.GetFile().GetPath())
		}
		rest.firstBlock = run.endBlock
		q.pendingWeight += rest.getTransferWeight()
		if rest.isEmpty() {
			q.pending = q.pending[1:]
		}
	}
	if request.weight > 0 {
		request.ctx, request.cancel = context.WithCancelCause(q.originCtx)
		q.requests = append(q.requests, request)
	}
	return request
}

// buildMessage returns the runs that r has now, and their files.
func (r *originRequest) buildMessage() (*pb.ReadOriginRequest, []*file) {
	r.queue.mutex.Lock()
	defer r.queue.mutex.Unlock()
	r.runs, r.message = slices.DeleteFunc(r.runs, blockRun.isEmpty), &pb.ReadOriginRequest{}
	files := make([]*file, len(r.runs))
	for i, run := range r.runs {
		files[i] = run.file
		r.message.Runs = append(r.message.Runs, &pb.BlockRun{
			File: run.file.entry.GetFile(), FirstBlock: run.firstBlock, BlockCount: run.endBlock - run.firstBlock,
		})
	}
	return r.message, files
}

func (r *originRequest) reportResponse(latency time.Duration) {
	r.queue.mutex.Lock()
	defer r.queue.mutex.Unlock()
	r.hasResponse, r.queue.latency = true, min(latency, cmp.Or(r.queue.latency, latency))
}

// claimBlock reports whether r may deliver the next block of a run.
func (r *originRequest) claimBlock(runIndex int) bool {
	r.queue.mutex.Lock()
	defer r.queue.mutex.Unlock()
	run := r.runs[runIndex]
	if !run.isEmpty() {
		r.queue.origin.deliveredWeight.Add(r.shrinkRun(runIndex, run.firstBlock+1, run.endBlock))
	}
	return !run.isEmpty()
}

// dropRun gives up a run that the agent has refused.
func (r *originRequest) dropRun(runIndex int) {
	r.queue.mutex.Lock()
	defer r.queue.mutex.Unlock()
	r.runIndex = max(r.runIndex, runIndex+1)
	r.shrinkRun(runIndex, r.runs[runIndex].endBlock, r.runs[runIndex].endBlock)
}

// shrinkRun returns the weight that it has removed. It aborts r if the response continues with a block that r has
// lost. It requires the queue's mutex.
func (r *originRequest) shrinkRun(runIndex int, firstBlock, endBlock uint64) int64 {
	run := &r.runs[runIndex]
	weight := run.getTransferWeight()
	run.firstBlock, run.endBlock = firstBlock, endBlock
	weight -= run.getTransferWeight()
	r.weight -= weight
	if r.message == nil && r.weight == 0 {
		r.cancel(errReassigned)
	}
	for ; r.message != nil && r.runIndex < len(r.runs) && r.runs[r.runIndex].isEmpty(); r.runIndex++ {
		if sent := r.message.Runs[r.runIndex]; r.runs[r.runIndex].endBlock < sent.FirstBlock+sent.BlockCount {
			r.cancel(errReassigned)
			break
		}
	}
	return weight
}

// endRequest makes the blocks that r has not delivered pending again.
func (r *originRequest) endRequest() {
	r.cancel(nil)
	q := r.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.requests = slices.DeleteFunc(q.requests, func(other *originRequest) bool { return other == r })
	q.addPending(r.runs)
}

// startRead reads up to about maxWeight bytes from fragments, and returns their weight. With keepsFirstBlock, a request
// remains by whose timeout a silent agent is found dead. It requires q.mutex.
func (q *runQueue) startRead(maxWeight int64, keepsFirstBlock bool) (weight int64) {
	if !q.hasCopies || q.originCtx.Err() != nil {
		return 0
	}
	var runs []blockRun
	// takeEnd returns the new end of run, of which keptCount blocks stay.
	takeEnd := func(run blockRun, keptCount uint64) uint64 {
		if run.firstBlock += keptCount; run.isEmpty() || !run.file.hasFallback() || run.file.entry.GetIsCopyLost() {
			return run.endBlock
		}
		firstBlock := run.endBlock - run.countBlocks(maxWeight-weight)
		// Only whole rows can be read from parity.
		if maxWeight >= minCopyBacklog {
			firstBlock = predictRowStart(run.file.entry, q.job.manifests, firstBlock)
		}
		run.firstBlock = max(run.firstBlock, firstBlock)
		runs, weight = append(runs, run), weight+run.getTransferWeight()
		return run.firstBlock
	}
	for i := len(q.pending) - 1; i >= 0 && weight < maxWeight; i-- {
		run := &q.pending[i]
		q.pendingWeight -= run.getTransferWeight()
		run.endBlock = takeEnd(*run, 0)
		q.pendingWeight += run.getTransferWeight()
	}
	q.pending = slices.DeleteFunc(q.pending, blockRun.isEmpty)
	for requestIndex, request := range slices.Backward(q.requests) {
		for i := len(request.runs) - 1; i >= request.runIndex && weight < maxWeight; i-- {
			var keptCount uint64
			if keepsFirstBlock && requestIndex == 0 && i == request.runIndex {
				keptCount = 1
			}
			request.shrinkRun(i, request.runs[i].firstBlock, takeEnd(request.runs[i], keptCount))
		}
	}
	if weight > 0 {
		read := &copyRead{queue: q, startTime: time.Now(), weight: weight}
		read.ctx, read.cancel = context.WithCancel(q.job.ctx)
		q.reads = append(q.reads, read)
		q.running.Go(func() { read.readRuns(runs) })
		q.signalChange()
	}
	return weight
}

// mergeRuns returns runs in path order, with adjacent ones joined.
func mergeRuns(runs []blockRun) (merged []blockRun) {
	slices.SortFunc(runs, func(a, b blockRun) int {
		return cmp.Or(bytes.Compare(a.file.entry.GetPath(), b.file.entry.GetPath()), cmp.Compare(a.firstBlock, b.firstBlock))
	})
	for _, run := range runs {
		if last := len(merged) - 1; last >= 0 && merged[last].file == run.file && merged[last].endBlock == run.firstBlock {
			merged[last].endBlock = run.endBlock
		} else {
			merged = append(merged, run)
		}
	}
	return merged
}

// readRuns makes the blocks that it cannot deliver pending again.
func (r *copyRead) readRuns(runs []blockRun) {
	defer r.cancel()
	q, owner := r.queue, r.queue.job
	runs = mergeRuns(runs)
	reader := &job{transfer: owner.transfer, ctx: r.ctx, manifests: owner.manifests, keyEpochs: owner.keyEpochs, copyRead: r}
	reader.readRuns(runs)
	var missing []blockRun
	for _, run := range runs {
		missing = run.appendMissingRuns(missing)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.reads = slices.DeleteFunc(q.reads, func(other *copyRead) bool { return other == r })
	if slices.ContainsFunc(missing, func(run blockRun) bool { return !run.file.hasFallback() }) {
		q.pauseReads()
	}
	q.addPending(missing)
}

// getRemainingWeight counts bytes that have arrived as almost done. They may still wait for a key.
func (r *copyRead) getRemainingWeight() float64 {
	undelivered := max(r.weight-r.deliveredWeight.Load(), 1)
	return max(float64(min(undelivered, r.weight-r.receivedSize.Load())), float64(undelivered)/8)
}

func (r *copyRead) reportDelivery(size int) {
	r.deliveredWeight.Add(getRunWeight(uint64(size)))
	r.queue.copies.deliveredWeight.Add(getRunWeight(uint64(size)))
}

func (r *copyRead) meterResponses(open stripereader.OpenFunc) stripereader.OpenFunc {
	return func(ctx context.Context, groupIndex int, ranges []*pb.ByteRange) (io.ReadCloser, error) {
		body, err := open(ctx, groupIndex, ranges)
		return meteredBody{body, r}, err
	}
}

// meteredBody counts the bytes of a store's response.
type meteredBody struct {
	io.ReadCloser
	read *copyRead
}

func (b meteredBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer)
	b.read.receivedSize.Add(int64(size))
	b.read.queue.copies.receivedSize.Add(int64(size))
	return size, err
}

// isReadCanceled reports whether the origin has taken j's runs back. Errors then say nothing about the copies.
func (j *job) isReadCanceled() bool { return j.copyRead != nil && j.ctx.Err() != nil }
