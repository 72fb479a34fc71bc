package suspension

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestSitesActForAbsentOwners(t *testing.T) {
	t.Parallel()
	f := startFederation(t)
	backup := f.takeBackup()
	require.NoError(t, f.DestroyTarget(t.Context(), leadSite))
	f.restoreBackup(backup, leadSite)
	simtest.WaitUntil(t, func() error {
		_, err := f.RunCommand(t.Context(), f.GetAdminProfile(ownerSite), "site", "declare-lost", leadSite)
		return err
	})
	f.RunAsAdmin(t, ownerSite, "user", "disable", userName)
	f.confirmSites(ownerSite, readerSite, "site04")
	reader := f.GetUserProfile(readerSite)
	requireApproval := func(expectedCount int, site, expectedName string, flags ...string) {
		var result struct {
			Names         []struct{ Name string }
			ApprovalCount int `json:"approval_count"`
			RequiredCount int `json:"required_count"`
		}
		require.NoError(t, f.RunJSON(t.Context(), f.GetAdminProfile(site), &result, append([]string{"restore", "confirm", "--keep-sharing"}, flags...)...))
		require.Equal(t, []struct{ Name string }{{expectedName}}, result.Names)
		require.Equal(t, []int{expectedCount, 2}, []int{result.ApprovalCount, result.RequiredCount})
	}

	f.RequireExit(t, exitDenied, reader, "restore", "confirm", "--for", leadSite, "--keep-sharing")
	f.RequireExit(t, exitInvalid, f.GetAdminProfile(readerSite), "restore", "confirm", "--for", "")
	f.RequireExit(t, exitInvalid, f.GetAdminProfile(readerSite), "restore", "confirm", "--for", leadSite)
	requireApproval(1, readerSite, "study", "--for", leadSite)
	requireApproval(1, readerSite, "study", "--for", leadSite)
	f.requireRefusal(`project "study" is suspended`, reader, "cat", "study:data/file")
	requireApproval(2, "site04", "study", "--for", leadSite)

	requireApproval(1, readerSite, "data", "--absent-owners", "--transfer-to", sim.GetUser("site04"))
	requireApproval(2, "site04", "data", "--absent-owners", "--transfer-to", sim.GetUser("site04"))
	f.requireRefusal("its owner "+sim.GetUser("site04"), reader, "cat", "study:data/file")
	f.runAs("site04", "restore", "confirm", "--keep-sharing")
	require.Equal(t, "shared", string(f.runAs(readerSite, "cat", "study:data/file").Stdout))
}
