package protect

import (
	"context"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/pack"
)

// uploadAndCommit makes one write attempt of a stripe, under a new seed.
func (p *jobPipeline) uploadAndCommit(ctx context.Context, reserved *reservedStripe, signals *stripeSignals) error {
	stripeID, publicKey := reserved.reservation.GetStripes()[0].GetId(), reserved.reservation.GetFederationPublicKey()
	payload, err := newPayload(p.job.Source, reserved.plan, stripeID, publicKey, pack.NewSeed(), p.progress.addFailure)
	if err != nil {
		return err
	}
	defer payload.closeReaders()
	var items []*pb.PackItem
	commit := func(request *pb.CommitStripeRequest) (*pb.CommitStripeResponse, error) {
		items = payload.getItems()
		if !slices.ContainsFunc(items, func(item *pb.PackItem) bool { return !item.GetAbandoned() }) {
			return nil, errStripeObsolete
		}
		request.PackCapsule, request.Items = payload.sealer.GetPackCapsule(), items
		return p.session.commitStripe(ctx, request)
	}
	if err := p.sendStripe(ctx, reserved.reservation, payload, signals, commit); err != nil {
		return err
	}
	p.progress.addRecords(reserved.plan, items)
	return nil
}
