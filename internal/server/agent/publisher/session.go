// Package publisher is the sending end of the ordered batch protocol. It knows nothing of files or
// disks, so agents and load generators share it.
//
// A Session is one epoch. It numbers batches, pipelines them within a window, and resends the
// unacknowledged ones, in order, on a new stream after any interruption. The index applies each
// batch exactly once. When a Session fails, some prefix of its batches has been applied; the next
// epoch fences the rest and reports where that prefix ends.
package publisher

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/retry"
	"github.com/fedstore/fedstore/internal/base/timing"
)

const (
	// The window of unacknowledged batches: 8 MiB carries 500,000 changes/s at a round trip of 150 ms.
	maxPendingSize  = 8 << 20
	maxPendingCount = 256
	// initialStreamWindowSize applies until the core has named a stream's window. A core proposes no more at once.
	initialStreamWindowSize = 2 << 20
	// acknowledgementTimeout replaces a silent stream. It allows a full batch at 300 kbit/s.
	acknowledgementTimeout = 30 * time.Second
	// idleTimeout closes an unused stream, which would cost a health check every second.
	idleTimeout = 2 * time.Second
)

// Session publishes batches in one epoch. It is safe for concurrent use.
type Session struct {
	client pb.PublishingClient
	epoch  uint64

	mutex sync.Mutex
	// pending holds the batches from acknowledgedSequence+1, in order.
	pending              []pendingBatch
	pendingSize          int
	acknowledgedSequence uint64
	position             *pb.Position
	// streamWindowSize bounds the pending bytes that the current stream has sent.
	streamWindowSize int
	// lastProgress is when a batch was last acknowledged, or the window last became non-empty.
	lastProgress time.Time
	err          error
	// changed is closed and replaced whenever a field above changes.
	changed chan struct{}
}

type pendingBatch struct {
	batch          *pb.ChangeBatch
	size           int
	onAcknowledged func()
}

// Begin starts a new epoch, which fences all earlier sessions of the publisher. It retries while
// the core is unavailable. The caller must then call Run.
func Begin(ctx context.Context, client pb.PublishingClient) (*Session, *pb.BeginEpochResponse, error) {
	return BeginInShard(ctx, client, nil)
}

// BeginInShard is Begin for the collections in shard, whose epochs are separate. nil is the publisher's own shard.
func BeginInShard(ctx context.Context, client pb.PublishingClient, shard *uint32) (*Session, *pb.BeginEpochResponse, error) {
	request := &pb.BeginEpochRequest{RequestId: []byte(rand.Text()), Shard: shard}
	var err error
	for range retry.Default.IterateAttempts(ctx) {
		var response *pb.BeginEpochResponse
		if response, err = client.BeginEpoch(ctx, request); err == nil {
			return &Session{client: client, epoch: response.Epoch, changed: make(chan struct{})}, response, nil
		}
		if errcode.Get(err) != errcode.Unavailable {
			break
		}
	}
	return nil, nil, fmt.Errorf("begin a publishing epoch: %w", errcode.FromRPC(err))
}

// Send numbers batch and queues it, waiting while the window is full. The session owns batch from
// then on. onAcknowledged, if not nil, is called when the batch has been committed, in the order of
// the batches and before a Flush that covers it returns.
func (s *Session) Send(ctx context.Context, batch *pb.ChangeBatch, onAcknowledged func()) error {
	size := proto.Size(batch)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.waitUntil(ctx, func() bool {
		return s.err == nil && s.pendingSize < maxPendingSize && len(s.pending) < maxPendingCount
	}); err != nil {
		return err
	}
	if len(s.pending) == 0 {
		s.lastProgress = time.Now()
	}
	batch.Epoch, batch.Sequence = s.epoch, s.getLastSequence()+1
	s.pending = append(s.pending, pendingBatch{batch, size, onAcknowledged})
	s.pendingSize += size
	s.notifyChange()
	return nil
}

// Flush waits until the batches sent so far are committed. It returns a log position that includes
// them, or nil if there were none.
func (s *Session) Flush(ctx context.Context) (*pb.Position, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lastSequence := s.getLastSequence()
	err := s.waitUntil(ctx, func() bool { return s.acknowledgedSequence >= lastSequence })
	return s.position, err
}

// GetAcknowledged returns the session's epoch, and the sequence and position of its last committed batch, if it has one.
func (s *Session) GetAcknowledged() (epoch, sequence uint64, _ *pb.Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.epoch, s.acknowledgedSequence, s.position
}

// GetError returns the error that ended the session, or nil.
func (s *Session) GetError() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.err
}

