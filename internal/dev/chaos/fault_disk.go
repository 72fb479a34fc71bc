package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/dev/chaos/check"
	"github.com/fedstore/fedstore/internal/dev/chaos/history"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

// getDisks returns the disks of site that hold the given kind of data, or all if holds is empty.
func (c *campaign) getDisks(site, holds string) ([]sim.Disk, error) {
	status, err := c.federation.GetStatus()
	for _, siteStatus := range status.Sites {
		if siteStatus.Name == site {
			return slices.DeleteFunc(siteStatus.Disks, func(disk sim.Disk) bool { return holds != "" && disk.Holds != holds }), nil
		}
	}
	return nil, errors.Join(err, fmt.Errorf("the simulation has no site %q", site))
}

// damageDisk runs action on one disk. Metadata disks are drawn from the voters.
func (c *campaign) damageDisk(ctx context.Context, random *rand.Rand, event *history.Event, holds string, action func(string, sim.Disk) error) error {
	candidates := c.sites
	if holds == sim.HoldsMetadata {
		candidates = c.findVoters(ctx, random)
	}
	return c.damageSite(shuffleItems(random, candidates), event, func(site string) error {
		disks, err := c.getDisks(site, holds)
		if err != nil {
			return err
		}
		disk := drawItem(random, disks)
		event.Disk = disk.ID
		return action(site, disk)
	})
}

func (c *campaign) wipeFragmentDisk(ctx context.Context, random *rand.Rand, event *history.Event) error {
	return c.damageDisk(ctx, random, event, sim.HoldsFragments, func(site string, disk sim.Disk) error {
		c.damage.failedDisks.Store(site, disk)
		return c.federation.WipeDisk(site, disk.ID)
	})
}

func (c *campaign) wipeMetadataDisk(ctx context.Context, random *rand.Rand, event *history.Event) error {
	return c.damageDisk(ctx, random, event, sim.HoldsMetadata, func(site string, disk sim.Disk) error {
		return c.federation.WipeDisk(site, disk.ID)
	})
}

func (c *campaign) corruptFragmentDisk(ctx context.Context, random *rand.Rand, event *history.Event) error {
	return c.damageDisk(ctx, random, event, sim.HoldsFragments, func(site string, disk sim.Disk) error {
		c.damage.corruptedDisks.Store(site, disk)
		return corruptFiles(filepath.Join(disk.Path, "fragments"), random)
	})
}

// corruptMetadataDisk restarts the site, so that its nodes read what was corrupted.
func (c *campaign) corruptMetadataDisk(ctx context.Context, random *rand.Rand, event *history.Event) error {
	return c.damageDisk(ctx, random, event, sim.HoldsMetadata, func(site string, disk sim.Disk) error {
		return errors.Join(c.federation.KillTarget(ctx, site), corruptFiles(disk.Path, random), c.federation.StartTarget(ctx, site))
	})
}

// corruptFiles inverts one bit in half of the files beneath directory.
func corruptFiles(directory string, random *rand.Rand) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && random.IntN(2) == 0 {
			var data []byte
			if data, err = os.ReadFile(path); len(data) > 0 {
				offset := random.IntN(len(data))
				err = overwriteRange(path, []byte{data[offset] ^ 1<<random.IntN(8)}, int64(offset))
			}
		}
		return ignoreAbsence(err)
	})
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (c *campaign) rollBackFragmentDisk(ctx context.Context, random *rand.Rand, event *history.Event) error {
	return c.rollBackDisk(ctx, random, event, sim.HoldsFragments)
}

func (c *campaign) rollBackMetadataDisk(ctx context.Context, random *rand.Rand, event *history.Event) error {
	return c.rollBackDisk(ctx, random, event, sim.HoldsMetadata)
}

func (c *campaign) rollBackDisk(ctx context.Context, random *rand.Rand, event *history.Event, holds string) error {
	return c.damageDisk(ctx, random, event, holds, func(site string, disk sim.Disk) error {
		disks := []sim.Disk{disk}
		if err := c.snapshotDisks(ctx, site, disks); err != nil {
			return err
		}
		sleepFor(ctx, drawDuration(random, 2*time.Second, 5*time.Second))
		return errors.Join(c.federation.KillTarget(ctx, site), c.restoreDisks(disks), c.federation.StartTarget(ctx, site))
	})
}

