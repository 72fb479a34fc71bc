package protect

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/pb"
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
