package rebuild

import (
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/network/bandwidth"
	"github.com/fedstore/fedstore/internal/network/storeclient"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// socketBufferSize is how far a sender can run ahead of the reader of a stream.
const socketBufferSize = 4 << 20

var errRefused = errors.New("the owner cannot regenerate the group: an original has changed or cannot be read")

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
	_, totalSize := t.listRanges(0, t.geometry.GetRowCount())
	firstPieceSize := min(totalSize, bandwidth.PieceSize)
	release, err := t.window.AcquireBytes(ctx, t.Owner.GetSite(), firstPieceSize)
	if err != nil {
		return err
	}
	pacer := bandwidth.NewPacer(t.limiter.WaitToReceive, uint64(totalSize-firstPieceSize))
	err = pacer.WaitForBytes(ctx, socketBufferSize-firstPieceSize)
	var clock watchdog.Clock
	ctx, stop := t.watchSite(ctx, t.Owner.GetSite(), &clock)
	defer stop()
	// The owner may refuse, and the budget releases one piece at a time, so the session starts with few connections.
	ctx = transport.WithTransferSize(ctx, uint64(firstPieceSize))
	var response io.ReadCloser
	if err == nil && t.FragmentIndexes != nil {
		group := &pb.Regeneration{StripeId: t.Stripe.GetId(), GroupIndex: uint32(t.groupIndex), LogIndex: t.Pending.GetLogIndex()}
		err = t.callOwner(t.Owner, func(target transport.Target) (err error) {
			response, err = storeclient.RegenerateCells(ctx, t.dialer, target, group, t.FragmentIndexes)
			return err
		})
	} else if err == nil {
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
