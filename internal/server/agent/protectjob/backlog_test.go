//go:build linux

package protectjob

import (
	"context"
	"io"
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
	"github.com/fedstore/fedstore/internal/server/agent/protect"
	"github.com/fedstore/fedstore/internal/server/agent/regions"
)

// backloggedCore applies each command of a stage after delay.
type backloggedCore struct {
	pb.DurabilityClient
	pb.SnapshotsClient
	start            time.Time
	delay            time.Duration
	entriesPerSecond float64
	refusesFirst     bool
}

func (c backloggedCore) GetStripe(context.Context, *pb.GetStripeRequest, ...grpc.CallOption) (*pb.GetStripeResponse, error) {
	return &pb.GetStripeResponse{LogIndex: uint64(c.entriesPerSecond * time.Since(c.start).Seconds())}, nil
}

func (c backloggedCore) waitUntilApplied(ctx context.Context, options []grpc.CallOption) error {
	for _, option := range options {
		if observer, isObserver := option.(grpc.OnFinishCallOption); isObserver && c.refusesFirst {
			observer.OnFinish(status.Error(codes.Unavailable, "too few voters are online"))
		}
	}
	if timing.Sleep(ctx, c.delay) != nil {
		return errcode.New(errcode.Unavailable, "no core answered: %w", ctx.Err())
	}
	return nil
}

func (c backloggedCore) OpenStage(ctx context.Context, _ *pb.OpenStageRequest, options ...grpc.CallOption) (*pb.OpenStageResponse, error) {
	return &pb.OpenStageResponse{}, c.waitUntilApplied(ctx, options)
}

type endedCommitStream struct{ grpc.ClientStream }

func (endedCommitStream) Recv() (*pb.CommitSnapshotProgress, error) { return nil, io.EOF }

func (c backloggedCore) CommitSnapshot(
	ctx context.Context, _ *pb.CommitSnapshotRequest, options ...grpc.CallOption,
) (pb.Snapshots_CommitSnapshotClient, error) {
	return endedCommitStream{}, c.waitUntilApplied(ctx, options)
}

func TestStageOutlastsItsTimeoutOnlyBehindAnAdvancingLog(t *testing.T) {
	const failureDelay = stageTimeout + 2*time.Second
	for _, test := range []struct {
		core           backloggedCore
		maxDuration    time.Duration
		expectsSuccess bool
	}{
		{backloggedCore{delay: 2 * stageTimeout, entriesPerSecond: 100}, failureDelay + 2*stageTimeout, true},
		{backloggedCore{delay: time.Hour, entriesPerSecond: 100}, failureDelay + 5*time.Minute, false},
		{backloggedCore{delay: 2 * stageTimeout, entriesPerSecond: 1}, failureDelay, false},
		{backloggedCore{delay: 2 * stageTimeout, entriesPerSecond: 100, refusesFirst: true}, stageTimeout, false},
	} {
		for name, call := range map[string]func(context.Context, *snapshotWriter) error{
			"OpenStage": func(ctx context.Context, w *snapshotWriter) error {
				_, err := w.openStage(ctx)
				return err
			},
			"CommitSnapshot": func(ctx context.Context, w *snapshotWriter) error { return w.commitStage(ctx, 1) },
		} {
			synctest.Test(t, func(t *testing.T) {
				test.core.start = time.Now()
				var reportCount atomic.Int32
				err := call(t.Context(), &snapshotWriter{
					protectJob: &protectJob{request: &pb.ProtectRequest{}, reporter: newProtectReporter(nil)},
					target:     &protectTarget{Target: regions.Target{Collection: &pb.Collection{}}}, snapshots: test.core,
					backlog: protect.Backlog{Durability: test.core, ReportActivity: func() { reportCount.Add(1) }},
				})
				require.Equal(t, test.expectsSuccess, err == nil, "%s with %+v: %v", name, test.core, err)
				require.LessOrEqual(t, time.Since(test.core.start), test.maxDuration, name)
				require.Equal(t, test.maxDuration > failureDelay, reportCount.Load() > 0, name)
			})
		}
	}
}
