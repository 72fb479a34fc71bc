package transport

import (
	"errors"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

// bulkStallTimeout ends a request whose client neither sends nor accepts a byte for this long.
const bulkStallTimeout = 5 * time.Minute

// socketKey is the context key of a bulk request's *socket.
type socketKey struct{}

// HandleBulk registers handler for an http.ServeMux pattern, such as "POST /v1/origin". The caller
// has a valid certificate; the handler checks its role with RequirePeer(request.Context()).
//
// An error before the first write reaches the client with its code. A later one aborts the
// connection after the bytes written so far. Each Write is one system call, so write in large
// pieces; the writer is an http.Flusher. A failure to read the request is errcode.Unavailable.
func (s *Server) HandleBulk(pattern string, handler func(http.ResponseWriter, *http.Request) error) {
	s.bulkRoutes.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
		socket := request.Context().Value(socketKey{}).(*socket)
		writer := &responseWriter{ResponseWriter: response, socket: socket}
		// net/http inspects the body of the original request after the handler returns.
		request = request.WithContext(request.Context())
		if request.Body != http.NoBody {
			request.Body = &requestBody{ReadCloser: request.Body, writer: writer}
		}
		response.Header()["Content-Type"] = []string{"application/octet-stream"}
		response.Header()["Date"] = nil

		_, err := RequirePeer(request.Context())
		defer s.observeCall(pattern, time.Now(), &err)
		if err == nil {
			err = handler(writer, request)
		}
		_ = socket.SetWriteDeadline(time.Now().Add(bulkStallTimeout)) // for what net/http still holds
		if err == nil {
			return
		}
		if writer.isStarted {
			s.logger.Debug("bulk response aborted", "pattern", pattern, "error", err)
			writer.Flush()
			panic(http.ErrAbortHandler)
		}
		code := errcode.Get(err)
		if request.Context().Err() != nil {
			code = errcode.Unavailable // The server is stopping, or the client is gone.
		}
		clear(response.Header())
		response.Header().Set(errorCodeHeader, strconv.FormatUint(uint64(code), 10))
		if IsRangeError(err) {
			response.Header().Set(rangeErrorHeader, "1")
		}
		response.Header().Set("Content-Length", strconv.Itoa(len(err.Error())))
		// Without this, net/http would wait for more of the request body before it answers.
		if request.ContentLength != 0 {
			response.Header().Set("Connection", "close")
		}
		response.WriteHeader(errcode.GetHTTPStatus(code))
		_, _ = io.WriteString(response, err.Error())
	})
}

// responseWriter sends each write, with its HTTP framing, in one batch.
type responseWriter struct {
	http.ResponseWriter
	socket    *socket
	isStarted bool
	// A handler that sets a deadline of its own replaces bulkStallTimeout in that direction.
	hasReadDeadline, hasWriteDeadline atomic.Bool
}

func (w *responseWriter) extendDeadline() {
	if !w.hasWriteDeadline.Load() {
		_ = w.socket.SetWriteDeadline(time.Now().Add(bulkStallTimeout))
	}
}

// SetReadDeadline supports http.ResponseController.
func (w *responseWriter) SetReadDeadline(deadline time.Time) error {
	w.hasReadDeadline.Store(true)
	return w.socket.SetReadDeadline(deadline)
}

// SetWriteDeadline supports http.ResponseController.
func (w *responseWriter) SetWriteDeadline(deadline time.Time) error {
	w.hasWriteDeadline.Store(true)
	return w.socket.SetWriteDeadline(deadline)
}

func (w *responseWriter) WriteHeader(status int) {
	w.isStarted = true
	w.ResponseWriter.WriteHeader(status)
}

func (w *responseWriter) Write(p []byte) (int, error) {
	w.isStarted = true
	w.extendDeadline()
	w.socket.beginBatch()
	n, err := w.ResponseWriter.Write(p)
	if len(p) >= maxRecordSize {
		w.ResponseWriter.(http.Flusher).Flush() // The end of a chunk would need a system call of its own.
	}
	if err = w.socket.endBatch(err); err != nil {
		return n, errcode.New(errcode.Unavailable, "write the response: %w", err)
	}
	return n, nil
}

// ReadFrom makes io.Copy write in batches.
func (w *responseWriter) ReadFrom(source io.Reader) (int64, error) { return copyInBatches(w, source) }

// Flush implements http.Flusher.
func (w *responseWriter) Flush() {
	w.isStarted = true
	w.extendDeadline()
	w.ResponseWriter.(http.Flusher).Flush()
}

// Unwrap supports http.ResponseController.
func (w *responseWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// requestBody applies bulkStallTimeout to the reads of a request.
type requestBody struct {
	io.ReadCloser
	writer       *responseWriter
	deadlineTime time.Time // when the deadline was last extended
	isAtEnd      bool      // net/http has cleared the deadline, to watch for a disconnection
}

func (b *requestBody) Read(p []byte) (int, error) {
	if b.isAtEnd {
		return 0, io.EOF
	}
	if !b.writer.hasReadDeadline.Load() && time.Since(b.deadlineTime) > time.Second {
		b.deadlineTime = time.Now()
		_ = b.writer.socket.SetReadDeadline(b.deadlineTime.Add(bulkStallTimeout))
	}
	n, err := b.ReadCloser.Read(p)
	if b.isAtEnd = errors.Is(err, io.EOF); err != nil && !b.isAtEnd {
		err = errcode.New(errcode.Unavailable, "read the request: %w", err)
	}
	return n, err
}
