package fetch

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/fedstore/fedstore/internal/base/copystate"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/fetch/destination"
	"github.com/fedstore/fedstore/internal/format/content"
)

// VerifyRequest describes a read of durable copies that writes nothing.
type VerifyRequest struct {
	Query *pb.ResolveFetchRequest
	// SelectsEntry, if set, chooses the files and symbolic links to read. One without a saved copy fails regardless, and
	// one whose copy is offline is read regardless, unless IgnoresEntry is true for it.
	SelectsEntry, IgnoresEntry func(*pb.Entry) bool
	Counters                   *Counters
	// ReportFailure is called, concurrently, for each entry that fails.
	ReportFailure func(path []byte, err error)
}

// verification divides a listing into jobs, as directoryFetch does.
type verification struct {
	*transfer
	request    VerifyRequest
	active     *semaphore.Weighted
	running    sync.WaitGroup
	next       *job
	nextWeight int64
	isAborted  func() bool
}

// VerifyCopies reads, decrypts and checks the durable copy of each file and symbolic link of the query. Its error
// concerns the call as a whole: it is nil if only single entries failed.
func (e *Engine) VerifyCopies(ctx context.Context, request VerifyRequest) error {
	request.Query.IncludesCopyState = true
	v := &verification{request: request, active: semaphore.NewWeighted(maxActiveWeight), transfer: &transfer{
		Engine: e, query: request.Query, source: SourceDurable, counters: request.Counters, progress: &watchdog.Clock{},
		tables: &tableCache{},
	}}
	ctx, v.abort = context.WithCancelCause(ctx)
	defer v.abort(nil)
	v.isAborted = func() bool { return ctx.Err() != nil }
	name := request.Query.GetName()
	v.pin = &VersionPin{Name: name, GetName: func(ctx context.Context) (*pb.NameInfo, error) { return e.federation.GetName(ctx, name) }}
	v.next = v.newJob(nil)
	err := v.listPages(ctx, e.timeout, &pb.ResolveFetchRequest{}, func(page *pb.FetchPage) error { return v.addPage(ctx, page) })
	if err == nil {
		err = v.startJob(ctx)
	}
	if err != nil {
		v.abort(err)
	}
	v.running.Wait()
	return context.Cause(ctx)
}

func (v *verification) newJob(startAfter []byte) *job {
	return &job{
		transfer: v.transfer, startAfter: startAfter, manifests: map[uint64]*pb.Stripe{},
		reportFailure: func(f *file, err error) { v.reportFailure(f.entry, err) },
	}
}

// reportFailure is silent once the call has failed as a whole.
func (v *verification) reportFailure(entry *pb.Entry, err error) {
	if !v.isAborted() {
		v.counters.FailedCount.Add(1)
		v.request.ReportFailure(entry.GetPath(), err)
	}
}

// checkEntry reports whether entry must be read.
func (v *verification) checkEntry(entry *pb.Entry) bool {
	switch state := copystate.ClassifyEntry(entry); {
	case v.request.IgnoresEntry != nil && v.request.IgnoresEntry(entry):
	case entry.Failure != nil && !entry.IsUnstable:
		v.reportFailure(entry, errcode.FromFailure(entry.Failure))
	case destination.IsDirectory(entry.GetFile()):
	case len(entry.Extents) == 0:
		v.reportFailure(entry, errNoDurableCopy)
	case state == copystate.Lost, state == copystate.Unstable:
		v.reportFailure(entry, errcode.New(errcode.Corrupt, "%s", state.Explain()))
	case state != copystate.Saved:
		v.reportFailure(entry, errcode.New(errcode.NotFound, "%s", state.Explain()))
	default:
		return v.request.SelectsEntry == nil || entry.IsCopyOffline || v.request.SelectsEntry(entry)
	}
	return false
}

func (v *verification) addPage(ctx context.Context, page *pb.FetchPage) error {
	collections, stripes := indexPage(page)
	v.next.keyEpochs = v.next.keyEpochs.addPage(page)
	for _, entry := range page.GetEntries() {
		if !v.checkEntry(entry) {
			continue
		}
		if v.nextWeight >= maxJobWeight || v.nextWeight >= minJobWeight && !v.next.sharesStripe(entry) {
			if err := v.startJob(ctx); err != nil {
				return err
			}
			v.next.keyEpochs = v.next.keyEpochs.addPage(page)
		}
		version := entry.GetFile()
		f := newFile(entry, collections[version.GetCollectionId()], SourceDurable, 0, content.GetBlockCount(version.GetSize()))
		f.sink = discardSink{}
		v.nextWeight += int64(1+len(entry.GetPath())/512) + v.next.addFile(f, stripes)
	}
	return nil
}

// startJob runs v.next as soon as there is room for it.
func (v *verification) startJob(ctx context.Context) error {
	started, files := v.next, slices.Clone(v.next.files)
	if len(files) == 0 {
		return nil
	}
	weight := limitJobWeight(v.nextWeight)
	if err := v.active.Acquire(ctx, weight); err != nil {
		return err
	}
	v.next, v.nextWeight = v.newJob(files[len(files)-1].entry.GetPath()), 0
	v.running.Go(func() {
		defer v.active.Release(weight)
		started.fetchFiles(ctx)
		for _, f := range files {
			if f.isComplete {
				v.counters.FileCount.Add(1)
				v.counters.TotalBytes.Add(f.getSize())
			}
		}
	})
	return nil
}
