package suspension

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// checkOwnerOnlyReads runs the commands that any release has through commands.
func (f *federation) checkOwnerOnlyReads(commands *sim.Federation) {
	otherRoot := f.WriteFiles(f.t, "second", map[string][]byte{"file": []byte("second")})
	f.runAs(ownerSite, "publish", otherRoot, "--name", "second")
	f.restoreBackup(f.takeBackup())
	f.WriteFiles(f.t, "data", map[string][]byte{"later": []byte("later")})
	f.WriteFiles(f.t, "second", map[string][]byte{"later": []byte("later")})
	newProbes := func(lines ...string) map[string]probe {
		probes := map[string]probe{}
		for _, line := range lines {
			probes[line] = newCommandProbe(commands, ownerSite, strings.Fields(line)...)
		}
		return probes
	}
	reads := newProbes("ls data:", "cat data:file", "fetch data: --source durable "+f.t.TempDir(), "snapshot list data",
		"cat study:data/file", "audit data", "s3 credentials")
	changes := newProbes("publish "+f.root+" --name data", "protect data:", "protect study:", "compact data",
		"snapshot prune data --keep-last 5", "project add study data:file", "project update study")
	f.checkProbes(reads, "an administrator of site "+ownerSite)
	f.checkProbes(changes, "an administrator of site "+ownerSite)

	f.confirmSites(allSites...)
	f.runAs(leadSite, "restore", "confirm", "--keep-sharing")
	f.checkProbes(reads, "")
	f.checkProbes(changes, "its owner "+sim.GetUser(ownerSite))
	f.checkProbes(newProbes("unprotect data:"), "its owner "+sim.GetUser(ownerSite))
	f.requireRefusal(remedy, f.GetUserProfile(leadSite), "cat", "study:data/file")
	f.requireRefusal(remedy, f.GetUserProfile(leadSite), "project", "tag", "study", "v2")

	require.Len(f.t, f.runRestoreCommand(ownerSite, "confirm", "second"), 1)
	simtest.WaitUntil(f.t, func() error {
		// The collections of an agent of 6960906 share one epoch, which its background scan of data can end.
		err := newCommandProbe(commands, ownerSite, "protect", "second:")(f.t.Context())
		if commands == f.Federation.Federation || err == nil || !strings.Contains(err.Error(), `collection "data" is suspended`) {
			require.NoError(f.t, err)
		}
		return err
	})
	f.runAs(ownerSite, "fetch", "second:later", f.t.TempDir(), "--source", "durable")
	require.NotContains(f.t, string(f.runAs(ownerSite, "ls", "data:").Stdout), "later")

	require.Len(f.t, f.runRestoreCommand(ownerSite, "confirm"), 1)
	simtest.WaitUntil(f.t, func() error { return newCommandProbe(commands, ownerSite, "stat", "data:later")(f.t.Context()) })
	// A compaction ends only once it may delete the stripes from before the restore.
	var status struct{ Restore struct{ ID string } }
	require.NoError(f.t, f.RunAsAdmin(f.t, ownerSite, "status", "--json").DecodeJSON(&status))
	for _, site := range allSites {
		f.RunAsAdmin(f.t, site, "stripe", "approve-release", status.Restore.ID)
	}
	f.checkProbes(changes, "")
	require.Empty(f.t, f.runRestoreCommand(ownerSite, "confirm"))
}

func TestSuspendedCollectionIsOnlyReadByItsOwner(t *testing.T) {
	t.Parallel()
	f := startFederation(t)
	f.checkOwnerOnlyReads(f.Federation.Federation)
}

func TestSuspensionBindsAgentsAndClientsOfVersion3(t *testing.T) {
	t.Parallel()
	f := startFederation(t)
	released := f.WithExecutable(simtest.GetReleasedExecutable(t, 3))
	require.NoError(t, f.KillTarget(t.Context(), ownerSite+"-agent"))
	require.NoError(t, released.StartTarget(t.Context(), ownerSite+"-agent"))
	f.confirmationFlags = []string{"--without-agent"}
	f.checkEveryInterface(released)
	f.checkOwnerOnlyReads(released)

	// That agent cannot repeat a narrowing before repair resumes.
	f.restoreBackup(f.takeBackup())
	f.confirmSites(allSites...)
	refusal := f.RequireExit(t, exitUnavailable, f.GetUserProfile(ownerSite), "restore", "confirm", "--keep-sharing")
	require.Contains(t, string(refusal.Stderr), "upgrade it")
	require.Len(t, f.runRestoreCommand(ownerSite, "status"), 2)
}

