package multipath

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
)

const (
	// maxSubflowCount data subflows fill 250 Mbit/s at 60 ms and 1% loss.
	maxSubflowCount = 128
	// minReportInterval bounds the control messages of a short path, each of which wakes both ends.
	minReportInterval = 10 * time.Millisecond
	// reportsPerRoundTrip fit in the congestion window of the control subflow also at 1% loss.
	reportsPerRoundTrip = 6
	// A probe, its report and TCP's acknowledgements of both take about 300 bytes. So a slow session sends one probe for
	// each sizePerReport bytes, but at least one in maxSparseInterval.
	sizePerReport, maxSparseInterval = 32 << 10, 60 * time.Millisecond
)

var (
	errSessionIdle = errors.New("the multipath session was idle")
	errPeerClosed  = errors.New("the peer closed a connection of the multipath session")
)

// sessionOptions are what differs between the client's and the server's end.
type sessionOptions struct {
	link        *link
	idleTimeout time.Duration
	// maxStreamCount and maxBufferedSize bound what the peer can open, and the unread bytes of all streams.
	maxStreamCount, maxBufferedSize int64
	// account is nil at the client.
	account *account
	// acceptStream is nil at the client. It must not block.
	acceptStream func(*Stream)
	// requestSubflows and replaceSubflow are nil at the server. They are called with the session's mutex.
	requestSubflows func(count int)
	replaceSubflow  func(cause error)
}

// session is one end of a set of subflows. Its mutex also guards its subflows and streams, and is never held across I/O.
type session struct {
	sessionOptions
	startTime time.Time
	// ctx ends with the session, whose error is its cause.
	ctx    context.Context
	cancel context.CancelCauseFunc

	mutex sync.Mutex
	// firstConnection identifies the peer.
	firstConnection net.Conn
	// subflows is indexed as on the wire, and dataSubflows has all but the control subflow and the failed ones.
	subflows     [1 + maxSubflowIndex]*subflow
	dataSubflows []*subflow
	streams      map[int64]*Stream
	lastStreamID int64
	bufferedSize int64
	// messageTime is when the last message arrived.
	messageTime time.Time
	idleTimer   *time.Timer
	// isRetired ends the session with its last stream.
	isRetired  bool
	chunkCount int
	// isChunkAwaited is set while a Write waits for canAddChunk.
	isChunkAwaited bool
	// isReleased is set once the account no longer has the chunks and streams.
	isReleased bool
	sender

	// controlChanged wakes writeControl, which sends controlMessages and the state of changedStreams.
	controlChanged  sync.Cond
	controlMessages []message
	changedStreams  map[*Stream]struct{}
	// leastDelay is that of the messages since the last report.
	leastDelay, probeCount                      int64
	isReportScheduled, isReportDue, hasBulkData bool
	reportTimer                                 *time.Timer
	// peerProbeInterval is from the last probe.
	peerProbeInterval time.Duration
	isProbeDue        bool
}

// subflow is one connection of a session.
type subflow struct {
	connection net.Conn
	index      int64
	// framesAdded wakes writeFrames.
	framesAdded               sync.Cond
	unwritten, unacknowledged []frame
	// acknowledgeableSize bytes have been passed to the connection and not acknowledged.
	acknowledgeableSize int64
	// inFlightSize bytes have been dispatched and not acknowledged. No frame is dispatched at or above windowSize.
	inFlightSize, windowSize int64
	// lastDeliveryTime is when TCP sent the last acknowledged frame.
	lastDeliveryTime int64
	// isStalled keeps frames away until those in flight have arrived.
	isStalled bool
	isFailed  bool
	// unreportedSize bytes have arrived since the last report, the last of them after lastDelay.
	unreportedSize, lastDelay int64
	unreportedLoss            lossReport
}

func newSession(ctx context.Context, options sessionOptions) *session {
	s := &session{
		sessionOptions: options, startTime: time.Now(), leastDelay: math.MaxInt64,
		streams: map[int64]*Stream{}, changedStreams: map[*Stream]struct{}{},
	}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	s.controlChanged.L, s.controller.roundTrip = &s.mutex, assumedRoundTrip
	s.idleTimer = time.AfterFunc(options.idleTimeout, func() { s.withLock(s.closeIfIdle) })
	context.AfterFunc(s.ctx, s.releaseResources)
	return s
}

func (s *session) withLock(run func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	run()
}

// getTimestamp returns the time for a message.
func (s *session) getTimestamp() int64 { return time.Since(s.startTime).Microseconds() }

func (s *session) getReportInterval() time.Duration {
	return min(max(s.controller.roundTrip/reportsPerRoundTrip, minReportInterval), activityTimeout/4)
}

func (s *session) getProbeInterval() time.Duration {
	return max(s.getReportInterval(), s.controller.getSparseInterval())
}

// closeIfIdle requires s.mutex.
func (s *session) closeIfIdle() {
	if len(s.streams) == 0 {
		s.cancel(errSessionIdle)
	}
}

