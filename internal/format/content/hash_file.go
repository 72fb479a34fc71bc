package content

import (
	"context"
	"io"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const (
	// spanBlockCount is the number of consecutive blocks that a goroutine claims: 2 MiB, long enough
	// for readahead and to amortize the goroutine's start.
	spanBlockCount = 8
	// windowBlockCount bounds the chaining values in memory: 128 KiB for 1 GiB of content.
	windowBlockCount = 4096
)

var (
	blockPool = sync.Pool{New: func() any { return new([BlockSize]byte) }}
	// helperSlots bounds the goroutines that all calls of HashFile add to their callers.
	helperSlots = make(chan struct{}, runtime.GOMAXPROCS(0))
)

// HashOptions are the optional callbacks of HashFile.
type HashOptions struct {
	// StorePage receives the pages of the block tree, which are valid during the call. The top page
	// comes last.
	StorePage func(PageID, []byte) error
	// ReportProgress is called concurrently with the size of each block that has been read.
	ReportProgress func(byteCount int)
}

// HashFile returns the hash of the first size bytes of file, using all cores for a large one.
// It returns io.ErrUnexpectedEOF if file is shorter.
func HashFile(ctx context.Context, file io.ReaderAt, size uint64, options HashOptions) (Hash, error) {
	hasher := fileHasher{file: file, size: size, options: options}
	blockCount := GetBlockCount(size)
	if blockCount == 1 {
		buffer := blockPool.Get().(*[BlockSize]byte)
		defer blockPool.Put(buffer)
		data, err := hasher.readBlock(0, buffer)
		return Sum(data), err
	}
	builder := newTreeBuilder(size, options.StorePage)
	window := make([]Hash, min(blockCount, windowBlockCount))
	for firstBlock := uint64(0); firstBlock < blockCount; firstBlock += windowBlockCount {
		leaves := window[:min(blockCount-firstBlock, windowBlockCount)]
		if err := hasher.hashWindow(ctx, firstBlock, leaves); err != nil {
			return Hash{}, err
		}
		for _, leaf := range leaves {
			if err := builder.addNode(0, leaf); err != nil {
				return Hash{}, err
			}
		}
	}
	return builder.root, nil
}

type fileHasher struct {
	file    io.ReaderAt
	size    uint64
	options HashOptions
}

// hashWindow fills leaves with the chaining values of the blocks from firstBlock. Each goroutine
// starts another whenever spans remain and a helper slot is free.
func (h fileHasher) hashWindow(ctx context.Context, firstBlock uint64, leaves []Hash) error {
	group, ctx := errgroup.WithContext(ctx)
	var claimedCount atomic.Int64
	var hashSpans func() error
	hashSpans = func() error {
		for ctx.Err() == nil {
			end := int(claimedCount.Add(spanBlockCount))
			start := end - spanBlockCount
			if start >= len(leaves) {
				return nil
			}
			if end < len(leaves) {
				startHelper(group, hashSpans)
			}
			if err := h.hashSpan(firstBlock+uint64(start), leaves[start:min(end, len(leaves))]); err != nil {
				claimedCount.Store(int64(len(leaves)))
				return err
			}
		}
		return ctx.Err()
	}
	err := hashSpans()
	if helperErr := group.Wait(); helperErr != nil {
		return helperErr
	}
	return err
}

func startHelper(group *errgroup.Group, work func() error) {
	select {
	case helperSlots <- struct{}{}:
		group.Go(func() error {
			defer func() { <-helperSlots }()
			return work()
		})
	default:
	}
}

func (h fileHasher) hashSpan(firstBlock uint64, leaves []Hash) error {
	buffer := blockPool.Get().(*[BlockSize]byte)
	defer blockPool.Put(buffer)
	for i := range leaves {
		blockIndex := firstBlock + uint64(i)
		data, err := h.readBlock(blockIndex, buffer)
		if err != nil {
			return err
		}
		leaves[i] = getChainingValue(compressBlock(blockIndex, data))
	}
	return nil
}

func (h fileHasher) readBlock(blockIndex uint64, buffer *[BlockSize]byte) ([]byte, error) {
	data := buffer[:GetBlockSize(h.size, blockIndex)]
	if err := ReadBlock(h.file, blockIndex, data); err != nil {
		return nil, err
	}
	if h.options.ReportProgress != nil {
		h.options.ReportProgress(len(data))
	}
	return data, nil
}

// ReadBlock fills data from the start of a block of file, without verification. It returns
// io.ErrUnexpectedEOF if file is too short.
func ReadBlock(file io.ReaderAt, blockIndex uint64, data []byte) error {
	readCount, err := file.ReadAt(data, int64(blockIndex*BlockSize))
	if readCount == len(data) {
		return nil
	}
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}
