package durabilityservice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestFrequentRegistryChangesDoNotExtendTheWaitForTheLeader(t *testing.T) {
	c, start := &controller{}, time.Now()
	for step := range uint64(10) {
		c.observeRegistry(&pb.SiteRegistry{Version: 2 + step}, 1, start.Add(time.Duration(step)*time.Second))
	}
	require.Equal(t, start, c.registrySeenAt)

	later := start.Add(time.Minute)
	c.observeRegistry(&pb.SiteRegistry{Version: 12}, 11, later)
	require.Equal(t, later, c.registrySeenAt)
}
