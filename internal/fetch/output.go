package fetch

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/fetch/destination"
	"github.com/fedstore/fedstore/internal/format/content"
)

const (
	// A file that another process interferes with is prepared again. After sharedAttemptCount attempts
	// it no longer uses the partial file that all fetches share.
	sharedAttemptCount = 2
	maxAttemptCount    = 5
	// maxPrepareWorkerCount bounds the existing files that one job reads at once.
	maxPrepareWorkerCount = 4
)

// outputState is the part of a file that concerns the output directory.
type outputState struct {
	parent *destination.Directory
	// original is set if an earlier file of the fetch has the same content.
	original *original
	// asOriginal is set if later files of the fetch may have this one as their original.
	asOriginal *original
	// output is nil until the file is prepared, and after it has failed.
	output       *destination.File
	attemptIndex int
	// presentSize is the number of bytes that an interrupted fetch has written.
	presentSize uint64
	// hasEarlierBlocks is set if an interrupted fetch has written blocks, even if they do not count as present.
	hasEarlierBlocks bool
	needsRetry       bool
}

// writeFiles returns when each of files is on the disk, or has been reported as failed.
func (d *directoryFetch) writeFiles(ctx context.Context, j *job, files []*file) {
	for len(files) > 0 {
		pending := d.prepareFiles(ctx, files)
		var unlock func()
		for waitCount := 0; unlock == nil && slices.ContainsFunc(pending, (*file).isAbsent) && waitCount < maxAttemptCount; waitCount++ {
			if unlock = d.tree.LockFiles(ctx, files[0].entry.GetPath()); unlock == nil {
				pending = d.prepareFiles(ctx, pending)
			}
		}
		if len(pending) > 0 {
			if err := d.tree.Mirror.Sync(); err != nil {
				d.abort(err)
			}
		}
		j.files = d.reuseLocalContent(ctx, slices.DeleteFunc(pending, func(f *file) bool {
			d.counters.PresentBytes.Add(f.presentSize)
			return f.original != nil && d.copyDuplicate(ctx, f)
		}))
		if len(j.files) > 0 {
			j.fetchFiles(ctx)
		}
		for _, f := range files {
			if f.output == nil {
				continue
			}
			if err := f.output.Wait(); err != nil {
				d.reportFailure(f, err)
			} else if d.needsCopyCheck(f.output) {
				d.countFile(f.getSize(), true)
			}
		}
		if unlock != nil {
			unlock()
		}
		files = slices.DeleteFunc(files, func(f *file) bool { return !f.needsRetry })
	}
}

// prepareFiles returns those of files that must be written, or whose durable copy must be read.
func (d *directoryFetch) prepareFiles(ctx context.Context, files []*file) []*file {
	var nextIndex atomic.Int64
	var workers sync.WaitGroup
	for range min(len(files), runtime.GOMAXPROCS(0), maxPrepareWorkerCount) {
		workers.Go(func() {
			for i := nextIndex.Add(1) - 1; i < int64(len(files)); i = nextIndex.Add(1) - 1 {
				d.prepareFile(ctx, files[i])
			}
		})
	}
	workers.Wait()
	return slices.DeleteFunc(slices.Clone(files), func(f *file) bool {
		return f.output == nil || f.output.IsPresent && (!d.needsCopyCheck(f.output) || f.missingCount == 0)
	})
}

func (f *file) isAbsent() bool { return !f.output.IsPresent }

func (d *directoryFetch) countFile(size uint64, isSkipped bool) {
	d.counters.FileCount.Add(1)
	d.counters.TotalBytes.Add(size)
	if isSkipped {
		d.counters.SkippedCount.Add(1)
	}
}

func (d *directoryFetch) prepareFile(ctx context.Context, f *file) {
	if f.sink != nil {
		f.resetTransfer(d.source)
	}
	f.output, f.needsRetry, f.presentSize = nil, false, 0
	if ctx.Err() != nil {
		return
	}
	size := f.entry.GetFile().GetSize()
	var firstReceipt uint64
	if d.source == SourceDurable {
		firstReceipt = getFirstReceipt(f.entry)
	}
	output, err := f.parent.Prepare(ctx, destination.Request{
		Path: f.entry.GetPath(), Version: f.entry.GetFile(), IsPrivate: f.attemptIndex >= sharedAttemptCount,
		ArchivedMtimeNanos: f.entry.ArchivedMtimeNs,
		ReportPresent: func(blockIndex uint64) {
			f.hasEarlierBlocks = true
			if d.source != SourceDurable || d.tree.HasReceipt(firstReceipt+blockIndex) {
				f.markReceived(blockIndex)
				f.presentSize += content.BlockSize
			}
		},
		ReportDurable: func(output *destination.File) {
			if d.needsCopyCheck(output) {
				return
			}
			// The listing that named a skipped file was itself authorized.
			isSkipped := output.IsPresent && !output.IsOwn
			d.countFile(size, isSkipped)
			if isSkipped {
				d.counters.PresentBytes.Add(size)
			}
		},
	})
	if err != nil {
		d.reportFailure(f, err)
		return
	}
	f.output, f.sink = output, output
	if d.wrapSink != nil {
		f.sink = d.wrapSink(f.sink)
	}
	if d.needsCopyCheck(output) {
		f.sink = discardSink{}
		for blockIndex := range f.endBlock {
			if d.tree.HasReceipt(firstReceipt+blockIndex) && f.markReceived(blockIndex) {
				d.counters.PresentBytes.Add(size)
			}
		}
	} else if d.source == SourceDurable {
		f.sink = receiptSink{sink: f.sink, tree: d.tree, firstReceipt: firstReceipt}
	}
}

func (d *directoryFetch) reportFailure(f *file, err error) {
	if f.output != nil {
		f.output.Abandon()
		f.output = nil
	}
	isContended := errors.Is(err, destination.ErrContended) || errors.Is(err, destination.ErrResumeMismatch)
	f.attemptIndex++
	f.needsRetry = isContended && f.attemptIndex < maxAttemptCount
	if !f.needsRetry {
		if f.asOriginal != nil {
			f.asOriginal.hasFailed = true
		}
		if errcode.Get(err) == errcode.Unavailable && !f.entry.GetIsCopyLost() {
			d.tree.RetainReceipts()
		}
		f.parent.RecordFailure(f.entry.GetPath(), f.entry.GetFile())
		if d.tree.Mirror.IsEditConflict(f.entry.GetPath(), f.entry.GetFile(), err) {
			d.countFailure(f.entry.GetPath(), err)
		} else {
			d.reportPathFailure(f.entry.GetPath(), err)
		}
	}
}

func (d *directoryFetch) reportPathFailure(path []byte, err error) {
	if destination.IsFatal(err) {
		d.abort(err)
	}
	d.hasFailedTransfer.Store(true)
	d.countFailure(path, err)
}

// countFailure is silent once the fetch has failed as a whole.
func (d *directoryFetch) countFailure(path []byte, err error) {
	if !d.isAborted() {
		d.counters.FailedCount.Add(1)
		d.request.ReportFailure(path, err)
	}
}
