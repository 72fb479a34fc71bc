package fetch

import (
	"cmp"
	"context"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/pack"
)

const (
	// maxPendingBlockCount bounds the blocks that are requested but not yet written to 128 MiB.
	maxPendingBlockCount = originStreamCount * maxOriginPartBlockCount
	// The parts from an origin run in parallel. Their size doubles from the first to the largest, which
	// staggers their ends so that the link stays full.
	firstOriginPartBlockCount = 16
	maxOriginPartBlockCount   = maxBatchSize / content.BlockSize
	// A part from fragments costs an authorization at each of k stores, so it is as large as
	// maxPendingBlockCount allows, within these bounds. With only two parts, a long fast path is partly idle.
	minFragmentPartBlockCount = maxOriginPartBlockCount
	maxFragmentPartBlockCount = maxPendingBlockCount / 3
	// UnreservedSize is what a range read buffers, in bytes, when the shared read-ahead memory is in use.
	UnreservedSize = 2 << 20
	// An open range starts with firstOpenBlockCount blocks, since the bytes of interest may straddle two.
	firstOpenBlockCount = 2
	// backlogFactor defers the next part while the writer needs this many times longer for the blocks
	// that are ready than the slowest pending part took.
	backlogFactor = 2
	// writeTimeBlockCount is the number of blocks over which the writer's speed is averaged.
	writeTimeBlockCount = 32
)

// readAhead returns a run of one version's blocks in order. It divides them into parts, each a job, and
// starts a part only after a window has admitted the previous one, so blocks arrive nearly in order. A
// job never waits for the writer, so a stalled writer holds no share of a window.
//
// It is not safe for concurrent use.
type readAhead struct {
	*transfer
	version *Version
	// template has no blocks. It says which sources a new part can use.
	template *file
	running  sync.WaitGroup
	// isOpen is set by ReadOpenRange, whose range starts in firstBlock.
	isOpen     bool
	firstBlock uint64
	// The blocks [nextBlock, plannedBlock) are in parts, and [nextBlock, readyBlock) have arrived.
	nextBlock, readyBlock, plannedBlock, endBlock uint64
	parts                                         []*part
	// originPartBlockCount doubles with each part, up to originPartLimit.
	originPartBlockCount, originPartLimit uint64
	// blockWriteTime is a moving average.
	blockWriteTime time.Duration
}

// part holds the blocks of one job until the writer takes them.
type part struct {
	firstBlock, endBlock uint64
	// Each channel receives its block once, in a pooled buffer.
	blocks []chan []byte
	// admitted is closed when no request of the job's first pass waits for a window any more.
	admitted chan struct{}
	// failure receives the job's error, after which no more blocks arrive.
	failure   chan error
	startTime time.Time
	// reservedSize is the part's share of Engine.readAheadMemory.
	reservedSize int64
	// duration is 0 until the job has ended.
	duration atomic.Int64
}

func (p *part) WriteBlock(blockIndex uint64, data []byte) error {
	p.blocks[blockIndex-p.firstBlock] <- append(bufferpool.Get(len(data))[:0], data...)
	return nil
}

func (*part) Commit(context.Context) error { return nil }
func (*part) Suspend()                     {}
func (*part) Discard()                     {}

// waitForBlock returns block r.nextBlock in a pooled buffer, and advances. A block that arrived before
// a failure is still returned.
func (r *readAhead) waitForBlock(ctx context.Context) ([]byte, error) {
	for {
		admitted := r.startParts(ctx)
		first := r.parts[0]
		block := first.blocks[r.nextBlock-first.firstBlock]
		select {
		case <-admitted:
		case err := <-first.failure:
			if len(block) == 0 {
				return nil, err
			}
			first.failure <- err
		case data := <-block:
			if r.nextBlock++; r.nextBlock == first.endBlock {
				r.releaseFirstPart()
			}
			return data, nil
		}
	}
}

func (r *readAhead) releaseFirstPart() {
	r.readAheadMemory.Release(r.parts[0].reservedSize)
	r.parts = r.parts[1:]
}

// releaseParts waits for the jobs, which must have been canceled, and releases their memory.
func (r *readAhead) releaseParts() {
	r.running.Wait()
	for len(r.parts) > 0 {
		r.releaseFirstPart()
	}
}

func (r *readAhead) recordWriteTime(duration time.Duration) {
	r.blockWriteTime += (duration - r.blockWriteTime) / writeTimeBlockCount
}

// startParts starts the parts that are due. If the next one waits for the admission of the latest, it
// returns that part's channel, and otherwise nil.
func (r *readAhead) startParts(ctx context.Context) <-chan struct{} {
	for r.plannedBlock < r.endBlock && len(r.parts) < originStreamCount {
		if len(r.parts) > 0 {
			latest := r.parts[len(r.parts)-1]
			select {
			case <-latest.admitted:
			default:
				return latest.admitted
			}
			if r.getBacklogTime() > backlogFactor*r.getMaxPartDuration() {
				break
			}
		}
		endBlock := r.planPartEnd()
		if limit := r.getOpenLimit(); endBlock-r.nextBlock > limit && limit < maxPendingBlockCount {
			// A part is at least half of the limit, so that the parts stay few.
			if 2*(r.plannedBlock-r.nextBlock) > limit {
				break
			}
			endBlock = r.nextBlock + limit
		}
		if endBlock-r.nextBlock > maxPendingBlockCount {
			break
		}
		reservedSize := int64(endBlock-r.plannedBlock) * content.BlockSize
		if !r.readAheadMemory.TryAcquire(reservedSize) {
			if len(r.parts) > 0 {
				break
			}
			// Other reads can slow this one, but not block it.
			reservedSize, endBlock = 0, min(endBlock, r.plannedBlock+UnreservedSize/content.BlockSize)
		}
		r.startPart(ctx, endBlock, reservedSize)
	}
	return nil
}