func getSnapshotPath(disk sim.Disk) string { return disk.Path + ".snapshot" }

// snapshotDisks copies disks while their site is suspended, so the copy is the state at one instant.
func (c *campaign) snapshotDisks(ctx context.Context, site string, disks []sim.Disk) error {
	err := c.federation.SuspendSite(ctx, site)
	for _, disk := range disks {
		err = errors.Join(err, copyDirectory(disk.Path, getSnapshotPath(disk)))
	}
	return errors.Join(err, c.federation.ResumeTarget(ctx, site))
}

func copyDirectory(source, destination string) error {
	return filepath.WalkDir(source, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		copyPath := destination + path[len(source):]
		if entry.IsDir() {
			return os.MkdirAll(copyPath, 0o700)
		}
		data, err := os.ReadFile(path)
		return errors.Join(err, os.WriteFile(copyPath, data, 0o600))
	})
}

// restoreDisks replaces the disks of a stopped site with their snapshots.
func (c *campaign) restoreDisks(disks []sim.Disk) (err error) {
	for _, disk := range disks {
		for _, file := range readFragmentFiles(getSnapshotPath(disk)) {
			// A file name has only the stripe, so the disk may now hold another group under it.
			current, isPresent := readFragmentHeader(disk.Path + file.path[len(getSnapshotPath(disk)):])
			if !isPresent || current.Group != file.Group || current.Index != file.Index {
				c.damage.restoredFiles.Store(file.getKey(), true)
			}
		}
		discardedPath := disk.Path + ".discarded"
		err = errors.Join(err, os.Rename(disk.Path, discardedPath), os.Rename(getSnapshotPath(disk), disk.Path), os.RemoveAll(discardedPath))
	}
	return err
}

// eraseReplica restarts a voter with its keys but without any copy of its log and state.
func (c *campaign) eraseReplica(ctx context.Context, random *rand.Rand, event *history.Event) error {
	if !c.damage.useOnce(event.Detail) {
		return nil
	}
	return c.damageSite(shuffleItems(random, c.findVoters(ctx, random)), event, func(site string) error {
		disks, err := c.getDisks(site, "")
		err = errors.Join(err, c.federation.KillTarget(ctx, site+"-core"))
		for _, disk := range disks {
			err = errors.Join(err, os.RemoveAll(filepath.Join(disk.Path, "core", "raft")))
		}
		return errors.Join(err, c.federation.StartTarget(ctx, site+"-core"))
	})
}

// newBitFlipFault flips bits in any file of one disk under the running nodes, and restarts them later.
// A disk whose label was hit is replaced in the recovery phase.
func newBitFlipFault(holds string) injectFunc {
	return func(c *campaign, ctx context.Context, random *rand.Rand, event *history.Event) error {
		return c.damageDisk(ctx, random, event, holds, func(site string, disk sim.Disk) error {
			label := readLabel(disk.Path)
			err := corruptFiles(disk.Path, random)
			if !bytes.Equal(label, readLabel(disk.Path)) {
				c.damage.failedDisks.Store(site, disk)
			} else if holds == sim.HoldsFragments {
				c.damage.corruptedDisks.Store(site, disk)
			}
			waitDuringFault(ctx, random)
			return errors.Join(err, c.restartTarget(ctx, site))
		})
	}
}

// revertSite takes an image of all disks of a site, during an upload if it sees one, and later reverts to it.
func (c *campaign) revertSite(ctx context.Context, random *rand.Rand, event *history.Event) error {
	return c.damageSite(shuffleItems(random, c.sites), event, func(site string) error {
		event.Disk = check.AllDisks
		disks, err := c.getDisks(site, "")
		if err != nil {
			return err
		}
		uploadContext, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		isIncomplete := func(file fragmentFile) bool { return !file.isComplete() }
		for range timing.Repeat(uploadContext, fragmentPollInterval, timing.Immediately) {
			if slices.ContainsFunc(readFragmentFiles(disks[0].Path), isIncomplete) {
				break
			}
		}
		if err := c.snapshotDisks(ctx, site, disks); err != nil {
			return err
		}
		sleepFor(ctx, drawDuration(random, 5*time.Second, 20*time.Second))
		return errors.Join(c.federation.KillTarget(ctx, site), c.restoreDisks(disks), c.federation.StartTarget(ctx, site))
	})
}
