package chaos

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/fedstore/fedstore/internal/dev/chaos/history"
)

var fullDisksPattern = regexp.MustCompile(`(?m)^fedstore: .*metadata.*no space left on device`)

// getTmpfsSites returns the sites whose disks share one tmpfs: an owner's and another.
func (c *campaign) getTmpfsSites() []string {
	if !c.options.MountsTmpfs {
		return nil
	}
	return []string{c.sites[1], c.sites[northSiteCount]}
}

func (c *campaign) getSiteDirectory(site string) string {
	return filepath.Join(c.federation.Directory, "sites", site)
}

// moveSiteToTmpfs restarts site with all its files on a new tmpfs.
func (c *campaign) moveSiteToTmpfs(ctx context.Context, site string) error {
	directory := c.getSiteDirectory(site)
	movedDirectory := directory + ".moved"
	if err := errors.Join(c.federation.KillTarget(ctx, site), os.Rename(directory, movedDirectory), os.Mkdir(directory, 0o700)); err != nil {
		return err
	}
	if err := mountTmpfs(directory); err != nil {
		return err
	}
	c.mountPoints = append(c.mountPoints, directory)
	return errors.Join(copyDirectory(movedDirectory, directory), c.federation.StartTarget(ctx, site))
}

// fillSite uses up the file system of all disks of a site, so that its writes fail with ENOSPC. Only
// the core may exit, with an error that matches fullDisksPattern; it is then started again.
func (c *campaign) fillSite(ctx context.Context, random *rand.Rand, event *history.Event) error {
	getFillerPath := func(site string) string { return filepath.Join(c.getSiteDirectory(site), "filler") }
	var logOffset int
	return c.holdProcessFault(ctx, random, event, processFault{shuffleItems(random, c.getTmpfsSites()), 1, "",
		func(_ context.Context, site string) error {
			logOffset = len(c.readLog(site + "-core"))
			return allocateFreeSpace(getFillerPath(site))
		},
		func(ctx context.Context, site string) error {
			core := site + "-core"
			if slices.Contains(c.findStoppedProcesses()[site], core) && !fullDisksPattern.Match(c.readLog(core)[logOffset:]) {
				c.recordExit(site, core)
			}
			return errors.Join(os.Remove(getFillerPath(site)), c.restartTarget(ctx, core))
		},
	})
}
