package protect

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/format/erasure"
)

const (
	// batchPayloadSize is the work of one goroutine: one row of the default layout. Both segments at
	// a batch's edges are encoded twice, which costs 6% of the reading and encryption.
	batchPayloadSize = 4 << 20
	// sharedWindowSize is the number of batches that a pass for all groups holds: 40 MiB with the
	// default layout, or 0.3 s of a 1 Gbit/s link.
	sharedWindowSize = 8
	// singleWindowSize is the same for a pass for one group.
	singleWindowSize = 4
	// allGroups selects every group of a pass.
	allGroups = -1
	// reservationLeadTime is how long before a pass ends the next stripe is reserved: several round
	// trips, yet late enough to know which sites are slow.
	reservationLeadTime = time.Second
)

// getWorkerCount is at least 4, so that reads from a slow file system overlap on a small machine.
func getWorkerCount() int { return max(4, runtime.GOMAXPROCS(0)) }

// rangeFiller is the payload of a stripe. It is safe for concurrent use.
type rangeFiller interface {
	// fillRange writes the payload bytes of target and adds their spans, with zeros past the payload's end.
	// Every call must give an offset the same byte, or fail. After an error, target is not sent.
	fillRange(ctx context.Context, target *checkedRange) error
}

// stripeEncoder turns a payload into group streams.
type stripeEncoder struct {
	// limiter, if set, paces the streams.
	limiter *rate.Limiter
	// schedule is nil unless the core paces the stripe.
	schedule *sendSchedule
	payload  rangeFiller
	geometry erasure.Geometry
	// workers bounds the batches being encoded, over all stripes of a job, and admits them in order.
	workers      *semaphore.Weighted
	rowsPerBatch int
	// rowAddends has, by row index, bytes that a stream adds to its group's cells with XOR.
	rowAddends map[int][]byte
	// skipsChecks is set if the caller knows the fragments' hashes.
	skipsChecks bool
	// waitingStreamCount counts the streams that wait for a batch or for limiter.
	waitingStreamCount atomic.Int32
	// running includes the check of each released batch. fault is the error of one that failed.
	running sync.WaitGroup
	fault   atomic.Pointer[error]
}

func newStripeEncoder(payload rangeFiller, geometry erasure.Geometry, workers *semaphore.Weighted) *stripeEncoder {
	rowSize := geometry.GetDataGroupCount() * geometry.GetDataFragmentCount() * erasure.MaxCellSize
	return &stripeEncoder{payload: payload, geometry: geometry, workers: workers, rowsPerBatch: max(1, batchPayloadSize/rowSize)}
}

func (e *stripeEncoder) getBatchCount() int {
	return (e.geometry.GetRowCount() + e.rowsPerBatch - 1) / e.rowsPerBatch
}

// isBottleneck reports whether at least three quarters of the streams wait for the encoder. Up to half may only be ahead
// of the others.
func (e *stripeEncoder) isBottleneck() bool {
	return 4*int(e.waitingStreamCount.Load()) >= 3*e.geometry.GetGroupCount()
}

// batch is consecutive rows of the groups of one pass.
type batch struct {
	// ready is closed once err, or else rows, is set.
	ready chan struct{}
	err   error
	// rows is indexed by row in the batch, and then by group.
	rows    [][][]byte
	buffers [2][]byte
	// ranges are the parts of the payload in buffers.
	ranges []*checkedRange
	// referenceCount counts the encoder and the streams that have yet to pass the batch.
	referenceCount atomic.Int32
}

// encoderPass encodes a stripe once, from one batch to the end, for one group or for all. It runs
// ahead of its slowest stream by at most its window.
type encoderPass struct {
	encoder    *stripeEncoder
	groupIndex int
	batches    []batch
	// window has a value for each batch that holds buffers.
	window      chan struct{}
	streamCount atomic.Int32
	cancel      context.CancelFunc
}

// passEvents tells the pipeline how far a pass is. Each function may be called more than once.
type passEvents struct {
	// nearEnd is called about reservationLeadTime before ended.
	nearEnd func()
	// ended is called when the last batch has been started, or the pass has been cancelled.
	ended func()
}

// startPass starts a pass that is read by one stream for each of its groups.
func (e *stripeEncoder) startPass(ctx context.Context, groupIndex, firstBatch int, events passEvents) *encoderPass {
	streamCount, windowSize := 1, singleWindowSize
	if groupIndex == allGroups {
		streamCount, windowSize = e.geometry.GetGroupCount(), sharedWindowSize
	}
	ctx, cancel := context.WithCancel(ctx)
	pass := &encoderPass{
		encoder: e, groupIndex: groupIndex, batches: make([]batch, e.getBatchCount()),
		window: make(chan struct{}, windowSize), cancel: cancel,
	}
	pass.streamCount.Store(int32(streamCount))
	for index := firstBatch; index < len(pass.batches); index++ {
		pass.batches[index].ready = make(chan struct{})
		pass.batches[index].referenceCount.Store(int32(streamCount + 1))
	}
	e.running.Go(func() { pass.produceBatches(ctx, firstBatch, events) })
	return pass
}

