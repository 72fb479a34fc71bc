//go:build linux

package scan

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"os"
	"testing"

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
	_, data, err := e.readUnderLease(ctx, descriptor, &readReservation{reading: semaphore.NewWeighted(maxReadingBytes)})
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, data))
	require.Positive(t, checkCount)
}

func compressZeros(t *testing.T) []byte {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write(make([]byte, 1<<20))
	require.NoError(t, errors.Join(err, writer.Close()))
	return compressed.Bytes()
}
