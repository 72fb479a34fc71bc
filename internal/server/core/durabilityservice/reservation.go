package durabilityservice

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// ReserveStripes has repair yield the uplink while the reservation commits, so that the bytes that it was granted at the rate
// of an idle link have left before the stripes' first.
func (h *handlers) ReserveStripes(ctx context.Context, request *pb.ReserveStripesRequest) (*pb.ReserveStripesResponse, error) {
	h.repair.ExpectUpload(ctx, request.PayloadSizes)
	return h.writer.ReserveStripes(ctx, request)
}
