package protectjob

import (
	"cmp"
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// maxProjectPassCount bounds the uploads of a file whose copies keep losing sites or disks.
const maxProjectPassCount = 4

// saveProject first cancels the releases of all targets, which needs no original, and verifies the new copies last.
// It saves again those that have lost a site or a disk meanwhile.
func (j *protectJob) saveProject(ctx context.Context, targets []*protectTarget) error {
	if err := j.visitTargets(ctx, targets, j.claimListedFiles); err != nil {
		return err
	}
	if err := j.visitTargets(ctx, targets, j.claimLinkedItems); err != nil {
		return err
	}
	for passCount := 1; len(targets) > 0; passCount++ {
		var err error
		if targets, err = j.runProjectPass(ctx, targets, passCount == maxProjectPassCount); err != nil {
			return err
		}
	}
	return nil
}

// runProjectPass returns the targets that need another pass.
func (j *protectJob) runProjectPass(
	ctx context.Context, targets []*protectTarget, isLast bool,
) (degradedTargets []*protectTarget, _ error) {
	for _, target := range targets {
		target.unverified = newFileQueue(j.service.runtime.Config.StateDirectories)
		defer target.unverified.discardFile()
	}
	if err := j.visitTargets(ctx, targets, j.saveTarget); err != nil || j.request.DefersVerification {
		return nil, err
	}
	// Another pass would report each failure twice.
	hasFailures := j.reporter.hasFailures()
	err := j.visitTargets(ctx, targets, func(ctx context.Context, target *protectTarget) error {
		addTarget := sync.OnceFunc(func() { degradedTargets = append(degradedTargets, target) })
		return j.verifyCopies(ctx, target.unverified, func(files []*pb.FileVersion, refused *pb.ExtendRetentionResponse) {
			for _, index := range refused.DegradedIndexes {
				if j.reporter.mayHaveFailed(files[index].Path) {
					continue
				}
				j.reporter.subtractFile(files[index])
				if isLast || hasFailures {
					j.reporter.addFailure(string(files[index].Path), errcode.New(errcode.Unavailable,
						"its durable copy is kept, but has lost a site or a disk during this protect: run protect again"))
				} else {
					addTarget()
				}
			}
			// Without a retention, the unprotect counts as the later command.
			for _, index := range refused.AbsentIndexes {
				if j.request.RetainUntilNs != 0 && !j.reporter.mayHaveFailed(files[index].Path) {
					j.reporter.addFailure(string(files[index].Path), errcode.New(errcode.Conflict,
						"not retained, because unprotect released it during this protect; run protect again to save it"))
				}
			}
		})
	})
	return degradedTargets, err
}

// verifyCopies closes queue, and passes the result for each batch of its files to visit, concurrently.
func (j *protectJob) verifyCopies(
	ctx context.Context, queue *fileQueue, visit func([]*pb.FileVersion, *pb.ExtendRetentionResponse),
) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxCopyCallCount)
	batch := fileBatch{send: func(files []*pb.FileVersion) error {
		calls.Go(func() error {
			response, err := j.extendRetention(ctx,
				&pb.ExtendRetentionRequest{Files: files, RetainUntilNs: j.request.RetainUntilNs, VerifiesCopies: true})
			if err == nil {
				j.reporter.workCount.Add(1)
				visit(files, response)
			}
			return err
		})
		return ctx.Err()
	}}
	queue.closeQueue(nil)
	for file, err := range queue.listFiles {
		if err == nil {
			err = batch.addFile(file)
		}
		if err != nil {
			return cmp.Or(calls.Wait(), err)
		}
	}
	err := batch.flushFiles()
	return cmp.Or(calls.Wait(), err)
}
