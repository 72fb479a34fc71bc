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
)

const (
	// A record of at least minSharedReaderSize bytes keeps its file open until the stripe ends. That
	// is at most 128 files per stripe.
	minSharedReaderSize = 8 << 20
	// A capsule takes about 0.2 ms, so recordsPerTask records are about 25 ms of work.
	recordsPerTask = 128
)

// errStripeObsolete means that a file has failed and that the stripe must be planned again without
// it: one of its blocks cannot be produced a second time, or failed files fill most of the stripe.
var errStripeObsolete = errors.New("stripe holds a file that has changed")

// blockState records the first outcome of reading a block. Every later read must reproduce it,
// because global parity is computed from one read and a resent group from another.
type blockState = uint32

const (
	blockUnread blockState = iota
	blockSealed
	blockZeroed
)

// record is a blockRun at its position in a payload.
type record struct {
	file        *sourceFile
	extent      *pb.Extent
	size        uint64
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
	size    uint64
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
		added.file, added.size, added.blockStates = run.file, run.getRecordSize(), make([]atomic.Uint32, run.blockCount)
		added.extent = &pb.Extent{StripeId: stripeID, Offset: p.size, FirstBlock: run.firstBlock, BlockCount: run.blockCount}
		p.size += added.size
	}
	return p, nil
}

// fillRange writes the payload bytes from offset into target, with zeros past the payload's end. After an
// error, target may hold plaintext and must not be sent.
func (p *payload) fillRange(ctx context.Context, target []byte, offset uint64) error {
	end := offset + uint64(len(target))
	if end > p.size {
		clear(target[max(p.size, offset)-offset:])
	}
	first := sort.Search(len(p.records), func(index int) bool { return p.records[index].extent.Offset+p.records[index].size > offset })
	limit := sort.Search(len(p.records), func(index int) bool { return p.records[index].extent.Offset >= end })
	fillRecords := func(first, limit int) error {
		for index := first; index < limit; index++ {
			if err := p.fillRecord(ctx, &p.records[index], target, offset); err != nil {
				return err
			}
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

// fillRecord writes the part of r that lies within target, which starts at targetOffset.
func (p *payload) fillRecord(ctx context.Context, r *record, target []byte, targetOffset uint64) error {
	encoder := recordEncoder{payload: p, record: r}
	defer encoder.closeReader()
	fileSize, targetEnd := r.file.version.GetSize(), targetOffset+uint64(len(target))
	for blockIndex := getBlockIndex(fileSize, r.extent, targetOffset); blockIndex < r.extent.FirstBlock+r.extent.BlockCount; blockIndex++ {
		// The capsule is encoded with the first block, so that a record that fails at once is all zero.
		offset, size := pack.GetSegmentRange(fileSize, r.extent, blockIndex)
		if blockIndex == r.extent.FirstBlock {
			offset, size = r.extent.Offset, size+pack.CapsuleSize
		}
		if offset >= targetEnd {
			break
		}
		var err error
		if offset >= targetOffset && offset+uint64(size) <= targetEnd {
			err = encoder.encodeBlock(ctx, blockIndex, target[offset-targetOffset:][:size:size])
		} else {
			scratch := bufferpool.Get(size)
			err = encoder.encodeBlock(ctx, blockIndex, scratch)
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

// getBlockIndex returns the block of extent whose segment has payloadOffset, or the first for an earlier offset.
func getBlockIndex(fileSize uint64, extent *pb.Extent, payloadOffset uint64) uint64 {
	segmentsOffset, segmentSize := pack.GetSegmentRange(fileSize, extent, extent.FirstBlock)
	return extent.FirstBlock + (max(payloadOffset, segmentsOffset)-segmentsOffset)/uint64(segmentSize)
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
	}
	return items
}

// closeReaders releases the shared readers. No fill may be running.
func (p *payload) closeReaders() {
	for index := range p.records {
		if reader := p.records[index].sharedReader; reader != nil {
			_ = reader.Close()
		}
	}
}

// recordEncoder holds the reader and the cipher of one record during one fill.
type recordEncoder struct {
	payload *payload
	record  *record
	reader  content.BlockReader
	cipher  *pack.Cipher
}

// encodeBlock fills target with the block's segment, preceded by the capsule for a record's first
// block, or with zeros if the file has failed.
func (e *recordEncoder) encodeBlock(ctx context.Context, blockIndex uint64, target []byte) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	file, extent := e.record.file, e.record.extent
	state := &e.record.blockStates[blockIndex-extent.FirstBlock]
	frameOffset := len(target) - pack.TagSize - content.GetFrameSize(file.version.GetSize(), blockIndex)
	frame := target[frameOffset : len(target)-pack.TagSize]
	if file.hasFailed.Load() {
		state.CompareAndSwap(blockUnread, blockZeroed)
	}
	if state.Load() != blockZeroed {
		switch err := e.readFrame(ctx, blockIndex, frame); {
		case err == nil:
			state.CompareAndSwap(blockUnread, blockSealed)
		case ctx.Err() != nil || errors.Is(err, context.Canceled):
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
	if frameOffset > 0 {
		e.payload.sealer.AppendCapsule(target[:0], file.version, extent)
	}
	if e.cipher == nil {
		e.cipher = pack.NewCipher(pack.DeriveKey(e.payload.seed, file.version, extent), extent)
	}
	e.cipher.SealFrame(frame[:0], frame, blockIndex)
	return nil
}

func (e *recordEncoder) readFrame(ctx context.Context, blockIndex uint64, frame []byte) error {
	if e.reader == nil {
		reader, err := e.openReader(ctx)
		if err != nil {
			return err
		}
		e.reader = reader
	}
	return e.reader.ReadFrame(blockIndex, frame)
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
