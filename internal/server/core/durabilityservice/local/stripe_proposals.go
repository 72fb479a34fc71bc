package local

import (
	"context"
	"slices"
	"sync"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// stripeProposals has the stripes whose commits this core has proposed, until their calls end.
type stripeProposals struct {
	mutex      sync.Mutex
	isProposed map[uint64]bool
	// changed, unless it is nil, is closed at the next proposal.
	changed chan struct{}
}

// AnnounceStripeCommit returns the context for the proposal that commits stripeID. The caller runs end once the local
// replica has the result.
func (r *Replica) AnnounceStripeCommit(ctx context.Context, stripeID uint64) (_ context.Context, end func()) {
	p := &r.stripeProposals
	ctx = consensus.WithSubmissionObserver(ctx, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.isProposed == nil {
			p.isProposed = map[uint64]bool{}
		}
		if p.isProposed[stripeID] = true; p.changed != nil {
			close(p.changed)
			p.changed = nil
		}
	})
	return ctx, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.isProposed, stripeID)
	}
}

// WaitForStripeCommits returns once this core's next proposal will follow the commit of each of stripeIDs.
func (r *Replica) WaitForStripeCommits(ctx context.Context, stripeIDs []uint64) error {
	p, pendingIDs := &r.stripeProposals, slices.Clone(stripeIDs)
	for {
		p.mutex.Lock()
		pendingIDs = slices.DeleteFunc(pendingIDs, func(stripeID uint64) bool { return p.isProposed[stripeID] })
		if p.changed == nil {
			p.changed = make(chan struct{})
		}
		changed := p.changed
		p.mutex.Unlock()
		pendingIDs = slices.DeleteFunc(pendingIDs, func(stripeID uint64) bool {
			stripe, _ := stripestate.GetStripeWithoutHashes(r.GetReader(raftgroup.Durability), stripeID) // ctx bounds the wait.
			return stripe.GetState() == pb.StripeState_STRIPE_STATE_COMMITTED
		})
		if len(pendingIDs) == 0 {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
