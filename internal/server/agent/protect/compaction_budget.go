package protect

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/network/bandwidth"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// reportWhileWaiting keeps a command from timing out during a wait for a repair budget, until stop is called.
func (c *compactor) reportWhileWaiting() (stop func()) {
	return timing.RepeatInBackground(time.Second, c.ReportWork)
}

// partnerPacer keeps one direction of a compaction's traffic within the repair budgets of the sites that hold the
// groups. It is safe for concurrent use.
type partnerPacer struct {
	// getBudget returns bytes per second.
	getBudget func(site string) uint64
	// waitForShare, if set, also draws on the budget that a site shares among its repairs and all compactions.
	waitForShare func(ctx context.Context, site string, byteCount uint64) error
	// isReading is set if the sites send, and only their data groups do.
	isReading bool
	mutex     sync.Mutex
	// idleTime is when the budgets will have covered all earlier transfers.
	idleTime time.Time
}

func newPartnerPacers(job Compaction) (readPacer, writePacer *partnerPacer) {
	runtime := job.Runtime
	var limiters sync.Map // by site
	newPacer := func(isReading bool) *partnerPacer {
		return &partnerPacer{
			isReading: isReading,
			getBudget: func(site string) uint64 { return placement.GetRepairBudget(runtime.Trust.GetSite(site)) },
			waitForShare: func(ctx context.Context, site string, byteCount uint64) error {
				if site == runtime.Principal.Site {
					return nil
				}
				limiter, _ := limiters.LoadOrStore(site, bandwidth.NewLimiter(runtime.Core.WithSite(site)))
				return limiter.(*bandwidth.Limiter).WaitForPartner(ctx, site, isReading, byteCount)
			},
		}
	}
	return newPacer(true), newPacer(false)
}

// waitForTransfer precedes the transfer of payloadBytes of stripe, which its data groups share equally.
func (p *partnerPacer) waitForTransfer(ctx context.Context, stripe *pb.Stripe, payloadBytes uint64) error {
	dataGroupCount := max(1, len(stripe.Groups)-placement.ParityGroupCount)
	groupBytes := payloadBytes / uint64(dataGroupCount)
	var seconds float64
	for _, group := range stripe.Groups {
		seconds = max(seconds, float64(groupBytes)/float64(p.getBudget(group.Site)))
	}
	p.mutex.Lock()
	delay := max(0, time.Until(p.idleTime))
	p.idleTime = time.Now().Add(delay + time.Duration(seconds*float64(time.Second)))
	p.mutex.Unlock()
	if err := timing.Sleep(ctx, delay); err != nil || p.waitForShare == nil {
		return err
	}
	var waits errgroup.Group
	for groupIndex, group := range stripe.Groups {
		if !group.Unavailable && (!p.isReading || groupIndex < dataGroupCount) {
			waits.Go(func() error { return p.waitForShare(ctx, group.Site, groupBytes) })
		}
	}
	return waits.Wait()
}
