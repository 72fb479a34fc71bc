package protect

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch/stripereader"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/format/pack"
)

// A compaction reads each source whole, and compares it with the fragment hashes of its manifest. That covers
// every byte that it copies, also of a segment whose page is gone, so that no key can be checked.

const (
	// maxRetainedBytes bounds what is kept from that read. A larger source is read again during the upload,
	// and each piece is compared with its digest from the first read.
	maxRetainedBytes = 64 << 20
	// sourceWindowSize is the size of one read, unless a row is larger.
	sourceWindowSize = 8 << 20
	// The sources that are read at once have windows of at most maxSourceWindowBytes, each counted as minWindowSize
	// or more.
	maxSourceWindowBytes = 32 << 20
	minWindowSize        = 1 << 20
)

// rangeReader is fetch.Engine.ReadPayload for one collection.
type rangeReader func(
	ctx context.Context, stripe *pb.Stripe, ranges []stripereader.Range, visit func(*stripereader.Batch) error,
) error

// piece is a run of referenced bytes, which in format 1 is one segment and any capsule before it.
type piece struct {
	stripereader.Range
	targetOffset uint64
	recordIndex  int
	blockIndex   uint64
	// digest is set once the source has been read, and so is data if the content is retained.
	data   []byte
	digest content.Hash
}

// copiedContent holds the referenced bytes of the sources of a plan.
type copiedContent struct {
	plan *pb.CompactionPlan
	// planChecksum is that of plan as the core sent it.
	planChecksum uint64
	seeds        map[uint64]pack.Seed
	readRanges   rangeReader
	isRetained   bool
	// piecesByTarget is in the order of each target's payload.
	piecesByTarget [][]*piece
	piecesBySource map[uint64][]*piece
}

func newCopiedContent(plan *pb.CompactionPlan, seeds map[uint64]pack.Seed, readRanges rangeReader) *copiedContent {
	c := &copiedContent{plan: plan, planChecksum: sumPlan(plan), seeds: seeds, readRanges: readRanges, piecesBySource: map[uint64][]*piece{}}
	var totalSize uint64
	for _, target := range plan.Targets {
		var pieces []*piece
		for recordIndex, record := range target.Records {
			added := splitRecord(record, recordIndex)
			pieces = append(pieces, added...)
			c.piecesBySource[record.SourceStripeId] = append(c.piecesBySource[record.SourceStripeId], added...)
		}
		c.piecesByTarget, totalSize = append(c.piecesByTarget, pieces), totalSize+target.PayloadSize
	}
	c.isRetained = totalSize <= maxRetainedBytes || len(plan.Sources) > 1
	return c
}

func splitRecord(record *pb.CompactedRecord, recordIndex int) (pieces []*piece) {
	item := record.Item
	targetOffset, blockIndex := item.Extent.Offset, item.Extent.FirstBlock
	for _, sourceRange := range record.SourceRanges {
		for offset, end := sourceRange.Offset, sourceRange.Offset+sourceRange.Length; offset < end; blockIndex++ {
			size := uint64(content.BlockSize)
			if item.Record == nil {
				segmentOffset, segmentSize := pack.GetSegmentRange(item.File.Size, item.Extent, blockIndex)
				size = segmentOffset + uint64(segmentSize) - targetOffset
			}
			size = min(size, end-offset)
			pieces = append(pieces, &piece{
				Range:        stripereader.Range{Offset: offset, Size: int(size)},
				targetOffset: targetOffset, recordIndex: recordIndex, blockIndex: blockIndex,
			})
			offset, targetOffset = offset+size, targetOffset+size
		}
	}
	return pieces
}

// loadSources reads and verifies every source.
func (c *copiedContent) loadSources(ctx context.Context) (failures []sourceFailure) {
	windows := semaphore.NewWeighted(maxSourceWindowBytes)
	var mutex sync.Mutex
	var reads sync.WaitGroup
	for _, source := range c.plan.Sources {
		weight := int64(min(max(source.PayloadSize, minWindowSize), sourceWindowSize))
		if windows.Acquire(ctx, weight) != nil {
			break
		}
		reads.Go(func() {
			defer windows.Release(weight)
			if err := c.loadSource(ctx, source); err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				failures = append(failures, sourceFailure{source.Id, err})
			}
		})
	}
	reads.Wait()
	return failures
}

// loadSource decodes the groups that do not match the manifest from the others.
func (c *copiedContent) loadSource(ctx context.Context, source *pb.Stripe) error {
	if _, isEntitled := c.seeds[source.Id]; !isEntitled {
		return errcode.New(errcode.Unavailable, "the key holders refused its seed")
	}
	wrongIndexes, err := c.readSource(ctx, source)
	if len(wrongIndexes) > 0 {
		source = proto.CloneOf(source)
		for _, groupIndex := range wrongIndexes {
			source.Groups[groupIndex].Unavailable = true
		}
		wrongIndexes, err = c.readSource(ctx, source)
	}
	if len(wrongIndexes) > 0 {
		return errcode.New(errcode.Corrupt, "its groups %v do not match the hashes of its manifest", wrongIndexes)
	}
	return err
}

