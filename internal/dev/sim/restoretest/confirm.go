package restoretest

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// ConfirmEverything runs `restore confirm` with its defaults, first for each site and then for each site's user. It
// omits absentSites and destroyed sites, and whoever is refused for another reason than the suspension, such as a
// disabled user.
func ConfirmEverything(t testing.TB, federation *simtest.Federation, absentSites ...string) {
	t.Helper()
	status, err := federation.GetStatus()
	require.NoError(t, err)
	sites := slices.DeleteFunc(status.Sites, func(site sim.SiteStatus) bool {
		return site.Destroyed || slices.Contains(absentSites, site.Name)
	})
	confirmAs := func(profile string, flags ...string) {
		simtest.WaitUntil(t, func() error {
			result, err := federation.RunCommand(t.Context(), profile, append([]string{"restore", "confirm"}, flags...)...)
			if result.ExitCode == 3 && !strings.Contains(string(result.Stderr), "restore confirm") {
				t.Logf("profile %s cannot confirm: %v", profile, err)
				return nil
			}
			return err
		})
	}
	for _, site := range sites {
		confirmAs(site.AdminProfile, "--config", filepath.Join(federation.Directory, "sites", site.Name, "config", "gateway.toml"))
	}
	for _, site := range sites {
		confirmAs(site.UserProfile)
	}
}
