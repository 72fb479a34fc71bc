package restore_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/restoretest"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// replaceDisks replaces the first count disks of every site by new ones, at paths that end in suffix.
func (f *federation) replaceDisks(count int, suffix string) {
	type disk struct{ ID, Path string }
	disksBySite := map[string][]disk{}
	status, err := f.GetStatus()
	require.NoError(f.t, err)
	for _, site := range status.Sites {
		for _, listed := range simtest.DecodeLines[struct{ ID, Path, State string }](
			f.t, f.RunAsAdmin(f.t, site.Name, "disk", "list", "--json")) {
			if listed.State == "up" && len(disksBySite[site.Name]) < count {
				disksBySite[site.Name] = append(disksBySite[site.Name], disk{listed.ID, listed.Path})
			}
		}
		require.Len(f.t, disksBySite[site.Name], count)
	}
	f.forEachSite(func(site string) error {
		for _, old := range disksBySite[site] {
			err := f.runAdminCommand(site, &struct{}{}, "disk", "replace", old.ID, old.Path+suffix,
				"--config", f.getConfigPath(site, "store"), "--timeout", simtest.Timeout.String())
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func TestRestoreAdoptsFragmentsOnReplacedDisks(t *testing.T) {
	t.Parallel()
	const diskCount = 4
	f := startFederation(t, 5, diskCount)
	names := []string{"first", "second", "third"}
	for _, name := range names {
		f.saveCollection(name)
	}
	// Without its agent, nothing can regenerate a group.
	require.NoError(t, f.KillTarget(t.Context(), owner+"-agent"))
	for _, replacedCount := range []int{3, diskCount} {
		backup := f.takeBackup()
		f.replaceDisks(replacedCount, fmt.Sprint("-", replacedCount))
		f.waitUntilHealthy(len(names), nil)
		fragments := f.listPositions()
		require.NotEmpty(t, fragments)

		f.restoreHistory(restoretest.Request{Site: "site02", BackupPath: backup, IsSourceOnly: true})
		restoretest.ConfirmSites(t, f.Federation)
		f.RunAsUser(t, owner, "restore", "confirm", "--without-agent")
		f.waitUntilHealthy(len(names), fragments)
		f.waitUntilReadable(names...)
		f.releaseRestore() // No disk is removed before that.
	}
	log, err := os.ReadFile(filepath.Join(f.Directory, "logs", "site02-store.log"))
	require.NoError(t, err)
	require.True(t, bytes.Contains(log, []byte("deleted a fragment")), "the replacements are not in the log")
}

// Every site holds the group that the backup places at the next one, so no stripe is readable without
// adoption, and each adoption needs a site that the manifest gives to another group.
func TestRestoreAdoptsFragmentsAtOtherSites(t *testing.T) {
	t.Parallel()
	const siteCount = 5
	f := startFederation(t, siteCount, 3)
	f.saveCollection("first")
	f.saveCollection("second")
	require.NoError(t, f.KillTarget(t.Context(), owner+"-agent"))
	backup := f.takeBackup()

	f.forEachSite(func(site string) error { return f.KillTarget(t.Context(), site+"-store") })
	contents := map[string][]byte{}
	for _, path := range f.listFragments() {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.Remove(path))
		var siteNumber int
		var rest string
		sites := filepath.Join(f.Directory, "sites")
		_, err = fmt.Sscanf(path[len(sites):], "/site%d/%s", &siteNumber, &rest)
		require.NoError(t, err)
		contents[filepath.Join(sites, fmt.Sprintf("site%02d", siteNumber%siteCount+1), rest)] = content
	}
	for path, content := range contents {
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	fragments := f.listPositions()
	require.NotEmpty(t, fragments)

	f.restoreHistory(restoretest.Request{
		Site: "site02", BackupPath: backup, IsSourceOnly: true, DataLossCauses: []string{restoretest.CauseSilentStores},
	})
	restoretest.ConfirmSites(t, f.Federation)
	f.RunAsUser(t, owner, "restore", "confirm", "--keep-sharing", "--without-agent")
	f.forEachSite(func(site string) error { return f.StartTarget(t.Context(), site+"-store") })
	f.waitUntilHealthy(2, fragments)
	f.waitUntilReadable("first", "second")
}
