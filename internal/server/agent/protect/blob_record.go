package protect

import (
	"context"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/pack"
)

var errCompressionDiffers = errcode.New(errcode.Corrupt, "a block now compresses to other bytes")

// segment is a block or a page of a blob that is being written.
type segment struct {
	// Node has a key and an address only for a segment that an earlier job has written.
	blob.Node
	// isNew is set if the job writes the segment. record and recordOffset then locate it, once it is packed.
	isNew        bool
	record       *blobRecord
	recordOffset uint32
	// isRetainable is set if the examination has read the whole block, even if the MemoryBudget had no room for it.
	isRetainable bool
	// children are those of a new page, until its stripe has finished.
	children []*segment
	// retained is nil, or the verified bytes that the segment of a block seals. Their first use releases them.
	retained atomic.Pointer[[]byte]
}

// blobRecord is the plan of a record of format 2.
type blobRecord struct {
	// description lacks Parts.
	description *pb.BlobRecord
	// segments are in payload order. The offset of a root is that of its capsule.
	segments []*segment
	// The record of a root lists its parts: those of this job, and those that earlier jobs have committed.
	parts        []*blobRecord
	resumedParts []*pb.Extent

	// signals are those of the record's plan.
	signals *planSignals
	// attempt is the last one, and so the committed one once the plan has finished and the file has not failed.
	attempt atomic.Pointer[recordAttempt]
}

// recordAttempt is the identity of a record in one write attempt of its stripe.
type recordAttempt struct {
	id  blob.Address
	key blob.RecordKey
	// seed is that of the stripe. It serves only to verify the keys that are taken from key.
	seed pack.Seed
}

// layOut orders the segments, completes the description, and returns the blocks that the pages of tier 1 cover.
func (r *blobRecord) layOut(fileSize uint64) (firstBlock, blockCount uint64) {
	slices.SortStableFunc(r.segments, func(a, b *segment) int { return int(a.Tier) - int(b.Tier) })
	description, root := r.description, blob.GetRoot(fileSize)
	for _, s := range r.segments {
		s.record, s.recordOffset = r, description.Size
		description.Size += s.Size
		if s.Tier == min(1, root.Tier) {
			first, end := s.GetBlockRange(fileSize)
			if blockCount == 0 {
				firstBlock = first
			}
			blockCount = end - firstBlock
		}
		switch {
		case s.Position == root:
			description.Size += pack.CapsuleSize
			description.RootSize, description.Checksum = s.Size+pack.CapsuleSize, s.Checksum
		case s.Tier > 0:
			description.Pages = appendPage(description.Pages, s.Position)
		}
	}
	description.DroppedRanges = mergeRanges(description.DroppedRanges)
	return firstBlock, blockCount
}

func appendPage(runs []*pb.PageRun, page blob.Position) []*pb.PageRun {
	if len(runs) > 0 {
		if last := runs[len(runs)-1]; last.Tier == uint32(page.Tier) && last.FirstIndex+last.PageCount == page.Index {
			last.PageCount++
			return runs
		}
	}
	return append(runs, &pb.PageRun{Tier: uint32(page.Tier), FirstIndex: page.Index, PageCount: 1})
}

// blobSealer implements recordSealer for one write attempt of a blobRecord.
type blobSealer struct {
	record  *blobRecord
	attempt *recordAttempt
	// partAttempts has the attempts whose keys the upper pages contain. The record is valid only if those commit.
	partAttempts map[*blobRecord]*recordAttempt
}

// newBlobSealer requires that each part of record has an attempt, or that its file has failed.
func newBlobSealer(record *blobRecord, extent *pb.Extent, seed pack.Seed) *blobSealer {
	id := blob.Address{StripeID: extent.StripeId, Offset: uint32(extent.Offset)}
	sealer := &blobSealer{record: record, attempt: &recordAttempt{id, blob.DeriveRecordKey(seed, id), seed}}
	record.attempt.Store(sealer.attempt)
	if len(record.parts) > 0 {
		sealer.partAttempts = map[*blobRecord]*recordAttempt{}
		for _, part := range record.parts {
			sealer.partAttempts[part] = part.attempt.Load()
		}
	}
	return sealer
}

// hasCurrentParts reports whether no part has been written again since the sealer was made.
func (s *blobSealer) hasCurrentParts() bool {
	return !slices.ContainsFunc(s.record.parts, func(part *blobRecord) bool {
		return part.attempt.Load() != s.partAttempts[part]
	})
}