func TestAccessEndsDuringTheSuspension(t *testing.T) {
	t.Parallel()
	f := startFederation(t)
	f.runAs(leadSite, "publish", f.WriteFiles(t, "notes", map[string][]byte{"file": nil}), "--name", "notes")
	f.runAs(leadSite, "project", "add", "study", "notes:")
	f.runAs(leadSite, "grant", "study", sim.GetUser("site04"))
	f.runAs(leadSite, "revoke", "study", sim.GetUser(ownerSite))
	f.restoreBackup(f.takeBackup())

	// No site is confirmed yet.
	f.runAs(leadSite, "revoke", "study", sim.GetUser(readerSite))
	f.runAs(ownerSite, "project", "remove", "study", "data:other")
	f.RunAsAdmin(t, "site05", "user", "disable", userName)
	f.RunAsAdmin(t, "site06", "user", "revoke-credentials", userName)
	f.requireRenewal(f.GetUserProfile(readerSite))

	f.confirmSites(allSites...)
	f.requireRefusal("does not exist or is not shared", f.GetUserProfile(readerSite), "ls", "study:")
	f.requireRefusal("does not exist or is not shared", f.GetUserProfile(readerSite), "restore", "confirm", "data")
	f.RequireExit(t, exitDenied, f.GetUserProfile("site04"), "restore", "confirm", "study")
	status := f.runRestoreCommand(leadSite, "status")
	require.Len(t, status, 2)
	require.Equal(t, []grantRecord{{sim.GetUser("site04"), "reader"}}, status[1].Grants)
	status[0].Suspended, status[1].Suspended = false, false
	require.Equal(t, status, f.runRestoreCommand(leadSite, "confirm"))
	files := []pathRecord{{Path: "file"}}
	require.Equal(t, []shareRecord{{Project: "study", Files: files}, {Project: "study", Tag: "v1", Files: files}},
		f.runRestoreCommand(ownerSite, "status")[0].Shares, "the owner is no longer a member of the project")

	// A suspended collection blocks only its own part of a project, and only while it has items there.
	f.runAs("site04", "cat", "study:notes/file")
	f.requireRefusal(remedy, f.GetUserProfile("site04"), "fetch", "study:", t.TempDir())
	f.runAs(leadSite, "project", "remove", "study", "data:file")
	f.runAs("site04", "fetch", "study:", t.TempDir())

	f.runAs(ownerSite, "restore", "confirm", "--keep-sharing")
	f.RequireExit(t, exitDenied, f.GetUserProfile("site04"), "cat", "study:data/other", "--tag", "v1")
	f.RequireExit(t, exitDenied, f.GetUserProfile(readerSite), "cat", "study:notes/file")
	f.requireRefusal("disabled", f.GetUserProfile("site05"), "project", "create", "other")
	f.requireRefusal("revoked", f.GetUserProfile("site06"), "project", "create", "other")
}

func TestConfirmationAppliesTheRecordOfTheAgent(t *testing.T) {
	t.Parallel()
	f := startFederation(t)
	backup := f.takeBackup()
	f.runAs(ownerSite, "publish", f.root, "--name", "data", "--exclude", "secret")
	f.WriteFiles(t, "data", map[string][]byte{"secret": []byte("secret"), "patients/file": []byte("patient")})
	f.runAs(ownerSite, "protect", "data:patients", "--region", "narrow")
	require.NoError(t, f.KillTarget(t.Context(), ownerSite+"-agent"))
	f.restoreBackup(backup)
	f.confirmSites(allSites...)

	restored := f.runRestoreCommand(ownerSite, "status", "--without-agent")[0]
	require.Empty(t, restored.Excludes)
	require.Empty(t, restored.PathRegions)
	result := f.RequireExit(t, exitUnavailable, f.GetUserProfile(ownerSite), "restore", "confirm", "--keep-sharing", "--timeout", "5s")
	require.Contains(t, string(result.Stderr), "--without-agent")

	require.NoError(t, f.StartTarget(t.Context(), ownerSite+"-agent"))
	expectedRules := []pathRecord{{Path: "patients", Region: "narrow"}}
	for _, command := range []string{"status", "confirm"} {
		actual := f.runRestoreCommand(ownerSite, command)[0]
		require.Empty(t, actual.AgentError)
		require.Equal(t, []string{"secret"}, actual.Excludes)
		require.Equal(t, expectedRules, actual.PathRegions)
	}
	require.Equal(t, expectedRules, f.listRegionRules(), "the cores have the rule before any protect")
	f.runAs(ownerSite, "protect", "data:")
	require.NotContains(t, string(f.runAs(ownerSite, "ls", "data:").Stdout), "secret")
	require.Contains(t, string(f.runAs(ownerSite, "stat", "data:patients/file", "--json").Stdout), `"region":"narrow"`)
}