// getOpenLimit returns how many blocks may be pending. It grows with the square of those that have been written: the
// first few prove little, because a client's buffers take them whether or not it needs them.
func (r *readAhead) getOpenLimit() uint64 {
	if !r.isOpen {
		return maxPendingBlockCount
	}
	writtenCount := min(r.nextBlock-r.firstBlock, maxPendingBlockCount)
	return max(writtenCount*writtenCount/4, firstOpenBlockCount)
}

// getMaxPartDuration returns the longest time that the job of a pending part has taken so far.
func (r *readAhead) getMaxPartDuration() (maxDuration time.Duration) {
	for _, p := range r.parts {
		maxDuration = max(maxDuration, cmp.Or(time.Duration(p.duration.Load()), time.Since(p.startTime)))
	}
	return maxDuration
}

// getBacklogTime estimates how long the writer is busy if no further block arrives.
func (r *readAhead) getBacklogTime() time.Duration {
	r.readyBlock = max(r.readyBlock, r.nextBlock)
	for _, p := range r.parts {
		for r.readyBlock >= p.firstBlock && r.readyBlock < p.endBlock && len(p.blocks[r.readyBlock-p.firstBlock]) > 0 {
			r.readyBlock++
		}
	}
	return time.Duration(r.readyBlock-r.nextBlock) * r.blockWriteTime
}

// planPartEnd returns the end of the part that starts at r.plannedBlock.
func (r *readAhead) planPartEnd() uint64 {
	if r.expectsOrigin() {
		return min(r.plannedBlock+min(r.originPartBlockCount, r.originPartLimit), r.endBlock)
	}
	resolved := r.version.latest.Load()
	extents := resolved.entry.GetExtents()
	extent := extents[sort.Search(len(extents), func(i int) bool { return extents[i].GetFirstBlock() > r.plannedBlock })-1]
	freeCount := maxPendingBlockCount - (r.plannedBlock - r.nextBlock)
	endBlock := r.plannedBlock + min(max(freeCount, minFragmentPartBlockCount), maxFragmentPartBlockCount)
	if limit := min(extent.GetFirstBlock()+extent.GetBlockCount(), r.endBlock); endBlock >= limit {
		return limit
	}
	if rowStart := resolved.getRowStart(extent, endBlock); rowStart > r.plannedBlock {
		return rowStart
	}
	return endBlock
}

// expectsOrigin reports whether the next part will be requested from the origin first.
func (r *readAhead) expectsOrigin() bool {
	f := r.template
	return !f.hasFallback() || f.originErr == nil && !r.isAvoided(f.getAgentID())
}

// getRowStart returns the first block of extent that starts in the same row of the stripe as blockIndex.
// Parts that end there do not both have to read a whole row to decode their shares of it.
func (v *resolvedCopy) getRowStart(extent *pb.Extent, blockIndex uint64) uint64 {
	if v.entry.GetBlob() != nil {
		return predictRowStart(v.entry, v.manifests, blockIndex)
	}
	offset, _ := pack.GetSegmentRange(v.entry.GetFile().GetSize(), extent, blockIndex)
	_, segmentSize := pack.GetSegmentRange(v.entry.GetFile().GetSize(), extent, extent.GetFirstBlock())
	precedingCount := countPrecedingSegments(v.manifests[extent.GetStripeId()], offset, uint64(segmentSize))
	return blockIndex - min(precedingCount, blockIndex-extent.GetFirstBlock())
}

func (r *readAhead) startPart(ctx context.Context, endBlock uint64, reservedSize int64) {
	next := &part{
		firstBlock: r.plannedBlock, endBlock: endBlock, blocks: make([]chan []byte, endBlock-r.plannedBlock),
		admitted: make(chan struct{}), failure: make(chan error, 1), startTime: time.Now(), reservedSize: reservedSize,
	}
	for i := range next.blocks {
		next.blocks[i] = make(chan []byte, 1)
	}
	resolved := r.version.latest.Load()
	f := newFile(resolved.entry, resolved.collection, r.source, next.firstBlock, endBlock).excludeUnstableCopy()
	f.sink = next
	partJob := &job{
		transfer: r.transfer, files: []*file{f}, manifests: resolved.manifests, keyEpochs: resolved.keyEpochs,
		reportFailure:   func(_ *file, err error) { next.failure <- err },
		reportAdmission: sync.OnceFunc(func() { close(next.admitted) }),
	}
	r.running.Go(func() {
		partJob.fetchFiles(ctx)
		if f.entry != resolved.entry || f.collection != resolved.collection {
			r.version.latest.CompareAndSwap(resolved, &resolvedCopy{f.collection, f.entry, partJob.manifests, partJob.keyEpochs})
		}
		next.duration.Store(int64(max(time.Since(next.startTime), 1)))
		partJob.reportAdmission()
	})
	r.parts, r.plannedBlock = append(r.parts, next), endBlock
	r.originPartBlockCount = min(2*r.originPartBlockCount, maxOriginPartBlockCount)
}
