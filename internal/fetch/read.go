package fetch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/format/content"
)

// A window counts each request as 2 MiB, and so admits only 24 small reads at once, such as the GETs of
// one S3 user. Reads of one block have their own bound: 128 of up to 64 KiB, or 32 full blocks. Beyond it
// they use the windows, so those that retry a dead source block no others.
const (
	minSmallReadWeight = 64 << 10
	smallReadCapacity  = 128 * minSmallReadWeight
)

// Version is a resolved file version. It grants nothing: each read of it is authorized anew.
type Version struct {
	Entry *pb.Entry
	query *pb.ResolveFetchRequest
	// latest is replaced when a read finds that the durable copy or the agent has changed.
	latest atomic.Pointer[resolvedCopy]
	tables tableCache
}

// resolvedCopy is an entry with what its sources need. It is immutable.
type resolvedCopy struct {
	collection *pb.Collection
	entry      *pb.Entry
	manifests  map[uint64]*pb.Stripe
	keyEpochs  keyEpochs
}

// Resolve returns the version of the one regular file that query names.
func (e *Engine) Resolve(ctx context.Context, query *pb.ResolveFetchRequest) (*Version, error) {
	query = proto.CloneOf(query)
	query.RequiresRegularFile = true
	version, err := e.resolveEntry(ctx, query)
	if err == nil && version.Entry.GetFile().GetType() == pb.EntryType_ENTRY_TYPE_SYMLINK {
		return nil, errcode.New(errcode.Invalid, "%q in %q is a symbolic link, not a file; fetch restores it as a link",
			query.GetPath(), query.GetName())
	}
	return version, err
}

// resolveEntry is Resolve for a file or a symbolic link.
func (e *Engine) resolveEntry(ctx context.Context, query *pb.ResolveFetchRequest) (*Version, error) {
	version := &Version{query: query}
	lookup := &transfer{Engine: e, query: query}
	err := lookup.listPages(ctx, e.timeout, &pb.ResolveFetchRequest{}, func(page *pb.FetchPage) error {
		if len(page.GetEntries()) == 0 {
			return nil
		}
		collections, stripes := indexPage(page)
		version.Entry = page.GetEntries()[0]
		version.latest.Store(&resolvedCopy{
			entry: version.Entry, manifests: stripes, keyEpochs: keyEpochs{}.addPage(page),
			collection: collections[version.Entry.GetFile().GetCollectionId()],
		})
		return errEndOfRange
	})
	switch {
	case err != nil && !errors.Is(err, errEndOfRange):
		return nil, err
	case version.Entry == nil && len(query.GetPath()) > 0:
		return nil, errcode.New(errcode.NotFound, "%q does not exist in %q", query.GetPath(), query.GetName())
	case version.Entry == nil || !bytes.Equal(version.Entry.GetPath(), query.GetPath()) || version.Entry.GetFile().GetType() == pb.EntryType_ENTRY_TYPE_DIRECTORY:
		return nil, errcode.New(errcode.Invalid, "%q in %q is a directory, not a file", query.GetPath(), query.GetName())
	case version.Entry.GetFailure() != nil:
		return nil, fmt.Errorf("%q: %w", query.GetPath(), errcode.FromFailure(version.Entry.GetFailure()))
	}
	return version, nil
}

// ReadRange writes the bytes of version from offset to output, at most length of them, and returns
// their count. After an error, what has been written is a verified prefix of the range.
func (e *Engine) ReadRange(ctx context.Context, version *Version, source Source, offset, length uint64, output io.Writer) (uint64, error) {
	return e.readRange(ctx, version, rangeRequest{source: source, offset: offset, length: length}, output)
}

// ReadOpenRange is ReadRange for an output that may fail early, because its consumer wants only the start. It reads ahead
// in proportion to what output has taken, which costs a long read about four more requests in sequence.
func (e *Engine) ReadOpenRange(ctx context.Context, version *Version, source Source, offset, length uint64, output io.Writer) (uint64, error) {
	return e.readRange(ctx, version, rangeRequest{source: source, offset: offset, length: length, isOpen: true}, output)
}

type rangeRequest struct {
	source         Source
	offset, length uint64
	isOpen         bool
}

func (e *Engine) readRange(ctx context.Context, version *Version, request rangeRequest, output io.Writer) (uint64, error) {
	source, offset, length := request.source, request.offset, request.length
	size := version.Entry.GetFile().GetSize()
	if offset > size {
		return 0, errcode.New(errcode.Invalid, "offset %d is past the end of %q, which has %d bytes", offset, version.Entry.GetPath(), size)
	}
	end := offset + min(length, size-offset)
	// An empty range reads one block too, so that it is authorized like any other.
	firstBlock := min(offset/content.BlockSize, content.GetBlockCount(size)-1)
	endBlock := max(content.GetBlockCount(end), firstBlock+1)

	ctx, abort := context.WithCancelCause(ctx)
	blocks := &readAhead{
		transfer: &transfer{
			Engine: e, query: version.query, source: source, counters: &Counters{}, progress: &watchdog.Clock{},
			abort: abort, fileKeys: &sync.Map{}, tables: &version.tables, rangeEndBlock: endBlock,
		},
		version: version, template: newFile(version.Entry, version.latest.Load().collection, source, 0, 0).excludeUnstableCopy(),
		isOpen: request.isOpen, firstBlock: firstBlock, nextBlock: firstBlock, plannedBlock: firstBlock, endBlock: endBlock,
		originPartBlockCount: firstOriginPartBlockCount, originPartLimit: maxOriginPartBlockCount,
	}
	if weight := int64(max(min(size, content.BlockSize), minSmallReadWeight)); endBlock-firstBlock == 1 && e.smallReads.TryAcquire(weight) {
		defer e.smallReads.Release(weight)
		blocks.bypassesWindows = true
	}
	defer blocks.releaseParts()
	defer abort(nil)
	if end-offset > minBatchSize {
		// Concurrent reads, such as the ranges of one S3 download, divide the agent's streams among them.
		readCount := &e.getAgent(blocks.template.getAgentID()).rangeReadCount
		streamCount := max(originStreamCount/readCount.Add(1), 1)
		defer readCount.Add(-1)
		blocks.originPartLimit = content.GetBlockCount(uint64(getBatchSize(int64((endBlock-firstBlock)*content.BlockSize), streamCount)))
	}
	if endBlock-firstBlock <= maxOriginPartBlockCount {
		blocks.originPartBlockCount = blocks.originPartLimit // All parts start at once, so staggering gains nothing.
	}
	var writtenSize uint64
	for blockIndex := firstBlock; blockIndex < endBlock; blockIndex++ {
		data, err := blocks.waitForBlock(ctx)
		if err != nil {
			return writtenSize, err
		}
		blockOffset, start := blockIndex*content.BlockSize, time.Now()
		byteCount, err := output.Write(data[max(offset, blockOffset)-blockOffset : min(end-blockOffset, uint64(len(data)))])
		blocks.recordWriteTime(time.Since(start))
		bufferpool.Put(data)
		writtenSize += uint64(byteCount)
		if err != nil {
			return writtenSize, err
		}
	}
	return writtenSize, nil
}
