package protect

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// maxRetryCount bounds how often a refused file is planned again. The first retry has no base, and the
// second also no link and no part of another job.
const maxRetryCount = 3

// linkBatch is files that are linked once the plan with signals, and every earlier one, has finished.
type linkBatch struct {
	files   []*sourceFile
	signals *planSignals
}

func (p *jobPipeline) linkBatches(ctx context.Context, batches <-chan linkBatch) error {
	for batch := range batches {
		if err := batch.signals.finished.wait(ctx); err != nil {
			return err
		}
		var calls errgroup.Group
		for files := range slices.Chunk(batch.files, maxBatchFileCount) {
			calls.Go(func() error { return p.linkFiles(ctx, files) })
		}
		if err := calls.Wait(); err != nil {
			return err
		}
	}
	return nil
}

func (p *jobPipeline) linkFiles(ctx context.Context, files []*sourceFile) error {
	if p.job.BeginLinks != nil {
		versions := make([]*pb.FileVersion, len(files))
		for index, file := range files {
			versions[index] = file.version
		}
		defer p.job.BeginLinks(versions)()
	}
	files = slices.DeleteFunc(slices.Clone(files), func(file *sourceFile) bool {
		isSuperseded := p.job.IsOvertaken != nil && p.job.IsOvertaken(file.version)
		if isSuperseded {
			p.progress.addFailure(file.version, errcode.New(errcode.Corrupt,
				"content changed: a later protect has found another version of %q; run protect again", file.version.Path))
		}
		return isSuperseded
	})
	if len(files) == 0 {
		return nil
	}
	request := &pb.LinkCopiesRequest{
		SessionId: p.session.template.SessionId, RetainUntilNs: p.job.RetainUntilNanos, Purpose: p.job.Purpose,
	}
	for _, file := range files {
		request.Files = append(request.Files, file.version)
		request.UnstablePaths = p.job.appendIfUnstable(request.UnstablePaths, file.version)
	}
	p.session.mayBeOpen.Store(true)
	response, err := CallBehindBacklog(ctx, p.session.getBacklog(), p.blobs.LinkCopies, request)
	if err != nil {
		return fmt.Errorf("link %d files to their blobs: %w", len(files), err)
	}
	var linked []*pb.FileVersion
	for index, file := range files {
		if slices.Contains(response.GetRefusedIndexes(), uint32(index)) {
			p.retryFile(file)
		} else {
			linked = append(linked, file.version)
		}
	}
	p.progress.addLinks(linked, response.GetLogIndex())
	return nil
}

func (f *sourceFile) mayUseOtherUploads() bool { return f.retryCount < 2 }

// retryFile abandons the records of a file that cannot have what it meant to reuse, and plans it again.
func (p *jobPipeline) retryFile(file *sourceFile) {
	switch {
	case !file.hasFailed.CompareAndSwap(false, true):
	case file.retryCount == maxRetryCount:
		err := errcode.New(errcode.Unavailable, "the core refused its records %d times; run protect again",
			maxRetryCount+1)
		p.progress.addFailure(file.version, err)
	default:
		p.retries.addFile(&sourceFile{version: file.version, retryCount: file.retryCount + 1})
	}
}

// retryQueue is safe for concurrent use.
type retryQueue struct {
	mutex sync.Mutex
	files []*sourceFile
}

func (q *retryQueue) addFile(file *sourceFile) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.files = append(q.files, file)
}

func (q *retryQueue) takeFiles() []*sourceFile {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	files := q.files
	q.files = nil
	return files
}

func (q *retryQueue) isEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.files) == 0
}
