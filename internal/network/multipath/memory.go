package multipath

import (
	"sync/atomic"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
)

const (
	// A server holds these bytes for one session, for all sessions of one peer, and in all: received ones that are unread,
	// and written ones that are unacknowledged. Beyond a limit, a stream holds reservedWindow, one further frame and two chunks.
	maxSessionMemorySize, maxPeerMemorySize, maxTotalMemorySize = 256 << 20, 512 << 20, 1 << 30
	// Beyond maxTotalStreamCount, a server opens streams only for peers that have fewer than reservedStreamCount.
	maxPeerStreamCount, maxTotalStreamCount, reservedStreamCount = 2048, 4096, 32
	// reservedWindow is the window of a stream, in bytes, while the server lacks memory.
	reservedWindow = maxFrameSize
)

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

// isBelowLimits reports whether each usage is below percent of its limit.
func (a *account) isBelowLimits(percent int64) bool {
	return a == nil || 100*a.memorySize < percent*a.limits.sessionSize && 100*a.peer.memorySize.Load() < percent*a.limits.peerSize &&
		100*a.total.memorySize.Load() < percent*a.limits.totalSize
}

func (a *account) hasMemory() bool { return a.isBelowLimits(100) }

// canGrantWindow ends before hasMemory, so that few of the permitted frames are refused.
func (a *account) canGrantWindow() bool { return a.isBelowLimits(75) }

func (a *account) canAddStream() bool {
	peerCount := a.peer.streamCount.Load()
	return peerCount < reservedStreamCount || peerCount < maxPeerStreamCount && a.total.streamCount.Load() < maxTotalStreamCount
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
