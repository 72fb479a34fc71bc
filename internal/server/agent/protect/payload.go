package protect

import (
	"cmp"
	"context"
	"errors"
	"sort"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/format/threshold"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

const (
	// A record of at least minSharedReaderSize bytes keeps its file open until the stripe ends. That
	// is at most 128 files per stripe.
	minSharedReaderSize = 8 << 20
	// A capsule takes about 0.06 ms, so recordsPerTask records are about 15 ms of work.
	recordsPerTask = 256
)

// errStripeObsolete means that a file has failed and that the stripe must be planned again without
// it: one of its blocks cannot be produced a second time, or failed files fill most of the stripe. A stripe
// whose root has the keys of an aborted part is obsolete too.
var errStripeObsolete = errors.New("stripe holds a file that has changed")

// blockState records the first outcome of reading a block. Every later read must reproduce it,
// because global parity is computed from one read and a resent group from another.
type blockState = uint32

const (
	blockUnread blockState = iota
	blockSealed
	blockZeroed
)

// recordSealer produces the segments of one record. A capsule counts as part of the segment after it.
type recordSealer interface {
	// findSegment returns the index of the segment that has recordOffset.
	findSegment(recordOffset uint64) int
	getSegmentRange(index int) (recordOffset uint64, size int)
	// sealSegment fills target with the segment. Its errors are those of reading the file.
	sealSegment(ctx context.Context, encoder *recordEncoder, index int, target []byte) error
	// verifySegment opens the result of sealSegment as a reader would, with keys that it derives from the seed.
	verifySegment(encoder *recordEncoder, index int, sealed []byte) error
}

// record is a blockRun at its position in a payload.
type record struct {
	file   *sourceFile
	extent *pb.Extent
	size   uint64
	sealer recordSealer
	// blockStates is indexed by segment.
	blockStates []atomic.Uint32
	isAbandoned atomic.Bool

	readerMutex  sync.Mutex
	sharedReader content.BlockReader
}

// payload produces any range of one stripe's encrypted payload, any number of times, from verified
// blocks. It is safe for concurrent use.
type payload struct {
	source  content.Source
	seed    pack.Seed
	sealer  *pack.Sealer
	records []record
	// size is that of the records, which keyTable follows.
	size     uint64
	keyTable keyTable
	// reportFailure is called once for each file that fails.
	reportFailure func(*pb.FileVersion, error)
	abandonedSize atomic.Uint64
}

func newPayload(source content.Source, plan *stripePlan, stripeID uint64, publicKey []byte, seed pack.Seed, reportFailure func(*pb.FileVersion, error)) (*payload, error) {
	sealer, err := pack.NewSealer(publicKey, stripeID, seed)
	if err != nil {
		return nil, err
	}
	p := &payload{source: source, seed: seed, sealer: sealer, records: make([]record, len(plan.runs)), reportFailure: reportFailure}
	for index, run := range plan.runs {
		added := &p.records[index]
		added.file, added.size = run.file, run.getRecordSize()
		added.extent = &pb.Extent{StripeId: stripeID, Offset: p.size, FirstBlock: run.firstBlock, BlockCount: run.blockCount}
		if run.record != nil {
			added.sealer = newBlobSealer(run.record, added.extent, seed)
		} else {
			added.sealer = extentSealer{run.file.version, added.extent}
		}
		added.blockStates = make([]atomic.Uint32, added.sealer.findSegment(added.size-1)+1)
		p.size += added.size
	}
	if plan.keyTableSize > 0 {
		items := make([]*pb.PackItem, len(plan.runs))
		for index, run := range plan.runs {
			items[index] = &pb.PackItem{File: run.file.version, Extent: p.records[index].extent, Record: run.record.description}
		}
		p.keyTable = newKeyTable(sealer.GetPublicKey(), stripeID, seed, items, p.size)
	}
	return p, nil
}

// fillRange implements rangeFiller. After an error, target may hold plaintext and must not be sent.
func (p *payload) fillRange(ctx context.Context, target *checkedRange) error {
	offset, end := target.offset, target.offset+uint64(len(target.data))
	if end > p.size {
		clear(target.data[max(p.size, offset)-offset:])
		if err := p.keyTable.fillRange(target); err != nil {
			return err
		}
	}
	first := sort.Search(len(p.records), func(index int) bool { return p.records[index].extent.Offset+p.records[index].size > offset })
	limit := sort.Search(len(p.records), func(index int) bool { return p.records[index].extent.Offset >= end })
	fillRecords := func(first, limit int) error {
		capsules := p.sealer.GetPublicKey().NewBatch(limit - first)
		for index := first; index < limit; index++ {
			if err := p.fillRecord(ctx, &p.records[index], target, capsules); err != nil {
				return err
			}
		}
		if !capsules.Verify() {
			return newWriterFault("a capsule of records %d to %d does not yield its key", first, limit-1)
		}
		return nil
	}
	if limit-first <= recordsPerTask {
		return fillRecords(first, limit)
	}
	var tasks errgroup.Group
	tasks.SetLimit(getWorkerCount())
	for index := first; index < limit; index += recordsPerTask {
		tasks.Go(func() error { return fillRecords(index, min(index+recordsPerTask, limit)) })
	}
	return tasks.Wait()
}

// fillRecord writes the part of r that lies within checked. The caller then verifies capsules.
func (p *payload) fillRecord(ctx context.Context, r *record, checked *checkedRange, capsules *threshold.CapsuleBatch) error {
	target, targetOffset := checked.data, checked.offset
	encoder := recordEncoder{payload: p, record: r, checked: checked, capsules: capsules}
	defer encoder.closeReader()
	targetEnd := targetOffset + uint64(len(target))
	firstIndex := r.sealer.findSegment(max(targetOffset, r.extent.Offset) - r.extent.Offset)
	for index := firstIndex; index < len(r.blockStates); index++ {
		recordOffset, size := r.sealer.getSegmentRange(index)
		offset := r.extent.Offset + recordOffset
		if offset >= targetEnd {
			break
		}
		var err error
		if offset >= targetOffset && offset+uint64(size) <= targetEnd {
			err = encoder.encodeSegment(ctx, index, target[offset-targetOffset:][:size:size])
		} else {
			scratch := bufferpool.Get(size)
			err = encoder.encodeSegment(ctx, index, scratch)
			start := max(offset, targetOffset)
			copy(target[start-targetOffset:], scratch[start-offset:])
			bufferpool.Put(scratch)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// abandonRecord accounts for a record with a zeroed block.
func (p *payload) abandonRecord(r *record) error {
	if r.isAbandoned.CompareAndSwap(false, true) && p.abandonedSize.Add(r.size) > p.size/2 {
		return errStripeObsolete
	}
	return nil
}

// getItems describes the records for the commit. No fill may be running.
func (p *payload) getItems() []*pb.PackItem {
	items := make([]*pb.PackItem, len(p.records))
	for index := range p.records {
		r := &p.records[index]
		items[index] = &pb.PackItem{File: r.file.version, Extent: r.extent, Abandoned: r.file.hasFailed.Load()}
		if sealer, isBlob := r.sealer.(*blobSealer); isBlob {
			items[index].Record = sealer.describeRecord()
		}
	}
	return items
}

// hasCurrentParts reports whether each root that may still save its file has the keys of its committed parts.
func (p *payload) hasCurrentParts() bool {
	for index := range p.records {
		r := &p.records[index]
		if sealer, isBlob := r.sealer.(*blobSealer); isBlob && !r.file.hasFailed.Load() && !sealer.hasCurrentParts() {
			return false
		}
	}
	return true
}

// closeReaders releases the shared readers. No fill may be running.
func (p *payload) closeReaders() {
	for index := range p.records {
		if reader := p.records[index].sharedReader; reader != nil {
			_ = reader.Close()
		}
	}
}

// recordEncoder holds the reader of one record during one fill, and in format 1 its cipher.
type recordEncoder struct {
	payload *payload
	record  *record
	reader  content.BlockReader
	cipher  *pack.Cipher
	checked *checkedRange
	// capsules makes and checks those of format 2.
	capsules *threshold.CapsuleBatch
}

// encodeSegment fills target with a segment, or with zeros if the file has failed.
func (e *recordEncoder) encodeSegment(ctx context.Context, index int, target []byte) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	file, state := e.record.file, &e.record.blockStates[index]
	if file.hasFailed.Load() {
		state.CompareAndSwap(blockUnread, blockZeroed)
	}
	var span checkedSpan
	if state.Load() != blockZeroed {
		switch err := e.record.sealer.sealSegment(ctx, e, index, target); {
		case err == nil:
			recordOffset, _ := e.record.sealer.getSegmentRange(index)
			span = e.checked.sumSegment(target, e.record.extent.Offset+recordOffset)
			if err := e.record.sealer.verifySegment(e, index, target); err != nil {
				return newWriterFault("%q: %v", file.version.GetPath(), err)
			}
			state.CompareAndSwap(blockUnread, blockSealed)
		case ctx.Err() != nil || errors.Is(err, context.Canceled) || errors.Is(err, statcache.ErrFailed):
			return cmp.Or(context.Cause(ctx), err) // the file is not at fault
		default:
			if file.hasFailed.CompareAndSwap(false, true) {
				e.payload.reportFailure(file.version, err)
			}
			state.CompareAndSwap(blockUnread, blockZeroed)
			if state.Load() == blockSealed {
				return errStripeObsolete
			}
		}
	}
	if state.Load() == blockZeroed {
		clear(target)
		return e.payload.abandonRecord(e.record)
	}
	e.checked.addSpan(span)
	return nil
}

func (e *recordEncoder) getReader(ctx context.Context) (content.BlockReader, error) {
	if e.reader == nil {
		reader, err := e.openReader(ctx)
		if err != nil {
			return nil, err
		}
		e.reader = reader
	}
	return e.reader, nil
}

func (e *recordEncoder) openReader(ctx context.Context) (content.BlockReader, error) {
	if e.record.size < minSharedReaderSize {
		return e.payload.source.OpenFile(ctx, e.record.file.version)
	}
	e.record.readerMutex.Lock()
	defer e.record.readerMutex.Unlock()
	if e.record.sharedReader == nil {
		// The reader outlives the fill that opens it.
		reader, err := e.payload.source.OpenFile(context.WithoutCancel(ctx), e.record.file.version)
		if err != nil {
			return nil, err
		}
		e.record.sharedReader = reader
	}
	return e.record.sharedReader, nil
}

func (e *recordEncoder) closeReader() {
	if e.reader != nil && e.record.size < minSharedReaderSize {
		_ = e.reader.Close()
	}
}
