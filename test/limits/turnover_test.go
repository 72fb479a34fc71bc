package limits

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const absentSite = "site05"

var successorSites = []string{"site06", "site07", "site08", "site09", "site10"}

// replaceKnownSites saves a file of absentSite, stops that site, and replaces all others with successorSites.
func (f *federation) replaceKnownSites() {
	f.shareFiles(absentSite, "a")
	f.RunAsUser(f.t, absentSite, "protect", "survey:")
	f.killTargets(absentSite)
	for _, site := range successorSites {
		require.NoError(f.t, f.AddSite(f.t.Context(), sim.SiteTopology{Name: site}, absentSite))
	}
	for _, site := range []string{"site04", "site03", "site02", "site01"} {
		f.RunAsAdmin(f.t, site, "site", "leave", site, "--timeout", "120s")
		require.NoError(f.t, f.DestroyTarget(f.t.Context(), site))
	}
}

func (f *federation) checkAbsentSiteIsUp() error {
	health, err := f.GetHealth(f.t.Context(), successorSites[0])
	require.NoError(f.t, err)
	for _, site := range health.Sites {
		if site.Name == absentSite && site.State == "up" {
			return nil
		}
	}
	return fmt.Errorf("%s is not up: %+v", absentSite, health.Sites)
}

func (f *federation) requireAbsentSiteRejoins() {
	startTime := time.Now()
	f.startTargets(absentSite)
	simtest.WaitUntil(f.t, f.checkAbsentSiteIsUp)
	require.Less(f.t, time.Since(startTime), time.Minute)
	require.Equal(f.t, "a", string(f.RunAsUser(f.t, absentSite, "cat", "survey:a", "--source", "durable").Stdout))
}

func TestLimitSiteRejoinsOnlySuccessorsThatItCanAuthenticate(t *testing.T) {
	t.Parallel()
	topology := newTopology(5)
	topology.RepairGracePeriod = "15s"
	t.Run("endorsements suffice", func(t *testing.T) {
		runFederation(t, topology, func(_ *testing.T, f *federation) {
			f.replaceKnownSites()
			f.requireAbsentSiteRejoins()
		})
	})
	t.Run("without endorsements it needs admitted-sites", func(t *testing.T) {
		runFederation(t, topology, func(t *testing.T, f *federation) {
			f.replaceKnownSites()
			// Sites that left before federation version 3 have signed no endorsement.
			f.killTargets(successorSites...)
			paths, err := filepath.Glob(filepath.Join(f.getSiteDirectory("*"), "*", "core", "state", "endorsements"))
			require.NoError(t, err)
			require.NotEmpty(t, paths)
			for _, path := range paths {
				require.NoError(t, os.Remove(path))
			}
			f.startTargets(successorSites...)
			f.startTargets(absentSite)
			time.Sleep(30 * time.Second)
			f.requireRefusal(exitUnavailable, absentSite, "cat", "survey:a")
			require.Error(t, f.checkAbsentSiteIsUp())

			getRecordPath := func(site string) string { return filepath.Join(f.getSiteDirectory(site), "config", "admitted-sites") }
			f.killTargets(absentSite + "-core")
			require.NoError(t, os.RemoveAll(getRecordPath(absentSite)))
			require.NoError(t, os.CopyFS(getRecordPath(absentSite), os.DirFS(getRecordPath(successorSites[0]))))
			f.requireAbsentSiteRejoins()
		})
	})
}
