//go:build linux

package scan

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/fedstore/fedstore/internal/server/agent/dataset"
)

// observedContext calls observe whenever its user checks for a cancellation.
type observedContext struct {
	context.Context
	observe func()
}

func (c observedContext) Err() error {
	c.observe()
	return c.Context.Err()
}

func TestCaptureSearchesForCredentialsAfterItsLease(t *testing.T) {
	f := newFixture(t)
	// The search of an archive checks the context.
	expected := append(compressZeros(t), make([]byte, 2*leasedReadSize+1)...)
	expected[len(expected)-1] = 1
	require.NoError(t, os.WriteFile(f.getPath("state"), expected, 0o644))
	root, err := dataset.OpenRoot([]string{"/"}, f.root)
	require.NoError(t, err)
	defer root.Close()
	descriptor, err := root.OpenFile("state")
	require.NoError(t, err)
	defer descriptor.Close()
	checkCount := 0
	ctx := observedContext{t.Context(), func() {
		checkCount++
		lease, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETLEASE, 0)
		require.NoError(t, err)
		require.Equal(t, unix.F_UNLCK, lease)
	}}
	e := examiner{directory: root}
	_, data, err := e.readUnderLease(ctx, descriptor, descriptor, &readReservation{reading: semaphore.NewWeighted(maxReadingBytes)})
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, data))
	require.Positive(t, checkCount)
}

// observedReader calls observe before each read.
type observedReader struct {
	io.ReaderAt
	observe func()
}

func (r observedReader) ReadAt(data []byte, offset int64) (int, error) {
	r.observe()
	return r.ReaderAt.ReadAt(data, offset)
}

// largeCapture is the capture of a file of over leasedReadSize bytes.
type largeCapture struct {
	examiner
	path       string
	descriptor dataset.File
	expected   []byte
	reading    *semaphore.Weighted
}

func newLargeCapture(t *testing.T) *largeCapture {
	f := newFixture(t)
	c := &largeCapture{path: f.getPath("state"), expected: bytes.Repeat([]byte{1}, leasedReadSize+1)}
	require.NoError(t, os.WriteFile(c.path, c.expected, 0o644))
	root, err := dataset.OpenRoot([]string{"/"}, f.root)
	require.NoError(t, err)
	t.Cleanup(func() { root.Close() })
	c.directory = root
	c.descriptor, err = root.OpenFile("state")
	require.NoError(t, err)
	t.Cleanup(func() { c.descriptor.Close() })
	return c
}

// readContent must be called once.
func (c *largeCapture) readContent(t *testing.T, observeRead func()) []byte {
	reservation := &readReservation{reading: c.reading}
	if c.reading == nil {
		reservation.reading = semaphore.NewWeighted(maxReadingBytes)
	}
	defer reservation.releaseBytes()
	_, data, err := c.readUnderLease(t.Context(), c.descriptor, observedReader{c.descriptor, observeRead}, reservation)
	require.NoError(t, err)
	return data
}

func (c *largeCapture) openForWriting(t *testing.T) (*os.File, error) {
	writer, err := os.OpenFile(c.path, os.O_WRONLY|unix.O_NONBLOCK, 0)
	if err == nil {
		t.Cleanup(func() { _ = writer.Close() })
	}
	return writer, err
}

func TestCaptureOfALargeFileNeedsOnlyOneCloseOfItsWriter(t *testing.T) {
	c := newLargeCapture(t)
	writer, err := c.openForWriting(t)
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		var isClosed atomic.Bool
		time.AfterFunc(leaseTimeout/2, func() { isClosed.Store(writer.Close() == nil) })
		data := c.readContent(t, func() {
			if isClosed.Load() {
				_, _ = c.openForWriting(t) // Unless a lease refuses it, the writer never closes the file again.
			}
		})
		require.True(t, bytes.Equal(c.expected, data))
	})
}

func TestCaptureThatWaitsForItsWriterYieldsItsMemory(t *testing.T) {
	c := newLargeCapture(t)
	_, err := c.openForWriting(t)
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		c.reading = semaphore.NewWeighted(maxReadingBytes)
		startTime, waitTime := time.Now(), make(chan time.Duration, 1)
		time.AfterFunc(leasePollInterval, func() {
			if c.reading.Acquire(t.Context(), maxReadingBytes) == nil {
				c.reading.Release(maxReadingBytes)
			}
			waitTime <- time.Since(startTime)
		})
		require.Nil(t, c.readContent(t, func() {}))
		require.Less(t, <-waitTime, 10*leasePollInterval)
	})
}

// An expected failure: see journal/bugs/scanning/protect_makes_nonblocking_open_fail.md.
func TestNonblockingOpenSucceedsDuringACapture(t *testing.T) {
	c := newLargeCapture(t)
	var mutex sync.Mutex
	var openErr error
	c.readContent(t, func() {
		writer, err := c.openForWriting(t)
		if err == nil {
			err = writer.Close()
		}
		mutex.Lock()
		defer mutex.Unlock()
		openErr = errors.Join(openErr, err)
	})
	require.ErrorIs(t, openErr, unix.EWOULDBLOCK, "the expected failure is absent; update docs/known-issues.md")
	t.Skip("expected failure: the lease of a capture refuses an open with O_NONBLOCK while the file is copied")
}

func compressZeros(t *testing.T) []byte {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write(make([]byte, 1<<20))
	require.NoError(t, errors.Join(err, writer.Close()))
	return compressed.Bytes()
}
