package multipath

import (
	"cmp"
	"slices"
)

// A server that lacks memory discards frames and lowers their stream's credit. It never stops reading a subflow, because
// the frame that a reader needs can be behind any other. The methods of this file require the session's mutex.

// refuseFrame makes the client send the frame at offset again when the stream's reader is near it.
func (s *Stream) refuseFrame(offset int64) {
	if s.refusedOffset < 0 || offset < s.refusedOffset {
		s.refusedOffset = offset
	}
	s.grantCredit(reservedWindow)
}

// holdFrames adds the unacknowledged frames from firstOffset on to refusedFrames.
func (s *Stream) holdFrames(firstOffset int64) {
	for _, current := range s.session.dataSubflows {
		for index := range current.unacknowledged {
			sent := &current.unacknowledged[index]
			if sent.stream != s || sent.offset < firstOffset {
				continue
			}
			sent.isResent = false // Its acknowledgement must cancel no copy.
			if heldIndex, isHeld := slices.BinarySearchFunc(s.refusedFrames, sent.offset, compareOffset); !isHeld {
				sent.chunk.referenceCount++
				s.refusedFrames = slices.Insert(s.refusedFrames, heldIndex, *sent)
			}
		}
	}
}

func compareOffset(held frame, offset int64) int { return cmp.Compare(held.offset, offset) }

// isReady reports whether the stream belongs in readyStreams.
func (s *Stream) isReady() bool { return s.queuedSize > 0 && s.writtenSize-s.queuedSize < s.sendLimit }

// setSendLimit applies a credit, which can be lower than the last.
func (s *Stream) setSendLimit(limit int64) {
	session, wasReady := s.session, s.isReady()
	s.sendLimit = limit
	if wasReady && !s.isReady() {
		session.readyStreams = slices.DeleteFunc(session.readyStreams, func(other *Stream) bool { return other == s })
	}
	becameReady := !wasReady && s.isReady()
	permittedCount, _ := slices.BinarySearchFunc(s.refusedFrames, limit, compareOffset)
	if !becameReady && permittedCount == 0 {
		return
	}
	session.prepareToSend()
	if becameReady {
		session.readyStreams = append(session.readyStreams, s)
	}
	session.overdueFrames = append(session.overdueFrames, s.refusedFrames[:permittedCount]...)
	s.refusedFrames = slices.Delete(s.refusedFrames, 0, permittedCount)
	session.dispatchFrames()
}
