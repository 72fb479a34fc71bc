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

func TestNewOwnerListsNoNameThatWasExcludedSinceTheBackup(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(t *testing.T, f *federation) {
		const newOwnerSite = "site04"
		unchangedRoot := f.WriteFiles(t, "unchanged", map[string][]byte{"file": nil, "other": nil})
		f.runAs(ownerSite, "publish", unchangedRoot, "--name", "unchanged", "--exclude", "other")
		f.runAs(ownerSite, "grant", "data", sim.GetUser(readerSite))
		backup := f.takeBackup()
		f.runAs(ownerSite, "publish", f.root, "--name", "data", "--exclude", "other")
		for _, name := range []string{"data", "unchanged"} {
			f.runAs(ownerSite, "transfer", name, sim.GetUser(newOwnerSite))
		}
		f.restoreBackup(backup)
		f.confirmSites(allSites...)
		listNames := func(site string) string {
			result, _ := f.RunCommand(t.Context(), f.GetUserProfile(site), "ls", "data:")
			return string(result.Stdout)
		}
		require.NotContains(t, listNames(newOwnerSite), "other")
		f.runAs(newOwnerSite, "restore", "confirm", "--keep-sharing")
		require.NotContains(t, listNames(newOwnerSite), "other")
		require.NotContains(t, listNames(readerSite), "other")
		f.RequireExit(t, exitDenied, f.GetUserProfile(readerSite), "cat", "data:other")
		f.runAs(newOwnerSite, "stat", "unchanged:file")
		require.Equal(t, "shared", string(f.runAs(newOwnerSite, "cat", "data:file", "--snapshot", "1").Stdout))

		f.runAs(newOwnerSite, "publish", f.root, "--name", "data", "--move", "--exclude", "other")
		require.Equal(t, "shared", string(f.runAs(readerSite, "cat", "data:file").Stdout))
		require.NotContains(t, listNames(readerSite), "other")
	})
}

// An expected failure: see journal/leads/restore.md.
func TestCollectionThatWasPublishedAgainIsListedWithoutItsAgent(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(t *testing.T, f *federation) {
		backup := f.takeBackup()
		f.runAs(ownerSite, "unpublish", "data")
		f.runAs(ownerSite, "publish", f.root, "--name", "data")
		require.NoError(t, f.KillTarget(t.Context(), ownerSite+"-agent"))
		f.restoreBackup(backup)
		f.confirmSites(allSites...)
		f.runAs(ownerSite, "restore", "confirm", "--keep-sharing", "--without-agent")
		result, _ := f.RunCommand(t.Context(), f.GetUserProfile(ownerSite), "stat", "data:file")
		require.Equal(t, exitDenied, result.ExitCode, "the expected failure is absent; update docs/known-issues.md")
		require.NoError(t, f.StartTarget(t.Context(), ownerSite+"-agent"))
		simtest.WaitUntil(t, func() error {
			_, err := f.RunCommand(t.Context(), f.GetUserProfile(ownerSite), "stat", "data:file")
			return err
		})
		t.Skip("expected failure: the registry lists the unpublication, and only the agent knows the later options")
	})
}