// retireSession requires s.mutex.
func (s *session) retireSession() {
	s.isRetired = true
	s.closeIfIdle()
}

// failSession never wraps io.EOF, which a reader would take for the end of its stream.
func (s *session) failSession(cause error) {
	if errors.Is(cause, io.EOF) || errors.Is(cause, io.ErrUnexpectedEOF) {
		cause = errPeerClosed
	}
	s.cancel(cause)
}

func (s *session) releaseResources() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.idleTimer.Stop()
	s.addChunks(-s.chunkCount)
	s.account.addStreams(-int64(len(s.streams)))
	s.isReleased = true
	s.controlChanged.Broadcast()
	for _, current := range s.dataSubflows {
		current.framesAdded.Broadcast()
	}
	for _, stream := range s.streams {
		stream.changed.Broadcast()
	}
}

// addSubflow requires s.mutex. The caller then calls runSubflow.
func (s *session) addSubflow(connection net.Conn, index int64) *subflow {
	added := &subflow{connection: connection, index: index}
	added.framesAdded.L = &s.mutex
	s.subflows[index] = added
	if s.firstConnection == nil {
		s.firstConnection = connection
	}
	if index > 0 {
		s.dataSubflows = append(s.dataSubflows, added)
		s.dispatchFrames()
	}
	return added
}

// runSubflow writes greeting, and then serves current until it has failed or the session has ended. It closes the connection.
func (s *session) runSubflow(current *subflow, reader *bufio.Reader, greeting []byte) {
	ctx, closeConnection := context.WithCancel(s.ctx)
	context.AfterFunc(ctx, func() { _ = current.connection.Close() })
	var writer sync.WaitGroup
	writer.Go(func() {
		defer closeConnection()
		var err error
		if len(greeting) > 0 {
			if _, err = current.connection.Write(greeting); err != nil {
				err = connectionError{err}
			}
		}
		if err == nil && current.index == 0 {
			err = s.writeControl(current.connection)
		} else if err == nil {
			err = s.writeFrames(current)
		}
		s.failSubflow(current, err)
	})
	s.failSubflow(current, s.readMessages(current, reader))
	closeConnection()
	writer.Wait()
	s.withLock(func() { s.releaseUnwritten(current, len(current.unwritten)) })
}

// newReader buffers little, so that payloads are read directly into their buffers.
func newReader(connection net.Conn) *bufio.Reader { return bufio.NewReaderSize(connection, 256) }

func (s *session) readMessages(source *subflow, reader *bufio.Reader) error {
	readLoss := newLossReader(source.connection)
	for {
		next, err := readMessage(reader)
		if err != nil {
			return err
		}
		if (next.kind == kindFrame) != (source.index > 0) {
			return next.newError(fmt.Sprintf("arrived on subflow %d", source.index))
		}
		var payload []byte
		var loss lossReport
		if next.kind == kindFrame {
			if next.size == 0 || next.size > maxFrameSize {
				return next.newError(fmt.Sprintf("does not have 1 to %d bytes", maxFrameSize))
			}
			payload = bufferpool.Get(int(next.size))
			if _, err := io.ReadFull(reader, payload); err != nil {
				return connectionError{err}
			}
			loss = readLoss()
		}
		s.withLock(func() {
			source.unreportedLoss, s.messageTime = max(source.unreportedLoss, loss), time.Now()
			err = s.handleMessage(source, next, payload)
		})
		if err != nil {
			return err
		}
	}
}

// handleMessage requires s.mutex.
func (s *session) handleMessage(source *subflow, next message, payload []byte) error {
	isClient := s.acceptStream == nil
	switch {
	case next.kind == kindProbe:
		s.peerProbeInterval = time.Duration(min(next.size, maxSparseInterval.Microseconds())) * time.Microsecond
		s.recordDelay(next.time)
		s.probeCount++
		s.sendReport()
	case next.kind == kindAcknowledgement:
		return s.handleAcknowledgement(next)
	case next.kind == kindReport:
		s.handleReport(next)
	case next.kind == kindGrowth && isClient:
		s.requestSubflows(int(min(next.size, maxSubflowCount)))
	case next.kind == kindPlan && !isClient:
		s.raisePlannedCount(next.size)
	case next.kind == kindFrame:
		source.unreportedSize, source.lastDelay = source.unreportedSize+next.size, s.recordDelay(next.time)
		s.hasBulkData = s.hasBulkData || next.size >= minFrameSize/2
		fallthrough
	case next.kind == kindCredit, next.kind == kindEnd && isClient, next.kind == kindRefusal && isClient, next.kind == kindReset && !isClient:
		stream, err := s.findStream(next)
		if stream == nil {
			bufferpool.Put(payload)
			return err
		}
		return stream.handleMessage(next, payload)
	default:
		return next.newError("is unexpected")
	}
	return nil
}

