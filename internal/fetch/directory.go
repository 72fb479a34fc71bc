package fetch

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch/destination"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/pack"
)

// The weight of an entry approximates its memory in units of one small entry, about 1 KiB.
const (
	// A job ends between two stripes once it has minJobWeight, so that no row is read by two jobs,
	// and at maxJobWeight in any case.
	minJobWeight = 1024
	maxJobWeight = 2 * pack.MaxItemCount
	// maxActiveWeight bounds the entries of all running jobs.
	maxActiveWeight = 3 * maxJobWeight
	// maxActiveJobCount bounds the running jobs, and so the open files and connections.
	maxActiveJobCount = 16
)

// DirectoryRequest describes a fetch into a directory.
type DirectoryRequest struct {
	Query           *pb.ResolveFetchRequest
	Source          Source
	OutputDirectory string
	Overwrite       bool
	Counters        *Counters
	// ReportFailure is called, concurrently, for each entry that fails.
	ReportFailure func(path []byte, err error)
	// ReportFallback, if set, is called once, when an origin fails and durable copies replace it.
	ReportFallback func(error)
	// ReportWarning, if set, is called for what a restore should know about an entry that it writes.
	ReportWarning func(path []byte, err error)
}

// directoryFetch divides a listing into jobs.
type directoryFetch struct {
	*transfer
	request DirectoryRequest
	output  *destination.Root
	active  *semaphore.Weighted
	running sync.WaitGroup
	// next is the job that is being filled, and nextWeight the weight of its files.
	next       *job
	nextWeight int64
	// originals is used only by the goroutine that reads the listing.
	originals    originalTable
	hasBaseEntry bool
}

