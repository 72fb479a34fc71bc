package store

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/bandwidth"
	"github.com/fedstore/fedstore/internal/network/storeclient"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/store/correction"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/fragment"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// interruptInterval repeats an interruption, because the transport extends the read deadline by itself.
const interruptInterval = 50 * time.Millisecond

// groupHandler serves the uploads, reads and probes of groups.
type groupHandler struct {
	disks        *disk.Set
	views        *fragment.ViewSource
	corrector    *correction.Corrector
	acknowledger *fragment.Acknowledger
	catalog      pb.CatalogClient
	limiter      *bandwidth.Limiter
	foreground   *bandwidth.ForegroundMeter
}

// uploadRequest is the path of an upload, with its sender.
type uploadRequest struct {
	peer                                       principal.Principal
	stripeID, groupIndex, generation, logIndex uint64
}

// handleUpload stores a group stream and responds with its signed acknowledgement.
func (h *groupHandler) handleUpload(writer http.ResponseWriter, httpRequest *http.Request) error {
	peer, err := transport.RequirePeer(httpRequest.Context(), principal.RoleAgent, principal.RoleStore)
	if err != nil {
		return err
	}
	numbers, err := storeclient.ParsePathNumbers(httpRequest, "stripe", "group", "generation", "log_index")
	if err != nil {
		return err
	}
	request := uploadRequest{peer, numbers[0], numbers[1], numbers[2], numbers[3]}
	ctx, cancel := context.WithCancelCause(httpRequest.Context())
	defer cancel(nil)
	view, location, err := h.getReservation(ctx, request)
	if err != nil {
		return err
	}
	groupSize := location.Geometry.GetGroupSize()
	if httpRequest.ContentLength != int64(groupSize) {
		return errcode.New(errcode.Invalid, "upload has length %d, expected the group's %d bytes", httpRequest.ContentLength, groupSize)
	}
	lock := &disk.StripeLock{LogIndex: request.generation, Uploader: request.peer, Cancel: cancel}
	release, err := h.disks.Locks.AcquireLock(ctx, request.stripeID, lock)
	if err != nil {
		return err
	}
	defer release()
	// A deletion listed after this check finds the lock, and cancels the upload.
	if view.LogIndex < h.views.GetMinLogIndex() {
		if view, location, err = h.getReservation(ctx, request); err != nil {
			return err
		}
	}
	view.Lock = lock
	group, err := fragment.NewGroupWriter(ctx, h.disks, view, location, nil)
	if err != nil {
		return err
	}
	defer group.CloseFiles()
	var pacer *bandwidth.Pacer
	if peer.Role == principal.RoleStore {
		pacer = bandwidth.NewPacer(h.limiter.WaitToReceive, groupSize)
	}
	countBytes := func(byteCount int) {
		lock.WrittenBytes.Add(uint64(byteCount))
		if peer.Role == principal.RoleAgent && !view.Stripe.IsCompacted {
			h.foreground.AddTraffic(peer.Site, 0, byteCount)
		}
	}
	controller := http.NewResponseController(writer)
	if peer.Role == principal.RoleAgent && view.Stripe.IsCompacted {
		// A compaction waits for repair budgets without a bound. If its session ends, the deletion cancels ctx.
		_ = controller.SetReadDeadline(time.Time{})
	}
	stopInterrupting := interruptReadsWhenDone(ctx, controller)
	err = receiveRows(ctx, httpRequest.Body, group, countBytes, pacer)
	stopInterrupting()
	if err != nil {
		return err
	}
	acknowledgement, err := h.acknowledger.AcknowledgeGroup(ctx, view, group)
	if err != nil {
		return err
	}
	return storeclient.WriteResponse(writer, acknowledgement)
}

