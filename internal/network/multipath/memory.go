package multipath

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
)

const (
	// A server holds these bytes for one session, for all sessions of one peer, and in all: received ones that are unread,
	// and written ones that are unacknowledged. Beyond a limit, a stream holds one received frame and two chunks.
	maxSessionMemorySize, maxPeerMemorySize, maxTotalMemorySize = 256 << 20, 512 << 20, 1 << 30
	// Beyond maxTotalStreamCount, a server opens streams only for peers that have fewer than reservedStreamCount.
	maxPeerStreamCount, maxTotalStreamCount, reservedStreamCount = 2048, 4096, 32
	// memoryPollInterval is how soon a wait notices that another session has released memory.
	memoryPollInterval = 100 * time.Millisecond
	// memoryTimeout bounds the wait of a frame, behind which may be the one that the readers need.
	memoryTimeout = time.Minute
)

var errMemoryTimeout = errors.New("the multipath session has exceeded the server's memory limit for a minute")

// usage is what several sessions hold.
type usage struct {
	memorySize, streamCount atomic.Int64
	// sessionCount is guarded by the Acceptor's mutex.
	sessionCount int
}

// memoryLimits are in bytes.
type memoryLimits struct{ sessionSize, peerSize, totalSize int64 }

// account is the usage of one session at a server. The methods do nothing for the nil account of a client, which holds
// only what its own streams ask for. They require the session's mutex.
type account struct {
	limits      memoryLimits
	peer, total *usage
	memorySize  int64
}

func (a *account) addMemory(size int64) {
	if a != nil {
		a.memorySize += size
		a.peer.memorySize.Add(size)
		a.total.memorySize.Add(size)
	}
}

func (a *account) addStreams(count int64) {
	if a != nil {
		a.peer.streamCount.Add(count)
		a.total.streamCount.Add(count)
	}
}

func (a *account) hasMemory() bool {
	return a == nil || a.memorySize < a.limits.sessionSize && a.peer.memorySize.Load() < a.limits.peerSize &&
		a.total.memorySize.Load() < a.limits.totalSize
}

func (a *account) canAddStreams(count int64) bool {
	peerCount := a.peer.streamCount.Load() + count
	return peerCount <= reservedStreamCount || peerCount <= maxPeerStreamCount && a.total.streamCount.Load()+count <= maxTotalStreamCount
}

// waitForMemory delays the reading of the payload of next, so that TCP holds back its sender. A frame for which a reader
// waits always passes, so a peer that exhausts the memory slows no other stream to a halt. It requires s.mutex.
func (s *session) waitForMemory(next message) error {
	for start := time.Now(); !s.account.hasMemory(); {
		stream, err := s.findStream(next)
		switch {
		case stream == nil || stream.isClosed || next.offset < stream.receivedSize || next.offset == stream.receivedSize && len(stream.buffers) == 0:
			return err
		case s.ctx.Err() != nil:
			return context.Cause(s.ctx)
		case time.Since(start) > memoryTimeout:
			return errMemoryTimeout
		}
		timer := time.AfterFunc(memoryPollInterval, func() { s.withLock(s.memoryReleased.Broadcast) })
		s.memoryReleased.Wait()
		timer.Stop()
	}
	return nil
}

// canAddChunk requires s.mutex. An open stream keeps one partial chunk, so two for each guarantee progress.
func (s *session) canAddChunk() bool { return s.chunkCount < 2*len(s.streams) || s.account.hasMemory() }

// releaseChunk drops one reference to held. It requires s.mutex.
func (s *session) releaseChunk(held *chunk) {
	if held.referenceCount--; held.referenceCount > 0 {
		return
	}
	bufferpool.Put(held.buffer)
	s.addChunks(-1)
	if s.isChunkAwaited {
		s.isChunkAwaited = false
		for _, stream := range s.streams {
			stream.changed.Broadcast()
		}
	}
}

// addChunks requires s.mutex.
func (s *session) addChunks(count int) {
	if !s.isReleased {
		s.chunkCount += count
		s.account.addMemory(int64(count) * chunkSize)
	}
}
