package retention

import (
	"cmp"
	"context"

	"github.com/fedstore/fedstore/internal/base/commandorder"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/once"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/callers"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

// maxPendingBatchCount batches of an update or a deletion are under way at once. The replica admits fewer to the log.
const maxPendingBatchCount = 8

// copyUpdate is one attempt of a release or its cancellation. Its batches overlap, and are reported in order.
type copyUpdate struct {
	*Service
	request *pb.UpdateCopiesRequest
	send    func(*pb.UpdateCopiesProgress) error
	// pending has a function for each batch that waits for its result.
	pending []func() (*pb.UpdateCopiesProgress, error)
	// total is the last report, or nil.
	total *pb.UpdateCopiesProgress
	// releaseIndex is the log index of the first batch that has released a copy, or 0.
	releaseIndex uint64
	// lacksExclusion is set if the collection's jobs still save the path, so that no copy may be released.
	lacksExclusion bool
}

// updateAllCopies returns errcode.Conflict if a protect has overtaken it, or if it has released a copy without a mark.
// It retracts change if it has changed nothing.
func (s *Service) updateAllCopies(
	ctx context.Context, collection *pb.Collection, request *pb.UpdateCopiesRequest, change *callers.Change,
	send func(*pb.UpdateCopiesProgress) error,
) error {
	hasJobs, isRefused, err := s.updateJobExclusion(ctx, collection, request)
	if err != nil {
		return err
	}
	u := &copyUpdate{Service: s, request: request, send: send, lacksExclusion: isRefused}
	err = u.startBatches(ctx, collection.Id)
	for len(u.pending) > 0 {
		err = cmp.Or(err, u.finishBatch())
	}
	if err != nil {
		return err
	}
	hasParts, err := s.releaseParts(ctx, collection.Id, request)
	isEveryCopyRefused := request.Action == pb.CopyAction_COPY_ACTION_RELEASE && u.total.GetFileCount() == 0 && u.total.GetDeleteAfterNs() == 0
	if err == nil && !hasParts && (!hasJobs || isRefused) && (u.total == nil || isEveryCopyRefused) {
		change.Retract()
	}
	if err == nil && u.total == nil && !hasParts {
		return newNoCopyError(request, hasJobs)
	}
	return err
}

// startBatches may return while some are pending.
func (u *copyUpdate) startBatches(ctx context.Context, collectionID uint64) error {
	for startAfter := (&pb.FileVersion{}); ; {
		files, err := listCopies(u.replica.GetReader(raftgroup.Durability), collectionID, u.request.Path, startAfter)
		if err == nil && u.request.Action == pb.CopyAction_COPY_ACTION_RELEASE {
			files, err = contentstate.LimitBatchByHolds(u.replica.GetReader(raftgroup.Durability), files)
		}
		if err != nil || len(files) == 0 {
			return err
		}
		startAfter = files[len(files)-1]
		command := &pb.UpdateCopiesCommand{
			Action: u.request.Action, Files: files, RetentionPeriodNs: u.trust.GetRegistry().GetRetentionPeriodNs(),
			ReleaseIndex: u.releaseIndex, EndsArchive: u.request.EndsArchive && u.replica.GetVersion(raftgroup.Durability) >= version.V4,
		}
		if u.request.Action == pb.CopyAction_COPY_ACTION_RELEASE && u.releaseIndex == 0 {
			err = u.beginRelease(ctx, command)
		} else {
			err = u.startBatch(ctx, command)
		}
		if err != nil {
			return err
		}
	}
}

// beginRelease runs a batch by itself, because the later ones name the first that has released a copy.
func (u *copyUpdate) beginRelease(ctx context.Context, command *pb.UpdateCopiesCommand) error {
	command.BegunRelease = &pb.PathRelease{Path: u.request.Path}
	// An unprotect that releases nothing must not supersede a running protect.
	isRefused, err := u.predictRefusal(command.Files, command.EndsArchive)
	if err != nil {
		return err
	}
	if isRefused {
		ctx = commandorder.OmitMarks(ctx)
	} else if u.lacksExclusion {
		return errcode.New(errcode.Conflict, "the copies within %q changed during the release", u.request.Path)
	}
	progress, err := u.updateCopyBatch(ctx, command)
	if err != nil {
		return err
	}
	if progress.DeleteAfterNs != 0 {
		if isRefused {
			return errcode.New(errcode.Conflict, "a hold or retention within %q ended during the release", u.request.Path)
		}
		u.releaseIndex = progress.Position.Index
	}
	return u.reportBatch(progress)
}

func (u *copyUpdate) startBatch(ctx context.Context, command *pb.UpdateCopiesCommand) error {
	getResult := once.NewValues(func() (*pb.UpdateCopiesProgress, error) { return u.updateCopyBatch(ctx, command) })
	go func() { _, _ = getResult() }()
	if u.pending = append(u.pending, getResult); len(u.pending) < maxPendingBatchCount {
		return nil
	}
	return u.finishBatch()
}

// finishBatch waits for the oldest pending batch.
func (u *copyUpdate) finishBatch() error {
	progress, err := u.pending[0]()
	if u.pending = u.pending[1:]; err != nil {
		return err
	}
	return u.reportBatch(progress)
}

// reportBatch adds the earlier counts to progress, and sends it.
func (u *copyUpdate) reportBatch(progress *pb.UpdateCopiesProgress) error {
	previous := u.total
	progress.IsFirst = previous == nil
	progress.FileCount += previous.GetFileCount()
	progress.TotalBytes += previous.GetTotalBytes()
	progress.DeleteAfterNs = max(progress.DeleteAfterNs, previous.GetDeleteAfterNs())
	progress.Position.Index = max(progress.Position.Index, previous.GetPosition().GetIndex())
	u.total = progress
	return u.send(progress)
}
