package restoretest

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// ConfirmEverything runs ConfirmSites, and then `restore confirm --keep-sharing` as the user of each of those sites.
func ConfirmEverything(t testing.TB, federation *simtest.Federation, absentSites ...string) {
	t.Helper()
	for _, site := range ConfirmSites(t, federation, absentSites...) {
		runConfirmation(t, federation, federation.GetUserProfile(site), "--keep-sharing")
	}
}

// ConfirmDefaults runs `restore confirm` without options as the user of site, and requires that it keeps some sharing suspended.
func ConfirmDefaults(t testing.TB, federation *simtest.Federation, site string) {
	t.Helper()
	simtest.WaitUntil(t, func() error {
		result, err := federation.RunCommand(t.Context(), federation.GetUserProfile(site), "restore", "confirm")
		require.Error(t, err, "%s", result.Stdout)
		if result.ExitCode == 3 && strings.Contains(string(result.Stderr), "--keep-sharing") {
			return nil
		}
		return err
	})
}

// ConfirmSites confirms the users and agents of each site that is neither destroyed nor in absentSites, and returns
// those sites.
func ConfirmSites(t testing.TB, federation *simtest.Federation, absentSites ...string) (sites []string) {
	t.Helper()
	status, err := federation.GetStatus()
	require.NoError(t, err)
	for _, site := range status.Sites {
		if !site.Destroyed && !slices.Contains(absentSites, site.Name) {
			configPath := filepath.Join(federation.Directory, "sites", site.Name, "config", "gateway.toml")
			runConfirmation(t, federation, site.AdminProfile, "--config", configPath)
			sites = append(sites, site.Name)
		}
	}
	return sites
}

// runConfirmation accepts a denial for another reason than the suspension, such as that of a disabled user.
func runConfirmation(t testing.TB, federation *simtest.Federation, profile string, flags ...string) {
	t.Helper()
	simtest.WaitUntil(t, func() error {
		result, err := federation.RunCommand(t.Context(), profile, append([]string{"restore", "confirm"}, flags...)...)
		if result.ExitCode == 3 && !strings.Contains(string(result.Stderr), "restore confirm") {
			t.Logf("profile %s cannot confirm: %v", profile, err)
			return nil
		}
		return err
	})
}
