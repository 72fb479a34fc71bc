package protect

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/pack"
)

// extentSealer implements recordSealer for a record of format 1.
type extentSealer struct {
	file   *pb.FileVersion
	extent *pb.Extent
}

// getBlockIndex returns the block of extent whose segment has payloadOffset, or the first for an earlier offset.
func getBlockIndex(fileSize uint64, extent *pb.Extent, payloadOffset uint64) uint64 {
	segmentsOffset, segmentSize := pack.GetSegmentRange(fileSize, extent, extent.FirstBlock)
	return extent.FirstBlock + (max(payloadOffset, segmentsOffset)-segmentsOffset)/uint64(segmentSize)
}

func (s extentSealer) findSegment(recordOffset uint64) int {
	return int(getBlockIndex(s.file.GetSize(), s.extent, s.extent.Offset+recordOffset) - s.extent.FirstBlock)
}

func (s extentSealer) getSegmentRange(index int) (recordOffset uint64, size int) {
	offset, size := pack.GetSegmentRange(s.file.GetSize(), s.extent, s.extent.FirstBlock+uint64(index))
	if index == 0 {
		return 0, size + pack.CapsuleSize
	}
	return offset - s.extent.Offset, size
}

func (s extentSealer) sealSegment(ctx context.Context, encoder *recordEncoder, index int, target []byte) error {
	reader, err := encoder.getReader(ctx)
	if err != nil {
		return err
	}
	blockIndex, frameEnd := s.extent.FirstBlock+uint64(index), len(target)-pack.TagSize
	frame := target[frameEnd-content.GetFrameSize(s.file.GetSize(), blockIndex) : frameEnd]
	if err := reader.ReadFrame(blockIndex, frame); err != nil {
		return err
	}
	if index == 0 {
		encoder.payload.sealer.AppendCapsule(target[:0], s.file, s.extent)
	}
	if encoder.cipher == nil {
		encoder.cipher = pack.NewCipher(pack.DeriveKey(encoder.payload.seed, s.file, s.extent), s.extent)
	}
	encoder.cipher.SealFrame(frame[:0], frame, blockIndex)
	return nil
}
