package destination

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

func openPipe(t *testing.T, flags int) (readEnd, writeEnd *os.File) {
	var descriptors [2]int
	require.NoError(t, unix.Pipe2(descriptors[:], flags|unix.O_CLOEXEC))
	readEnd, writeEnd = os.NewFile(uintptr(descriptors[0]), "read end"), os.NewFile(uintptr(descriptors[1]), "write end")
	t.Cleanup(func() { _, _ = readEnd.Close(), writeEnd.Close() })
	return readEnd, writeEnd
}

// startWriting writes random bytes from one reused buffer of an unaligned size, and closes pipe.
func startWriting(pipe *os.File) (expected []byte, _ *pipeWriter, wait func() error) {
	expected = make([]byte, minSpliceOffset+3*hugePageSize+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	writer, release := NewStreamWriter(pipe)
	var group errgroup.Group
	group.Go(func() error {
		defer pipe.Close()
		defer release()
		buffer := make([]byte, 300_001)
		for chunk := range slices.Chunk(expected, len(buffer)) {
			if _, err := writer.Write(buffer[:copy(buffer, chunk)]); err != nil {
				return err
			}
		}
		return nil
	})
	return expected, writer.(*pipeWriter), group.Wait
}

func TestPagesThatThePipeReaderRetainsAreNeverOverwritten(t *testing.T) {
	readEnd, writeEnd := openPipe(t, 0)
	expected, writer, wait := startWriting(writeEnd)
	// splice moves page references, so all pages stay in these pipes until the writer has ended.
	var retainingPipes []io.Reader
	for {
		retainingReadEnd, retainingWriteEnd := openPipe(t, 0)
		size, err := unix.Splice(int(readEnd.Fd()), nil, int(retainingWriteEnd.Fd()), nil, pipeCapacity, 0)
		require.NoError(t, err)
		require.NoError(t, retainingWriteEnd.Close())
		if retainingPipes = append(retainingPipes, retainingReadEnd); size == 0 {
			break
		}
	}
	require.NoError(t, wait())
	actual, err := io.ReadAll(io.MultiReader(retainingPipes...))
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
	if writer.hasSpliceFailed {
		t.Skip("the system refuses vmsplice or a larger pipe, so only the fallback was tested")
	}
}

func TestNonBlockingPipeReceivesEveryByte(t *testing.T) {
	readEnd, writeEnd := openPipe(t, unix.O_NONBLOCK)
	expected, _, wait := startWriting(writeEnd)
	// Small reads let the pipe fill, so that vmsplice fails in the middle of a write.
	var actual bytes.Buffer
	_, err := io.CopyBuffer(struct{ io.Writer }{&actual}, struct{ io.Reader }{readEnd}, make([]byte, 128))
	require.NoError(t, err)
	require.NoError(t, wait())
	require.True(t, bytes.Equal(expected, actual.Bytes()))
}

func TestClosedPipeIsAnError(t *testing.T) {
	readEnd, writeEnd := openPipe(t, 0)
	_, _, wait := startWriting(writeEnd)
	_, err := io.CopyN(io.Discard, readEnd, minSpliceOffset+hugePageSize)
	require.NoError(t, err)
	require.NoError(t, readEnd.Close())
	require.ErrorIs(t, wait(), unix.EPIPE)
}
