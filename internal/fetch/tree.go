package fetch

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/fetch/destination"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
)

// Consecutive small files are read into memory as one job. A larger file is a range read, once it is visited.
const (
	maxTreeBatchSize       = 8 << 20
	maxTreeBatchEntryCount = 1024
	// maxPendingTreeBatchCount bounds the batches between the listing and the visitor.
	maxPendingTreeBatchCount = 8
)

// TreeVisitor receives an entry. writeContent is nil for a directory, and writes only verified bytes.
type TreeVisitor func(entry *pb.Entry, writeContent func(io.Writer) error) error

// treeRead divides the listing of one version into batches.
type treeRead struct {
	*transfer
	selectsEntry func(*pb.Entry) bool
	batches      chan *treeBatch
	next         *treeBatch
	running      sync.WaitGroup
}

// treeBatch is a run of entries. Its job has the small files among them.
type treeBatch struct {
	*job
	entries []*treeEntry
	// size is that of the job's files, in bytes.
	size int64
	// finished is closed when the job has ended. It is nil if Engine.readAheadMemory had no room for the job.
	finished chan struct{}
}

type treeEntry struct {
	entry      *pb.Entry
	collection *pb.Collection
	// file is nil unless the batch's job reads the entry into data.
	file *file
	data []byte
}

func (e *treeEntry) WriteBlock(blockIndex uint64, data []byte) error {
	copy(e.data[blockIndex*content.BlockSize:], data)
	return nil
}

func (*treeEntry) Commit(context.Context) error { return nil }
func (*treeEntry) Suspend()                     {}
func (*treeEntry) Discard()                     {}

// ReadTree passes the entries of query that selectsEntry accepts to visit, in path order and in bounded memory. It
// stops at the first error. The entries of a project are of one version, which is query.Version if that is set.
// selectsEntry runs ahead of visit, in another goroutine.
func (e *Engine) ReadTree(
	ctx context.Context, query *pb.ResolveFetchRequest, selectsEntry func(*pb.Entry) bool, visit TreeVisitor,
) error {
	r := &treeRead{selectsEntry: selectsEntry, batches: make(chan *treeBatch, maxPendingTreeBatchCount-2), transfer: &transfer{
		Engine: e, query: query, counters: &Counters{}, progress: &watchdog.Clock{}, tables: &tableCache{},
	}}
	ctx, r.abort = context.WithCancelCause(ctx)
	defer r.running.Wait()
	defer r.abort(nil)
	r.pin = r.newVersionPin()
	r.pin.Version = query.Version
	r.running.Go(func() {
		defer close(r.batches)
		if err := r.listEntries(ctx); err != nil {
			r.abort(err)
		}
	})
	for batch := range r.batches {
		if batch.finished != nil {
			<-batch.finished
		}
		if err := r.visitBatch(ctx, batch, visit); err != nil {
			r.abort(err)
		}
		if batch.finished != nil {
			e.readAheadMemory.Release(batch.size)
		}
	}
	return context.Cause(ctx)
}

func (r *treeRead) listEntries(ctx context.Context) error {
	r.next = r.newBatch(nil)
	err := r.listPages(ctx, r.timeout, &pb.ResolveFetchRequest{IncludeParentDirectories: true}, func(page *pb.FetchPage) error {
		return r.addPage(ctx, page)
	})
	if err == nil {
		r.startBatch(ctx)
	}
	return err
}

func (r *treeRead) newBatch(startAfter []byte) *treeBatch {
	return &treeBatch{job: &job{
		transfer: r.transfer, startAfter: startAfter, manifests: map[uint64]*pb.Stripe{},
		reportFailure: func(f *file, err error) { r.abort(fmt.Errorf("%q: %w", f.entry.GetPath(), err)) },
	}}
}

func (r *treeRead) addPage(ctx context.Context, page *pb.FetchPage) error {
	collections, stripes := indexPage(page)
	r.next.keyEpochs = r.next.keyEpochs.addPage(page)
	for _, entry := range page.GetEntries() {
		if !r.selectsEntry(entry) {
			continue
		}
		if err := CheckStable(entry, r.source); err != nil {
			return err
		}
		if entry.Failure != nil {
			return fmt.Errorf("%q: %w", entry.Path, errcode.FromFailure(entry.Failure))
		}
		size := entry.GetFile().GetSize()
		if len(r.next.entries) >= maxTreeBatchEntryCount || len(r.next.entries) > 0 && uint64(r.next.size)+size > maxTreeBatchSize {
			r.startBatch(ctx)
			r.next.keyEpochs = r.next.keyEpochs.addPage(page)
		}
		added := &treeEntry{entry: entry, collection: collections[entry.GetFile().GetCollectionId()]}
		r.next.entries = append(r.next.entries, added)
		for id := range blob.GetStripeIDs(entry) {
			r.next.manifests[id] = stripes[id]
		}
		if !destination.IsDirectory(entry.GetFile()) && size <= maxTreeBatchSize {
			added.file = newFile(entry, added.collection, r.source, 0, content.GetBlockCount(size)).excludeUnstableCopy()
			added.file.sink = added
			r.next.files, r.next.size = append(r.next.files, added.file), r.next.size+int64(size)
		}
	}
	return context.Cause(ctx)
}

// startBatch blocks while maxPendingTreeBatchCount batches are pending.
func (r *treeRead) startBatch(ctx context.Context) {
	started, startAfter := r.next, r.next.startAfter
	for _, added := range slices.Backward(started.entries) {
		if !destination.IsDirectory(added.entry.GetFile()) {
			startAfter = added.entry.Path
			break
		}
	}
	r.next = r.newBatch(startAfter)
	// Other reads can slow this one, but not block it.
	if len(started.files) > 0 && ctx.Err() == nil && r.readAheadMemory.TryAcquire(started.size) {
		for _, added := range started.entries {
			if added.file != nil {
				added.data = make([]byte, added.file.getSize())
			}
		}
		started.finished = make(chan struct{})
		r.running.Go(func() {
			defer close(started.finished)
			started.fetchFiles(ctx)
		})
	}
	r.batches <- started
}

func (r *treeRead) visitBatch(ctx context.Context, batch *treeBatch, visit TreeVisitor) error {
	for _, visited := range batch.entries {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		var writeContent func(io.Writer) error
		if visited.file != nil && visited.file.isComplete {
			writeContent = func(output io.Writer) error {
				_, err := output.Write(visited.data)
				return err
			}
		} else if !destination.IsDirectory(visited.entry.GetFile()) {
			writeContent = func(output io.Writer) error { return r.streamEntry(ctx, batch, visited, output) }
		}
		if err := visit(visited.entry, writeContent); err != nil {
			return err
		}
	}
	return nil
}

func (r *treeRead) streamEntry(ctx context.Context, batch *treeBatch, streamed *treeEntry, output io.Writer) error {
	version := &Version{Entry: streamed.entry, query: proto.CloneOf(r.query)}
	version.query.Path = streamed.entry.Path
	version.latest.Store(&resolvedCopy{streamed.collection, streamed.entry, batch.manifests, batch.keyEpochs})
	if _, err := r.ReadRange(ctx, version, r.source, 0, streamed.entry.GetFile().GetSize(), output); err != nil {
		return fmt.Errorf("%q: %w", streamed.entry.Path, err)
	}
	return nil
}