func TestNothingIsDeletedBeforeTheConfirmation(t *testing.T) {
	t.Parallel()
	f := startFederation(t)
	// Only the tag keeps the first version.
	f.WriteFiles(t, "data", map[string][]byte{"file": []byte("second version")})
	f.runAs(ownerSite, "protect", "data:")
	f.runAs(ownerSite, "project", "update", "study")
	f.runAs(ownerSite, "snapshot", "prune", "data", "--keep-last", "1")
	waitForLineCount := func(expectedCount int, arguments ...string) {
		simtest.WaitUntil(t, func() error {
			if output := string(f.runAs(ownerSite, arguments...).Stdout); strings.Count(output, "\n") != expectedCount {
				return fmt.Errorf("%q printed %s, expected %d lines", arguments, output, expectedCount)
			}
			return nil
		})
	}
	waitForLineCount(1, "snapshot", "list", "data", "--all", "--json")
	f.restoreBackup(f.takeBackup())
	f.confirmSites(allSites...)

	f.runAs(leadSite, "project", "remove", "study", "data:file")
	time.Sleep(15 * time.Second) // Several retention periods and sweep intervals.
	listVersions := []string{"ls", "data:file", "--versions", "--json"}
	require.Equal(t, 2, strings.Count(string(f.runAs(ownerSite, listVersions...).Stdout), "\n"))
	f.runAs(ownerSite, "restore", "confirm", "--keep-sharing")
	waitForLineCount(1, listVersions...)
}

func TestLostDeletionOfATagIsRepeatedBeforeTheConfirmation(t *testing.T) {
	t.Parallel()
	f := startFederation(t)
	f.restoreBackup(f.takeBackup())
	deletion := []string{"project", "tag", "study", "v1", "--delete"}
	f.requireRefusal(remedy, f.GetUserProfile(leadSite), deletion...)
	f.confirmSites(allSites...)
	f.requireRefusal(remedy, f.GetUserProfile(ownerSite), deletion...)
	f.runAs(leadSite, deletion...)

	f.runAs(leadSite, "restore", "confirm", "--keep-sharing")
	f.runAs(ownerSite, "restore", "confirm", "--keep-sharing")
	f.runAs(readerSite, "cat", "study:data/file")
	f.RequireExit(t, exitDenied, f.GetUserProfile(readerSite), "cat", "study:data/file", "--tag", "v1")
}

func TestOwnerConfirmsUnpublishedAndReceivedCollections(t *testing.T) {
	t.Parallel()
	f := startFederation(t)
	for _, name := range []string{"earlier", "later", "given"} {
		f.runAs(ownerSite, "publish", f.WriteFiles(t, name, map[string][]byte{"file": []byte(name)}), "--name", name)
		f.runAs(ownerSite, "protect", name+":")
	}
	f.runAs(ownerSite, "unpublish", "earlier")
	backup := f.takeBackup()
	f.runAs(ownerSite, "unpublish", "later")
	f.runAs(ownerSite, "transfer", "given", sim.GetUser("site04"))
	require.NoError(t, f.KillTarget(t.Context(), ownerSite+"-agent"))
	f.restoreBackup(backup)
	f.confirmSites(allSites...)
	for name, site := range map[string]string{"earlier": ownerSite, "later": ownerSite, "given": "site04"} {
		require.Equal(t, name, string(f.runAs(site, "cat", name+":file", "--snapshot", "1").Stdout))
	}

	require.NoError(t, f.StartTarget(t.Context(), ownerSite+"-agent"))
	require.Len(t, f.runRestoreCommand(ownerSite, "confirm"), 3)
	f.runAs(ownerSite, "protect", "data:")
	f.RequireExit(t, exitDenied, f.GetUserProfile(ownerSite), "cat", "given:file")
	require.Len(t, f.runRestoreCommand("site04", "confirm"), 1)
	f.runAs("site04", "cat", "given:file", "--source", "origin")
}
