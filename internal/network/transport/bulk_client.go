package transport

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

const (
	// errorCodeHeader carries the errcode.Code of a failed bulk request. The body is the message.
	errorCodeHeader = "Fedstore-Error-Code"
	// rangeErrorHeader is present if the error is a RangeError.
	rangeErrorHeader = "Fedstore-Range-Error"
	// maxErrorMessageSize bounds that message, in bytes. It holds a few quoted paths.
	maxErrorMessageSize = 64 << 10
	// maxIdleConnectionCount bounds the pooled bulk connections to one target.
	maxIdleConnectionCount = 64
	// bulkIdleTimeout is shorter than the server's, so that the client closes first.
	bulkIdleTimeout = 90 * time.Second
	// A request that fails after unansweredRequestDuration without a response closes the idle connections to its target.
	// A firewall may have dropped them all, and each would then fail one more attempt.
	unansweredRequestDuration = 2 * time.Second
	// endOfBodyTimeout is how long a closed response may take to end before its connection is closed.
	endOfBodyTimeout = time.Second
)

// ErrUnknownPath is the error of a bulk request for which the server has no handler.
var ErrUnknownPath = errors.New("404 Not Found")

// RangeError marks a failure that concerns only the requested bytes, so that a request for others may succeed. A handler's
// error keeps the mark unless the response has started.
type RangeError struct{ Cause error }

func (e RangeError) Error() string { return e.Cause.Error() }
func (e RangeError) Unwrap() error { return e.Cause }

// IsRangeError reports whether err wraps a RangeError.
func IsRangeError(err error) bool { return errors.As(err, &RangeError{}) }

type singleConnectionKey struct{}

// WithSingleConnection returns a context for a DoBulk whose caller paces it, so that it needs no multipath session.
func WithSingleConnection(ctx context.Context) context.Context {
	return context.WithValue(ctx, singleConnectionKey{}, true)
}

// DoBulk sends one HTTP request on a pooled connection and returns the response body, which the
// caller must close. The connection is reused if the body was read to its end.
// A large request, or one under WithTransferSize, uses a stream of a multipath session instead.
//
// body holds exactly bodySize bytes; a negative size means unknown. It is read on another goroutine,
// possibly after DoBulk has returned. A request whose body is nil or a *bytes.Reader is sent again if
// a pooled connection turns out to be closed, so it must be idempotent.
//
// A handler's error keeps its code, and a network error is errcode.Unavailable, also while the
// response is read. Ending ctx aborts the request and the response.
func (d *Dialer) DoBulk(
	ctx context.Context, target Target, method, path string, body io.Reader, bodySize int64,
) (io.ReadCloser, error) {
	if ctx.Err() != nil {
		return nil, errcode.New(errcode.Unavailable, "connect to %s: %w", target, context.Cause(ctx))
	}
	transferSize := max(bodySize, getTransferSize(ctx))
	key := poolKey{target, transferSize >= d.getMinMultipathSize() && d.canUseMultipath(target) && ctx.Value(singleConnectionKey{}) == nil}
	pool, err := d.getBulkPool(key)
	if err != nil {
		return nil, err
	}
	stream := &streamedBody{source: body, expectedSize: bodySize}
	if content, isInMemory := body.(*bytes.Reader); isInMemory {
		if err := checkBodySize(bodySize, int64(content.Len())); err != nil {
			return nil, err
		}
	} else if body != nil {
		body = stream
	}
	request, err := http.NewRequest(method, "http://fedstore"+path, body) //nolint:noctx // Set below.
	if err != nil || !strings.HasPrefix(path, "/") || strings.Contains(path, " ") {
		return nil, errcode.New(errcode.Invalid, "bulk request %q %q has an invalid method or path", method, path)
	}
	request.ContentLength = bodySize
	// With a nil value neither header is sent. The first lets net/http repeat a POST.
	request.Header = http.Header{"Idempotency-Key": nil, "User-Agent": nil}

	// The request outlives ctx once its response is closed; see bulkResponse.Close.
	requestContext, abort := context.WithCancel(context.WithoutCancel(WithTransferSize(ctx, uint64(transferSize))))
	result := &bulkResponse{ctx: ctx, target: target, abort: abort, detach: context.AfterFunc(ctx, abort)}
	startTime := time.Now()
	response, err := pool.RoundTrip(request.WithContext(requestContext)) //nolint:bodyclose // abort closes it.
	if err != nil && time.Since(startTime) >= unansweredRequestDuration {
		pool.CloseIdleConnections()
	}
	// net/http does not know that a new stream may belong to a session that the server has closed.
	if err != nil && key.isMultipath && body != stream && errcode.Get(err) != errcode.Unavailable && ctx.Err() == nil {
		if request.GetBody != nil {
			request.Body, _ = request.GetBody() // It cannot fail for a *bytes.Reader.
		}
		response, err = pool.RoundTrip(request.WithContext(requestContext)) //nolint:bodyclose // abort closes it.
	}
	if err == nil && response.StatusCode/100 == 2 {
		result.body = response.Body
		return result, nil
	}
	defer result.endRequest()
	switch sourceError := stream.err.Load(); {
	case err == nil:
		return nil, readHandlerError(target, response)
	case sourceError != nil:
		return nil, fmt.Errorf("read the body of the request to %s: %w", target, *sourceError)
	case errcode.Get(err) == errcode.Unavailable:
		return nil, err // from dialTLS
	default:
		return nil, result.wrapNetworkError(err)
	}
}

