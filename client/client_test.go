package client

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/profile"
)

func TestConcurrentProcessesKeepTheGreatestPositions(t *testing.T) {
	directory := t.TempDir()
	var writers sync.WaitGroup
	for index := range uint64(50) {
		writers.Go(func() {
			assert.NoError(t, newPositionStore(directory).recordPositions([]*pb.Position{{Group: 0, Index: index + 1}, {Group: 3, Index: 100 - index}}))
		})
	}
	writers.Wait()
	require.Equal(t, map[uint32]uint64{0: 50, 3: 100}, newPositionStore(directory).indexes)
	files, err := os.ReadDir(filepath.Join(directory, profile.PositionsDirectory))
	require.NoError(t, err)
	require.Len(t, files, 2)
}

func TestFailuresKeepTheirKindOnlyIfAllShareAnExitCode(t *testing.T) {
	for expected, codes := range map[ErrorKind][]errcode.Code{
		0:           nil,
		KindCorrupt: {errcode.Corrupt, errcode.Corrupt},
		KindDenied:  {errcode.Denied, errcode.NotFound},
		KindOther:   {errcode.Corrupt, errcode.Unavailable, errcode.Corrupt},
	} {
		summary := &failureSummary{}
		for _, code := range codes {
			summary.addFailure([]byte("path"), errcode.New(code, "cause"))
		}
		require.Equal(t, expected, GetErrorKind(summary.getError(nil)))
	}
}
