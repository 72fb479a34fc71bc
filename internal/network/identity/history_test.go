package identity

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestOnlyAnEmptyCoreTakesTheRegistryOfAnUndoneRestore(t *testing.T) {
	earlier, undone, next := &pb.SiteRegistry{Version: 50}, &pb.SiteRegistry{Version: 1 << 40}, &pb.SiteRegistry{Version: 1 << 42}
	for replicaIndex, expected := range map[uint64]*pb.SiteRegistry{0: undone, 60: earlier} {
		trust := NewTrust(undone)
		require.NoError(t, trust.AbandonHistory(earlier))
		trust.SetReplicaIndex(replicaIndex)
		trust.Update(undone)
		require.Same(t, expected, trust.GetRegistry(), "replica index %d", replicaIndex)
		trust.Update(next)
		require.Same(t, next, trust.GetRegistry(), "replica index %d", replicaIndex)
	}
}
