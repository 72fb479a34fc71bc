package repair_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/network/config"
)

type disk struct {
	ID, Store, Path, State string
	UsedBytes              int `json:"used_bytes"`
}

func listDisks(t *testing.T, federation *simtest.Federation, site string) []disk {
	return simtest.DecodeLines[disk](t, federation.RunAsAdmin(t, site, "disk", "list", "--json"))
}

func TestLoweringAPledgeAndLeavingMoveFragments(t *testing.T) {
	t.Parallel()
	federation := simtest.Start(t, newTopology(8))
	files := saveFiles(t, federation, "data", 14, 512<<10)
	startTraffic(t, federation, "data:file0", files["file0"])

	before := getStatus(t, federation).getSite("site03").UsedBytes
	federation.RunAsAdmin(t, "site03", "site", "set", "site03", "--pledge", fmt.Sprint(before/2))
	current := waitForStatus(t, federation, func(s status) bool {
		require.Zero(t, s.Stripes.Degraded)
		return s.getSite("site03").UsedBytes <= before/2 && s.Repair.PendingGroupCount == 0
	})
	require.Greater(t, current.getSite("site03").UsedBytes, before/4, "only the excess moves")
	federation.RunAsAdmin(t, "site03", "site", "set", "site03", "--pledge", "1GiB")

	federation.RequireExit(t, 3, federation.GetAdminProfile("site03"), "site", "leave", "site02")
	federation.RunAsAdmin(t, "site02", "site", "leave", "site02", "--timeout", simtest.Timeout.String())
	require.NoError(t, federation.DestroyTarget(t.Context(), "site02"))
	require.Equal(t, []int{0, 0, 14}, getStatus(t, federation).Stripes.ByMargin)
	sites := simtest.DecodeLines[siteStatus](t, federation.RunAsAdmin(t, owner, "site", "list", "--json"))
	require.Contains(t, sites, siteStatus{Name: "site02", State: "lost"})
	waitUntilClean(t, federation)
	requireRestorable(t, federation, "data", files)
}

func TestDisksAreAddedRemovedAndReplaced(t *testing.T) {
	t.Parallel()
	const site = "site02"
	federation := simtest.Start(t, newTopology(6))
	files := saveFiles(t, federation, "data", 10, 300<<10)
	startTraffic(t, federation, "data:file0", files["file0"])
	admin, original := federation.GetAdminProfile(site), listDisks(t, federation, site)
	siteDirectory := filepath.Dir(original[0].Path)
	configPath, newPath := filepath.Join(siteDirectory, "config", "store.toml"), filepath.Join(siteDirectory, "disk-new")
	usedBytes := getStatus(t, federation).getSite(site).UsedBytes

	federation.RequireExit(t, 2, admin, "disk", "add", newPath)
	require.NoDirExists(t, newPath)
	federation.RequireExit(t, 2, admin, "disk", "remove", "first")
	federation.RequireExit(t, 3, federation.GetAdminProfile("site03"), "disk", "remove", original[0].ID)
	federation.RequireExit(t, 3, federation.GetUserProfile(site), "disk", "list")
	federation.RequireExit(t, 2, admin, "disk", "replace", original[0].ID)
	for range 2 { // each command can be run again
		federation.RunAsAdmin(t, site, "disk", "add", newPath, "--config", configPath)
		federation.RunAsAdmin(t, site, "disk", "remove", original[0].ID, "--config", configPath)
	}
	require.Empty(t, readHeaders(original[0].Path))
	node, err := config.LoadNode(configPath)
	require.NoError(t, err)
	require.NotContains(t, node.Disks, original[0].Path)

	require.NoError(t, federation.WipeDisk(site, original[1].ID))
	waitForStatus(t, federation, func(status) bool { return listDisks(t, federation, site)[0].State == "failed" })
	for range 2 {
		federation.RunAsAdmin(t, site, "disk", "replace", original[1].ID)
	}
	federation.RequireExit(t, 2, admin, "disk", "add", original[0].Path, "--config", configPath)
	var paths []string
	for _, current := range listDisks(t, federation, site) {
		require.Equal(t, "up", current.State)
		require.NotContains(t, []string{original[0].ID, original[1].ID}, current.ID)
		paths = append(paths, current.Path)
	}
	require.ElementsMatch(t, []string{original[1].Path, original[2].Path, original[3].Path, newPath}, paths)
	waitUntilClean(t, federation)
	require.Equal(t, usedBytes, getStatus(t, federation).getSite(site).UsedBytes, "nothing left the site")
	requireRestorable(t, federation, "data", files)
}