// describeRecord returns the record of the commit's item.
func (s *blobSealer) describeRecord() *pb.BlobRecord {
	description := s.record.description
	if description.RootSize > 0 {
		description.LabelSalt = s.attempt.key.DeriveLabelSalt()
	}
	description.Parts = slices.Clone(s.record.resumedParts)
	for _, part := range s.record.parts {
		if attempt := s.partAttempts[part]; attempt != nil {
			extent := &pb.Extent{StripeId: attempt.id.StripeID, Offset: uint64(attempt.id.Offset)}
			description.Parts = append(description.Parts, extent)
		}
	}
	return description
}

func (s *blobSealer) findSegment(recordOffset uint64) int {
	segments := s.record.segments
	return sort.Search(len(segments), func(i int) bool { return uint64(segments[i].recordOffset) > recordOffset }) - 1
}

func (s *blobSealer) getSegmentRange(index int) (recordOffset uint64, size int) {
	start, end := s.record.segments[index].recordOffset, s.record.description.Size
	if index+1 < len(s.record.segments) {
		end = s.record.segments[index+1].recordOffset
	}
	return uint64(start), int(end - start)
}

func (s *blobSealer) sealSegment(ctx context.Context, encoder *recordEncoder, index int, target []byte) error {
	sealed, key, file := s.record.segments[index], s.attempt.key, encoder.record.file.version
	capsule, target := target[:len(target)-int(sealed.Size)], target[len(target)-int(sealed.Size):]
	if sealed.Tier > 0 {
		key.AppendPage(target[:0], sealed.Position, s.listEntries(sealed))
	} else if retained := sealed.retained.Swap(nil); retained != nil {
		sealVerifiedBytes(file, key, sealed.Node, *retained, target)
	} else if reader, err := encoder.getReader(ctx); err != nil {
		return err
	} else if err := sealBlock(reader, file, key, sealed.Node, target); err != nil {
		return err
	}
	if len(capsule) > 0 {
		key.AppendCapsule(capsule[:0], encoder.capsules, file, s.attempt.id)
	}
	return nil
}

func (s *blobSealer) listEntries(page *segment) []blob.Entry {
	entries := make([]blob.Entry, len(page.children))
	for i, child := range page.children {
		entries[i] = child.Entry
		if !child.isNew {
			continue
		}
		attempt := s.attempt
		if child.record != s.record {
			attempt = s.partAttempts[child.record]
		}
		entries[i].Key = attempt.key.DeriveKey(child.Position)
		entries[i].Address = blob.Address{StripeID: attempt.id.StripeID, Offset: attempt.id.Offset + child.recordOffset}
	}
	return entries
}

// sealBlock reads and verifies block, whose chaining value is that of the tree of file, and fills target with
// its segment. It returns errCompressionDiffers if that would not have the size and checksum of block.
func sealBlock(
	reader content.BlockReader, file *pb.FileVersion, key blob.RecordKey, block blob.Node, target []byte,
) error {
	return visitBlock(reader, file, block.Index, func(data []byte) error {
		return sealVerifiedBlock(file, key, block, data, target)
	})
}

func sealVerifiedBlock(file *pb.FileVersion, key blob.RecordKey, block blob.Node, data, target []byte) error {
	if block.IsCompressed(file.GetSize()) {
		buffer := bufferpool.Get(blob.BlockBufferSize)
		defer bufferpool.Put(buffer)
		data, _ = blob.CompressBlock(buffer[:0], data)
		if len(data)+blob.SegmentOverhead != int(block.Size) || blob.GetChecksum(data) != block.Checksum {
			return errCompressionDiffers
		}
	}
	sealVerifiedBytes(file, key, block, data, target)
	return nil
}

func sealVerifiedBytes(file *pb.FileVersion, key blob.RecordKey, block blob.Node, data, target []byte) {
	if block.IsCompressed(file.GetSize()) {
		key.AppendCompressedBlock(target[:0], block.Index, data)
	} else {
		key.AppendBlock(target[:0], block.Index, data, block.ChainingValue)
	}
}

// visitBlock passes the verified content of a block to visit, which must not keep it.
func visitBlock(reader content.BlockReader, file *pb.FileVersion, blockIndex uint64, visit func([]byte) error) error {
	frame := bufferpool.Get(content.GetFrameSize(file.GetSize(), blockIndex))
	defer bufferpool.Put(frame)
	if err := reader.ReadFrame(blockIndex, frame); err != nil {
		return err
	}
	return visit(frame[content.GetProofSize(file.GetSize()):])
}
