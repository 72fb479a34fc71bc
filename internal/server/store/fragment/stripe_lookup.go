package fragment

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/node"
)

// An upload waits until the store's core has applied its reservation. A core that is alive but far behind would make every
// writer send its group again elsewhere. Any core may answer, so the store also asks another.

const (
	// hedgeDelay exceeds the usual lag of a replica.
	hedgeDelay = time.Second
	// For lagDuration after another core has answered first, no lookup waits for hedgeDelay.
	lagDuration = 3 * time.Second
)

// stripeLookups is safe for concurrent use.
type stripeLookups struct {
	// selectOtherCore returns nil if there is none.
	selectOtherCore func() pb.DurabilityClient
	lagTime         atomic.Pointer[time.Time]
}

func selectOtherCore(runtime *node.Runtime) pb.DurabilityClient {
	sites := slices.DeleteFunc(slices.Clone(runtime.Trust.GetRegistry().GetSites()), func(site *pb.Site) bool {
		return site.Name == runtime.Principal.Site || site.State != pb.SiteState_SITE_STATE_UP
	})
	if len(sites) == 0 {
		return nil
	}
	return pb.NewDurabilityClient(runtime.Core.WithSite(sites[rand.IntN(len(sites))].Name))
}

// getStripe returns the result of ownCore, unless another core has succeeded before that.
func (l *stripeLookups) getStripe(ctx context.Context, ownCore pb.DurabilityClient, request *pb.GetStripeRequest) (*pb.GetStripeResponse, error) {
	if request.RequireAgreement {
		return ownCore.GetStripe(ctx, request)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	delay := hedgeDelay
	if lagTime := l.lagTime.Load(); lagTime != nil && time.Since(*lagTime) < lagDuration {
		delay = 0
	}
	var otherResponse atomic.Pointer[pb.GetStripeResponse]
	defer time.AfterFunc(delay, func() {
		if otherCore := l.selectOtherCore(); otherCore != nil {
			if response, err := otherCore.GetStripe(ctx, request); err == nil {
				otherResponse.Store(response)
				cancel()
			}
		}
	}).Stop()
	response, err := ownCore.GetStripe(ctx, request)
	if other := otherResponse.Load(); err != nil && other != nil {
		l.lagTime.Store(new(time.Now()))
		return other, nil
	}
	return response, err
}
