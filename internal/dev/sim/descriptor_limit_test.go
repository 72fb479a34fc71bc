package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/packetnet"
)

func TestProxiesOfTooManySitesAreRefused(t *testing.T) {
	t.Parallel()
	small, large := NewTopology(14), NewTopology(50)
	require.NoError(t, small.checkDescriptorLimit(4096))
	require.ErrorContains(t, large.checkDescriptorLimit(20_000), "need 29400 file descriptors")
	large.Packets = new(packetnet.Options)
	require.NoError(t, large.checkDescriptorLimit(20_000))
}
