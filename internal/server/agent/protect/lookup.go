package protect

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
)

const (
	// maxBatchFileCount keeps a request with the longest paths near 2 MiB.
	maxBatchFileCount = 512
	// maxOpeningBaseCount bounds the predecessors of one batch whose tables are being opened.
	maxOpeningBaseCount = 32
	// hashGenerationSize hashes take about 8 MiB. A job remembers between one and two generations.
	hashGenerationSize = 1 << 17
)

// fileBatch is consecutive files of a job. Once lookedUp has fired, files has those that must be sent,
// and links those whose blob exists or is in an earlier position of the job.
type fileBatch struct {
	files    []*blobFile
	links    []*sourceFile
	lookedUp oneTimeSignal
}

// plannedHash identifies an upload. A retry must not wait for the upload that it repeats.
type plannedHash struct {
	hash       content.Hash
	retryCount uint8
}

// blobLookup finds out what a job need not send.
type blobLookup struct {
	pipeline *jobPipeline
	// hashes and olderHashes have the last uploads. Only the core knows about earlier ones.
	hashes, olderHashes map[plannedHash]struct{}
	hasForgottenHashes  bool
	listError           error

	mutex sync.Mutex
	// extentFiles must be saved in format 1.
	extentFiles []*pb.FileVersion
}

// sendBatches sends files and the job's retries to batches, and looks each batch up in a goroutine of tasks.
func (l *blobLookup) sendBatches(
	ctx context.Context, tasks *errgroup.Group, files iter.Seq2[*pb.FileVersion, error], batches chan<- *fileBatch,
) error {
	var pending []*sourceFile
	var pendingBytes uint64
	sendPending := func() error {
		for batchFiles := range slices.Chunk(append(pending, l.pipeline.retries.takeFiles()...), maxBatchFileCount) {
			batch := l.newBatch(batchFiles)
			// The stage of a snapshot has already linked the files whose blobs existed.
			isStaged := l.pipeline.job.Purpose == pb.SessionPurpose_SESSION_PURPOSE_SNAPSHOT
			areSmallFilesNew := isStaged && !l.hasForgottenHashes
			tasks.Go(func() error { return l.lookUpBatch(ctx, batch, areSmallFilesNew) })
			if err := sendOrCancel(ctx, batches, batch); err != nil {
				return err
			}
		}
		pending, pendingBytes = nil, 0
		return nil
	}
	for version, err := range files {
		if l.listError = err; err != nil {
			break
		}
		pending, pendingBytes = append(pending, &sourceFile{version: version}), pendingBytes+version.GetSize()
		if len(pending) == maxBatchFileCount || pendingBytes >= l.pipeline.limits.maxPayloadSize {
			if err := sendPending(); err != nil {
				return err
			}
		}
	}
	return sendPending()
}

func (l *blobLookup) newBatch(files []*sourceFile) *fileBatch {
	batch := &fileBatch{lookedUp: newSignal()}
	for _, file := range files {
		if file.mayUseOtherUploads() && !l.addHash(file) {
			batch.links = append(batch.links, file)
		} else {
			batch.files = append(batch.files, &blobFile{sourceFile: file})
		}
	}
	return batch
}

// addHash reports whether file is the first with its hash.
func (l *blobLookup) addHash(file *sourceFile) bool {
	key := plannedHash{retryCount: file.retryCount}
	copy(key.hash[:], file.version.GetHash())
	_, isRecent := l.hashes[key]
	_, isOlder := l.olderHashes[key]
	if l.hashes == nil || len(l.hashes) == hashGenerationSize {
		l.hasForgottenHashes = l.hasForgottenHashes || l.olderHashes != nil
		l.hashes, l.olderHashes = map[plannedHash]struct{}{}, l.hashes
	}
	l.hashes[key] = struct{}{}
	return !isRecent && !isOlder
}

func (l *blobLookup) lookUpBatch(ctx context.Context, batch *fileBatch, areSmallFilesNew bool) error {
	p := l.pipeline
	request := &pb.PlanBlobsRequest{
		CollectionId: p.job.Collection.GetId(), Region: p.job.Region, MinLogIndex: p.progress.getLogIndex(),
	}
	var fileIndexes []int
	for index, file := range batch.files {
		if !areSmallFilesNew || file.retryCount > 0 || file.version.GetSize() > content.BlockSize {
			request.Files, fileIndexes = append(request.Files, file.version), append(fileIndexes, index)
		}
	}
	response := &pb.PlanBlobsResponse{}
	if len(request.Files) > 0 {
		var err error
		if response, err = CallBehindBacklog(ctx, p.session.getBacklog(), p.blobs.PlanBlobs, request); err != nil {
			return fmt.Errorf("look up the blobs of %d files: %w", len(request.Files), err)
		}
	}
	var openings errgroup.Group
	openings.SetLimit(maxOpeningBaseCount)
	for requestIndex, index := range fileIndexes {
		switch file, plan := batch.files[index], response.GetPlans()[uint32(requestIndex)]; {
		case plan.GetNeedsFormat_1():
			l.mutex.Lock()
			l.extentFiles, batch.files[index] = append(l.extentFiles, file.version), nil
			l.mutex.Unlock()
		case plan == nil || !file.mayUseOtherUploads():
		case plan.GetIsSaved():
			batch.links, batch.files[index] = append(batch.links, file.sourceFile), nil
		default:
			openings.Go(func() error {
				p.prepareReuse(ctx, file, plan)
				p.progress.reportActivity()
				return nil
			})
		}
	}
	_ = openings.Wait() // No task fails.
	batch.files = slices.DeleteFunc(batch.files, func(file *blobFile) bool { return file == nil })
	batch.lookedUp.fire()
	return nil
}

func (l *blobLookup) listExtentFiles() []*pb.FileVersion {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.extentFiles
}