// FetchDirectory writes each entry of the query beneath the output directory, which it creates
// once the query has been authorized. Its error concerns the fetch as a whole: it is nil if only
// single entries failed.
func (e *Engine) FetchDirectory(ctx context.Context, request DirectoryRequest) error {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	d := &directoryFetch{
		transfer: &transfer{Engine: e, query: request.Query, source: request.Source, counters: request.Counters, abort: abort},
		request:  request, active: semaphore.NewWeighted(maxActiveWeight),
	}
	if request.ReportFallback != nil {
		var once sync.Once
		d.reportFallback = func(err error) { once.Do(func() { request.ReportFallback(err) }) }
	}
	d.next = d.newJob(nil)
	err := d.listPages(ctx, e.timeout, nil, func(page *pb.FetchPage) error { return d.addPage(ctx, page) })
	if err == nil {
		d.next.isLast = true
		err = errors.Join(d.openOutput(), d.startJob(ctx))
	}
	d.running.Wait()
	if d.output != nil {
		d.output.Close()
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (d *directoryFetch) openOutput() (err error) {
	if d.output == nil {
		d.output, err = destination.Open(d.request.OutputDirectory, destination.Options{Overwrite: d.request.Overwrite})
	}
	return err
}

func (d *directoryFetch) newJob(startAfter []byte) *job {
	return &job{transfer: d.transfer, startAfter: startAfter, manifests: map[uint64]*pb.Stripe{}, reportFailure: d.reportFailure}
}

func (d *directoryFetch) reportFailure(f *file, err error) {
	if !errors.Is(err, context.Canceled) {
		d.counters.FailedCount.Add(1)
		d.request.ReportFailure(f.entry.GetPath(), err)
	}
}

// indexPage returns the collections and stripes of page by ID.
func indexPage(page *pb.FetchPage) (map[uint64]*pb.Collection, map[uint64]*pb.Stripe) {
	collections, stripes := map[uint64]*pb.Collection{}, map[uint64]*pb.Stripe{}
	for _, collection := range page.GetCollections() {
		collections[collection.GetId()] = collection
	}
	for _, stripe := range page.GetStripes() {
		stripes[stripe.GetId()] = stripe
	}
	return collections, stripes
}

func (d *directoryFetch) addPage(ctx context.Context, page *pb.FetchPage) error {
	if err := d.openOutput(); err != nil {
		return err
	}
	collections, stripes := indexPage(page)
	for _, entry := range page.GetEntries() {
		if !d.checkSnapshotEntry(entry) {
			continue
		}
		version := entry.GetFile()
		f := newFile(entry, collections[version.GetCollectionId()], d.source, 0, content.GetBlockCount(version.GetSize()))
		if d.nextWeight >= maxJobWeight || d.nextWeight >= minJobWeight && !sharesStripe(d.next.files[len(d.next.files)-1], f) {
			if err := d.startJob(ctx); err != nil {
				return err
			}
		}
		d.next.files = append(d.next.files, f)
		d.nextWeight += int64(1 + len(entry.GetPath())/512 + len(entry.GetExtents())/8 + len(f.received)/128)
		for _, extent := range entry.GetExtents() {
			if id := extent.GetStripeId(); d.next.manifests[id] == nil {
				d.next.manifests[id], d.next.keyEpochs = stripes[id], d.next.keyEpochs.addPage(page)
				d.nextWeight += 8
			}
		}
		if version.GetType() != pb.EntryType_ENTRY_TYPE_DIRECTORY {
			d.counters.PlannedFileCount.Add(1)
			d.counters.PlannedBytes.Add(version.GetSize())
		}
	}
	return nil
}

// sharesStripe reports whether next starts in the stripe where previous ends.
func sharesStripe(previous, next *file) bool {
	extents := previous.entry.GetExtents()
	return previous.hasFallback() && next.hasFallback() && extents[len(extents)-1].GetStripeId() == next.entry.GetExtents()[0].GetStripeId()
}

// startJob runs d.next as soon as there is room for it.
func (d *directoryFetch) startJob(ctx context.Context) error {
	started, weight := d.next, min(max(d.nextWeight, maxActiveWeight/maxActiveJobCount), maxActiveWeight)
	if len(started.files) == 0 {
		return nil
	}
	if err := d.active.Acquire(ctx, weight); err != nil {
		return err
	}
	d.next, d.nextWeight = d.newJob(started.files[len(started.files)-1].entry.GetPath()), 0
	finished := make(chan struct{})
	duplicates := d.originals.findDuplicates(started.files, finished)
	d.running.Go(func() {
		defer d.active.Release(weight)
		d.prepareFiles(ctx, started.files)
		files := started.files
		started.files = slices.DeleteFunc(slices.Clone(files), func(f *file) bool { return f.sink == nil || duplicates[f] != nil })
		started.fetchFiles(ctx)
		close(finished)
		started.files = slices.DeleteFunc(files, func(f *file) bool {
			return f.sink == nil || duplicates[f] == nil || d.copyDuplicate(ctx, f, duplicates[f])
		})
		if len(started.files) > 0 {
			started.fetchFiles(ctx)
		}
	})
	return nil
}

// prepareFiles gives a sink to each file that must be written, and counts the others.
func (d *directoryFetch) prepareFiles(ctx context.Context, files []*file) {
	var nextIndex atomic.Int64
	var workers sync.WaitGroup
	for range min(len(files), runtime.GOMAXPROCS(0), 4) {
		workers.Go(func() {
			for i := nextIndex.Add(1) - 1; i < int64(len(files)) && ctx.Err() == nil; i = nextIndex.Add(1) - 1 {
				d.prepareFile(ctx, files[i])
			}
		})
	}
	workers.Wait()
}

func (d *directoryFetch) prepareFile(ctx context.Context, f *file) {
	version := f.entry.GetFile()
	output, err := d.output.Prepare(ctx, destination.Request{
		Path: f.entry.GetPath(), Version: version, ReportProgress: d.progress.ReportProgress,
		ReportPresent: func(blockIndex uint64) {
			f.markReceived(blockIndex)
			d.counters.PresentBytes.Add(content.BlockSize)
		},
	})
	switch {
	case err != nil:
		d.reportFailure(f, err)
	case output != nil:
		f.sink = output
	case version.GetType() != pb.EntryType_ENTRY_TYPE_DIRECTORY:
		// The listing that named this file was itself authorized.
		d.countComplete(version)
		d.counters.SkippedCount.Add(1)
		d.counters.PresentBytes.Add(version.GetSize())
	}
}
