//go:build linux

package scanning

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fedstore/fedstore/internal/dev/disktest"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestNetworkFileSystems(t *testing.T) {
	if err := unix.Access("/dev/fuse", unix.R_OK|unix.W_OK); err != nil {
		disktest.SkipOutsideCI(t, "FUSE is unavailable: %v", err)
	}
	if !simtest.RunInMountNamespace(t) {
		return
	}
	federation := simtest.Start(t, sim.NewTopology(7))
	// The last check loses a site.
	for i, check := range []func(*collection){
		checkAttributeCache, checkCoarseClock, checkChangedOwner, checkRehash, checkRenameDuringHashing, checkTape,
	} {
		name := []string{"cached", "coarse", "owner", "rehash", "rename", "tape"}[i]
		t.Run(name, func(t *testing.T) {
			root := filepath.Join(federation.PublishRoot, name)
			require.NoError(t, os.Mkdir(root, 0o755))
			check(&collection{Federation: federation, t: t, name: name, root: root})
		})
	}
}

func (c *collection) requireWriteIndexed(server *fileServer, text string) {
	server.writeFile(c.t, "data", []byte(text))
	c.runPublish()
	require.Equal(c.t, text, string(c.RunAsUser(c.t, owner, "cat", c.name+":data").Stdout))
}

func checkAttributeCache(c *collection) {
	server := mountFileServer(c.t, c.root, false)
	c.requireWriteIndexed(server, "first")
	c.runPublish() // A read invalidates the cached attributes, and this scan caches them again.
	c.requireWriteIndexed(server, "second")
}

func checkCoarseClock(c *collection) {
	server := mountFileServer(c.t, c.root, true)
	for version := range 3 {
		c.requireWriteIndexed(server, fmt.Sprint("version ", version))
	}
}

// checkChangedOwner blocks the read of a file that is too small to pass as offline.
func checkChangedOwner(c *collection) {
	t, server := c.t, mountFileServer(c.t, c.root, false)
	server.writeFile(t, "large", simtest.GenerateBytes(1, 100_000))
	server.writeFile(t, "small", []byte("small"))
	c.runPublish()
	server.isOnTape.Store(true)
	for _, path := range []string{"large", "small"} {
		require.NoError(t, os.Chown(c.getPath(path), os.Getuid(), -1))
	}
	simtest.WaitUntil(t, func() error {
		if server.recallCount.Load() == 0 {
			return errors.New("the agent has not read a file again")
		}
		return nil
	})
	require.NoError(t, os.WriteFile(c.getPath("new"), nil, 0o644))
	simtest.WaitUntil(t, func() error {
		if listing := string(c.RunAsUser(t, owner, "ls", c.name+":").Stdout); !strings.Contains(listing, "new") {
			return fmt.Errorf("the listing lacks the new file: %q", listing)
		}
		return nil
	})
	server.endRecall()
	server.recallCount.Store(0)
	c.runPublish()
	require.Positive(t, server.recallCount.Load(), "the command must be the first to read the large file")
}

func checkTape(c *collection) {
	t, server, profile := c.t, mountFileServer(c.t, c.root, false), c.GetUserProfile(owner)
	data := simtest.GenerateBytes(1, 100_000)
	server.writeFile(t, "saved", data)
	c.runPublish()
	c.RunAsUser(t, owner, "protect", c.name+":")
	server.writeFile(t, "unsaved", data[1:])
	c.runPublish()
	server.isOnTape.Store(true)
	c.runPublish() // The kernel's cached attributes now have no blocks.
	c.repairOneSite()
	require.Zero(t, server.recallCount.Load())

	require.Equal(t, data, c.RunAsUser(t, owner, "cat", c.name+":saved").Stdout)
	server.writeFile(t, "new", data[2:])
	for _, command := range [][]string{
		{"cat", c.name + ":unsaved"}, {"protect", c.name + ":unsaved"}, {"publish", c.root, "--name", c.name},
	} {
		result := c.RequireExit(t, 4, profile, append(command, "--timeout", "5s")...)
		require.Contains(t, string(result.Stderr),
			"the agent is running, but waits for a file system that is recalling from tape")
	}
	server.endRecall()
	require.Equal(t, data[1:], c.RunAsUser(t, owner, "cat", c.name+":unsaved").Stdout)
}

// repairOneSite loses a site that holds fragments, and waits until its group is rebuilt.
func (c *collection) repairOneSite() {
	type status struct {
		Sites []struct {
			Name      string
			UsedBytes int `json:"used_bytes"`
		}
		Stripes struct{ Degraded int }
		Repair  struct {
			RepairedGroupCount int `json:"repaired_group_count"`
		}
	}
	getStatus := func() status {
		return simtest.DecodeLines[status](c.t, c.RunAsAdmin(c.t, owner, "status", "--json"))[0]
	}
	var lostSite string
	simtest.WaitUntil(c.t, func() error {
		for _, site := range getStatus().Sites {
			if site.UsedBytes > 0 && site.Name != owner {
				lostSite = site.Name
				return nil
			}
		}
		return errors.New("no other site reports fragments")
	})
	require.NoError(c.t, c.DestroyTarget(c.t.Context(), lostSite))
	c.RunAsAdmin(c.t, owner, "site", "declare-lost", lostSite)
	simtest.WaitUntil(c.t, func() error {
		if current := getStatus(); current.Repair.RepairedGroupCount == 0 || current.Stripes.Degraded > 0 {
			return fmt.Errorf("the repair is incomplete: %+v", current)
		}
		return nil
	})
}
