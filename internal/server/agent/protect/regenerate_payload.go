package protect

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch/stripereader"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/pack"
)

// original is the file from which a record was written.
type original struct {
	file *pb.FileVersion
	// hasFailed is set once no further block can be expected to match.
	hasFailed atomic.Bool
}

// payloadUnit is a capsule or a segment that the agent may be able to produce again.
type payloadUnit struct {
	stripereader.Range
	// original is nil if build needs no reader.
	original *original
	// build fills target, which has the unit's size, with the bytes that were stored, or fails.
	build func(reader content.BlockReader, target []byte) error
	// isMissing is set by the first failure.
	isMissing atomic.Bool
}

func getRangeEnd(r stripereader.Range) uint64 { return r.Offset + uint64(r.Size) }

// regeneratedPayload is a rangeFiller that has zeros in its remainder: outside its units, and in those
// that are missing.
type regeneratedPayload struct {
	source content.Source
	size   uint64
	// units are disjoint, and ascend once sortUnits has returned.
	units []*payloadUnit
	// isFrozen makes the failure of another unit an error. It changes only between passes.
	isFrozen bool
	// firstFailure is the reason for which the first unit is missing.
	firstFailure atomic.Pointer[error]
}

func (p *regeneratedPayload) addUnit(
	offset uint64, size int, source *original, build func(content.BlockReader, []byte) error,
) {
	unit := &payloadUnit{Range: stripereader.Range{Offset: offset, Size: size}, original: source, build: build}
	p.units = append(p.units, unit)
}

// sortUnits ends the addition of units.
func (p *regeneratedPayload) sortUnits() error {
	slices.SortFunc(p.units, func(a, b *payloadUnit) int { return cmp.Compare(a.Offset, b.Offset) })
	var end uint64
	for _, unit := range p.units {
		if unit.Offset < end || getRangeEnd(unit.Range) > p.size {
			return errcode.New(errcode.Corrupt, "%d bytes at offset %d overlap a segment, or exceed the payload of %d",
				unit.Size, unit.Offset, p.size)
		}
		end = getRangeEnd(unit.Range)
	}
	return nil
}

// addProofRecord adds a record of format 1.
func (p *regeneratedPayload) addProofRecord(item *pb.PackItem, sealer *pack.Sealer, seed pack.Seed) {
	file, extent, source := item.GetFile(), item.GetExtent(), &original{file: item.GetFile()}
	p.addUnit(extent.GetOffset(), pack.CapsuleSize, nil, func(_ content.BlockReader, target []byte) error {
		sealer.AppendCapsule(target[:0], file, extent)
		return nil
	})
	key := pack.DeriveKey(seed, file, extent)
	for i := range extent.GetBlockCount() {
		blockIndex := extent.GetFirstBlock() + i
		offset, size := pack.GetSegmentRange(file.GetSize(), extent, blockIndex)
		p.addUnit(offset, size, source, func(reader content.BlockReader, target []byte) error {
			frame := target[:size-pack.TagSize]
			if err := reader.ReadFrame(blockIndex, frame); err != nil {
				// The proofs need the tree of the whole version, and each search for it may hash the file.
				source.hasFailed.Store(true)
				return err
			}
			pack.NewCipher(key, extent).SealFrame(frame[:0], frame, blockIndex)
			return nil
		})
	}
}

// fillRange adds no spans, because the group is compared with the manifest's hashes.
func (p *regeneratedPayload) fillRange(ctx context.Context, buffer *checkedRange) error {
	target, offset := buffer.data, buffer.offset
	clear(target)
	first := sort.Search(len(p.units), func(i int) bool { return getRangeEnd(p.units[i].Range) > offset })
	limit := sort.Search(len(p.units), func(i int) bool { return p.units[i].Offset >= offset+uint64(len(target)) })
	var tasks errgroup.Group
	tasks.SetLimit(getWorkerCount())
	for units := range slices.Chunk(p.units[first:limit], 2*recordsPerTask) {
		tasks.Go(func() error { return p.fillUnits(ctx, units, target, offset) })
	}
	return tasks.Wait()
}

// fillUnits writes the parts of units that lie within target, which starts at targetOffset.
func (p *regeneratedPayload) fillUnits(
	ctx context.Context, units []*payloadUnit, target []byte, targetOffset uint64,
) error {
	builder := unitBuilder{source: p.source}
	defer builder.closeReader()
	for _, unit := range units {
		if unit.isMissing.Load() {
			continue
		}
		// A unit that fails may leave plaintext in its buffer, so that is never target.
		buffer := bufferpool.Get(unit.Size)
		err := builder.buildUnit(ctx, unit, buffer, p.isFrozen)
		if err == nil {
			start := max(unit.Offset, targetOffset)
			copy(target[start-targetOffset:], buffer[start-unit.Offset:])
		}
		bufferpool.Put(buffer)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if err != nil {
			p.firstFailure.CompareAndSwap(nil, &err)
			if p.isFrozen {
				return errOriginalChanged
			}
			unit.isMissing.Store(true)
		}
	}
	return nil
}

// listRemainder returns the ascending ranges in which the payload has zeros instead of the stored bytes.
func (p *regeneratedPayload) listRemainder() (remainder []stripereader.Range) {
	var start uint64
	addRange := func(end uint64) {
		if end > start {
			remainder = append(remainder, stripereader.Range{Offset: start, Size: int(end - start)})
		}
	}
	for _, unit := range p.units {
		if !unit.isMissing.Load() {
			addRange(unit.Offset)
			start = getRangeEnd(unit.Range)
		}
	}
	addRange(p.size)
	return remainder
}

var errOriginalChanged = errcode.New(errcode.Corrupt, "an original has changed or cannot be read")

// unitBuilder keeps the original of consecutive units open.
type unitBuilder struct {
	source  content.Source
	current *original
	reader  content.BlockReader
}

func (b *unitBuilder) buildUnit(ctx context.Context, unit *payloadUnit, target []byte, isFrozen bool) error {
	if unit.original == nil {
		return unit.build(nil, target)
	}
	if unit.original.hasFailed.Load() && !isFrozen {
		return errOriginalChanged
	}
	if b.current != unit.original {
		b.closeReader()
		reader, err := b.source.OpenFile(ctx, unit.original.file)
		if err != nil {
			unit.original.hasFailed.Store(true)
			return err
		}
		b.current, b.reader = unit.original, reader
	}
	return unit.build(b.reader, target)
}

func (b *unitBuilder) closeReader() {
	if b.current != nil {
		_ = b.reader.Close()
	}
	b.current, b.reader = nil, nil
}
