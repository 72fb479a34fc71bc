package snapshots

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestCopyThatAFailedProtectClaimedOutlivesItsRelease(t *testing.T) {
	t.Parallel()
	topology := sim.NewTopology(5)
	topology.RetentionPeriod = "20s"
	for i := range topology.Sites {
		topology.Sites[i].Pledge = "4MiB"
	}
	c := &collection{Federation: simtest.Start(t, topology), t: t, name: "survey"}
	c.publishFiles("claimed/table", "unclaimed")
	c.protectPath(0, "")
	c.WriteFiles(t, c.name, map[string][]byte{"claimed/very-large": simtest.GenerateBytes(1, 20<<20)})
	c.runCommand(0, "unprotect", "survey:")
	c.runCommand(6, "protect", "survey:claimed", "--retain-until", "2200-01-01")
	require.Len(t, c.listSnapshots("list", c.name), 1)
	simtest.WaitUntil(t, func() error {
		for _, lifetime := range c.listLifetimes() {
			if lifetime.DeleteAfter != "" {
				return errors.New(lifetime.Path + " is still released")
			}
		}
		return nil
	})
	require.False(t, c.getCopyStatus("survey:unclaimed").Durable)
	require.Equal(t, "claimed/table", string(c.runCommand(0, "cat", "survey:claimed/table", "--source=durable").Stdout))
	c.runCommand(0, "unprotect", "survey:claimed/table")
}
