package protect

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
)

// backloggedCore commits a stripe after twice coreTimeout.
type backloggedCore struct {
	pb.DurabilityClient
	start            time.Time
	entriesPerSecond float64
	refusesFirst     bool
}

func (c backloggedCore) GetStripe(context.Context, *pb.GetStripeRequest, ...grpc.CallOption) (*pb.GetStripeResponse, error) {
	return &pb.GetStripeResponse{LogIndex: uint64(c.entriesPerSecond * time.Since(c.start).Seconds())}, nil
}

func (c backloggedCore) CommitStripe(ctx context.Context, _ *pb.CommitStripeRequest, options ...grpc.CallOption) (*pb.CommitStripeResponse, error) {
	for _, option := range options {
		if observer, isObserver := option.(grpc.OnFinishCallOption); isObserver && c.refusesFirst {
			observer.OnFinish(status.Error(codes.Unavailable, "too few voters are online"))
		}
	}
	if timing.Sleep(ctx, 2*coreTimeout) != nil {
		return nil, errcode.New(errcode.Unavailable, "no core answered: %w", ctx.Err())
	}
	return &pb.CommitStripeResponse{}, nil
}

func TestCommitOutlastsItsTimeoutOnlyBehindAnAdvancingLog(t *testing.T) {
	for core, expectsCommit := range map[backloggedCore]bool{
		{entriesPerSecond: 100}: true, {entriesPerSecond: 1}: false, {entriesPerSecond: 100, refusesFirst: true}: false,
	} {
		synctest.Test(t, func(t *testing.T) {
			core.start = time.Now()
			var reportCount atomic.Int32
			s := newSession(core, Job{})
			s.reportActivity = func() { reportCount.Add(1) }
			_, err := s.commitStripe(t.Context(), &pb.CommitStripeRequest{})
			require.Equal(t, expectsCommit, err == nil)
			require.Equal(t, expectsCommit, reportCount.Load() > 0)
			if !expectsCommit {
				require.LessOrEqual(t, time.Since(core.start), coreTimeout+backlogSampleInterval)
			}
		})
	}
}
