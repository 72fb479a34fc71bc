package fetch

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/erasure"
)

// A blob of one record without holes or compressed blocks has them at offsets that follow from its size. Their
// ciphertext is requested together with the pages, so incompressible data waits for no more round trips than in
// format 1.

// predictBlocks returns the missing blocks of the runs that have pages, without keys and chaining values. It
// returns nil unless it can locate them all, so that a stripe is not read in two passes.
func predictBlocks(runs []blockRun) (blocks []*nodeRead) {
	if slices.ContainsFunc(runs, func(run blockRun) bool { return run.file.hasPages() && !run.file.isPredictable() }) {
		return nil
	}
	for _, run := range runs {
		f := run.file
		if !f.hasPages() {
			continue
		}
		for blockIndex := run.firstBlock; blockIndex < run.endBlock; blockIndex++ {
			if run.lacksBlocks(blockIndex, blockIndex+1) {
				block := &nodeRead{blockRun: run, isPredicted: true}
				block.Index, block.Entry = blockIndex, predictEntry(f.entry, blockIndex)
				blocks = append(blocks, block)
			}
		}
	}
	return blocks
}

// predictEntry returns the address and size of a block of a plain record.
func predictEntry(entry *pb.Entry, blockIndex uint64) (predicted blob.Entry) {
	predicted.Address = blob.GetRootRecordID(entry.GetBlob())
	predicted.Offset += uint32(blockIndex * blob.MaxSegmentSize)
	predicted.Size = uint32(content.GetBlockSize(entry.GetFile().GetSize(), blockIndex) + blob.SegmentOverhead)
	return predicted
}

// predictRowStart returns the first block of entry that starts in the same row of its stripe as blockIndex. It
// returns blockIndex unless entry is a plain record, since only pages locate other blocks.
func predictRowStart(entry *pb.Entry, manifests map[uint64]*pb.Stripe, blockIndex uint64) uint64 {
	if entry.GetBlob() == nil || !blob.IsPlainRecord(entry.GetBlob(), entry.GetFile().GetSize()) {
		return blockIndex
	}
	address, isFound := blob.LocateSegment(entry.GetBlob().GetRanges(), predictEntry(entry, blockIndex))
	if !isFound {
		return blockIndex
	}
	return blockIndex - min(countPrecedingSegments(manifests[address.StripeID], uint64(address.Offset), blob.MaxSegmentSize), blockIndex)
}

// countPrecedingSegments returns how many segments fit between the start of offset's row and offset. It returns 0 for an
// invalid manifest, which the read reports.
func countPrecedingSegments(stripe *pb.Stripe, offset, segmentSize uint64) uint64 {
	geometry, err := erasure.GetStripeGeometry(stripe)
	if err != nil || offset >= geometry.GetPayloadSize() {
		return 0
	}
	return (offset - geometry.GetRow(geometry.GetRowIndex(offset)).PayloadOffset) / segmentSize
}

// confirmBlocks reads the pages of runs, and completes each of predicted that they confirm. The next pass reads
// the others.
func (j *job) confirmBlocks(runs []blockRun, predicted []*nodeRead) {
	type blockID struct {
		file  *file
		index uint64
	}
	blocks, _ := j.walkTables(runs)
	entries := make(map[blockID]blob.Entry, len(blocks))
	for _, block := range blocks {
		entries[blockID{block.file, block.Index}] = block.Entry
	}
	for _, block := range predicted {
		actual, isKnown := entries[blockID{block.file, block.Index}]
		if isKnown && actual.Address == block.Address && actual.Size == block.Size {
			block.Key, block.ChainingValue, block.isPredicted = actual.Key, actual.ChainingValue, false
		} else {
			block.file.markMispredicted()
		}
	}
}

func (f *file) isPredictable() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return !f.isMispredicted && blob.IsPlainRecord(f.entry.GetBlob(), f.getSize())
}

func (f *file) markMispredicted() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isMispredicted = true
}
