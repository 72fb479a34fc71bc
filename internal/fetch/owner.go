package fetch

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch/stripereader"
)

// ReadPayload reads ranges of the payload of stripe, also unreferenced ones, as the agent of the collection name.
// stripereader.Request documents ranges and visit.
func (e *Engine) ReadPayload(
	ctx context.Context, name string, stripe *pb.Stripe, ranges []stripereader.Range, visit func(*stripereader.Batch) error,
) error {
	request := e.newStripeRequest(name, &pb.FileVersion{CollectionId: stripe.GetCollectionId()}, stripe)
	request.Ranges, request.Visit = ranges, visit
	return e.stripes.Read(ctx, request)
}
