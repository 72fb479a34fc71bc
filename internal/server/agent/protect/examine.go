package protect

import (
	"bytes"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/compression"
	"github.com/fedstore/fedstore/internal/format/content"
)

const (
	// sampleSize bytes from the middle of a block tell whether the planner must read all of it.
	sampleSize = 4 << 10
	// A block below minEntropySize is too short for an estimate of its entropy. It is compressed if it has
	// fewer than maxDistinctByteCount byte values, which 256 random bytes exceed, and fewer than two for every three bytes.
	minEntropySize       = 2 << 10
	maxDistinctByteCount = 128
	// blocksPerTask blocks take about 10 ms to compress.
	blocksPerTask = 16
)

// examineBlocks calls examineBlock for each of blocks, on several cores.
func examineBlocks(
	ctx context.Context, reader content.BlockReader, file *pb.FileVersion, blocks []*segment, mayRetain func(size int) bool,
) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(getWorkerCount())
	for taskBlocks := range slices.Chunk(blocks, blocksPerTask) {
		tasks.Go(func() error {
			for _, block := range taskBlocks {
				if ctx.Err() != nil {
					return context.Cause(ctx)
				}
				if err := examineBlock(reader, file, block, mayRetain); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return tasks.Wait()
}

// examineBlock decides from its bytes alone whether block is a hole, compressed or neither, and sets its size
// and checksum. block has its position and chaining value. What it reads in full, it verifies, and retains
// if mayRetain permits it.
func examineBlock(reader content.BlockReader, file *pb.FileVersion, block *segment, mayRetain func(size int) bool) error {
	size, isRoot := block.GetPlainSize(file.GetSize()), file.GetSize() <= content.BlockSize
	// The chaining value decides, since a file system may report a file on tape as a hole.
	if !isRoot && reader.IsHole(block.Index) && blob.VerifyHole(file.GetSize(), block.Node) == nil {
		return nil
	}
	if !isRoot && size >= 2*sampleSize {
		sample := bufferpool.Get(sampleSize)
		defer bufferpool.Put(sample)
		if err := reader.ReadSample(block.Index*content.BlockSize+uint64(size/2&^(sampleSize-1)), sample); err != nil {
			return err
		}
		if !compression.IsCompressible(sample) {
			block.isNew, block.Size = true, uint32(size+blob.SegmentOverhead)
			return nil
		}
	}
	return visitBlock(reader, file, block.Index, func(data []byte) error {
		if !isRoot && blob.IsZero(data) {
			return nil
		}
		if mayCompress(data) {
			buffer := bufferpool.Get(blob.BlockBufferSize)
			defer bufferpool.Put(buffer)
			if compressed, isCompressed := blob.CompressBlock(buffer[:0], data); isCompressed {
				data, block.Checksum = compressed, blob.GetChecksum(compressed)
			}
		}
		block.isNew, block.isRetainable, block.Size = true, true, uint32(len(data)+blob.SegmentOverhead)
		if mayRetain(len(data)) {
			retained := bytes.Clone(data)
			block.retained.Store(&retained)
		}
		return nil
	})
}

func mayCompress(data []byte) bool {
	if len(data) >= minEntropySize {
		return compression.IsCompressible(data)
	}
	var isPresent [256]byte
	for _, value := range data {
		isPresent[value] = 1
	}
	return bytes.Count(isPresent[:], []byte{1}) < min(maxDistinctByteCount, 2*len(data)/3)
}
