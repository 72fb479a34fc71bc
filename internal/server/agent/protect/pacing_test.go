package protect

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// pacingCore admits each upload with the rate at which it takes duration.
type pacingCore struct {
	duration      time.Duration
	admissionTime atomic.Pointer[time.Time]
}

func (c *pacingCore) AdmitUpload(_ context.Context, request *pb.AdmitUploadRequest, _ ...grpc.CallOption) (*pb.AdmitUploadResponse, error) {
	c.admissionTime.CompareAndSwap(nil, new(time.Now()))
	return &pb.AdmitUploadResponse{IsAdmitted: true, PacedBytesPerSecond: uint64(float64(request.SendSize) / c.duration.Seconds())}, nil
}

func TestSmallStripeFollowsTheRateFromItsCore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 4, 2, 2)
	f.addFiles(600 << 10)
	core := &pacingCore{duration: time.Second}
	var commitTime time.Time
	f.requireSavedWith(func(p *jobPipeline) {
		p.uploads = core
		p.job.BeginCommit = func(uint64, []*pb.PackItem) func() {
			commitTime = time.Now()
			return func() {}
		}
	})
	// The last piece of each group leaves at the start of its interval.
	require.Greater(t, commitTime.Sub(*core.admissionTime.Load()), core.duration*9/10)
}

// rateRaisingCore admits an upload at 1 MB/s, and gives it 100 MB/s with each renewal.
type rateRaisingCore struct{}

func (rateRaisingCore) AdmitUpload(_ context.Context, request *pb.AdmitUploadRequest, _ ...grpc.CallOption) (*pb.AdmitUploadResponse, error) {
	if request.State == pb.AdmitUploadRequest_STATE_WAITING {
		return &pb.AdmitUploadResponse{IsAdmitted: true, PacedBytesPerSecond: 1e6}, nil
	}
	return &pb.AdmitUploadResponse{IsAdmitted: true, PacedBytesPerSecond: 100e6}, nil
}

func TestPacedUploadTakesTheRateOfItsRenewal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		geometry, err := erasure.NewGeometry(&pb.Layout{DataGroupCount: 2, DataFragmentCount: 2}, 10<<20)
		require.NoError(t, err)
		upload := &stripeUpload{pipeline: &jobPipeline{uploads: rateRaisingCore{}, dialer: &transport.Dialer{}}, encoder: &stripeEncoder{geometry: geometry}}
		start := time.Now()
		defer upload.waitForSlot(t.Context())()
		for sentSize := uint64(0); sentSize < geometry.GetGroupSize(); {
			pieceSize, err := upload.encoder.schedule.waitForPiece(t.Context(), 0, sentSize)
			require.NoError(t, err)
			sentSize += uint64(pieceSize)
		}
		require.InDelta(t, slotRenewalInterval.Seconds(), time.Since(start).Seconds(), 0.1)
	})
}