// findStream returns nil if the stream of next is closed. A new one beyond the limits of the account, which other sessions
// share, ends without a byte. It requires s.mutex.
func (s *session) findStream(next message) (*Stream, error) {
	switch newCount := next.id - s.lastStreamID; {
	case newCount <= 0:
	case s.ctx.Err() != nil:
		return nil, context.Cause(s.ctx)
	case s.acceptStream == nil || newCount > s.maxStreamCount-int64(len(s.streams)):
		return nil, next.newError(fmt.Sprintf("opens a stream beyond the limit of %d", s.maxStreamCount))
	case int64(len(s.controlMessages)) > s.maxStreamCount:
		return nil, next.newError(fmt.Sprintf("opens a stream although %d refusals are unread", len(s.controlMessages)))
	}
	for s.lastStreamID < next.id {
		if s.account.canAddStream() {
			s.acceptStream(s.addStream())
		} else {
			s.lastStreamID++
			s.sendControl(message{kind: kindEnd, id: s.lastStreamID})
		}
	}
	return s.streams[next.id], nil
}

// removeStream requires s.mutex.
func (s *session) removeStream(stream *Stream) {
	if !s.isReleased {
		s.account.addStreams(-1)
	}
	delete(s.streams, stream.id)
	delete(s.changedStreams, stream)
	s.discardChunks(stream)
	if s.isRetired {
		s.closeIfIdle()
	} else if len(s.streams) == 0 && s.ctx.Err() == nil {
		s.idleTimer.Reset(s.idleTimeout)
	}
}

// recordDelay schedules a report, and returns the delay of a message that was sent at sendTime. It requires s.mutex.
func (s *session) recordDelay(sendTime int64) int64 {
	delay := s.getTimestamp() - sendTime
	s.leastDelay = min(s.leastDelay, delay)
	if !s.isReportScheduled {
		s.isReportScheduled = true
		s.reportTimer = time.AfterFunc(3*max(s.getReportInterval(), s.peerProbeInterval)/2, func() { s.withLock(s.sendReport) })
	}
	return delay
}

// sendReport follows each probe, and frames after which no probe has come. It requires s.mutex.
func (s *session) sendReport() {
	s.reportTimer.Stop()
	s.isReportDue = s.isReportScheduled
	s.controlChanged.Signal()
}

// writeControl encodes the current state when the connection can take it, so a peer that does not read causes no backlog.
func (s *session) writeControl(connection net.Conn) error {
	var buffer []byte
	for {
		s.mutex.Lock()
		for buffer = buffer[:0]; s.ctx.Err() == nil; s.controlChanged.Wait() {
			if buffer = s.appendControl(buffer); len(buffer) > 0 {
				break
			}
		}
		s.mutex.Unlock()
		if len(buffer) == 0 {
			return context.Cause(s.ctx)
		}
		if _, err := connection.Write(buffer); err != nil {
			return err
		}
	}
}

// appendControl requires s.mutex.
func (s *session) appendControl(buffer []byte) []byte {
	for _, next := range s.controlMessages {
		buffer = next.appendTo(buffer)
	}
	for stream := range s.changedStreams {
		if stream.refusedOffset >= 0 {
			buffer = message{kind: kindRefusal, id: stream.id, offset: stream.refusedOffset}.appendTo(buffer)
			stream.refusedOffset = -1
		}
		buffer = message{kind: kindCredit, id: stream.id, offset: stream.creditOffset}.appendTo(buffer)
		if stream.isWriteClosed {
			buffer = message{kind: kindEnd, id: stream.id, offset: stream.writtenSize}.appendTo(buffer)
		}
	}
	if s.isProbeDue {
		buffer = message{kind: kindProbe, size: s.getProbeInterval().Microseconds(), time: s.getTimestamp()}.appendTo(buffer)
	}
	if s.isReportDue {
		buffer = s.appendReport(buffer)
	}
	s.controlMessages, s.isProbeDue = nil, false
	clear(s.changedStreams)
	return buffer
}

// appendReport requires s.mutex.
func (s *session) appendReport(buffer []byte) []byte {
	for _, current := range s.dataSubflows {
		if current.unreportedSize > 0 {
			buffer = message{
				kind: kindAcknowledgement, id: current.index, offset: int64(current.unreportedLoss), size: current.unreportedSize, time: current.lastDelay,
			}.appendTo(buffer)
			current.unreportedSize, current.unreportedLoss = 0, lossUnknown
		}
	}
	var activeDuration time.Duration
	if s.hasBulkData {
		activeDuration = max(activityTimeout, 3*s.peerProbeInterval)
	}
	share, _ := s.link.claimShare(s, receiving, activeDuration)
	buffer = message{kind: kindReport, id: s.probeCount, offset: s.leastDelay, size: int64(share), time: s.getTimestamp()}.appendTo(buffer)
	s.leastDelay, s.probeCount, s.isReportScheduled, s.isReportDue, s.hasBulkData = math.MaxInt64, 0, false, false, false
	return buffer
}

// sendControl requires s.mutex.
func (s *session) sendControl(next message) {
	s.controlMessages = append(s.controlMessages, next)
	s.controlChanged.Signal()
}
