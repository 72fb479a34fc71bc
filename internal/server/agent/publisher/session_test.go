package publisher

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// fakeCore applies only the next batch, as the index does. Its streams break or go silent at random,
// before or after a batch has been applied.
type fakeCore struct {
	pb.PublishingClient
	faultProbability float64
	// fenceAt is the sequence that is rejected; 0 for none.
	fenceAt uint64

	mutex      sync.Mutex
	random     *rand.Rand
	appliedIDs []uint64
}

type fakeStream struct {
	grpc.ClientStream
	ctx     context.Context
	core    *fakeCore
	batches chan *pb.ChangeBatch
}

func (c *fakeCore) BeginEpoch(context.Context, *pb.BeginEpochRequest, ...grpc.CallOption) (*pb.BeginEpochResponse, error) {
	return &pb.BeginEpochResponse{Epoch: 1}, nil
}

func (c *fakeCore) PublishChanges(ctx context.Context, _ ...grpc.CallOption) (pb.Publishing_PublishChangesClient, error) {
	return &fakeStream{ctx: ctx, core: c, batches: make(chan *pb.ChangeBatch, maxPendingCount+1)}, nil
}

func (s *fakeStream) Send(batch *pb.ChangeBatch) error {
	s.batches <- batch
	return nil
}

func (s *fakeStream) Recv() (*pb.ChangeAcknowledgement, error) {
	var batch *pb.ChangeBatch
	select {
	case batch = <-s.batches:
	case <-s.ctx.Done():
		return nil, s.ctx.Err()
	}
	core := s.core
	core.mutex.Lock()
	defer core.mutex.Unlock()
	isFaulty, nextSequence := core.random.Float64() < core.faultProbability, uint64(len(core.appliedIDs))+1
	if batch.Sequence == core.fenceAt || batch.Sequence > nextSequence {
		return nil, errcode.New(errcode.Conflict, "batch %d is rejected", batch.Sequence)
	}
	if batch.Sequence == nextSequence && (!isFaulty || core.random.IntN(2) == 0) {
		core.appliedIDs = append(core.appliedIDs, batch.CollectionId)
	}
	if !isFaulty {
		return &pb.ChangeAcknowledgement{Sequence: batch.Sequence, Position: &pb.Position{Index: batch.Sequence}}, nil
	}
	if core.random.IntN(2) == 0 {
		<-s.ctx.Done()
	}
	return nil, errcode.New(errcode.Unavailable, "the stream broke")
}

func startSession(t *testing.T, core *fakeCore) *Session {
	core.random = rand.New(rand.NewPCG(1, 2))
	session, _, err := Begin(t.Context(), core)
	require.NoError(t, err)
	go func() { _ = session.Run(t.Context()) }()
	return session
}

func TestBatchesApplyOnceAndInOrderDespiteFaults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		core := &fakeCore{faultProbability: 0.1}
		session := startSession(t, core)
		var expectedIDs, acknowledgedIDs []uint64
		for id := range uint64(3 * maxPendingCount) {
			expectedIDs = append(expectedIDs, id)
			require.NoError(t, session.Send(t.Context(), &pb.ChangeBatch{CollectionId: id}, func() { acknowledgedIDs = append(acknowledgedIDs, id) }))
		}
		position, err := session.Flush(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, len(expectedIDs), position.Index)
		require.Equal(t, expectedIDs, core.appliedIDs)
		require.Equal(t, expectedIDs, acknowledgedIDs)
	})
}

func TestSendBlocksWhileTheWindowIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session := startSession(t, &fakeCore{faultProbability: 1})
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		sentCount := 0
		for session.Send(ctx, &pb.ChangeBatch{DeletedPaths: [][]byte{make([]byte, MaxBatchSize)}}, nil) == nil {
			sentCount++
		}
		require.Equal(t, maxPendingSize/MaxBatchSize, sentCount)
	})
}

func TestRejectionEndsTheSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session := startSession(t, &fakeCore{fenceAt: 2})
		require.NoError(t, session.Send(t.Context(), &pb.ChangeBatch{}, nil))
		require.NoError(t, session.Send(t.Context(), &pb.ChangeBatch{}, func() { t.Error("a rejected batch was acknowledged") }))
		_, err := session.Flush(t.Context())
		require.Equal(t, errcode.Conflict, errcode.Get(err))
		require.Equal(t, err, session.GetError())
		require.Equal(t, err, session.Send(t.Context(), &pb.ChangeBatch{}, nil))
	})
}

func TestFullBuilderIsWithinTheLimits(t *testing.T) {
	for _, pathSize := range []int{1, 200, names.MaxPathSize} {
		var builder Builder
		for !builder.IsFull() {
			builder.AddFile(&pb.FileVersion{Path: bytes.Repeat([]byte{'p'}, pathSize), Hash: make([]byte, 32), Size: math.MaxUint64, Type: 2, Mode: 0o777, MtimeNs: -1})
		}
		require.LessOrEqual(t, builder.GetChangeCount(), MaxBatchChangeCount)
		require.LessOrEqual(t, proto.Size(builder.TakeBatch(math.MaxUint64)), MaxBatchSize)
		require.Zero(t, builder.GetChangeCount())
	}
}