// Run transmits batches until ctx ends or the core rejects one, and returns the cause. A fenced
// session ends with errcode.Conflict. No onAcknowledged function runs once GetError is not nil.
func (s *Session) Run(ctx context.Context) error {
	var err error
	for failureCount := 0; err == nil; failureCount++ {
		s.mutex.Lock()
		err = s.waitUntil(ctx, func() bool { return len(s.pending) > 0 })
		firstSequence := s.acknowledgedSequence + 1
		s.lastProgress, s.streamWindowSize = time.Now(), initialStreamWindowSize
		s.mutex.Unlock()
		if err != nil {
			break
		}
		if err = s.runStream(ctx, firstSequence); errors.Is(err, io.EOF) || errcode.Get(err) == errcode.Unavailable {
			if s.acknowledgedSequence >= firstSequence { // Only this goroutine writes the field.
				failureCount = 0
			}
			err = retry.Default.WaitBeforeRetry(ctx, failureCount)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.err = fmt.Errorf("publish batch %d of epoch %d: %w", s.acknowledgedSequence+1, s.epoch, err)
	s.notifyChange()
	return s.err
}

// runStream sends the batches from firstSequence on one stream, and returns the error that ends it.
func (s *Session) runStream(ctx context.Context, firstSequence uint64) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer cancel(nil)
	goroutines.Go(func() { cancel(s.waitForTimeout(ctx)) })
	stream, err := s.client.PublishChanges(ctx)
	if err == nil {
		goroutines.Go(func() { s.sendBatches(ctx, stream, firstSequence) })
	}
	for err == nil {
		var acknowledgement *pb.ChangeAcknowledgement
		if acknowledgement, err = stream.Recv(); err == nil {
			s.acknowledgeBatches(acknowledgement)
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return errcode.FromRPC(err)
}

// sendBatches returns when the stream fails; Recv then reports the cause.
func (s *Session) sendBatches(ctx context.Context, stream pb.Publishing_PublishChangesClient, sequence uint64) {
	for ; ; sequence++ {
		s.mutex.Lock()
		var batch *pb.ChangeBatch
		if s.waitUntil(ctx, func() bool { return s.canSendBatch(sequence) }) == nil {
			sequence = max(sequence, s.acknowledgedSequence+1)
			batch = s.pending[sequence-s.acknowledgedSequence-1].batch
		}
		s.mutex.Unlock()
		if batch == nil || stream.Send(batch) != nil {
			return
		}
	}
}

// waitForTimeout returns errcode.Unavailable when batches have been pending without progress for
// acknowledgementTimeout. It returns io.EOF when none has been pending for idleTimeout.
func (s *Session) waitForTimeout(ctx context.Context) error {
	for range timing.Repeat(ctx, idleTimeout/2, timing.FixedDelay) {
		s.mutex.Lock()
		isIdle, elapsed := len(s.pending) == 0, time.Since(s.lastProgress)
		s.mutex.Unlock()
		switch {
		case isIdle && elapsed >= idleTimeout:
			return io.EOF
		case elapsed >= acknowledgementTimeout:
			return errcode.New(errcode.Unavailable, "no batch was acknowledged for %s", acknowledgementTimeout)
		}
	}
	return ctx.Err()
}

func (s *Session) acknowledgeBatches(acknowledgement *pb.ChangeAcknowledgement) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.streamWindowSize = cmp.Or(int(acknowledgement.WindowBytes), maxPendingSize)
	for len(s.pending) > 0 && s.acknowledgedSequence < acknowledgement.Sequence {
		oldest := s.pending[0]
		if oldest.onAcknowledged != nil {
			s.mutex.Unlock()
			oldest.onAcknowledged()
			s.mutex.Lock()
		}
		s.pending[0] = pendingBatch{}
		s.pending, s.pendingSize = s.pending[1:], s.pendingSize-oldest.size
		s.acknowledgedSequence++
		s.position, s.lastProgress = acknowledgement.Position, time.Now()
		s.notifyChange()
	}
}

// getLastSequence, canSendBatch, notifyChange and waitUntil require s.mutex.
func (s *Session) getLastSequence() uint64 { return s.acknowledgedSequence + uint64(len(s.pending)) }

// canSendBatch reports whether the batch sequence is queued, and its predecessors leave room in the stream's window.
func (s *Session) canSendBatch(sequence uint64) bool {
	sentSize := 0
	for index, queued := range s.pending {
		if s.acknowledgedSequence+uint64(index)+1 >= sequence {
			return sentSize < s.streamWindowSize
		}
		sentSize += queued.size
	}
	return false
}

func (s *Session) notifyChange() {
	close(s.changed)
	s.changed = make(chan struct{})
}

// waitUntil releases s.mutex while it waits for condition. It fails when the session or ctx ends.
func (s *Session) waitUntil(ctx context.Context, condition func() bool) error {
	for !condition() {
		if s.err != nil {
			return s.err
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		changed := s.changed
		s.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		s.mutex.Lock()
	}
	return nil
}