func TestUnprotectDeletesOnlyAfterTheRetentionPeriod(t *testing.T) {
	t.Parallel()
	topology := newTopology(5)
	const retentionPeriod = 20 * time.Second
	topology.RetentionPeriod = retentionPeriod.String()
	federation := simtest.Start(t, topology)
	user, saveStart := federation.GetUserProfile(owner), time.Now()
	files := saveFiles(t, federation, "data", 11, 100<<10)
	federation.RunAsUser(t, owner, "protect", "data:file2", "--retain-until", "2100-01-01")
	freezeFile := func(project, path string) {
		federation.RunAsUser(t, owner, "project", "create", project)
		federation.RunAsUser(t, owner, "project", "add", project, "data:"+path)
		federation.RunAsUser(t, owner, "project", "freeze", project, "--allow-unprotected")
	}
	freezeFile("cited", "file3")
	federation.RequireExit(t, 3, federation.GetUserProfile("site02"), "unprotect", "data:")
	federation.RequireExit(t, 3, federation.GetAdminProfile(owner), "unprotect", "data:")
	federation.RequireExit(t, 3, user, "unprotect", "data:file")

	type release struct {
		FileCount   int       `json:"file_count"`
		DeleteAfter time.Time `json:"delete_after"`
	}
	single := simtest.DecodeLines[release](t, federation.RunAsUser(t, owner, "unprotect", "data:file1", "--json"))[0]
	require.Equal(t, 1, single.FileCount, "file10 is not within file1")
	// The federation's clock may differ from the test's, which therefore measures only durations.
	minDeleteAfter := federation.RequireLastSnapshotTime(t, owner, "data").Add(retentionPeriod)
	require.WithinRange(t, single.DeleteAfter, minDeleteAfter, minDeleteAfter.Add(time.Since(saveStart)))
	secondReleaseStart := time.Now()
	result := federation.RequireExit(t, 3, user, "unprotect", "data:", "--json")
	require.Equal(t, 9, simtest.DecodeLines[release](t, result)[0].FileCount)
	require.Contains(t, string(result.Stderr), `"file2": this version is retained until`)
	require.Contains(t, string(result.Stderr), `"file3": frozen or tagged project "cited"`)

	// An undo, a new protect and a new frozen project each cancel a release.
	federation.RunAsUser(t, owner, "unprotect", "data:file4", "--undo")
	federation.RunAsUser(t, owner, "protect", "data:file5")
	freezeFile("cited-later", "file6")
	require.Equal(t, files["file0"], federation.RunAsUser(t, owner, "cat", "data:file0", "--source", "durable").Stdout)

	waitForStatus(t, federation, func(s status) bool { return s.Stripes.Total <= 5 })
	require.GreaterOrEqual(t, time.Since(secondReleaseStart), retentionPeriod)
	waitUntilClean(t, federation)
	for path, expected := range files {
		result, err := federation.RunCommand(t.Context(), user, "cat", "data:"+path, "--source", "durable")
		if isKept := path >= "file2" && path <= "file6"; isKept {
			require.NoError(t, err)
			require.Equal(t, expected, result.Stdout, path)
		} else {
			require.Equal(t, 3, result.ExitCode, "%s: %v", path, err)
		}
	}
	simtest.WaitUntil(t, func() error {
		if count := len(readHeaders(filepath.Join(federation.Directory, "sites"))); count != 5*4*3 {
			return fmt.Errorf("the disks hold %d fragments", count)
		}
		return nil
	})
}