// readSource fills the pieces of source, and returns the data groups whose hashes differ from the manifest's.
func (c *copiedContent) readSource(ctx context.Context, source *pb.Stripe) (wrongIndexes []int, _ error) {
	geometry, err := erasure.GetStripeGeometry(source)
	if err != nil {
		return nil, err
	}
	hashers := make([]*erasure.LocalEncoder, geometry.GetDataGroupCount())
	for groupIndex := range hashers {
		hashers[groupIndex] = erasure.NewLocalEncoder(geometry)
	}
	getGroupRowSize := func(rowIndex int) int {
		return geometry.GetRow(rowIndex).CellSize * geometry.GetDataFragmentCount()
	}
	maxRowSize := getGroupRowSize(0) * len(hashers)
	windowRowCount := min(max(1, sourceWindowSize/maxRowSize), geometry.GetRowCount())
	buffer, pieces := make([]byte, windowRowCount*maxRowSize), slices.Clone(c.piecesBySource[source.Id])
	slices.SortFunc(pieces, func(a, b *piece) int { return int(a.Offset) - int(b.Offset) })
	for firstRow := 0; firstRow < geometry.GetRowCount(); firstRow += windowRowCount {
		offset := geometry.GetRow(firstRow).PayloadOffset
		window := buffer[:min(uint64(len(buffer)), source.PayloadSize-offset)]
		clear(buffer[len(window):])
		err := c.readRanges(ctx, source, []stripereader.Range{{Offset: offset, Size: len(window)}},
			func(batch *stripereader.Batch) error {
				copy(window, batch.GetData(0))
				return nil
			})
		if err != nil {
			return nil, err
		}
		for rowIndex := firstRow; rowIndex < min(firstRow+windowRowCount, geometry.GetRowCount()); rowIndex++ {
			row, size := buffer[(rowIndex-firstRow)*maxRowSize:], getGroupRowSize(rowIndex)
			for groupIndex, hasher := range hashers {
				hasher.AddRow(row[groupIndex*size:][:size])
			}
		}
		pieces = c.fillPieces(pieces, window, offset)
	}
	for groupIndex, hasher := range hashers {
		if !hasFragmentHashes(source.Groups[groupIndex].Fragments, hasher.GetHashes()) {
			wrongIndexes = append(wrongIndexes, groupIndex)
		}
	}
	if len(pieces) > 0 {
		return nil, errcode.New(errcode.Other, "the plan has bytes beyond its payload of %d", source.PayloadSize)
	}
	return wrongIndexes, nil
}

// fillPieces copies window, which starts at offset, into the ascending pieces, and returns the incomplete ones.
func (c *copiedContent) fillPieces(pieces []*piece, window []byte, offset uint64) []*piece {
	for end := offset + uint64(len(window)); len(pieces) > 0 && pieces[0].Offset < end; pieces = pieces[1:] {
		current := pieces[0]
		if current.Offset >= offset {
			current.data = make([]byte, current.Size)
		}
		copyOverlap(current.data, current.Offset, window, offset)
		if current.Offset+uint64(current.Size) > end {
			break
		}
		current.digest = content.Sum(current.data)
		if !c.isRetained {
			current.data = nil
		}
	}
	return pieces
}

// copyOverlap copies the bytes that two overlapping runs of one payload have in common.
func copyOverlap(target []byte, targetOffset uint64, source []byte, sourceOffset uint64) {
	start := max(targetOffset, sourceOffset)
	copy(target[start-targetOffset:], source[start-sourceOffset:])
}

// visitPieces calls visit, concurrently, with the verified bytes of consecutive pieces of one target.
func (c *copiedContent) visitPieces(ctx context.Context, pieces []*piece, visit func(*piece, []byte) error) error {
	// The checksum shows that the bytes have not changed between their verification and the end of visit.
	visitIfValid := func(current *piece, data []byte) (isValid bool, err error) {
		checksum := blob.GetChecksum(data)
		if content.Sum(data) != current.digest {
			return false, nil
		}
		if err = visit(current, data); err == nil && blob.GetChecksum(data) != checksum {
			err = newChangedPieceFault(current)
		}
		return true, err
	}
	var ranges []stripereader.Range
	for _, current := range pieces {
		if !c.isRetained {
			ranges = append(ranges, current.Range)
		} else if isValid, err := visitIfValid(current, current.data); !isValid {
			return newChangedPieceFault(current)
		} else if err != nil {
			return err
		}
	}
	if len(ranges) == 0 {
		return nil
	}
	return c.readRanges(ctx, c.plan.Sources[0], ranges, func(batch *stripereader.Batch) error {
		for _, index := range batch.Indexes {
			if isValid, err := visitIfValid(pieces[index], batch.GetData(index)); !isValid {
				batch.Reject(index)
			} else if err != nil {
				return err
			}
		}
		return nil
	})
}

func newChangedPieceFault(changed *piece) error {
	return newWriterFault("the bytes from offset %d of a source have changed since they were read", changed.Offset)
}
