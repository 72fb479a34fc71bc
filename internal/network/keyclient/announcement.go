package keyclient

import (
	"context"
	"fmt"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// announcement is a round's request before its capsule is known.
type announcement struct {
	request *pb.PartialsRequest
	// completed is closed when the round's own request has the capsule.
	completed chan struct{}
}

// callHolder sends the announcement, and then request once it is complete.
func (a *announcement) callHolder(ctx context.Context, holder pb.KeyHolderClient, request *pb.PartialsRequest) (*pb.PartialsResponse, error) {
	stream, err := holder.GetAnnouncedPartials(ctx)
	if err != nil {
		return nil, err
	}
	_ = stream.Send(a.request) // CloseAndRecv returns the cause of a failure.
	select {
	case <-a.completed:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	_ = stream.Send(request)
	return stream.CloseAndRecv()
}

// waitForCapsule completes the request of an announced round. The wait is not the holders' silence.
func (r *round) waitForCapsule(ctx context.Context) error {
	if r.announcement == nil {
		return nil
	}
	select {
	case r.items[0].file.Capsule = <-r.items[0].pendingCapsule:
	case <-ctx.Done():
		return fmt.Errorf("wait for the capsule: %w", ctx.Err())
	}
	close(r.announcement.completed)
	r.announcement, r.items[0].pendingCapsule = nil, nil
	for holder := range r.pending {
		holder.askedAt = time.Now()
	}
	return nil
}
