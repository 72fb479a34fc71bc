package federation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

func TestHealthCoversEveryGroup(t *testing.T) {
	const shardCount = 2
	require.NoError(t, checkStaleness(shardCount, func(raftgroup.ID) time.Duration { return maxHealthyStaleness }))
	for _, staleGroup := range []raftgroup.ID{raftgroup.Access, raftgroup.Durability, raftgroup.GetIndexID(0), raftgroup.GetIndexID(shardCount - 1)} {
		err := checkStaleness(shardCount, func(group raftgroup.ID) time.Duration {
			return map[raftgroup.ID]time.Duration{staleGroup: maxHealthyStaleness + 1}[group]
		})
		require.ErrorContains(t, err, ": "+raftgroup.Format(staleGroup))
	}
}
