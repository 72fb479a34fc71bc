package store

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/erasure"
	"github.com/fedstore/fedstore/internal/errcode"
	"github.com/fedstore/fedstore/internal/identity"
	"github.com/fedstore/fedstore/internal/pb"
	"github.com/fedstore/fedstore/internal/transport"
)

// interruptInterval repeats an interruption, because the transport extends the read deadline by itself.
const interruptInterval = 50 * time.Millisecond

// uploadRequest is the path of an upload, with its sender.
type uploadRequest struct {
	peer                                       identity.Principal
	stripeID, groupIndex, generation, logIndex uint64
}

func parsePathNumber(request *http.Request, name string) (uint64, error) {
	value, err := strconv.ParseUint(request.PathValue(name), 10, 64)
	if err != nil {
		return 0, errcode.New(errcode.Invalid, "%s %q is not a 64-bit decimal number", name, request.PathValue(name))
	}
	return value, nil
}

func parseUploadRequest(httpRequest *http.Request) (request uploadRequest, err error) {
	var errs [5]error
	request.peer, errs[0] = transport.RequirePeer(httpRequest.Context(), identity.RoleAgent)
	request.stripeID, errs[1] = parsePathNumber(httpRequest, "stripe")
	request.groupIndex, errs[2] = parsePathNumber(httpRequest, "group")
	request.generation, errs[3] = parsePathNumber(httpRequest, "generation")
	request.logIndex, errs[4] = parsePathNumber(httpRequest, "log_index")
	return request, cmp.Or(errs[:]...)
}

// handleUpload stores a group stream and responds with its signed acknowledgement.
func (s *server) handleUpload(writer http.ResponseWriter, httpRequest *http.Request) error {
	request, err := parseUploadRequest(httpRequest)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(httpRequest.Context())
	defer cancel(nil)
	location, logIndex, err := s.getReservation(ctx, request)
	if err != nil {
		return err
	}
	if groupSize := location.geometry.GetGroupSize(); httpRequest.ContentLength != int64(groupSize) {
		return errcode.New(errcode.Invalid, "upload has length %d, expected the group's %d bytes", httpRequest.ContentLength, groupSize)
	}
	lock := &stripeLock{generation: request.generation, uploader: request.peer, cancel: cancel}
	release, err := s.locks.acquire(ctx, request.stripeID, lock)
	if err != nil {
		return err
	}
	defer release()
	// A deletion listed after this check finds the lock, and cancels the upload.
	if logIndex < s.deletionLogIndex.Load() {
		if location, logIndex, err = s.getReservation(ctx, request); err != nil {
			return err
		}
	}
	group, err := newGroupWriter(s.disks, location, logIndex)
	if err != nil {
		return err
	}
	defer group.close()
	if err := receiveRows(ctx, http.NewResponseController(writer), httpRequest.Body, group, lock); err != nil {
		return err
	}
	acknowledgement, err := group.finish()
	if err != nil {
		return err
	}
	acknowledgement.Signature = s.credentials.Sign(erasure.EncodeAcknowledgement(acknowledgement))
	return writeMessage(writer, acknowledgement)
}

// getReservation returns the placement that request may write, and the log index of the view that shows it.
func (s *server) getReservation(ctx context.Context, request uploadRequest) (groupLocation, uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, coreTimeout)
	defer cancel()
	select {
	case <-s.ready:
	case <-ctx.Done():
		return groupLocation{}, 0, errcode.New(errcode.Unavailable, "store %s has not reached a core since it started", s.principal.GetAddress())
	}
	response, err := s.durability.GetStripe(ctx, &pb.GetStripeRequest{
		StripeId: request.stripeID, MinLogIndex: max(request.logIndex, s.deletionLogIndex.Load()),
	})
	if err != nil {
		return groupLocation{}, 0, err
	}
	location, err := s.validateReservation(request, response)
	return location, response.GetLogIndex(), err
}

func (s *server) validateReservation(request uploadRequest, response *pb.GetStripeResponse) (groupLocation, error) {
	stripe := response.GetStripe()
	if stripe == nil || stripe.GetState() != pb.StripeState_STRIPE_STATE_RESERVED {
		return groupLocation{}, errcode.New(errcode.Conflict, "stripe %d has no open reservation", request.stripeID)
	}
	if !proto.Equal(response.GetWriter(), transport.ToSubject(request.peer)) {
		return groupLocation{}, errcode.New(errcode.Denied, "agent %s does not hold the reservation of stripe %d", request.peer.GetAddress(), request.stripeID)
	}
	var target *pb.Group
	for groupIndex, group := range stripe.GetGroups() {
		switch {
		case !s.isLocal(group):
		case uint64(groupIndex) != request.groupIndex:
			return groupLocation{}, errcode.New(errcode.Conflict, "store %s holds group %d of stripe %d, so it refuses group %d",
				s.principal.GetAddress(), groupIndex, request.stripeID, request.groupIndex)
		case group.GetGeneration() == request.generation:
			target = group
		}
	}
	if target == nil {
		return groupLocation{}, errcode.New(errcode.Conflict, "generation %d of group %d of stripe %d is not reserved at store %s",
			request.generation, request.groupIndex, request.stripeID, s.principal.GetAddress())
	}
	return newGroupLocation(stripe, int(request.groupIndex), target)
}

// receiveRows passes the whole group stream in body to group.
func receiveRows(ctx context.Context, controller *http.ResponseController, body io.Reader, group *groupWriter, lock *stripeLock) error {
	defer interruptReadsWhenDone(ctx, controller)()
	geometry := group.location.geometry
	buffer := getRowBuffer(geometry)
	defer putRowBuffer(geometry, buffer)
	for rowIndex := range geometry.GetRowCount() {
		cellSize := geometry.GetRow(rowIndex).CellSize
		cells := (*buffer)[:cellSize*geometry.GetDataFragmentCount()]
		for offset := 0; offset < len(cells); offset += cellSize {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			if _, err := io.ReadFull(body, cells[offset:][:cellSize]); err != nil {
				return cmp.Or(context.Cause(ctx), errcode.New(errcode.Unavailable, "receive row %d: %w", rowIndex, err))
			}
			lock.writtenBytes.Add(uint64(cellSize))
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
		if close(stopped); !cancelInterrupt() {
			<-finished // the controller must not be used after the handler returns
		}
	}
}

// handleUploadStatus tells an uploader how far its upload is.
func (s *server) handleUploadStatus(writer http.ResponseWriter, request *http.Request) error {
	peer, err := transport.RequirePeer(request.Context(), identity.RoleAgent)
	if err != nil {
		return err
	}
	stripeID, err := parsePathNumber(request, "stripe")
	if err != nil {
		return err
	}
	lock := s.locks.getHolder(stripeID)
	if lock == nil || lock.uploader != peer {
		return errcode.New(errcode.NotFound, "%s has no upload of stripe %d in progress", peer.GetAddress(), stripeID)
	}
	return writeMessage(writer, &pb.UploadStatus{Generation: lock.generation, WrittenBytes: lock.writtenBytes.Load()})
}

func writeMessage(writer http.ResponseWriter, message proto.Message) error {
	encoded, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Length", strconv.Itoa(len(encoded)))
	_, err = writer.Write(encoded)
	return err
}
