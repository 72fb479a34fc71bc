package multipath

import (
	"errors"
	"net"
	"slices"
)

// maxSubflowIndex bounds the subflows that a session has ever had, so that one whose connections keep failing ends.
const maxSubflowIndex = 2 * maxSubflowCount

// connectionError is a failure to read or write a subflow, as opposed to a violation of the protocol.
type connectionError struct{ error }

func (e connectionError) Unwrap() error { return e.error }

// failSubflow sends the unacknowledged frames of a failed data subflow on the others. Any other failure ends the session,
// as does a connection that this process has closed: its certificate has expired, or the server lacks connections.
func (s *session) failSubflow(failed *subflow, cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if failed.isFailed {
		return
	}
	if failed.index == 0 || s.subflows[0] == nil || s.ctx.Err() != nil || !errors.As(cause, new(connectionError)) || errors.Is(cause, net.ErrClosed) {
		s.failSession(cause)
		return
	}
	s.removeSubflow(failed)
	if s.replaceSubflow != nil {
		s.replaceSubflow(cause)
	}
	s.dispatchFrames()
}

// removeSubflow queues the unacknowledged frames of a data subflow again. It requires s.mutex.
func (s *session) removeSubflow(failed *subflow) {
	failed.isFailed = true
	failed.framesAdded.Signal()
	s.dataSubflows = slices.DeleteFunc(s.dataSubflows, func(other *subflow) bool { return other == failed })
	if s.firstConnection == failed.connection {
		s.firstConnection = s.subflows[0].connection
	}
	for _, lost := range failed.unacknowledged {
		if lost.isResent = false; s.streams[lost.stream.id] != nil {
			s.overdueFrames = append(s.overdueFrames, lost)
		} else {
			s.releaseChunk(lost.chunk)
		}
	}
	failed.unacknowledged = nil
}