// getBulkPool returns the connection pool of a target. Agents share their gateway's address, so one
// http.Transport, which pools by address, cannot serve several targets.
func (d *Dialer) getBulkPool(key poolKey) (*http.Transport, error) {
	target := key.target
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.ctx.Err() != nil {
		return nil, errDialerClosed
	}
	if d.bulkPools[key] == nil && key.isMultipath {
		d.bulkPools[key] = d.newMultipathTransport(target)
	} else if d.bulkPools[key] == nil {
		d.bulkPools[key] = &http.Transport{
			DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
				d.closeExcessConnections()
				secure, err := d.dialTLS(ctx, target, protocolBulk)
				if err != nil {
					return nil, err
				}
				d.bulkConnectionCount.Add(1)
				return &uploadConnection{secure, sync.OnceFunc(func() { d.bulkConnectionCount.Add(-1) })}, nil
			},
			DisableCompression:  true,
			MaxIdleConnsPerHost: maxIdleConnectionCount,
			IdleConnTimeout:     d.getIdleTimeout(target, bulkIdleTimeout),
		}
	}
	return d.bulkPools[key], nil
}

// closeExcessConnections closes the idle bulk connections once all take a quarter of the process's descriptors.
func (d *Dialer) closeExcessConnections() {
	if d.bulkConnectionCount.Load() < int64(getConnectionCapacity()/2) {
		return
	}
	d.mutex.RLock()
	pools := slices.Collect(maps.Values(d.bulkPools))
	d.mutex.RUnlock()
	for _, pool := range pools {
		pool.CloseIdleConnections()
	}
}

// uploadConnection makes net/http write a request body in batches, and not 32 KiB at a time.
type uploadConnection struct {
	net.Conn
	reportClose func()
}

func (c uploadConnection) Close() error {
	defer c.reportClose()
	return c.Conn.Close()
}

func (c uploadConnection) ReadFrom(source io.Reader) (int64, error) { return copyInBatches(c, source) }

// streamedBody records the error of a request body, to distinguish it from a network error.
type streamedBody struct {
	source                 io.Reader
	expectedSize, readSize int64
	err                    atomic.Pointer[error]
}

// checkBodySize precedes the same check of net/http, which closes the connection and may report only that.
func checkBodySize(expectedSize, actualSize int64) error {
	if expectedSize < 0 || actualSize == expectedSize {
		return nil
	}
	return errcode.New(errcode.Invalid, "bulk request has ContentLength=%d with Body length %d", expectedSize, actualSize)
}

func (b *streamedBody) Read(p []byte) (int, error) {
	n, err := b.source.Read(p)
	if b.readSize += int64(n); errors.Is(err, io.EOF) {
		err = cmp.Or(checkBodySize(b.expectedSize, b.readSize), err)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		b.err.Store(new(err))
	}
	return n, err
}

func readHandlerError(target Target, response *http.Response) error {
	message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorMessageSize))
	code, err := strconv.ParseUint(response.Header.Get(errorCodeHeader), 10, 32)
	if err != nil && response.StatusCode == http.StatusNotFound {
		return errcode.New(errcode.Other, "%s answered %w", target, ErrUnknownPath)
	}
	if err != nil || errcode.Code(code) == errcode.OK {
		return errcode.New(errcode.Other, "%s answered %.80q", target, response.Status)
	}
	err = errcode.New(errcode.Code(code), "%s", message)
	if response.Header.Get(rangeErrorHeader) != "" {
		return RangeError{err}
	}
	return err
}

// bulkResponse is a response body. Close may be called while a Read is blocked.
type bulkResponse struct {
	ctx    context.Context
	target Target
	// abort closes the connection unless body has ended. detach stops ctx from calling abort.
	abort  context.CancelFunc
	detach func() bool

	readMutex sync.Mutex
	body      io.Reader
	err       error // sticky
}

func (r *bulkResponse) Read(p []byte) (int, error) {
	r.readMutex.Lock()
	defer r.readMutex.Unlock()
	if r.err != nil {
		return 0, r.err
	}
	// net/http fills the whole buffer from a chunk, which would make a slow stream appear silent.
	n, err := r.body.Read(p[:min(len(p), maxPlaintextSize)])
	if err == nil {
		return n, nil
	}
	r.endRequest()
	r.err = io.EOF
	if !errors.Is(err, io.EOF) {
		r.err = r.wrapNetworkError(err)
	}
	return n, r.err
}

// Close keeps the connection if only the end of the body is unread, which is usual when the caller
// has read an expected number of bytes. net/http by itself would close it.
func (r *bulkResponse) Close() error {
	if !r.readMutex.TryLock() {
		r.endRequest()
		return nil
	}
	defer r.readMutex.Unlock()
	if r.err == nil {
		r.err = http.ErrBodyReadAfterClose
		r.detach()
		go func() {
			defer r.abort()
			defer time.AfterFunc(endOfBodyTimeout, r.abort).Stop()
			_, _ = r.body.Read(make([]byte, 1))
		}()
	}
	return nil
}

func (r *bulkResponse) endRequest() {
	r.detach()
	r.abort()
}

// wrapNetworkError describes a failure of the connection. It does not wrap err, so that a truncated
// response is never taken for io.EOF.
func (r *bulkResponse) wrapNetworkError(err error) error {
	if r.ctx.Err() != nil {
		return errcode.New(errcode.Unavailable, "transfer with %s: %w", r.target, context.Cause(r.ctx))
	}
	return errcode.New(errcode.Unavailable, "transfer with %s: %s", r.target, err.Error())
}
