package protectjob

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/protect"
	"github.com/fedstore/fedstore/internal/server/agent/regions"
)

// uploadStage saves the files that the plan of one collection finds, while the plan goes on. It never blocks the plan,
// which may hold the collection's index.
type uploadStage struct {
	// queues has the files up to endFirstPart, and those that turn up later, such as the targets of links.
	queues   [2]*fileQueue
	current  *fileQueue
	uploads  *errgroup.Group
	reporter *protectReporter
	// expectedFileCount and expectedBytes are the reporter's totals once every added file is saved.
	expectedFileCount, expectedBytes uint64
	// prepareLargeUpload is called once they exceed largeUploadBytes.
	prepareLargeUpload func()

	mutex sync.Mutex
	// uncommittedCount is the number of added files for which no commit has begun.
	uncommittedCount int
	// committingIDs has the stripes whose commits are running.
	committingIDs map[uint64]bool
	// changed holds a token after a commit has begun.
	changed chan struct{}
	// finished is closed when the uploads have ended.
	finished chan struct{}
}

// startUploads needs only the source, the purpose and the hooks of template. The returned context ends when the uploads fail or end.
// The caller must call endPlan, and then waitForUploads.
func (j *protectJob) startUploads(
	ctx context.Context, target *protectTarget, policy *regions.Policy, template protect.Job,
) (*uploadStage, context.Context) {
	directories := j.service.runtime.Config.StateDirectories
	u := &uploadStage{
		queues:   [2]*fileQueue{newFileQueue(directories), newFileQueue(directories)},
		reporter: j.reporter, committingIDs: map[uint64]bool{}, changed: make(chan struct{}, 1), finished: make(chan struct{}),
	}
	u.current = u.queues[0]
	u.expectedFileCount, u.expectedBytes = j.reporter.getSavedCounts()
	u.prepareLargeUpload = sync.OnceFunc(func() { j.connectToStores(ctx, policy, largeUploadBytes) })
	template.Runtime, template.Collection = j.service.runtime, target.Collection
	template.BeginCommit, template.Limiter, template.MaxPayloadSize = u.beginCommit, j.attempt.Limiter, j.attempt.MaxPayloadSize
	var planContext context.Context
	u.uploads, planContext = errgroup.WithContext(ctx)
	u.uploads.Go(func() error {
		defer close(u.finished)
		for _, queue := range u.queues {
			job := template
			job.Files, job.Report = policy.OmitRefusedFiles(queue.listFiles, j.reporter.addFailure), j.reporter.beginUploads()
			if err := policy.SaveFiles(ctx, job); err != nil {
				return err
			}
		}
		return nil
	})
	return u, planContext
}

// addFiles takes files that ascend by path as far as possible. Calls must not overlap.
func (u *uploadStage) addFiles(files []*pb.FileVersion) error {
	u.reporter.addUnsavedFiles(files)
	for _, file := range files {
		if !file.Type.IsDirectory() {
			u.expectedFileCount, u.expectedBytes = u.expectedFileCount+1, u.expectedBytes+file.Size
		}
	}
	if u.expectedBytes >= largeUploadBytes {
		u.prepareLargeUpload()
	}
	u.mutex.Lock()
	u.uncommittedCount += len(files)
	u.mutex.Unlock()
	return u.current.addFiles(files)
}

// endFirstPart lets the last stripe of the files so far begin, although more may follow.
func (u *uploadStage) endFirstPart() {
	u.queues[0].closeQueue(nil)
	u.current = u.queues[1]
}

// endPlan ends the uploads after the added files, or at once if err is not nil.
func (u *uploadStage) endPlan(err error) {
	for _, queue := range u.queues {
		queue.closeQueue(err)
	}
}

// waitForUploads returns their error, and otherwise planErr.
func (u *uploadStage) waitForUploads(planErr error) error {
	err := u.uploads.Wait()
	for _, queue := range u.queues {
		queue.discardFile()
	}
	return cmp.Or(err, planErr)
}

// beginCommit implements protect.Job.BeginCommit.
func (u *uploadStage) beginCommit(stripeID uint64, items []*pb.PackItem) (end func()) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, item := range items {
		if completesFile := item.GetRecord() == nil || item.Record.RootSize > 0; completesFile && !item.Abandoned {
			u.uncommittedCount--
		}
	}
	u.committingIDs[stripeID] = true
	select {
	case u.changed <- struct{}{}:
	default:
	}
	return func() {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		delete(u.committingIDs, stripeID)
	}
}

// waitForLastCommits follows endPlan. It returns the stripes whose running commits seem to save the last files, or
// nothing if the uploads end otherwise.
func (u *uploadStage) waitForLastCommits() (stripeIDs []uint64) {
	for {
		u.mutex.Lock()
		isLast, stripeIDs := u.uncommittedCount <= 0, slices.Collect(maps.Keys(u.committingIDs))
		u.mutex.Unlock()
		if isLast {
			return stripeIDs
		}
		select {
		case <-u.changed:
		case <-u.finished:
			return nil
		}
	}
}
