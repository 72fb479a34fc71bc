package protect

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
)

const (
	// admissionTimeout outlasts the failover from a silent core.
	admissionTimeout = 10 * time.Second
	// slotRenewalInterval is a fifth of the time after which the core frees an upload's slot.
	slotRenewalInterval = time.Second
	// maxIdleSlotDuration is how long an upload keeps its slot while it waits for another store, which an outage can delay for an hour.
	maxIdleSlotDuration = 3 * time.Second
	// A stripe of up to maxUnadmittedSize bytes of payload sends about as much as its handshakes.
	maxUnadmittedSize = 64 << 10
	// A paced stream writes the bytes of pacingInterval at a time, and at least one TLS record.
	pacingInterval = 20 * time.Millisecond
	minPacedSize   = 16 << 10
)

func (p *jobPipeline) enableAdmission() {
	if hasVersion4(p.job.Runtime) {
		p.uploads = pb.NewUploadsClient(p.job.Runtime.Core)
	}
}

// waitForSlot returns once the site's core has admitted the upload, or has failed to answer. The upload keeps its slot
// until release is called, which does not block. A tiny stripe needs none.
func (u *stripeUpload) waitForSlot(ctx context.Context) (release func()) {
	p, geometry := u.pipeline, u.encoder.geometry
	if p.uploads == nil || geometry.GetPayloadSize() <= maxUnadmittedSize {
		return func() {}
	}
	reportState := func(ctx context.Context, state pb.AdmitUploadRequest_State, bytesPerSecond float64) (*pb.AdmitUploadResponse, error) {
		ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
		defer cancel()
		response, err := p.uploads.AdmitUpload(ctx, &pb.AdmitUploadRequest{
			StripeId: u.stripeID, PayloadSize: geometry.GetPayloadSize(), State: state, BytesPerSecond: uint64(bytesPerSecond),
			IsLimitedLocally: u.encoder.isBottleneck(), SendSize: geometry.GetGroupSize() * uint64(geometry.GetGroupCount()),
		})
		if response.GetIsAdmitted() {
			p.dialer.ShareLink(response.SenderCount, 3*slotRenewalInterval)
		}
		return response, err
	}
	for {
		if response, err := reportState(ctx, pb.AdmitUploadRequest_STATE_WAITING, 0); err != nil || response.GetIsAdmitted() {
			if rate := response.GetPacedBytesPerSecond(); rate > 0 {
				u.encoder.schedule = &sendSchedule{start: time.Now(), groupCount: geometry.GetGroupCount()}
				u.encoder.schedule.bytesPerSecond.Store(rate)
			}
			break
		}
		p.progress.reportActivity()
	}
	slotContext, release := context.WithCancel(ctx)
	go func() {
		// A cancelled renewal could reach the core after the end.
		callContext, start := context.WithoutCancel(ctx), time.Now()
		getRate := func() float64 {
			return float64(u.sentBytes.Load()) / max(time.Since(start), time.Millisecond).Seconds()
		}
		for timing.Sleep(slotContext, slotRenewalInterval) == nil {
			response, _ := reportState(callContext, pb.AdmitUploadRequest_STATE_SENDING, getRate())
			if rate := response.GetPacedBytesPerSecond(); rate > 0 && u.isPaced() {
				u.encoder.schedule.bytesPerSecond.Store(rate)
			}
		}
		_, _ = reportState(callContext, pb.AdmitUploadRequest_STATE_ENDED, getRate())
	}()
	return release
}

// sendSchedule paces the groups of a stripe evenly. A stream that has fallen behind, as during its handshake, catches up.
type sendSchedule struct {
	start      time.Time
	groupCount int
	// bytesPerSecond rises if the core finds that the link is faster than declared.
	bytesPerSecond atomic.Uint64
}

// waitForPiece returns how many bytes a group that has sent sentSize may write next. The groups take turns.
func (s *sendSchedule) waitForPiece(ctx context.Context, groupIndex int, sentSize uint64) (pieceSize int, err error) {
	groupRate := float64(s.bytesPerSecond.Load()) / float64(s.groupCount)
	pieceSize = max(int(groupRate*pacingInterval.Seconds()), minPacedSize)
	dueSeconds := float64(sentSize+uint64(pieceSize*groupIndex/s.groupCount)) / groupRate
	if delay := time.Duration(dueSeconds*float64(time.Second)) - time.Since(s.start); delay > 0 {
		err = timing.Sleep(ctx, delay)
	}
	return pieceSize, err
}
