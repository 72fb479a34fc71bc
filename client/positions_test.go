package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestLookupIncludesTheWritesOfAnotherProcess(t *testing.T) {
	directory := t.TempDir()
	reader, writer := newPositionStore(directory), newPositionStore(directory)
	for _, index := range []uint64{7, 9} {
		require.NoError(t, writer.recordPositions([]*pb.Position{{Group: 1, Index: index}}))
		actual := reader.getConsistency().MinPositions
		require.Len(t, actual, 1)
		require.Equal(t, index, actual[0].Index)
	}
}
