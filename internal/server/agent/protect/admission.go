package protect

import (
	"context"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
)

const (
	// admissionTimeout outlasts the failover from a silent core.
	admissionTimeout = 10 * time.Second
	// slotRenewalInterval is a fifth of the time after which the core frees an upload's slot.
	slotRenewalInterval = time.Second
)

// waitForSlot returns once the site's core has admitted the upload, or has failed to answer. The upload keeps its slot
// until release is called, which does not block. A small stripe needs none.
func (u *stripeUpload) waitForSlot(ctx context.Context) (release func()) {
	p, geometry := u.pipeline, u.encoder.geometry
	if p.uploads == nil || geometry.GetGroupSize() <= maxSmallGroupSize {
		return func() {}
	}
	reportState := func(ctx context.Context, state pb.AdmitUploadRequest_State, bytesPerSecond float64) (*pb.AdmitUploadResponse, error) {
		ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
		defer cancel()
		response, err := p.uploads.AdmitUpload(ctx, &pb.AdmitUploadRequest{
			StripeId: u.stripeID, PayloadSize: geometry.GetPayloadSize(), State: state, BytesPerSecond: uint64(bytesPerSecond),
			IsLimitedLocally: u.encoder.isBottleneck(),
		})
		if response.GetIsAdmitted() {
			p.dialer.ShareLink(response.SenderCount, 3*slotRenewalInterval)
		}
		return response, err
	}
	for {
		if response, err := reportState(ctx, pb.AdmitUploadRequest_STATE_WAITING, 0); err != nil || response.GetIsAdmitted() {
			break
		}
		p.progress.reportActivity()
	}
	slotContext, release := context.WithCancel(ctx)
	go func() {
		// A cancelled renewal could reach the core after the end.
		callContext, start := context.WithoutCancel(ctx), time.Now()
		for timing.Sleep(slotContext, slotRenewalInterval) == nil {
			_, _ = reportState(callContext, pb.AdmitUploadRequest_STATE_SENDING, float64(u.sentBytes.Load())/time.Since(start).Seconds())
		}
		_, _ = reportState(callContext, pb.AdmitUploadRequest_STATE_ENDED, 0)
	}()
	return release
}
