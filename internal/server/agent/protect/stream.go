package protect

import (
	"cmp"
	"context"
	"crypto/subtle"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/erasure"
)

// groupStream reads one group from an encoder pass, and hashes its fragments on the way.
type groupStream struct {
	// ctx bounds waiting for the encoder, and the passes that the stream starts.
	ctx        context.Context
	cancel     context.CancelCauseFunc
	encoder    *stripeEncoder
	groupIndex int

	sentBytes atomic.Uint64
	// isStarved is set while the stream waits for the encoder, so that a silence is not the store's.
	isStarved atomic.Bool

	// readMutex is held while a buffer is in use, and guards the fields up to the next comment.
	readMutex    sync.Mutex
	local        *erasure.LocalEncoder
	rowIndex     int
	pending      []byte
	heldPass     *encoderPass // has the batch of row rowIndex-1, or is nil
	encoderError error

	// passMutex guards the fields below, and is never held while waiting.
	passMutex sync.Mutex
	// pass has the batches from nextBatch on, or is nil if the stream must start its own.
	pass      *encoderPass
	nextBatch int
}

// openStream returns the stream of one group. It reads from shared, or from its own pass if that is nil.
func (e *stripeEncoder) openStream(ctx context.Context, groupIndex int, shared *encoderPass) *groupStream {
	ctx, cancel := context.WithCancelCause(ctx)
	return &groupStream{ctx: ctx, cancel: cancel, encoder: e, groupIndex: groupIndex, local: erasure.NewLocalEncoder(e.geometry), pass: shared}
}

// Read implements io.Reader.
func (s *groupStream) Read(target []byte) (int, error) {
	return s.consumeBytes(func(data []byte) (int, error) { return copy(target, data), nil })
}

// WriteTo implements io.WriterTo, which passes the encoder's buffers to writer uncopied.
func (s *groupStream) WriteTo(writer io.Writer) (totalSize int64, err error) {
	for {
		size, err := s.consumeBytes(writer.Write)
		totalSize += int64(size)
		if errors.Is(err, io.EOF) && s.isComplete() {
			return totalSize, nil
		} else if err != nil {
			return totalSize, err
		}
	}
}

func (s *groupStream) isComplete() bool {
	return s.sentBytes.Load() == s.encoder.geometry.GetGroupSize()
}

// consumeBytes passes the next bytes to write, which returns how many it took.
func (s *groupStream) consumeBytes(write func([]byte) (int, error)) (int, error) {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	if s.isComplete() {
		return 0, io.EOF
	}
	if s.ctx.Err() != nil {
		return 0, context.Cause(s.ctx)
	}
	data, err := s.waitForBytes()
	if err != nil {
		return 0, err
	}
	if schedule := s.encoder.schedule; schedule != nil {
		pieceSize, err := schedule.waitForPiece(s.ctx, s.groupIndex, s.sentBytes.Load())
		if err != nil {
			return 0, err
		}
		data = data[:min(len(data), pieceSize)]
	}
	size, err := write(data)
	s.pending = s.pending[size:]
	s.sentBytes.Add(uint64(size))
	if s.isComplete() {
		s.releaseBatch()
	}
	return size, err
}

// waitForBytes returns the pending bytes that the limiter permits. It requires readMutex.
func (s *groupStream) waitForBytes() ([]byte, error) {
	s.encoder.waitingStreamCount.Add(1)
	defer s.encoder.waitingStreamCount.Add(-1)
	if len(s.pending) == 0 {
		if err := s.loadRow(); err != nil {
			s.cancel(err)
			return nil, err
		}
	}
	data := s.pending
	if limiter := s.encoder.limiter; limiter != nil {
		data = data[:min(len(data), limiter.Burst())]
		if err := limiter.WaitN(s.ctx, len(data)); err != nil {
			return nil, cmp.Or(context.Cause(s.ctx), err)
		}
	}
	return data, nil
}

func (s *groupStream) loadRow() error {
	batchIndex, rowInBatch := s.rowIndex/s.encoder.rowsPerBatch, s.rowIndex%s.encoder.rowsPerBatch
	if rowInBatch == 0 {
		s.releaseBatch()
		if err := s.acquireBatch(batchIndex); err != nil {
			return err
		}
	}
	s.pending = s.heldPass.batches[batchIndex].rows[rowInBatch][s.groupIndex]
	subtle.XORBytes(s.pending, s.pending, s.encoder.rowAddends[s.rowIndex])
	s.rowIndex++
	s.local.AddRow(s.pending)
	return nil
}

func (s *groupStream) acquireBatch(batchIndex int) error {
	s.passMutex.Lock()
	if s.pass == nil {
		s.pass = s.encoder.startPass(s.ctx, s.groupIndex, batchIndex, passEvents{})
	}
	pass := s.pass
	s.nextBatch = batchIndex + 1
	s.isStarved.Store(true)
	s.passMutex.Unlock()

	defer s.isStarved.Store(false)
	select {
	case <-pass.batches[batchIndex].ready:
		if s.encoderError = pass.batches[batchIndex].err; s.encoderError == nil {
			s.heldPass = pass
			return nil
		}
		pass.releaseBatch(batchIndex)
		if s.ctx.Err() != nil {
			s.encoderError = nil // the batch may have failed only because the stream was cancelled
			return context.Cause(s.ctx)
		}
		return s.encoderError
	case <-s.ctx.Done():
		pass.releaseBatch(batchIndex)
		return context.Cause(s.ctx)
	}
}

// releaseBatch requires readMutex.
func (s *groupStream) releaseBatch() {
	if s.heldPass != nil {
		s.heldPass.releaseBatch((s.rowIndex - 1) / s.encoder.rowsPerBatch)
		s.heldPass, s.pending = nil, nil
	}
}

// getPosition returns the number of batches that the stream has begun, and whether it reads a shared pass.
func (s *groupStream) getPosition() (batchCount int, isShared bool) {
	s.passMutex.Lock()
	defer s.passMutex.Unlock()
	return s.nextBatch, s.pass != nil && s.pass.groupIndex == allGroups
}

// detachFromPass stops the stream from blocking a shared pass. It continues with a pass of its own.
// A stream that waits for a batch stays, because the pass is cancelled when its last stream leaves.
func (s *groupStream) detachFromPass() {
	s.passMutex.Lock()
	defer s.passMutex.Unlock()
	if s.pass != nil && s.pass.groupIndex == allGroups && !s.isStarved.Load() {
		s.pass.removeStream(s.nextBatch)
		s.pass = nil
	}
}

// closeStream ends the stream. It returns the fragment hashes if the whole group was read, and the error
// if the encoder failed.
func (s *groupStream) closeStream() ([]content.Hash, error) {
	s.cancel(nil)
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	s.releaseBatch()
	s.passMutex.Lock()
	defer s.passMutex.Unlock()
	if s.pass != nil {
		s.pass.removeStream(s.nextBatch)
		s.pass = nil
	}
	if !s.isComplete() {
		return nil, s.encoderError
	}
	return s.local.GetHashes(), nil
}
