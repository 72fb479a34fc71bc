//go:build unix

package evidence_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/restoretest"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// blockReconciliations makes the next reconciliation of each site wait, as one of full hard disks does.
func (f *federation) blockReconciliations(sites ...string) (unblock func()) {
	var restores []func() error
	for _, site := range sites {
		path := filepath.Join(f.listDisks(site)[0].Path, "fedstore-headers.cache")
		require.NoError(f.t, os.WriteFile(path, nil, 0o600))
		restore, err := sim.HangFile(path)
		require.NoError(f.t, err)
		restores = append(restores, restore)
	}
	return func() {
		for _, restore := range restores {
			require.NoError(f.t, restore())
		}
	}
}

// restartStores calls whileStopped between killing and starting the stores of sites.
func (f *federation) restartStores(sites []string, whileStopped func()) {
	for _, site := range sites {
		require.NoError(f.t, f.KillTarget(f.t.Context(), site+"-store"))
	}
	whileStopped()
	for _, site := range sites {
		require.NoError(f.t, f.StartTarget(f.t.Context(), site+"-store"))
	}
}

func (f *federation) waitForUnconfirmedDisks(sites ...string) {
	for _, site := range sites {
		simtest.WaitUntil(f.t, func() error {
			result, err := f.RunCommand(f.t.Context(), f.GetAdminProfile(owner),
				"disk", "list", "--site", site, "--json")
			type disk struct {
				State       string
				Unconfirmed bool
			}
			if err == nil && !slices.Contains(simtest.DecodeLines[disk](f.t, result), disk{"up", true}) {
				err = fmt.Errorf("no disk is up and unconfirmed: %s", result.Stdout)
			}
			return err
		})
	}
}

func TestReturningDisksGiveNoMarginUntilReconciled(t *testing.T) {
	f := startFederation(t)
	imageDirectory, revertedSite := t.TempDir(), partners[0]
	for _, disk := range f.listDisks(revertedSite) {
		require.NoError(t, disk.SaveImage(filepath.Join(imageDirectory, disk.ID)))
	}
	f.saveCollection("first")
	var unblock func()

	// An ordinary restart delays no write and starts no repair.
	f.restartStores(partners, func() { unblock = f.blockReconciliations(partners...) })
	f.waitForUnconfirmedDisks(partners...)
	f.RequireExit(t, 4, f.GetUserProfile(owner), "protect", "first:", "--timeout", "3s")
	f.requireRestorable("first")
	f.saveCollection("second")
	stripes := f.waitForStatus(func(s status) bool { return s.Stripes.ByMargin[2] > 0 }).Stripes
	require.Equal(t, [3]int{0, 0, 1}, stripes.ByMargin)
	require.Equal(t, 1, stripes.Unconfirmed)
	unblock()
	require.Zero(t, f.waitForStatus(status.hasFullMargin).Repair)
	f.RunAsUser(t, owner, "protect", "first:")

	fragmentCount := len(f.listFragments("*"))
	f.restartStores([]string{revertedSite}, func() {
		for _, disk := range f.listDisks(revertedSite) {
			require.NoError(t, disk.RevertToImage(filepath.Join(imageDirectory, disk.ID)))
		}
		unblock = f.blockReconciliations(revertedSite)
	})
	f.waitForUnconfirmedDisks(revertedSite)
	// The scrub can find a lost group meanwhile. Only a stripe that has all its files again may have full margin.
	fullMarginCount := f.waitForStatus(func(status) bool { return true }).Stripes.ByMargin[2]
	fileCounts, repairedCount := map[string]int{}, 0
	for _, path := range f.listFragments("*") {
		if fileCounts[filepath.Base(path)]++; fileCounts[filepath.Base(path)] == fragmentCount/stripes.Total {
			repairedCount++
		}
	}
	require.LessOrEqual(t, fullMarginCount, repairedCount)
	unblock()
	f.waitForStatus(status.hasFullMargin)
	require.GreaterOrEqual(t, len(f.listFragments("*")), fragmentCount, "full margin was shown before the repair")
}

