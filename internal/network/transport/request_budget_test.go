package transport_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
)

// blockingService holds each request that has a payload until unblocked is closed.
type blockingService struct {
	pb.UnimplementedRaftServer
	startedCount atomic.Int32
	unblocked    chan struct{}
}

func (s *blockingService) ReportVoterSet(ctx context.Context, request *pb.RaftVoterSetReport) (*pb.Empty, error) {
	if len(request.HistorySecret) > 0 {
		s.startedCount.Add(1)
		select {
		case <-s.unblocked:
		case <-ctx.Done():
		}
	}
	return &pb.Empty{}, nil
}

func TestLargeRequestsOfAUserRunWaitOrAreRefused(t *testing.T) {
	t.Parallel()
	const requestBytes, runningCount, waitingCount, refusedCount = 15 << 20, 2, 2, 2
	federation := transporttest.NewFederation(t, "site01", "site02")
	service := &blockingService{unblocked: make(chan struct{})}
	server := startEchoServer(federation, storeNode, func(s *transporttest.Server) { pb.RegisterRaftServer(s, service) })
	connection, err := federation.NewDialer(alice).GetConnection(server.Target, "")
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	sendRequest := func(sizeBytes int) error {
		request := &pb.RaftVoterSetReport{HistorySecret: make([]byte, sizeBytes)}
		_, err := pb.NewRaftClient(connection).ReportVoterSet(ctx, request)
		return errcode.FromRPC(err)
	}
	results := make(chan error, runningCount+waitingCount+refusedCount)
	for range cap(results) {
		go func() { results <- sendRequest(requestBytes) }()
	}
	for range refusedCount {
		err := <-results
		require.ErrorContains(t, err, "limit for open requests")
		require.Equal(t, errcode.Unavailable, errcode.Get(err))
	}
	require.Eventually(t, func() bool { return service.startedCount.Load() >= runningCount }, time.Minute, time.Millisecond)
	require.NoError(t, sendRequest(0))
	require.EqualValues(t, runningCount, service.startedCount.Load())

	close(service.unblocked)
	for range runningCount + waitingCount {
		require.NoError(t, <-results)
	}
	require.NoError(t, sendRequest(requestBytes))
}

func TestLargeRequestsOfAnAgentAreRefusedBeyondItsBudget(t *testing.T) {
	t.Parallel()
	const requestBytes, runningCount = 15 << 20, 8
	federation := transporttest.NewFederation(t, "site01", "site02")
	service := &blockingService{unblocked: make(chan struct{})}
	server := startEchoServer(federation, storeNode, func(s *transporttest.Server) { pb.RegisterRaftServer(s, service) })
	connection, err := federation.NewDialer(agentNode).GetConnection(server.Target, "")
	require.NoError(t, err)
	sendRequest := func(sizeBytes int) error {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		_, err := pb.NewRaftClient(connection).ReportVoterSet(ctx, &pb.RaftVoterSetReport{HistorySecret: make([]byte, sizeBytes)})
		return errcode.FromRPC(err)
	}
	results := make(chan error, runningCount)
	for index := range int32(runningCount) {
		go func() { results <- sendRequest(requestBytes) }()
		require.Eventually(t, func() bool { return service.startedCount.Load() > index }, time.Minute, time.Millisecond)
	}
	err = sendRequest(requestBytes)
	require.ErrorContains(t, err, "128 MiB of one agent")
	require.Equal(t, errcode.Unavailable, errcode.Get(err))
	require.NoError(t, sendRequest(0))

	close(service.unblocked)
	for range runningCount {
		require.NoError(t, <-results)
	}
	require.NoError(t, sendRequest(requestBytes))
}
