package sim

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHangOpensBlocksUntilItsContextEnds(t *testing.T) {
	disk := Disk{Path: t.TempDir()}
	path := filepath.Join(disk.Path, "file")
	require.NoError(t, os.WriteFile(path, []byte("content"), 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- disk.HangOpens(ctx) }()
	require.NoError(t, RetryUntilSuccess(ctx, func() error {
		file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil
		}
		return errors.Join(errors.New("the open would not block"), err, file.Close())
	}))
	cancel()
	require.NoError(t, <-result)
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}
