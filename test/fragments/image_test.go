package fragments

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/format/erasure"
)

func (f *federation) listFragmentDisks(site string) []sim.Disk {
	return slices.DeleteFunc(f.getSite(site).Disks, func(disk sim.Disk) bool { return disk.Holds != sim.HoldsFragments })
}

// getSpareDisk returns a disk of the group's site that has none of its fragments.
func (f *federation) getSpareDisk(group []fragment) sim.Disk {
	return slices.DeleteFunc(f.listFragmentDisks(group[0].Site), func(disk sim.Disk) bool {
		return slices.ContainsFunc(group, func(stored fragment) bool { return stored.Disk == disk.ID })
	})[0]
}

// saveImagesDuringUpload returns, by site, a directory with an image of each disk, in which all fragments
// are unfinished.
func (f *federation) saveImagesDuringUpload(name string) map[string]string {
	require.NoError(f.t, f.SetLinkRate(origin, 8))
	protected := make(chan error, 1)
	go func() {
		_, err := f.RunCommand(f.t.Context(), f.GetUserProfile(origin), "protect", name+":")
		protected <- err
	}()
	images := map[string]string{}
	simtest.WaitUntil(f.t, func() error {
		stripes := f.listStripes()
		if len(stripes) == 0 {
			return errors.New("no stripe is reserved")
		}
		for _, stored := range stripes[0].Fragments {
			encoded, _ := os.ReadFile(f.getFragmentPath(stripes[0].ID, stored))
			if _, err := erasure.ParseHeaderPrefix(encoded); err != nil {
				return err
			}
		}
		for _, stored := range stripes[0].Fragments {
			if stored.Index == 0 && stored.Site != origin {
				images[stored.Site] = f.t.TempDir()
				for _, disk := range f.listFragmentDisks(stored.Site) {
					require.NoError(f.t, disk.SaveImage(filepath.Join(images[stored.Site], disk.ID)))
				}
			}
		}
		return nil
	})
	require.NoError(f.t, f.SetLinkRate(origin, 0))
	require.NoError(f.t, <-protected)
	return images
}

// waitForOutput repeats an administrator's command until its output contains expected.
func (f *federation) waitForOutput(expected string, arguments ...string) {
	simtest.WaitUntil(f.t, func() error {
		if output := f.RunAsAdmin(f.t, origin, arguments...).Stdout; !bytes.Contains(output, []byte(expected)) {
			return fmt.Errorf("no %s in %s", expected, output)
		}
		return nil
	})
}

// No case runs fsck or reads a fragment before the store has corrected it.
func TestOldImagesAreReconciled(t *testing.T) {
	f := startFederation(t, 7)
	files := map[string][]byte{"large": simtest.GenerateBytes(1, 20<<20)}
	f.RunAsUser(t, origin, "publish", f.WriteFiles(t, "data", files), "--name", "data")
	images := f.saveImagesDuringUpload("data")
	waitUntilCorrected := f.recordFragments()
	getGroup := func(groupIndex int) (stripeID uint64, group []fragment) {
		listed := f.listStripes()[0]
		return listed.ID, listed.getGroup(groupIndex)
	}
	runCase := func(name string, run func()) {
		t.Run(name, func(subtest *testing.T) {
			f.t = subtest
			defer func() { f.t = t }()
			run()
			waitUntilCorrected()
		})
	}

	runCase("status shows the ages", func() {
		simtest.WaitUntil(f.t, func() error {
			var status struct {
				Sites []struct{ Maintenance []map[string]any }
			}
			require.NoError(f.t, f.RunJSON(t.Context(), f.GetAdminProfile(origin), &status, "status"))
			for _, site := range status.Sites {
				if len(site.Maintenance) != 1 || site.Maintenance[0]["reconciliation_age_seconds"] == nil ||
					site.Maintenance[0]["scrub_age_seconds"] == nil {
					return fmt.Errorf("a site has the ages %v", site.Maintenance)
				}
			}
			return nil
		})
		require.Regexp(f.t, `Reconciled: +\w+ ago at .*\nScrubbed: +\w+ ago at `,
			string(f.RunAsAdmin(f.t, origin, "status").Stdout))
	})

	runCase("a directory that cannot be listed", func() {
		stripeID, group := getGroup(0)
		f.restartStore(group[0].Site, func() {
			f.setScrubInterval(group[0].Site, "1s")
			f.flipCellBit(f.getFragmentPath(stripeID, group[0]), 1)
			require.NoError(f.t, os.WriteFile(filepath.Join(f.getSpareDisk(group).Path, "fragments", "0"), nil, 0o600))
		})
		waitUntilCorrected()
		f.waitForOutput("directory_damaged", "status", "--json")
		require.NotContains(f.t, string(f.RunAsAdmin(f.t, group[0].Site, "disk", "list", "--json").Stdout), `"failed"`)
	})

	runCase("a disk with another group", func() {
		stripeID, group := getGroup(1)
		_, otherGroup := getGroup(2)
		other, err := os.ReadFile(f.getFragmentPath(stripeID, otherGroup[0]))
		require.NoError(f.t, err)
		f.restartStore(group[0].Site, func() {
			require.NoError(f.t, os.WriteFile(f.getFragmentPath(stripeID, group[0]), other, 0o600))
		})
	})

	runCase("a site during an upload", func() {
		listed := f.listStripes()[0]
		stored := listed.Fragments[slices.IndexFunc(listed.Fragments, func(stored fragment) bool {
			return images[stored.Site] != ""
		})]
		require.NoError(f.t, f.KillTarget(t.Context(), stored.Site))
		for _, disk := range f.listFragmentDisks(stored.Site) {
			require.NoError(f.t, disk.RevertToImage(filepath.Join(images[stored.Site], disk.ID)))
		}
		_, err := readCells(f.getFragmentPath(listed.ID, stored))
		require.ErrorContains(f.t, err, "no complete header")
		require.NoError(f.t, f.StartTarget(t.Context(), stored.Site))
	})

	runCase("a partition during the last reconciliation", func() {
		stripeID, group := getGroup(1)
		site, spare := group[0].Site, f.getSpareDisk(group)
		// The return of a disk starts a reconciliation, and the removal of an orphan shows its end.
		directory, orphanPath := filepath.Join(spare.Path, "fragments"), f.getFragmentPath(stripeID+1000, group[0])
		require.NoError(f.t, os.Rename(directory, directory+".detached"))
		f.waitForOutput(`"state":"failed"`, "disk", "list", "--site", site, "--json")
		require.NoError(f.t, f.AddPartition(sim.Partition{Sites: []string{site}}))
		require.NoError(f.t, os.WriteFile(orphanPath, nil, 0o600))
		require.NoError(f.t, os.Rename(directory+".detached", directory))
		time.Sleep(8 * time.Second)
		require.NoError(f.t, f.HealPartitions())
		simtest.WaitUntil(f.t, func() error {
			if _, err := os.Stat(orphanPath); err == nil {
				return errors.New("the orphan remains")
			}
			return nil
		})
		require.NoError(f.t, os.Remove(f.getFragmentPath(stripeID, group[0])))
	})

	// The stripe survives the loss of the sites of two other groups.
	for groupIndex := range 2 {
		if _, group := getGroup(2 + groupIndex); group[0].Site != origin {
			require.NoError(t, f.KillTarget(t.Context(), f.getProcess(group[0].Site, "store").Name))
		}
	}
	f.requireRestorable(origin, "data", files)
}