// restoreBackup resets every core and restores path at the owner's site. Gateways and stores keep running.
func (f *federation) restoreBackup(path, dataLossCause string, whileStopped func()) {
	sites := append([]string{owner}, partners...)
	getConfigPath := func(site string) string { return filepath.Join(f.Directory, "sites", site, "config", "core.toml") }
	for _, site := range sites {
		require.NoError(f.t, f.KillTarget(f.t.Context(), site+"-core"))
		f.RunAsAdmin(f.t, site, "core", "reset", "--config", getConfigPath(site))
	}
	restoretest.RestoreBackup(f.t, f.Federation,
		restoretest.Request{Site: owner, BackupPath: path, IsSourceOnly: true, DataLossCauses: []string{dataLossCause}})
	whileStopped()
	for _, site := range sites {
		require.NoError(f.t, f.StartTarget(f.t.Context(), site+"-core"))
	}
	restoretest.ConfirmEverything(f.t, f.Federation)
}

func TestRestoreCountsOnlyConfirmedStripes(t *testing.T) {
	f := startFederation(t)
	f.saveCollection("deleted")
	backupPath, deletedPaths := filepath.Join(t.TempDir(), "backup"), f.listFragments("*")
	f.RunAsAdmin(t, owner, "core", "backup", backupPath)
	f.saveCollection("later")
	laterPaths := slices.DeleteFunc(f.listFragments("*"), func(path string) bool {
		return slices.Contains(deletedPaths, path)
	})
	var unblock func()
	f.restoreBackup(backupPath, restoretest.CauseLaterMetadata, func() {
		// The lost entries released the copy, and the stores deleted it.
		for _, path := range deletedPaths {
			require.NoError(t, os.Remove(path))
		}
		unblock = f.blockReconciliations(partners...)
	})
	require.Zero(t, f.waitForStatus(func(s status) bool { return s.DurableWritesReady }).Stripes.ByMargin)
	// Either the copy is reported as offline, or the file is uploaded again.
	result, _ := f.RunCommand(t.Context(), f.GetUserProfile(owner), "protect", "deleted:", "--timeout", "5s")
	if result.ExitCode != 4 {
		require.Zero(t, result.ExitCode, "%s", result.Stderr)
		f.requireRestorable("deleted")
	}
	unblock()
	f.waitForStatus(func(s status) bool { return s.Stripes.Unconfirmed == 0 })
	f.waitForSuccess("protect", "deleted:")
	f.waitForStatus(status.hasFullMargin)
	f.requireRestorable("deleted")

	f.releaseFragments(laterPaths)
	f.requireRestorable("deleted")
}

// releaseFragments requires that paths stay, and are counted, until two sites have approved their release.
func (f *federation) releaseFragments(paths []string) {
	var sizeBytes int64
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(f.t, err)
		sizeBytes += info.Size()
	}
	restore := f.waitForStatus(func(s status) bool { return s.Restore.PreservedCount == len(paths) }).Restore
	require.Positive(f.t, sizeBytes)
	require.Equal(f.t, sizeBytes, restore.PreservedBytes)
	require.Contains(f.t, string(f.RunAsAdmin(f.t, owner, "status").Stdout), "stripe approve-release "+restore.ID)

	f.RequireExit(f.t, 3, f.GetUserProfile(partners[0]), "stripe", "approve-release", restore.ID)
	f.RequireExit(f.t, 2, f.GetAdminProfile(partners[0]), "stripe", "approve-release", "all")
	result, err := f.RunCommand(f.t.Context(), f.GetAdminProfile(partners[0]), "stripe", "approve-release", "1")
	require.Error(f.t, err)
	require.Contains(f.t, string(result.Stderr), "the last restore has ID "+restore.ID)
	for range 2 {
		f.RunAsAdmin(f.t, owner, "stripe", "approve-release", restore.ID)
	}
	restore = f.waitForStatus(func(status) bool { return true }).Restore
	require.Equal(f.t, []string{owner}, restore.Approvals)
	require.False(f.t, restore.Released)
	// fsck corrects each stripe with an unreferenced file.
	f.RunAsAdmin(f.t, owner, "fsck")
	require.Subset(f.t, f.listFragments("*"), paths)

	f.RunAsAdmin(f.t, partners[0], "stripe", "approve-release", restore.ID)
	f.waitForStatus(func(s status) bool { return s.Restore.Released && s.Restore.PreservedCount == 0 })
	for _, path := range paths {
		require.NoFileExists(f.t, path)
	}
}
