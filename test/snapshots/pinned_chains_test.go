package snapshots

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestChainsResolveInTheirOwnVersion(t *testing.T) {
	federation := simtest.Start(t, sim.NewTopology(5))
	runCase := func(name string, run func(*collection)) {
		t.Run(name, func(t *testing.T) {
			c := &collection{Federation: federation, t: t, name: name}
			c.writeFiles("", "first/table", "first/other", "second/table")
			c.writeLinks(map[string]string{"all": "run", "table": "run/table", "run": "first"})
			c.runCommand(0, "publish", c.directory, "--name", c.name)
			c.runProjectCommand(0, "create")
			run(c)
			c.requireProjectPaths("table", "run", "first/table")
			require.Equal(t, "first/table", string(c.runCommand(0, "cat", c.getProject()+":"+name+"/first/table").Stdout))
			c.removeItem("table")
			c.requireProjectPaths()
		})
	}
	runCase("outdated", func(c *collection) {
		c.runProjectCommand(0, "add", ":all", "--links", "content")
		require.NoError(c.t, os.Remove(c.getPath("run")))
		c.runProjectCommand(0, "add", ":table", "--links", "content")
		c.removeItem("all")
	})
	runCase("unchecked", func(c *collection) {
		c.runProjectCommand(0, "add", ":all", "--links", "content")
		c.runProjectCommand(0, "add", ":table", "--links", "keep", "--no-scan")
		c.removeItem("all")
	})
	runCase("snapshot", func(c *collection) {
		id := c.protectPath(0, "").SnapshotID
		c.writeLinks(map[string]string{"table": "second/table", "run": "second"})
		c.runCommand(0, "publish", c.directory, "--name", c.name)
		c.runProjectCommand(0, "add", ":table", "--links", "content", "--snapshot", fmt.Sprint(id))
	})
}
