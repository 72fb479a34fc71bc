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

// siteTmpfsBytes leaves room for a site's share of the large file, and for the snapshots of its disks.
const siteTmpfsBytes = 1 << 30

var fullDisksPattern = regexp.MustCompile(`(?m)^fedstore: .*metadata.*no space left on device`)

// getTmpfsSites returns the sites whose disks share one tmpfs: an owner's and another.
func (c *campaign) getTmpfsSites() []string {
	if !c.options.MountsTmpfs || c.options.Scenario != "" {
		return nil
	}
	return []string{c.sites[1], c.sites[northSiteCount]}
}

func (c *campaign) getSiteDirectory(site string) string {
	return filepath.Join(c.federation.Directory, "sites", site)
}

// moveSiteToTmpfs restarts site with all its files on a new tmpfs.
func (c *campaign) moveSiteToTmpfs(ctx context.Context, site string) error {
	return errors.Join(c.federation.KillTarget(ctx, site), c.moveToTmpfs(c.getSiteDirectory(site), siteTmpfsBytes), c.federation.StartTarget(ctx, site))
}

// moveToTmpfs mounts a new tmpfs of sizeBytes at directory, with its files.
func (c *campaign) moveToTmpfs(directory string, sizeBytes int) error {
	movedDirectory := directory + ".moved"
	if err := errors.Join(os.Rename(directory, movedDirectory), os.Mkdir(directory, 0o700)); err != nil {
		return err
	}
	if err := mountTmpfs(directory, sizeBytes); err != nil {
		return err
	}
	c.mountPoints = append(c.mountPoints, directory)
	return copyDirectory(movedDirectory, directory)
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
