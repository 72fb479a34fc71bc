package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"strconv"
	"strings"
	"sync"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

const (
	// errorCodeHeader carries the errcode.Code of a failed bulk request. The body is the message.
	errorCodeHeader = "Fedstore-Error-Code"
	// maxErrorMessageSize bounds that message, in bytes. It holds a few quoted paths.
	maxErrorMessageSize = 64 << 10
)

// bulkRequest is the arguments of DoBulk.
type bulkRequest struct {
	method, path string
	body         io.Reader
	bodySize     int64
}

// DoBulk sends one HTTP request on a pooled connection and returns the response body, which the
// caller must close. The connection is reused if the body was read to its end.
//
// body holds exactly bodySize bytes; a negative size means unknown. It is read, or its WriteTo is
// called, on the caller's goroutine, never after DoBulk returns. A request whose body is nil or an
// io.Seeker is sent again if a pooled connection turns out to be closed, so it must be idempotent.
//
// A handler's error keeps its code, and a network error is errcode.Unavailable, also while the
// response is read. Ending ctx aborts the request and the response.
func (d *Dialer) DoBulk(ctx context.Context, target Target, method, path string, body io.Reader, bodySize int64) (io.ReadCloser, error) {
	if !strings.HasPrefix(path, "/") || strings.ContainsAny(method+path, " \r\n") {
		return nil, errcode.New(errcode.Invalid, "bulk request %q %q has white space or a relative path", method, path)
	}
	if body == nil {
		body, bodySize = strings.NewReader(""), 0
	}
	seeker, isReplayable := body.(io.Seeker)
	var bodyOffset int64
	if isReplayable {
		var err error
		bodyOffset, err = seeker.Seek(0, io.SeekCurrent)
		isReplayable = err == nil
	}
	for {
		connection, err := d.acquireConnection(ctx, target)
		if err != nil {
			return nil, err
		}
		isPooled := connection.isPooled
		response, err := connection.exchangeRequest(ctx, bulkRequest{method, path, body, bodySize})
		var networkFailure *networkError
		if !isPooled || !isReplayable || ctx.Err() != nil || !errors.As(err, &networkFailure) {
			return response, err
		}
		if _, err := seeker.Seek(bodyOffset, io.SeekStart); err != nil {
			return nil, fmt.Errorf("rewind the request body: %w", err)
		}
	}
}

// networkError marks a failure of the connection, as opposed to one of the body or the handler.
type networkError struct{ error }

func (e *networkError) Unwrap() error { return e.error }

// wrapNetworkError describes a failure of the connection. It does not wrap err, so that a
// truncated response is never taken for io.EOF.
func (c *bulkConnection) wrapNetworkError(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return errcode.New(errcode.Unavailable, "transfer with %s: %w", c.target, context.Cause(ctx))
	}
	return &networkError{errcode.New(errcode.Unavailable, "transfer with %s: %s", c.target, err.Error())}
}

// bulkReply is the head of a response, or the reason why there is none.
type bulkReply struct {
	body         io.Reader
	isFinal      bool // the server will close the connection
	handlerError error
	networkError error
}

// readReply runs from the moment that the connection is ready for a request, so it also notices a
// server that closes an idle connection or rejects a request in mid-upload.
func (c *bulkConnection) readReply() {
	var reply bulkReply
	response, err := http.ReadResponse(c.reader, nil) //nolint:bodyclose // Closing would drain it; bulkBody closes the connection.
	switch {
	case err != nil:
		reply.networkError = err
	case response.StatusCode/100 != 2:
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorMessageSize))
		code, err := strconv.ParseUint(response.Header.Get(errorCodeHeader), 10, 32)
		if err != nil || errcode.Code(code) == errcode.OK {
			reply.handlerError = errcode.New(errcode.Other, "%s answered %.80q", c.target, response.Status)
		} else {
			reply.handlerError = errcode.New(errcode.Code(code), "%s", message)
		}
	default:
		reply.body, reply.isFinal = response.Body, response.Close
	}
	if c.dialer.removeIdleConnection(c) || reply.body == nil {
		_ = c.Close()
	}
	c.replies <- reply
}

