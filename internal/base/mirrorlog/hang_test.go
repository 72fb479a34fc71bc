package mirrorlog

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/diskguard"
)

func TestAppendContinuesWithoutAHungDiskWhoseLateWriteIsHarmless(t *testing.T) {
	t.Parallel()
	directories := []string{t.TempDir(), t.TempDir()}
	log := New(directories, "log")
	writer, err := log.CreateFile("1", []byte("header"))
	require.NoError(t, err)
	awake := make(chan struct{})
	wakeUp := sync.OnceFunc(func() { close(awake) })
	defer wakeUp()
	err = writer.applyToCopies(func(file *os.File) error {
		if filepath.Dir(filepath.Dir(file.Name())) == directories[0] {
			<-awake
		}
		_, err := file.WriteString(" late")
		return err
	})
	require.ErrorIs(t, err, diskguard.ErrHung)
	require.ErrorContains(t, err, directories[0])
	require.NoError(t, writer.Append([]byte(" next")))
	require.Equal(t, 1, writer.GetCopyCount())
	writer.Close()
	files := log.ListFiles()
	require.Len(t, files[0].Copies, 1)
	require.ErrorIs(t, log.ExtendCopies(files), diskguard.ErrHung)

	wakeUp()
	require.Eventually(t, func() bool { return log.ExtendCopies(files) == nil }, time.Minute, time.Millisecond)
	for _, directory := range directories {
		content, err := os.ReadFile(filepath.Join(directory, "log", "1"))
		require.NoError(t, err)
		require.Equal(t, "header late next", string(content))
	}
}

func TestDropDeletedCopiesDoesNotAccessAHungDisk(t *testing.T) {
	t.Parallel()
	log := New([]string{t.TempDir(), t.TempDir()}, "log")
	writer, err := log.CreateFile("1", []byte("header"))
	require.NoError(t, err)
	defer writer.Close()
	require.ErrorIs(t, log.disks[0].RunCall(func() error { <-t.Context().Done(); return nil }), diskguard.ErrHung)
	writer.DropDeletedCopies()
	require.Equal(t, 1, writer.GetCopyCount())
}
