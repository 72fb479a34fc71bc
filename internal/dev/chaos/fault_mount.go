package chaos

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/dev/chaos/history"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

// moveDisks exchanges the mount points of two fragment disks, as a reboot can, and later restores them.
func (c *campaign) moveDisks(ctx context.Context, random *rand.Rand, event *history.Event) error {
	return c.useLockedDisks(random, event, shuffleItems(random, c.sites), sim.HoldsFragments,
		func(site string, disks []sim.Disk) error {
			return c.holdExchange(ctx, random, site, disks[0].Path, disks[1].Path)
		})
}

// mountForeignDisk replaces a fragment disk for a while by one of another federation, from a site of the
// same name and with the same stripe IDs, and records whether any of its files changed.
func (c *campaign) mountForeignDisk(ctx context.Context, random *rand.Rand, event *history.Event) error {
	return c.useLockedDisks(random, event, shuffleItems(random, c.sites), sim.HoldsFragments,
		func(site string, disks []sim.Disk) error {
			event.Disk = disks[0].ID
			directory := filepath.Join(c.getSiteDirectory(site), "pilot")
			defer os.RemoveAll(directory)
			foreignPath, err := c.createForeignDisk(ctx, site, directory, disks[0])
			if err != nil {
				return err
			}
			expected, err := hashFiles(foreignPath)
			if err = errors.Join(err, c.holdExchange(ctx, random, site, disks[0].Path, foreignPath)); err != nil {
				return err
			}
			actual, err := hashFiles(foreignPath)
			if err == nil && !maps.Equal(actual, expected) {
				maps.DeleteFunc(actual, func(path, hash string) bool { return expected[path] == hash })
				c.recorder.Record(history.Event{Kind: history.ForeignWrite, Start: event.Start, Site: site,
					Error: fmt.Sprint("new or changed files: ", slices.Sorted(maps.Keys(actual)))})
			}
			return err
		})
}

// createForeignDisk founds a federation in directory, and copies the fragments of source to one of its disks.
func (c *campaign) createForeignDisk(ctx context.Context, site, directory string, source sim.Disk) (string, error) {
	arguments := []string{"init", "--site", site, "--host", "127.0.0.1", "--pledge", "1GiB", "--region", "valley",
		"--allow-shared-device", "--config-dir", filepath.Join(directory, "config")}
	for index, flag := range []string{"--disk", "--disk", "--disk", "--metadata-disk", "--metadata-disk"} {
		path := filepath.Join(directory, fmt.Sprint(index))
		if err := os.MkdirAll(path, 0o700); err != nil {
			return "", err
		}
		arguments = append(arguments, flag, path)
	}
	if _, err := c.federation.RunCommand(ctx, filepath.Join(directory, "profile"), arguments...); err != nil {
		return "", err
	}
	path := filepath.Join(directory, "0")
	err := sim.Disk{Path: filepath.Join(source.Path, "fragments")}.SaveImage(filepath.Join(path, "fragments"))
	for _, file := range readFragmentFiles(path) {
		c.damage.restoredFiles.Store(file.getKey(), true)
	}
	return path, ignoreAbsence(err) // A wiped disk has no fragments.
}

// holdExchange runs site for a while with the directories firstPath and secondPath exchanged.
func (c *campaign) holdExchange(ctx context.Context, random *rand.Rand, site, firstPath, secondPath string) error {
	exchange := func() error {
		if err := c.federation.KillTarget(ctx, site); err != nil {
			return err
		}
		c.mountMutex.Lock()
		defer c.mountMutex.Unlock()
		temporaryPath := firstPath + ".unmounted"
		return errors.Join(os.Rename(firstPath, temporaryPath), os.Rename(secondPath, firstPath),
			os.Rename(temporaryPath, secondPath), c.federation.StartTarget(ctx, site))
	}
	if err := exchange(); err != nil {
		return err
	}
	sleepFor(ctx, drawDuration(random, 5*time.Second, 18*time.Second))
	return exchange()
}

// hashFiles returns the hash of each file beneath directory, by its relative path.
func hashFiles(directory string) (map[string]string, error) {
	hashes := map[string]string{}
	return hashes, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var data []byte
			data, err = os.ReadFile(path)
			hashes[path[len(directory):]] = computeHash(data)
		}
		return err
	})
}
