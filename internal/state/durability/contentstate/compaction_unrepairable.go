package contentstate

import (
	"math"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// selectUnrepairableStripe selects a stripe that repair cannot complete in its layout, if the remaining sites accept a new
// stripe of its size.
func (p *CompactionPlanner) selectUnrepairableStripe() error {
	if p.IsUnrepairable == nil {
		return nil
	}
	for _, region := range p.Regions {
		refusedSize := uint64(math.MaxUint64)
		err := kv.ScanPrefix(p.reader, encodeSummaryPrefix(p.CollectionID, region), func(key, _ []byte) error {
			stripeID := keyspace.DecodeFinalNumber(key)
			if stripeID > p.lastStripeID {
				return kv.ErrStopScan
			}
			if isUnrepairable, err := p.IsUnrepairable(stripeID); !isUnrepairable || err != nil {
				return err
			}
			stripe, err := stripestate.GetStripeWithoutHashes(p.reader, stripeID)
			if stripe.GetReferenceCount() == 0 || stripe.PayloadSize >= refusedSize {
				return err
			}
			if !p.isAccepted(stripe) {
				refusedSize = stripe.PayloadSize / 2 // It bounds the number of trials.
				return nil
			}
			source, err := p.loadSource(stripeID, false)
			if source == nil || err != nil {
				return err
			}
			p.addSource(source)
			return kv.ErrStopScan
		})
		if err != nil || len(p.sources) > 0 {
			return err
		}
	}
	return nil
}

// isAccepted reports whether a new stripe with the region and the payload size of stripe has a placement. It charges nothing.
func (p *CompactionPlanner) isAccepted(stripe *pb.Stripe) bool {
	planner := p.Placement
	planner.Table = planner.Table.Clone()
	return planner.PlanStripe(&pb.Stripe{
		CollectionId: p.CollectionID, Region: stripe.Region, PayloadSize: stripe.PayloadSize, CountsAllocatedBytes: true,
	}) == nil
}
