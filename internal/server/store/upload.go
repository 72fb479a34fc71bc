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
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/network/bandwidth"
	"github.com/fedstore/fedstore/internal/network/storeclient"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// interruptInterval repeats an interruption, because the transport extends the read deadline by itself.
const interruptInterval = 50 * time.Millisecond

// uploadRequest is the path of an upload, with its sender.
type uploadRequest struct {
	peer                                       principal.Principal
	stripeID, groupIndex, generation, logIndex uint64
}

// handleUpload stores a group stream and responds with its signed acknowledgement.
func (s *server) handleUpload(writer http.ResponseWriter, httpRequest *http.Request) error {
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
	view, location, err := s.getReservation(ctx, request)
	if err != nil {
		return err
	}
	groupSize := location.geometry.GetGroupSize()
	if httpRequest.ContentLength != int64(groupSize) {
		return errcode.New(errcode.Invalid, "upload has length %d, expected the group's %d bytes", httpRequest.ContentLength, groupSize)
	}
	lock := &stripeLock{logIndex: request.generation, uploader: request.peer, cancel: cancel}
	release, err := s.locks.acquireLock(ctx, request.stripeID, lock)
	if err != nil {
		return err
	}
	defer release()
	// A deletion listed after this check finds the lock, and cancels the upload.
	if view.logIndex < s.minLogIndex.Load() {
		if view, location, err = s.getReservation(ctx, request); err != nil {
			return err
		}
	}
	view.lock = lock
	group, err := newGroupWriter(ctx, s.disks, view, location, nil)
	if err != nil {
		return err
	}
	defer group.closeFiles()
	var pacer *bandwidth.Pacer
	if peer.Role == principal.RoleStore {
		pacer = bandwidth.NewPacer(s.limiter.WaitToReceive, groupSize)
	}
	controller := http.NewResponseController(writer)
	if peer.Role == principal.RoleAgent && view.stripe.IsCompacted {
		// A compaction waits for repair budgets without a bound. If its session ends, the deletion cancels ctx.
		_ = controller.SetReadDeadline(time.Time{})
	}
	stopInterrupting := interruptReadsWhenDone(ctx, controller)
	err = receiveRows(ctx, httpRequest.Body, group, lock, pacer)
	stopInterrupting()
	if err != nil {
		return err
	}
	acknowledgement, err := s.acknowledgeGroup(ctx, view, group)
	if err != nil {
		return err
	}
	return storeclient.WriteResponse(writer, acknowledgement)
}

// acknowledgeGroup makes a group durable and signs its acknowledgement.
func (s *server) acknowledgeGroup(ctx context.Context, view *stripeView, group *groupWriter) (*pb.GroupAcknowledgement, error) {
	acknowledgement, err := group.finishGroup()
	if err == nil {
		s.saveRepairManifest(ctx, view)
		acknowledgement.Signature = s.credentials.Sign(erasure.EncodeAcknowledgement(acknowledgement))
	}
	return acknowledgement, err
}

// getReservation returns the placement that request may write, and the view that shows it. An agent
// writes the groups of its reservation, and a store the second group of its repair.
func (s *server) getReservation(ctx context.Context, request uploadRequest) (*stripeView, groupLocation, error) {
	view, err := s.getView(ctx, request.stripeID, request.logIndex)
	if err != nil {
		return nil, groupLocation{}, err
	}
	var target *pb.GroupPlacement
	isEntitled := false
	if request.peer.Role == principal.RoleStore {
		target = view.pending
		supplier := placement.GetPendingGroup(view.stripe, target.GetSupplierGroupIndex())
		isEntitled = target.GetMethod() == pb.RepairMethod_REPAIR_METHOD_SUPPLIED && isStoreOf(request.peer, supplier.GetGroup())
	} else if view.stripe.GetState() == pb.StripeState_STRIPE_STATE_RESERVED {
		target, isEntitled = view.current, request.peer.HasSameName(principal.FromSubject(view.writer))
	}
	if target == nil || uint64(target.GetGroupIndex()) != request.groupIndex || target.GetGroup().GetGeneration() != request.generation {
		return nil, groupLocation{}, errcode.New(errcode.Conflict, "generation %d of group %d of stripe %d is not reserved at store %s",
			request.generation, request.groupIndex, request.stripeID, s.principal.GetAddress())
	}
	if !isEntitled {
		return nil, groupLocation{}, errcode.New(errcode.Denied, "%s %s does not hold the reservation of stripe %d", request.peer.Role, request.peer.GetAddress(), request.stripeID)
	}
	location, err := view.getLocation(target)
	return view, location, err
}

// receiveRows passes the whole group stream in body to group.
func receiveRows(ctx context.Context, body io.Reader, group *groupWriter, lock *stripeLock, pacer *bandwidth.Pacer) error {
	for rowIndex := range group.location.geometry.GetRowCount() {
		cells := group.getRowTarget(rowIndex)
		if err := pacer.WaitForBytes(ctx, len(cells)); err != nil {
			return err
		}
		// Asking for the whole row lets the transport wake up once for it.
		for offset := 0; offset < len(cells); {
			size, err := body.Read(cells[offset:])
			lock.writtenBytes.Add(uint64(size))
			if offset += size; err != nil && offset < len(cells) {
				return cmp.Or(context.Cause(ctx), errcode.New(errcode.Unavailable, "receive row %d: %w", rowIndex, err))
			}
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if err := group.writeRow(rowIndex, cells); err != nil {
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
func (s *server) handleUploadStatus(writer http.ResponseWriter, request *http.Request) error {
	peer, err := transport.RequirePeer(request.Context(), principal.RoleAgent)
	if err != nil {
		return err
	}
	numbers, err := storeclient.ParsePathNumbers(request, "stripe")
	if err != nil {
		return err
	}
	stripeID := numbers[0]
	lock := s.locks.getHolder(stripeID)
	if lock == nil || lock.uploader != peer {
		return errcode.New(errcode.NotFound, "%s has no upload of stripe %d in progress", peer.GetAddress(), stripeID)
	}
	return storeclient.WriteResponse(writer, &pb.UploadStatus{Generation: lock.logIndex, WrittenBytes: lock.writtenBytes.Load()})
}
