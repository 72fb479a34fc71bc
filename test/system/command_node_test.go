package system

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
)

var selectionPattern = regexp.MustCompile(`node select (\w+) ([\w-]+) ([0-9a-f]+)`)

func init() {
	registerProcedure("node declare-lost", buildStoreLoss, "site add-node", "node declare-lost", "site revoke-node")
	registerProcedure("node select", buildCopySelection, "node select")
}

// buildStoreLoss adds a store, saves files while it runs, and loses it.
func buildStoreLoss(w *world) *operation {
	site, id, directory := w.chooseSite(), w.allocateID(), w.allocatePath("node")
	name, admin, configPath := fmt.Sprint("store", id), w.GetAdminProfile(site), filepath.Join(directory, "store.toml")
	arguments := []string{"site", "add-node", "store", "--name", name, "--config", configPath, "--allow-shared-device",
		"--host", w.getHost(site), "--port", fmt.Sprint(8000 + id)}
	for index, flag := range []string{"--disk", "--disk", "--disk", "--metadata-disk", "--metadata-disk"} {
		arguments = append(arguments, flag, filepath.Join(directory, fmt.Sprint("disk", index)))
	}
	w.repeatUntilSuccess(admin, arguments...)
	log, err := os.Create(filepath.Join(w.Directory, "logs", site+"-"+name+".log"))
	require.NoError(w.t, err)
	w.Backend.StartProcess(site+"-"+name, site, []string{"serve", "store", "--config", configPath}, log)
	defer w.Backend.KillProcess(site + "-" + name)
	listDisks := func(state string) []listedDisk {
		return w.listDisks(site, func(disk listedDisk) bool { return disk.Store == name && disk.State == state })
	}
	w.waitUntil(func() error {
		if count := len(listDisks("up")); count != 3 {
			return fmt.Errorf("%s has %d disks up, expected 3", name, count)
		}
		return nil
	})
	w.runOperation(actions["protect"].build(w), "")
	return w.newProcedure(site, []string{"node", "declare-lost", name}, func(sim.CommandResult) {
		lostDisks := listDisks("lost")
		w.requireThat(len(lostDisks) == 3, "%s has the lost disks %v, expected 3", name, lostDisks)
		w.repeatUntilSuccess(admin, "site", "revoke-node", "store", name)
		for _, disk := range lostDisks {
			w.erasedDiskIDs = append(w.erasedDiskIDs, disk.ID)
			w.repeatUntilSuccess(admin, "disk", "remove", disk.ID, "--erased")
			w.requireRemovedDisk(site, disk.ID)
		}
		w.requireThat(w.runRecorded(w.t.Context(), admin, arguments...).ExitCode != 0, "the revoked name %s was enrolled again", name)
	})
}

func (w *world) getHost(site string) string {
	status, err := w.GetStatus()
	require.NoError(w.t, err)
	return status.Sites[slices.IndexFunc(status.Sites, func(listed sim.SiteStatus) bool { return listed.Name == site })].Host
}

// waitForRefusedCopy returns the 'node select' that status suggests for a copy other than excludedID.
func (w *world) waitForRefusedCopy(site, excludedID string) (arguments []string) {
	w.waitUntil(func() error {
		warnings := w.getStatus().Warnings
		for _, warning := range warnings {
			if match := selectionPattern.FindStringSubmatch(warning.Message); match != nil && match[3] != excludedID && strings.HasSuffix(warning.Node, site) {
				arguments = strings.Fields(match[0])
				return nil
			}
		}
		return fmt.Errorf("no warning names a refused copy other than %q: %v", excludedID, warnings)
	})
	return arguments
}

// buildCopySelection selects a clone of a store, and then the original again.
func buildCopySelection(w *world) *operation {
	site := w.chooseSite()
	require.NoError(w.t, w.CloneNode(site+"-store"))
	require.NoError(w.t, w.StartClone(site+"-store"))
	arguments := w.waitForRefusedCopy(site, "")
	return w.newProcedure(site, arguments, func(sim.CommandResult) {
		w.repeatUntilSuccess(w.GetAdminProfile(site), w.waitForRefusedCopy(site, arguments[len(arguments)-1])...)
		require.NoError(w.t, w.KillClone(w.t.Context(), site+"-store"))
		time.Sleep(lateEffectDelay)
	})
}
