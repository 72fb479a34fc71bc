package consensus

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// snapshotSilenceTimeout is the wait for one chunk after which a stream yields to another transfer. It equals the time
// after which a sender closes a silent connection; a receiver's keepalive takes three times as long.
const snapshotSilenceTimeout = 20 * time.Second

// incomingStream is the stream from which a group receives a snapshot. Unlike that stream's Recv, its receiveChunk
// can be interrupted.
type incomingStream struct {
	stream     pb.Raft_SendSnapshotServer
	transferID uint64
	ctx        context.Context
	cancel     context.CancelFunc
	// waitStartTime is nil unless receiveChunk is running.
	waitStartTime atomic.Pointer[time.Time]
	// reads has the calls of stream.Recv, which must return before the handler does.
	reads sync.WaitGroup
}

func newIncomingStream(stream pb.Raft_SendSnapshotServer, transferID uint64) *incomingStream {
	ctx, cancel := context.WithCancel(context.Background())
	return &incomingStream{stream: stream, transferID: transferID, ctx: ctx, cancel: cancel}
}

// receiveChunk must not be called again after an error.
func (s *incomingStream) receiveChunk() (*pb.RaftSnapshotChunk, error) {
	s.waitStartTime.Store(new(time.Now()))
	defer s.waitStartTime.Store(nil)
	var chunk *pb.RaftSnapshotChunk
	result := make(chan error, 1)
	s.reads.Go(func() {
		var err error
		chunk, err = s.stream.Recv()
		result <- err
	})
	select {
	case err := <-result:
		return chunk, err
	case <-s.ctx.Done():
		return nil, errcode.New(errcode.Conflict, "another stream has replaced this one of transfer %x", s.transferID)
	}
}

// cancelIfAbandoned is told that the sender of transferID wants to open a stream. A sender has one stream at a time,
// so it has lost s if that belongs to the same transfer.
func (s *incomingStream) cancelIfAbandoned(transferID uint64) {
	startTime := s.waitStartTime.Load()
	if startTime != nil && (transferID == s.transferID || time.Since(*startTime) >= snapshotSilenceTimeout) {
		s.cancel()
	}
}

func (s *incomingStream) closeStream() {
	s.cancel()
	s.reads.Wait()
}
