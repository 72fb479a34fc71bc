package bandwidth

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
)

const (
	// partnerTimeout covers the failover from a partner's silent core, which later calls then avoid.
	partnerTimeout = 5 * time.Second
	// maxRetryJitter keeps the nearest of several deferred callers from always being first.
	maxRetryJitter = 100 * time.Millisecond
)

// WaitForPartner returns when the budget of another site covers byteCount bytes that it sends, or else receives.
// The limiter's core must be that of site. If it does not answer, the rest is not charged.
func (l *Limiter) WaitForPartner(ctx context.Context, site string, isSending bool, byteCount uint64) error {
	for byteCount > 0 {
		size := min(byteCount, PieceSize)
		request := &pb.AcquireBandwidthRequest{PartnerSite: site, ReceiveBytes: size}
		if isSending {
			request.SendBytes, request.ReceiveBytes = size, 0
		}
		requestContext, cancel := context.WithTimeout(ctx, partnerTimeout)
		response, err := l.client.AcquireBandwidth(requestContext, request)
		cancel()
		if err != nil {
			return context.Cause(ctx)
		}
		delay := time.Duration(response.DelayNs)
		if response.IsDeferred {
			delay += rand.N(maxRetryJitter)
		} else {
			byteCount -= size
		}
		if err := timing.Sleep(ctx, delay); err != nil {
			return err
		}
	}
	return nil
}
