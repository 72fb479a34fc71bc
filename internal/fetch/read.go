package fetch

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sort"
	"sync"

	"github.com/fedstore/fedstore/internal/bufferpool"
	"github.com/fedstore/fedstore/internal/content"
	"github.com/fedstore/fedstore/internal/erasure"
	"github.com/fedstore/fedstore/internal/errcode"
	"github.com/fedstore/fedstore/internal/pack"
	"github.com/fedstore/fedstore/internal/pb"
)

const (
	// A range is read in parts, each a job. Their size doubles from the first to the largest, which
	// staggers their ends so that the link stays full.
	firstPartBlockCount = 16
	maxPartBlockCount   = maxBatchSize / content.BlockSize
	// maxActivePartCount bounds the blocks that wait for the writer to 128 MiB.
	maxActivePartCount = originStreamCount
)

// Version is a resolved file version. It grants nothing: each read of it is authorized anew.
type Version struct {
	Entry      *pb.Entry
	query      *pb.ResolveFetchRequest
	collection *pb.Collection
	manifests  map[uint64]*pb.Stripe
	keyEpoch   *pb.KeyEpoch
}

// Resolve returns the version of the one file that query names.
func (e *Engine) Resolve(ctx context.Context, query *pb.ResolveFetchRequest) (*Version, error) {
	version := &Version{query: query}
	err := (&transfer{Engine: e, query: query}).listPages(ctx, e.timeout, nil, func(page *pb.FetchPage) error {
		if len(page.GetEntries()) == 0 {
			return nil
		}
		collections, stripes := indexPage(page)
		version.Entry, version.manifests, version.keyEpoch = page.GetEntries()[0], stripes, page.GetKeyEpoch()
		version.collection = collections[version.Entry.GetFile().GetCollectionId()]
		return errEndOfRange
	})
	switch {
	case err != nil && !errors.Is(err, errEndOfRange):
		return nil, err
	case version.Entry == nil && len(query.GetPath()) > 0:
		return nil, errcode.New(errcode.NotFound, "%q does not exist in %q", query.GetPath(), query.GetName())
	case version.Entry == nil || !bytes.Equal(version.Entry.GetPath(), query.GetPath()) || version.Entry.GetFile().GetType() == pb.EntryType_ENTRY_TYPE_DIRECTORY:
		return nil, errcode.New(errcode.Invalid, "%q in %q is a directory, not a file", query.GetPath(), query.GetName())
	}
	return version, nil
}

// part holds the blocks of one job until the writer takes them.
type part struct {
	firstBlock uint64
	// Each channel receives its block once, in a pooled buffer.
	blocks []chan []byte
	// failure receives the job's error, after which no more blocks arrive.
	failure chan error
}

func (p *part) WriteBlock(blockIndex uint64, data []byte) error {
	p.blocks[blockIndex-p.firstBlock] <- append(bufferpool.Get(len(data))[:0], data...)
	return nil
}

func (*part) Commit(context.Context) error { return nil }
func (*part) Suspend()                     {}
func (*part) Discard()                     {}

// waitBlock returns block i of p. A block that arrived before a failure is still returned.
func (p *part) waitBlock(i int) ([]byte, error) {
	select {
	case data := <-p.blocks[i]:
		return data, nil
	case err := <-p.failure:
		if len(p.blocks[i]) == 0 {
			return nil, err
		}
		p.failure <- err
		return <-p.blocks[i], nil
	}
}

