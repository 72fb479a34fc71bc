package protect

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

// admissionFunc is a core that answers whether an upload is admitted.
type admissionFunc func(*pb.AdmitUploadRequest) (bool, error)

func (f admissionFunc) AdmitUpload(_ context.Context, request *pb.AdmitUploadRequest, _ ...grpc.CallOption) (*pb.AdmitUploadResponse, error) {
	isAdmitted, err := f(request)
	return &pb.AdmitUploadResponse{IsAdmitted: isAdmitted}, err
}

func (f *fixture) requireSavedWith(configure func(*jobPipeline)) {
	_, err := f.runPipeline(f.Context(), pb.NewDurabilityClient(f.runtime.Core), configure)
	require.NoError(f, err)
	require.Equal(f, f.contents, f.restoreFiles())
}

func TestUploadWaitsForItsSlotAndReportsActivity(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 4, 2, 2)
	f.addFiles(2 << 20)
	var reportCount, earlySentBytes atomic.Uint64
	const waitingReportCount = 5
	ended := make(chan struct{})
	f.requireSavedWith(func(p *jobPipeline) {
		p.job.Report = func(progress *pb.ProtectProgress) {
			if reportCount.Add(1) <= waitingReportCount {
				earlySentBytes.Add(progress.SentBytes)
			}
		}
		p.uploads = admissionFunc(func(request *pb.AdmitUploadRequest) (bool, error) {
			if request.State == pb.AdmitUploadRequest_STATE_ENDED {
				close(ended)
			}
			time.Sleep(10 * time.Millisecond)
			return reportCount.Load() >= waitingReportCount, nil
		})
	})
	require.Zero(t, earlySentBytes.Load())
	<-ended
}

// outageClient reassigns no group before outageEnd is closed.
type outageClient struct {
	pb.DurabilityClient
	outageEnd chan struct{}
}

func (c outageClient) ReassignGroups(
	ctx context.Context, request *pb.ReassignGroupsRequest, options ...grpc.CallOption,
) (*pb.GetStripeResponse, error) {
	select {
	case <-c.outageEnd:
		return c.DurabilityClient.ReassignGroups(ctx, request, options...)
	case <-ctx.Done():
		return nil, errcode.New(errcode.Invalid, "the upload has kept its slot during the outage")
	}
}

func TestUploadThatWaitsForAStoreReleasesItsSlot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 4, 2, 2)
	f.addFiles(2 << 20)
	client := outageClient{pb.NewDurabilityClient(f.runtime.Core), make(chan struct{})}
	var hasEnded atomic.Bool
	for _, site := range []string{"site01", "site02"} {
		f.interceptUploads(site, func(int) bool { return hasEnded.Load() })
	}
	_, err := f.runPipeline(f.Context(), client, func(p *jobPipeline) {
		p.uploads = admissionFunc(func(request *pb.AdmitUploadRequest) (bool, error) {
			if request.State == pb.AdmitUploadRequest_STATE_ENDED && hasEnded.CompareAndSwap(false, true) {
				close(client.outageEnd)
			}
			return true, nil
		})
	})
	require.NoError(t, err)
	require.Equal(t, f.contents, f.restoreFiles())
}

func TestUploadProceedsWithoutAdmission(t *testing.T) {
	t.Parallel()
	for size, expectsCall := range map[int]bool{1000: false, 2 << 20: true} {
		f := newFixture(t, 4, 2, 2)
		f.addFiles(size)
		var hasCalled atomic.Bool
		f.requireSavedWith(func(p *jobPipeline) {
			p.uploads = admissionFunc(func(*pb.AdmitUploadRequest) (bool, error) {
				hasCalled.Store(true)
				return false, errcode.New(errcode.Unavailable, "no core answers")
			})
		})
		require.Equal(t, expectsCall, hasCalled.Load())
	}
}

func TestUploadReportsWhetherItIsLimitedLocally(t *testing.T) {
	t.Parallel()
	for _, expectsLocalLimit := range []bool{false, true} {
		f := newFixture(t, 4, 2, 2)
		f.addFiles(16 << 20)
		limiter := rate.NewLimiter(4<<20, 32<<10)
		var hasExpectedReport atomic.Bool
		if !expectsLocalLimit {
			for site := range f.stores {
				f.interceptUploads(site, func(int) bool { return limiter.WaitN(f.Context(), limiter.Burst()) == nil })
			}
		}
		f.requireSavedWith(func(p *jobPipeline) {
			if expectsLocalLimit {
				p.job.Limiter = limiter
			}
			p.uploads = admissionFunc(func(request *pb.AdmitUploadRequest) (bool, error) {
				if request.BytesPerSecond > 0 && request.IsLimitedLocally == expectsLocalLimit {
					hasExpectedReport.Store(true)
					limiter.SetLimit(rate.Inf)
				}
				return true, nil
			})
		})
		require.True(t, hasExpectedReport.Load(), "expectsLocalLimit: %v", expectsLocalLimit)
	}
}

// Behind a full queue, no new connection is established, and the open ones deliver less than a row in idleTimeout.
func TestStoreBehindAFullQueueHasNotFailed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 5, 2, 2)
	f.addFiles(16 << 20)
	registry := proto.CloneOf(f.runtime.Trust.GetRegistry()) // Version 4 has multipath sessions.
	registry.Version, registry.FederationVersion = registry.Version+1, version.V4
	f.runtime.Trust.Update(registry)
	var congestionEnd atomic.Pointer[time.Time]
	f.interceptUploads("site02", func(sentBytes int) bool {
		if sentBytes >= 32<<10 {
			congestionEnd.CompareAndSwap(nil, new(time.Now().Add(idleTimeout+2*time.Second)))
		}
		if end := congestionEnd.Load(); end != nil && sentBytes == 0 {
			time.Sleep(time.Until(*end))
		} else if end != nil {
			time.Sleep(min(time.Until(*end), 500*time.Millisecond))
		}
		return true
	})
	// With another stripe still sending, a slow group is not moved.
	f.requireSavedWith(func(p *jobPipeline) { p.sendingStripeCount.Add(1) })
	require.Zero(t, storetest.Query(f.core, func(state *storetest.State) int { return state.ReassignmentCount }))
}