func (p *encoderPass) produceBatches(ctx context.Context, firstBatch int, events passEvents) {
	if events.ended != nil {
		defer events.ended()
	}
	start := time.Now()
	for index := firstBatch; index < len(p.batches); index++ {
		select {
		case p.window <- struct{}{}:
		case <-ctx.Done():
			return
		}
		if p.encoder.workers.Acquire(ctx, 1) != nil {
			return
		}
		p.encoder.running.Go(func() {
			defer p.encoder.workers.Release(1)
			p.batches[index].err = p.encodeBatch(ctx, index)
			close(p.batches[index].ready)
			p.releaseBatch(index)
		})
		// The first batches only fill the window and the socket buffers, and do not show the rate.
		sentCount := index - firstBatch - 2*cap(p.window)
		if events.nearEnd != nil && sentCount > 0 && time.Since(start)*time.Duration(len(p.batches)-index) < reservationLeadTime*time.Duration(sentCount) {
			events.nearEnd()
		}
	}
}

func (p *encoderPass) encodeBatch(ctx context.Context, batchIndex int) error {
	geometry, target := p.encoder.geometry, &p.batches[batchIndex]
	firstRow := batchIndex * p.encoder.rowsPerBatch
	target.rows = make([][][]byte, min(p.encoder.rowsPerBatch, geometry.GetRowCount()-firstRow))
	dataGroupCount := geometry.GetDataGroupCount()
	getSliceSize := func(rowIndex int) int { return geometry.GetRow(rowIndex).CellSize * geometry.GetDataFragmentCount() }
	groupSize := 0
	for index := range target.rows {
		target.rows[index] = make([][]byte, geometry.GetGroupCount())
		groupSize += getSliceSize(firstRow + index)
	}
	fillRange := func(data []byte, offset uint64) error {
		checked := &checkedRange{data: data, offset: offset}
		target.ranges = append(target.ranges, checked)
		return p.encoder.payload.fillRange(ctx, checked)
	}

	if !p.hasParity() {
		// A data group is a subset of the payload, so the rest need not be read.
		data := bufferpool.Get(groupSize)
		target.buffers[0] = data
		for index, slices := range target.rows {
			sliceSize := getSliceSize(firstRow + index)
			slices[p.groupIndex], data = data[:sliceSize], data[sliceSize:]
			offset := geometry.GetRow(firstRow+index).PayloadOffset + uint64(p.groupIndex*sliceSize)
			if err := fillRange(slices[p.groupIndex], offset); err != nil {
				return err
			}
		}
		return nil
	}

	data, parity := bufferpool.Get(groupSize*dataGroupCount), bufferpool.Get(groupSize*erasure.GlobalParityCount)
	target.buffers = [2][]byte{data, parity}
	if err := fillRange(data, geometry.GetRow(firstRow).PayloadOffset); err != nil {
		return err
	}
	for index, slices := range target.rows {
		sliceSize := getSliceSize(firstRow + index)
		for groupIndex := range slices {
			if groupIndex < dataGroupCount {
				slices[groupIndex], data = data[:sliceSize], data[sliceSize:]
			} else {
				slices[groupIndex], parity = parity[:sliceSize], parity[sliceSize:]
			}
		}
		if err := geometry.Encode(slices); err != nil {
			return err
		}
	}
	return nil
}

func (p *encoderPass) hasParity() bool {
	return p.groupIndex == allGroups || p.groupIndex >= p.encoder.geometry.GetDataGroupCount()
}

// checkBatch follows the last use of a batch that was encoded without an error.
func (p *encoderPass) checkBatch(batchIndex int) error {
	for index, slices := range p.batches[batchIndex].rows {
		if p.hasParity() && !p.encoder.geometry.HasValidParity(slices) {
			return newWriterFault("the global parity of row %d does not match its data", batchIndex*p.encoder.rowsPerBatch+index)
		}
	}
	for _, checked := range p.batches[batchIndex].ranges {
		if !checked.isIntact() {
			return newWriterFault("the %d bytes from offset %d have changed since their verification", len(checked.data), checked.offset)
		}
	}
	return nil
}

// waitForChecks follows the last closeStream, and precedes a commit.
func (e *stripeEncoder) waitForChecks() error {
	e.running.Wait()
	if fault := e.fault.Load(); fault != nil {
		return *fault
	}
	return nil
}

// releaseBatch drops one reference to a batch. The last one has it checked in the background, which then frees its
// buffers and its part of the window.
func (p *encoderPass) releaseBatch(batchIndex int) {
	released := &p.batches[batchIndex]
	if released.referenceCount.Add(-1) != 0 {
		return
	}
	p.encoder.running.Go(func() {
		if released.err == nil && !p.encoder.skipsChecks {
			if err := p.checkBatch(batchIndex); err != nil {
				p.encoder.fault.Store(&err)
			}
		}
		for _, buffer := range released.buffers {
			bufferpool.Put(buffer)
		}
		released.rows, released.buffers, released.ranges = nil, [2][]byte{}, nil
		<-p.window
	})
}

// removeStream drops a stream's references from firstBatch on. The pass ends with its last stream.
func (p *encoderPass) removeStream(firstBatch int) {
	if p.streamCount.Add(-1) == 0 {
		p.cancel()
	}
	for index := firstBatch; index < len(p.batches); index++ {
		p.releaseBatch(index)
	}
}