// getReservation returns the placement that request may write, and the view that shows it. An agent
// writes the groups of its reservation, and a store the second group of its repair.
func (h *groupHandler) getReservation(ctx context.Context, request uploadRequest) (*fragment.View, fragment.Location, error) {
	view, err := h.views.GetView(ctx, request.stripeID, request.logIndex)
	if err != nil {
		return nil, fragment.Location{}, err
	}
	var target *pb.GroupPlacement
	isEntitled := false
	if request.peer.Role == principal.RoleStore {
		target = view.Pending
		supplier := placement.GetPendingGroup(view.Stripe, target.GetSupplierGroupIndex())
		isEntitled = target.GetMethod() == pb.RepairMethod_REPAIR_METHOD_SUPPLIED && fragment.IsStoreOf(request.peer, supplier.GetGroup())
	} else if view.Stripe.GetState() == pb.StripeState_STRIPE_STATE_RESERVED {
		target, isEntitled = view.Current, request.peer.HasSameName(principal.FromSubject(view.Writer))
	}
	if target == nil || uint64(target.GetGroupIndex()) != request.groupIndex || target.GetGroup().GetGeneration() != request.generation {
		return nil, fragment.Location{}, errcode.New(errcode.Conflict, "generation %d of group %d of stripe %d is not reserved at store %s",
			request.generation, request.groupIndex, request.stripeID, h.views.Principal.GetAddress())
	}
	if !isEntitled {
		return nil, fragment.Location{}, errcode.New(errcode.Denied, "%s %s does not hold the reservation of stripe %d", request.peer.Role, request.peer.GetAddress(), request.stripeID)
	}
	location, err := view.GetLocation(target)
	return view, location, err
}

// receiveRows passes the whole group stream in body to group.
func receiveRows(ctx context.Context, body io.Reader, group *fragment.GroupWriter, countBytes func(int), pacer *bandwidth.Pacer) error {
	for rowIndex := range group.Location.Geometry.GetRowCount() {
		cells := group.GetRowTarget(rowIndex)
		if err := pacer.WaitForBytes(ctx, len(cells)); err != nil {
			return err
		}
		// Asking for the whole row lets the transport wake up once for it.
		for offset := 0; offset < len(cells); {
			size, err := body.Read(cells[offset:])
			countBytes(size)
			if offset += size; err != nil && offset < len(cells) {
				return cmp.Or(context.Cause(ctx), errcode.New(errcode.Unavailable, "receive row %d: %w", rowIndex, err))
			}
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if err := group.WriteRow(rowIndex, cells); err != nil {
			return err
		}
	}
	return nil
}

// interruptReadsWhenDone makes reads of a request body fail from the end of ctx until stop is called.
func interruptReadsWhenDone(ctx context.Context, controller *http.ResponseController) (stop func()) {
	stopped, finished := make(chan struct{}), make(chan struct{})
	cancelInterrupt := context.AfterFunc(ctx, func() {
		defer close(finished)
		for {
			_ = controller.SetReadDeadline(time.Now())
			select {
			case <-stopped:
				return
			case <-time.After(interruptInterval):
			}
		}
	})
	return func() {
		close(stopped)
		if !cancelInterrupt() {
			<-finished // the controller must not be used after the handler returns
		}
	}
}

// handleUploadStatus tells an uploader how far its upload is.
func (h *groupHandler) handleUploadStatus(writer http.ResponseWriter, request *http.Request) error {
	peer, err := transport.RequirePeer(request.Context(), principal.RoleAgent)
	if err != nil {
		return err
	}
	numbers, err := storeclient.ParsePathNumbers(request, "stripe")
	if err != nil {
		return err
	}
	stripeID := numbers[0]
	lock := h.disks.Locks.GetHolder(stripeID)
	if lock == nil || lock.Uploader != peer {
		return errcode.New(errcode.NotFound, "%s has no upload of stripe %d in progress", peer.GetAddress(), stripeID)
	}
	return storeclient.WriteResponse(writer, &pb.UploadStatus{Generation: lock.LogIndex, WrittenBytes: lock.WrittenBytes.Load()})
}
