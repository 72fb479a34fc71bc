package protect

import (
	"context"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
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
	mutex     sync.Mutex
	// idleTime is when the budgets will have covered all earlier transfers.
	idleTime time.Time
}

func newPartnerPacer(job Compaction) *partnerPacer {
	getBudget := func(site string) uint64 { return placement.GetRepairBudget(job.Runtime.Trust.GetSite(site)) }
	return &partnerPacer{getBudget: getBudget}
}

// waitForTransfer precedes the transfer of payloadBytes of stripe, which its data groups share equally.
func (p *partnerPacer) waitForTransfer(ctx context.Context, stripe *pb.Stripe, payloadBytes uint64) error {
	groupBytes := payloadBytes / uint64(max(1, len(stripe.Groups)-placement.ParityGroupCount))
	var seconds float64
	for _, group := range stripe.Groups {
		seconds = max(seconds, float64(groupBytes)/float64(p.getBudget(group.Site)))
	}
	p.mutex.Lock()
	delay := max(0, time.Until(p.idleTime))
	p.idleTime = time.Now().Add(delay + time.Duration(seconds*float64(time.Second)))
	p.mutex.Unlock()
	return timing.Sleep(ctx, delay)
}
