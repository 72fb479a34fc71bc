package system

import (
	"cmp"
	"os"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
)

type listedDisk struct{ ID, Store, Path, State string }

func init() {
	registerProcedure("disk add", func(w *world) *operation { return w.newDiskAddition(w.chooseSite()) }, "disk add")
	registerProcedure("disk remove", buildDiskRemoval, "disk remove")
	registerProcedure("disk replace", buildDiskReplacement, "disk replace")
}

// listDisks returns the disks of site for which isSelected is true.
func (w *world) listDisks(site string, isSelected func(listedDisk) bool) []listedDisk {
	disks := queryLines[listedDisk](w, w.GetAdminProfile(site), "disk", "list")
	slices.SortFunc(disks, func(a, b listedDisk) int { return cmp.Compare(a.Path, b.Path) })
	return slices.DeleteFunc(disks, func(disk listedDisk) bool { return !isSelected(disk) })
}

func (w *world) chooseDisk(site string) listedDisk {
	return chooseOne(w, w.listDisks(site, func(disk listedDisk) bool { return disk.State == "up" && disk.Store == "store" })...)
}

func (w *world) requireWorkingDisk(site, path string) {
	disks := w.listDisks(site, func(disk listedDisk) bool { return disk.Path == path })
	w.requireThat(len(disks) == 1 && disks[0].State != "failed", "the disks at %s are %+v, expected one that works", path, disks)
}

func (w *world) requireRemovedDisk(site, id string) {
	w.requireThat(len(w.listDisks(site, func(disk listedDisk) bool { return disk.ID == id })) == 0, "disk %s is still listed", id)
	w.requireNoFragment("disk", id)
}

func (w *world) newDiskAddition(site string) *operation {
	path := w.allocatePath("disk")
	require.NoError(w.t, os.Mkdir(path, 0o700))
	arguments := []string{"disk", "add", path, "--config", w.getConfigPath(site, "store")}
	return w.newProcedure(site, arguments, func(sim.CommandResult) { w.requireWorkingDisk(site, path) })
}

// buildDiskRemoval first adds a disk, so that the store keeps a spare one.
func buildDiskRemoval(w *world) *operation {
	if w.hasLostStripes() {
		return nil
	}
	site := w.chooseSite()
	disk := w.chooseDisk(site)
	w.releasePreservedFragments()
	w.runOperation(w.newDiskAddition(site), "")
	w.erasedDiskIDs = append(w.erasedDiskIDs, disk.ID)
	arguments := []string{"disk", "remove", disk.ID, "--config", w.getConfigPath(site, "store")}
	return w.newProcedure(site, arguments, func(sim.CommandResult) {
		w.requireRemovedDisk(site, disk.ID)
		require.NoError(w.t, os.Rename(disk.Path, w.allocatePath("removed")))
	})
}

func buildDiskReplacement(w *world) *operation {
	site := w.chooseSite()
	disk := w.chooseDisk(site)
	w.recordEvent("  %s is replaced with an empty disk", disk.Path)
	require.NoError(w.t, os.Rename(disk.Path, w.allocatePath("failed")))
	require.NoError(w.t, os.MkdirAll(disk.Path, 0o700))
	w.erasedDiskIDs = append(w.erasedDiskIDs, disk.ID)
	arguments := []string{"disk", "replace", disk.ID, disk.Path, "--config", w.getConfigPath(site, "store")}
	return w.newProcedure(site, arguments, func(sim.CommandResult) {
		w.requireRemovedDisk(site, disk.ID)
		w.requireWorkingDisk(site, disk.Path)
	})
}
