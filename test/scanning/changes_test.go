//go:build linux

package scanning

import (
	"fmt"
	"os"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/format/content"
)

// checkRehash shows the limit of a scan that compares attributes, and its remedy.
func checkRehash(c *collection) {
	server := mountFileServer(c.t, c.root, false)
	server.hasConstantTimes.Store(true)
	c.requireWriteIndexed(server, "dose=10")
	server.writeFile(c.t, "data", []byte("dose=25"))
	for _, step := range []struct{ flags, expected string }{{"--rehash=false", "dose=10"}, {"--rehash", "dose=25"}} {
		c.runPublish(step.flags)
		hash := content.Sum([]byte(step.expected))
		require.Contains(c.t, string(c.RunAsUser(c.t, owner, "stat", c.name+":data", "--json").Stdout), fmt.Sprintf("%x", hash[:]))
	}
	c.RunAsUser(c.t, owner, "protect", c.name+":")
	require.Equal(c.t, "dose=25", string(c.RunAsUser(c.t, owner, "cat", c.name+":data", "--source", "durable").Stdout))
}

// checkRenameDuringHashing renames a directory while the scan of a project's update waits for another file.
func checkRenameDuringHashing(c *collection) {
	t := c.t
	require.NoError(t, os.Mkdir(c.getPath("server"), 0o755))
	server := mountFileServer(t, c.getPath("server"), false)
	c.writeFiles("incoming/run/frame")
	c.runPublish()
	c.RunAsUser(t, owner, "project", "create", "study")
	c.RunAsUser(t, owner, "project", "add", "study", c.name+":")
	server.isOnTape.Store(true)
	server.writeFile(t, "slow", []byte("slow"))
	update := c.NewCommand(t.Context(), c.GetUserProfile(owner), "project", "update", "study")
	require.NoError(t, update.Start())
	require.Eventually(t, func() bool { return server.recallCount.Load() > 0 }, simtest.Timeout, 100*time.Millisecond)
	require.NoError(t, os.Rename(c.getPath("incoming"), c.getPath("done")))
	server.endRecall()
	require.NoError(t, update.Wait())
	require.Equal(t, "incoming/run/frame", string(c.RunAsUser(t, owner, "cat", "study:"+c.name+"/done/run/frame").Stdout))
	require.NotContains(t, string(c.RunAsUser(t, owner, "find", "study:").Stdout), "incoming")
}

func checkInstrument(c *collection) {
	c.runPublish()
	frameCount := 0
	defer timing.RepeatInBackground(time.Millisecond, func() {
		frameCount++
		assert.NoError(c.t, os.WriteFile(c.getPath(fmt.Sprint("frame", frameCount)), []byte(fmt.Sprint(frameCount)), 0o644))
	})()
	for range 3 {
		c.RunAsUser(c.t, owner, "protect", c.name+":")
	}
}
