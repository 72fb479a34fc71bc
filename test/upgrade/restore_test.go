package upgrade

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/restoretest"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestBackupOfEachReleaseIsRestoredWithUnconfirmedDisks(t *testing.T) {
	runForEachRelease(t, slices.Concat(obsoleteReleases, compatibleReleases), func(t *testing.T, previous release) {
		const restorer = "site02"
		released := previous.getExecutable(t)
		f := startReleasedFederation(t, newTopology(5, 2), released)
		saved := f.saveJob(t, released, "saved", "site01", "site03", smallFiles)
		backup := filepath.Join(t.TempDir(), "backup")
		f.RunAsAdmin(t, restorer, "core", "backup", backup)
		f.upgradeStopped(t)

		getConfigPath := func(site string) string { return filepath.Join(f.Directory, "sites", site, "config", "core.toml") }
		for _, site := range f.listSites() {
			f.killNodes(t, site, "core")
			f.RunAsAdmin(t, site, "core", "reset", "--config", getConfigPath(site))
		}
		f.RunAsAdmin(t, restorer, "core", "restore", backup, "--config", getConfigPath(restorer), "--source-only", "--allow-data-loss")
		for _, site := range f.listSites() {
			f.killNodes(t, site, "store")
		}
		for _, site := range f.listSites() {
			f.startNodes(t, simtest.GetExecutable(), site, "core")
		}
		var status struct {
			Current bool
			Stripes struct{ Total, Unconfirmed int }
		}
		simtest.WaitUntil(t, func() error {
			err := f.RunJSON(t.Context(), f.GetAdminProfile(restorer), &status, "status")
			if err == nil && !status.Current {
				err = errors.New("the restored cores have no majority yet")
			}
			return err
		})
		require.NotZero(t, status.Stripes.Total)
		require.Equal(t, status.Stripes.Total, status.Stripes.Unconfirmed)

		for _, site := range f.listSites() {
			f.startNodes(t, simtest.GetExecutable(), site, "store")
		}
		restoretest.ConfirmEverything(t, f.Federation)
		simtest.WaitUntil(t, func() error {
			return saved.fetchProject(f.newRunner(t.Context(), simtest.GetExecutable(), "site03"), "durable")
		})
	})
}
