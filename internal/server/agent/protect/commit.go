package protect

import (
	"context"
	"fmt"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/pack"
)

// uploadAndCommit makes one write attempt of a stripe, under a new seed.
//
// A root is sealed with the keys that its parts have while they are still being sent, so that it needs no
// stripe of its own. Its commit follows theirs in the log, and it is obsolete if one of them was written again.
func (p *jobPipeline) uploadAndCommit(ctx context.Context, reserved *reservedStripe, signals *stripeSignals) error {
	plan, reservation := reserved.plan, reserved.reservation
	if err := plan.waitForParts(ctx, func(part *planSignals) oneTimeSignal { return part.sealed }); err != nil {
		return err
	}
	stripeID, publicKey := reservation.GetStripes()[0].GetId(), reservation.GetFederationPublicKey()
	payload, err := newPayload(p.job.Source, plan, stripeID, publicKey, pack.NewSeed(), p.progress.addFailure)
	if err != nil {
		return err
	}
	defer payload.closeReaders()
	if plan.formatVersion == 0 && hasVersion4(p.job.Runtime) {
		payload.addLabelSalts()
	}
	if plan.signals != nil {
		plan.signals.sealed.fire()
	}
	// A change of an item before this fails the verification of its record, and a later one the checksum.
	items := payload.getItems()
	itemsChecksum := pack.SumItems(items)
	commit := func(request *pb.CommitStripeRequest) (*pb.CommitStripeResponse, error) {
		var err error
		if request.PackCapsule, err = getVerifiedPackCapsule(payload.sealer, stripeID, payload.seed); err != nil {
			return nil, err
		}
		request.ItemsChecksum = &itemsChecksum
		response, err := p.commitItems(ctx, request, plan, payload)
		items = request.Items
		return response, err
	}
	if err := p.sendStripe(ctx, reservation, payload, signals, commit); err != nil {
		return err
	}
	p.progress.addRecords(plan, items)
	return nil
}

// commitItems sets the items of request, and proposes it until none of them is refused. The first request does not
// wait for the replies to the commits of parts, since a file of many stripes would chain their round trips.
func (p *jobPipeline) commitItems(
	ctx context.Context, request *pb.CommitStripeRequest, plan *stripePlan, payload *payload,
) (*pb.CommitStripeResponse, error) {
	for isEarly := hasVersion4(p.job.Runtime); ; isEarly = false {
		err := plan.waitForParts(ctx, func(part *planSignals) oneTimeSignal {
			if isEarly {
				return part.committing
			}
			return part.finished
		})
		if err != nil {
			return nil, err
		}
		request.PrecedingStripeIds = plan.listUnfinishedPartStripes()
		request.Items, request.UnstablePaths = payload.getItems(), nil
		for _, item := range request.Items {
			request.UnstablePaths = p.job.appendIfUnstable(request.UnstablePaths, item.File)
		}
		savesNothing := !slices.ContainsFunc(request.Items, func(item *pb.PackItem) bool { return !item.GetAbandoned() })
		if savesNothing || !payload.hasCurrentParts() {
			return nil, errStripeObsolete
		}
		if err := verifyLabelSalts(request.Items, payload.seed); err != nil {
			return nil, err
		}
		if !pack.HasIntactItems(request) { // A core of an earlier release ignores the checksum.
			return nil, newWriterFault("the items of stripe %d have changed since their verification", request.StripeId)
		}
		endCommit := func() {}
		if p.job.BeginCommit != nil {
			endCommit = p.job.BeginCommit(request.StripeId, request.Items)
		}
		if plan.signals != nil {
			plan.signals.committing.fire()
		}
		response, err := p.session.commitStripe(ctx, request)
		endCommit()
		if len(request.PrecedingStripeIds) > 0 && (response.GetIsDeferred() || len(response.GetRefusedItemIndexes()) > 0) {
			continue // A part has not committed yet.
		}
		if len(response.GetRefusedItemIndexes()) == 0 {
			return response, err
		}
		for _, index := range response.GetRefusedItemIndexes() {
			if int(index) >= len(request.Items) || request.Items[index].GetAbandoned() || p.blobs == nil {
				return nil, fmt.Errorf("the core refused item %d of %d, which reuses nothing", index, len(request.Items))
			}
			p.retryFile(payload.records[index].file)
		}
	}
}