// ReadRange writes the bytes of version from offset to output, at most length of them, and returns
// their count. After an error, what has been written is a verified prefix of the range.
func (e *Engine) ReadRange(ctx context.Context, version *Version, source Source, offset, length uint64, output io.Writer) (uint64, error) {
	size := version.Entry.GetFile().GetSize()
	if offset > size {
		return 0, errcode.New(errcode.Invalid, "offset %d is past the end of %q, which has %d bytes", offset, version.Entry.GetPath(), size)
	}
	end := offset + min(length, size-offset)
	// An empty range reads one block too, so that it is authorized like any other.
	nextBlock := min(offset/content.BlockSize, content.GetBlockCount(size)-1)
	endBlock := max(content.GetBlockCount(end), nextBlock+1)

	var running sync.WaitGroup
	defer running.Wait()
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	t := &transfer{Engine: e, query: version.query, source: source, counters: &Counters{}, abort: abort}
	var parts []*part
	var writtenSize uint64
	originPartBlockCount := content.GetBlockCount(uint64(getBatchSize(int64(end - offset))))
	for partBlockCount := uint64(firstPartBlockCount); nextBlock < endBlock || len(parts) > 0; parts = parts[1:] {
		for nextBlock < endBlock && len(parts) < maxActivePartCount {
			partEnd := min(nextBlock+partBlockCount, endBlock)
			if t.expectsOrigin(version) {
				partEnd = min(partEnd, nextBlock+originPartBlockCount)
			} else if partEnd < endBlock && version.getRowStart(partEnd) > nextBlock {
				partEnd = version.getRowStart(partEnd)
			}
			next, partJob := t.newPart(version, nextBlock, partEnd)
			running.Go(func() { partJob.fetchFiles(ctx) })
			parts, nextBlock, partBlockCount = append(parts, next), partEnd, min(2*partBlockCount, maxPartBlockCount)
		}
		for i := range parts[0].blocks {
			data, err := parts[0].waitBlock(i)
			if err != nil {
				return writtenSize, err
			}
			blockOffset := (parts[0].firstBlock + uint64(i)) * content.BlockSize
			byteCount, err := output.Write(data[max(offset, blockOffset)-blockOffset : min(end-blockOffset, uint64(len(data)))])
			bufferpool.Put(data)
			if writtenSize += uint64(byteCount); err != nil {
				return writtenSize, err
			}
		}
	}
	return writtenSize, nil
}

// expectsOrigin reports whether the next part of version will be requested from its origin first.
func (t *transfer) expectsOrigin(version *Version) bool {
	f := newFile(version.Entry, version.collection, t.source, 0, 0)
	return !f.hasFallback() || f.originErr == nil && !t.isAvoided(f.getAgentID())
}

// getRowStart returns the first block that starts in the same row of the durable copy as blockIndex.
// Parts that end there do not both have to read a whole row to decode their shares of it.
func (v *Version) getRowStart(blockIndex uint64) uint64 {
	extents := v.Entry.GetExtents()
	extent := extents[sort.Search(len(extents), func(i int) bool { return extents[i].GetFirstBlock() > blockIndex })-1]
	geometry, err := erasure.GetStripeGeometry(v.manifests[extent.GetStripeId()])
	offset, _ := pack.GetSegmentRange(v.Entry.GetFile().GetSize(), extent, blockIndex)
	if err != nil || offset >= geometry.GetPayloadSize() {
		return blockIndex // The read of the part reports an invalid manifest.
	}
	_, segmentSize := pack.GetSegmentRange(v.Entry.GetFile().GetSize(), extent, extent.GetFirstBlock())
	precedingCount := (offset - geometry.GetRow(geometry.GetRowIndex(offset)).PayloadOffset) / uint64(segmentSize)
	return blockIndex - min(precedingCount, blockIndex-extent.GetFirstBlock())
}

func (t *transfer) newPart(version *Version, firstBlock, endBlock uint64) (*part, *job) {
	next := &part{firstBlock: firstBlock, blocks: make([]chan []byte, endBlock-firstBlock), failure: make(chan error, 1)}
	for i := range next.blocks {
		next.blocks[i] = make(chan []byte, 1)
	}
	f := newFile(version.Entry, version.collection, t.source, firstBlock, endBlock)
	f.sink = next
	return next, &job{
		transfer: t, files: []*file{f}, manifests: version.manifests, keyEpoch: version.keyEpoch,
		reportFailure: func(_ *file, err error) { next.failure <- err },
	}
}