func (c *bulkConnection) exchangeRequest(ctx context.Context, request bulkRequest) (io.ReadCloser, error) {
	stop := context.AfterFunc(ctx, func() { _ = c.Close() })
	writer := &requestWriter{connection: c}
	err := writer.writeRequest(request)
	if err != nil && writer.networkError == nil {
		stop()
		_ = c.Close()
		return nil, fmt.Errorf("read the body of the request to %s: %w", c.target, err)
	}
	reply := <-c.replies
	if reply.body != nil {
		return &bulkBody{ctx: ctx, connection: c, body: reply.body, stop: stop, isReusable: err == nil && !reply.isFinal}, nil
	}
	stop()
	if reply.handlerError != nil {
		return nil, reply.handlerError
	}
	return nil, c.wrapNetworkError(ctx, reply.networkError)
}

// requestWriter writes one request and tells failures of the connection from those of the body.
type requestWriter struct {
	connection   *bulkConnection
	header       []byte         // sent with the first bytes of the body
	chunks       io.WriteCloser // set if the size is unknown
	remaining    int64
	networkError error
}

func (w *requestWriter) writeRequest(request bulkRequest) error {
	w.header = fmt.Appendf(nil, "%s %s HTTP/1.1\r\nHost: fedstore\r\n", request.method, request.path)
	if w.remaining = request.bodySize; w.remaining < 0 {
		w.header = append(w.header, "Transfer-Encoding: chunked\r\n\r\n"...)
		w.chunks = httputil.NewChunkedWriter(w.connection)
	} else {
		w.header = fmt.Appendf(w.header, "Content-Length: %d\r\n\r\n", request.bodySize)
	}
	// A body that is not in memory may be slow to start, and the server can prepare meanwhile.
	if _, isInMemory := request.body.(interface{ Len() int }); !isInMemory || request.bodySize == 0 {
		if _, err := w.Write(nil); err != nil {
			return err
		}
	}
	if _, err := copyInBatches(w, request.body); err != nil {
		return err
	}
	if w.remaining > 0 {
		return fmt.Errorf("it ended %d bytes short of its size %d", w.remaining, request.bodySize)
	}
	if w.chunks != nil {
		_, w.networkError = w.connection.Write(append(w.header, "0\r\n\r\n"...))
	}
	return w.networkError
}

func (w *requestWriter) Write(p []byte) (int, error) {
	if w.chunks == nil {
		if w.remaining -= int64(len(p)); w.remaining < 0 {
			return 0, errors.New("it is longer than its declared size")
		}
	}
	socket := w.connection.socket
	socket.beginBatch()
	_, err := w.connection.Write(w.header)
	w.header = nil
	if err == nil && w.chunks != nil {
		_, err = w.chunks.Write(p)
	} else if err == nil {
		_, err = w.connection.Write(p)
	}
	if w.networkError = socket.endBatch(err); w.networkError != nil {
		return 0, w.networkError
	}
	return len(p), nil
}

// bulkBody is a response body. Close may be called while a Read is blocked.
type bulkBody struct {
	ctx        context.Context
	connection *bulkConnection
	stop       func() bool // cancels the closing of connection at the end of ctx
	isReusable bool

	readMutex sync.Mutex
	body      io.Reader
	err       error // sticky
	finish    sync.Once
}

func (b *bulkBody) Read(p []byte) (int, error) {
	b.readMutex.Lock()
	defer b.readMutex.Unlock()
	if b.err != nil {
		return 0, b.err
	}
	// net/http fills the whole buffer from a chunk, which would make a slow stream appear silent.
	n, err := b.body.Read(p[:min(len(p), maxPlaintextSize)])
	if errors.Is(err, io.EOF) {
		b.err = io.EOF
		b.releaseConnection(b.isReusable)
	} else if err != nil {
		b.err = b.connection.wrapNetworkError(b.ctx, err)
		b.releaseConnection(false)
	}
	return n, b.err
}

// Close keeps the connection if only the end of the body is unread, which is usual when the
// caller has read an expected number of bytes.
func (b *bulkBody) Close() error {
	if !b.readMutex.TryLock() {
		b.releaseConnection(false)
		return nil
	}
	defer b.readMutex.Unlock()
	if b.err == nil {
		b.err = http.ErrBodyReadAfterClose
		b.finish.Do(func() {
			if b.stop() && b.isReusable {
				go b.connection.releaseAtEnd(b.body)
			} else {
				_ = b.connection.Close()
			}
		})
	}
	return nil
}

func (b *bulkBody) releaseConnection(isReusable bool) {
	b.finish.Do(func() {
		if b.stop() && isReusable {
			b.connection.dialer.releaseConnection(b.connection)
		} else {
			_ = b.connection.Close()
		}
	})
}
