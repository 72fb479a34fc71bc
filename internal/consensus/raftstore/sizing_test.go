package raftstore

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

func TestCacheGrowsWithTheStatesUpToItsLimit(t *testing.T) {
	const valueSize, group = 1 << 20, 3
	options := makeOptions(newDisks(t))
	options.MaxCacheGrowthBytes = 3 * valueSize / stateCacheDivisor
	store, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, valueSize)
	for valueCount := range 5 {
		require.InDelta(t, min(valueCount, 3)*valueSize/stateCacheDivisor, store.ResizeCache(), 1024)
		_, _ = random.Read(value)
		require.NoError(t, store.UpdateState(group, func(spaces protocol.Spaces) (*pb.RaftAppliedState, error) {
			return &pb.RaftAppliedState{Index: uint64(valueCount + 1)}, spaces.Machine.Set([]byte(strconv.Itoa(valueCount)), value)
		}))
		require.NoError(t, store.FlushState(group))
	}
}
