package publisher

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// manualCore has one stream, whose acknowledgements the test sends.
type manualCore struct {
	fakeCore
	fakeStream
	acknowledgements chan *pb.ChangeAcknowledgement
}

func (c *manualCore) PublishChanges(ctx context.Context, _ ...grpc.CallOption) (pb.Publishing_PublishChangesClient, error) {
	c.ctx = ctx
	return c, nil
}

func (c *manualCore) Recv() (*pb.ChangeAcknowledgement, error) {
	select {
	case acknowledgement := <-c.acknowledgements:
		return acknowledgement, nil
	case <-c.ctx.Done():
		return nil, c.ctx.Err()
	}
}

func TestStreamKeepsToTheWindowThatTheCoreNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		core := &manualCore{acknowledgements: make(chan *pb.ChangeAcknowledgement)}
		core.batches = make(chan *pb.ChangeBatch, maxPendingCount)
		session, _, err := Begin(t.Context(), core)
		require.NoError(t, err)
		go func() { _ = session.Run(t.Context()) }()
		for range maxPendingSize / MaxBatchSize {
			require.NoError(t, session.Send(t.Context(), &pb.ChangeBatch{DeletedPaths: [][]byte{make([]byte, MaxBatchSize)}}, nil))
		}
		synctest.Wait()
		require.Len(t, core.batches, initialStreamWindowSize/MaxBatchSize)
		for index, step := range []struct {
			windowBytes       uint32
			expectedSentCount int
		}{{1, 2}, {1, 3}, {3 * MaxBatchSize, 6}, {0, 8}} {
			core.acknowledgements <- &pb.ChangeAcknowledgement{Sequence: uint64(index + 1), WindowBytes: step.windowBytes}
			synctest.Wait()
			require.Len(t, core.batches, step.expectedSentCount, "after acknowledgement %d", index+1)
		}
	})
}
