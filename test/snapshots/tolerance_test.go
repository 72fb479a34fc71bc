package snapshots

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestProtectDoesNotCountAVoterThatHasJustFailed(t *testing.T) {
	t.Parallel()
	c := &collection{Federation: simtest.Start(t, sim.NewTopology(5)), t: t, name: "survey"}
	c.publishFiles("a")
	require.NoError(t, c.KillTarget(t.Context(), "site05-core"))
	c.runCommand(4, "protect", "survey:", "--timeout", "4s")
	c.runCommand(3, "cat", "survey:a", "--source", "durable")
	require.NoError(t, c.StartTarget(t.Context(), "site05-core"))
	c.requireSnapshot(c.protectPath(0, "").SnapshotID, readTree(t, c.directory))
}
