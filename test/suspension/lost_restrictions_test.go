package suspension

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestReturningAgentRepeatsTheNarrowingsOfAConfirmationWithoutIt(t *testing.T) {
	t.Parallel()
	f := startFederation(t)
	backup := f.takeBackup()
	f.runAs(ownerSite, "protect", "data:file", "--region", "narrow")
	require.NoError(t, f.KillTarget(t.Context(), ownerSite+"-agent"))
	f.restoreBackup(backup)
	f.confirmSites(allSites...)
	f.runAs(ownerSite, "restore", "confirm", "--keep-sharing", "--without-agent")
	require.Empty(t, f.listRegionRules())
	require.NoError(t, f.StartTarget(t.Context(), ownerSite+"-agent"))
	simtest.WaitUntil(t, func() error {
		if len(f.listRegionRules()) == 0 {
			return errors.New("the cores have no region rule")
		}
		return nil
	})
	require.Equal(t, []pathRecord{{Path: "file", Region: "narrow"}}, f.listRegionRules())
}

// An expected failure: see journal/leads/restore.md.
func TestWithdrawalByARevivedProfileIsReversible(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(t *testing.T, f *federation) {
		f.restoreBackup(f.takeBackup())
		f.runAs(leadSite, "project", "remove", "study", "data:file")
		f.RunAsAdmin(t, leadSite, "user", "revoke-credentials", userName)
		f.confirmSites(allSites...)
		files := f.runRestoreCommand(ownerSite, "status")[0].Shares[1].Files
		require.Equal(t, []pathRecord{{Path: "other"}}, files, "the expected failure is absent; update docs/known-issues.md")
		t.Skip("expected failure: the tag has lost a file to a profile that was revoked before its site's confirmation")
	})
}

// An expected failure: see journal/leads/restore.md.
func TestNewOwnerListsNoNameThatWasExcludedSinceTheBackup(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(t *testing.T, f *federation) {
		const newOwnerSite = "site04"
		backup := f.takeBackup()
		f.runAs(ownerSite, "publish", f.root, "--name", "data", "--exclude", "other")
		f.runAs(ownerSite, "transfer", "data", sim.GetUser(newOwnerSite))
		f.restoreBackup(backup)
		f.confirmSites(allSites...)
		require.Contains(t, string(f.runAs(newOwnerSite, "ls", "data:").Stdout), "other", "the expected failure is absent; update docs/known-issues.md")
		t.Skip("expected failure: only the former agent knows the exclusion, and it may not write the index")
	})
}
