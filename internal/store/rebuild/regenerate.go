package rebuild

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/bufferpool"
	"github.com/fedstore/fedstore/internal/errcode"
	"github.com/fedstore/fedstore/internal/pb"
	"github.com/fedstore/fedstore/internal/repair/bandwidth"
	"github.com/fedstore/fedstore/internal/storeclient"
	"github.com/fedstore/fedstore/internal/transport"
	"github.com/fedstore/fedstore/internal/watchdog"
)

const (
	// socketBufferSize is how far a sender can run ahead of the reader of a stream.
	socketBufferSize = 4 << 20
	// prepareTimeout covers the agent's batch interval and the replacement of a silent key holder.
	prepareTimeout = 10 * time.Second
)

var errRefused = errors.New("the owner cannot regenerate the group: an original has changed or cannot be read")

// Preparation is the announcement of one task to its owner.
type Preparation struct {
	getRefusedIndexes func() []uint32
	index             uint32
}

// NewPreparations returns one element for each of tasks, which is nil unless that is a regeneration.
// Those of one owner share a request, which lets the agent unwrap their seeds together, and before they
// hold any budget.
func (f *Fetcher) NewPreparations(ctx context.Context, tasks []*pb.RepairTask) []*Preparation {
	taskIndexesByOwner := map[[2]string][]int{}
	for taskIndex, task := range tasks {
		if owner := task.GetOwner(); owner != nil {
			key := [2]string{owner.GetSite(), owner.GetName()}
			taskIndexesByOwner[key] = append(taskIndexesByOwner[key], taskIndex)
		}
	}
	preparations := make([]*Preparation, len(tasks))
	for _, taskIndexes := range taskIndexesByOwner {
		for batch := range slices.Chunk(taskIndexes, storeclient.MaxPreparedCount) {
			regenerations := make([]*pb.Regeneration, len(batch))
			getRefusedIndexes := sync.OnceValue(func() []uint32 { return f.prepareRegenerations(ctx, tasks[batch[0]].GetOwner(), regenerations) })
			for index, taskIndex := range batch {
				pending := tasks[taskIndex].GetPlacements()[0]
				regenerations[index] = &pb.Regeneration{StripeId: tasks[taskIndex].GetStripe().GetId(), GroupIndex: pending.GetGroupIndex(), LogIndex: pending.GetLogIndex()}
				preparations[taskIndex] = &Preparation{getRefusedIndexes, uint32(index)}
			}
		}
	}
	return preparations
}

// WaitForOwner sends the shared request unless another task has, and reports whether the owner refused
// this one. p may be nil.
func (p *Preparation) WaitForOwner() (isRefused bool) {
	return p != nil && slices.Contains(p.getRefusedIndexes(), p.index)
}

// prepareRegenerations refuses nothing after a failure, since the request for a group needs no preparation.
func (f *Fetcher) prepareRegenerations(ctx context.Context, owner *pb.Subject, regenerations []*pb.Regeneration) (refusedIndexes []uint32) {
	ctx, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	_ = f.callOwner(owner, func(target transport.Target) (err error) {
		refusedIndexes, err = storeclient.PrepareRegenerations(ctx, f.dialer, target, regenerations)
		return err
	})
	return refusedIndexes
}

// callOwner tries the gateways of the owner's site until one reaches the agent.
func (f *Fetcher) callOwner(owner *pb.Subject, call func(transport.Target) error) error {
	err := errcode.New(errcode.Unavailable, "site %q has no gateway", owner.GetSite())
	for _, target := range transport.GetAgentTargets(f.trust.GetSite(owner.GetSite()), owner.GetName()) {
		if err = call(target); errcode.Get(err) != errcode.Unavailable {
			break
		}
	}
	return err
}

// receiveRegenerated streams the group from the owner's agent. The first piece is in the receive window
// until the response starts. Socket buffers take bytes before they are read, so the budget for the other
// pieces is acquired that far ahead.
func (t *transfer) receiveRegenerated(ctx context.Context) error {
	if t.IsRefused {
		return errRefused
	}
	firstPieceSize := int(min(t.geometry.GetGroupSize(), bandwidth.PieceSize))
	release, err := t.window.AcquireBytes(ctx, t.Owner.GetSite(), firstPieceSize)
	if err != nil {
		return err
	}
	pacer := bandwidth.NewPacer(t.limiter.WaitToReceive, t.geometry.GetGroupSize()-uint64(firstPieceSize))
	err = pacer.WaitForBytes(ctx, socketBufferSize-firstPieceSize)
	var clock watchdog.Clock
	ctx, stop := t.watchSite(ctx, t.Owner.GetSite(), &clock)
	defer stop()
	var response io.ReadCloser
	if err == nil {
		err = t.callOwner(t.Owner, func(target transport.Target) (err error) {
			response, err = storeclient.RegenerateGroup(ctx, t.dialer, target, t.Stripe.GetId(), t.groupIndex, t.Pending.GetLogIndex())
			return err
		})
	}
	if err != nil {
		release(firstPieceSize)
		return err
	}
	release(0)
	defer response.Close()
	transport.PromiseFullReads(response)
	buffer := bufferpool.Get(t.getSliceSize(0))
	defer bufferpool.Put(buffer)
	for t.nextRow < t.geometry.GetRowCount() {
		cells := buffer[:t.getSliceSize(t.nextRow)]
		if _, err := io.ReadFull(response, cells); err != nil {
			return err
		}
		clock.ReportProgress()
		if err := cmp.Or(t.writeRow(cells), pacer.WaitForBytes(ctx, len(cells))); err != nil {
			return err
		}
	}
	return nil
}
