package restore_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/restoretest"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// deleteResetReplicas deletes what `core reset` has moved aside at site.
func (f *federation) deleteResetReplicas(site string) {
	paths, err := filepath.Glob(filepath.Join(f.Directory, "sites", site, "*", "core", "raft.reset-*"))
	require.NoError(f.t, err)
	require.NotEmpty(f.t, paths)
	for _, path := range paths {
		require.NoError(f.t, os.RemoveAll(path))
	}
}

// requireUserDenied waits until the federation answers the user of site, which must be with a denial.
func (f *federation) requireUserDenied(site string) {
	simtest.WaitUntil(f.t, func() error {
		result, err := f.RunCommand(f.t.Context(), f.GetUserProfile(site), "project", "create", "probe", "--timeout", "5s")
		require.Error(f.t, err, "the restore has revived the user of %s", site)
		if result.ExitCode != 3 {
			return fmt.Errorf("expected exit code 3: %w", err)
		}
		return nil
	})
}

func TestRestoreConsultsTheSurvivingNodes(t *testing.T) {
	t.Parallel()
	const restorer, survivor, silentSite = "site02", "site03", "site05"
	f, ctx := startFederation(t, 5, 2), t.Context()
	f.saveCollection("deleted")
	deletedPaths := f.listFragments()
	// Without the source file, no repair can regenerate the stripe.
	require.NoError(t, os.Remove(filepath.Join(f.PublishRoot, "deleted", "file")))
	f.saveCollection("kept")
	arguments := []string{"core", "restore", f.takeBackup(), "--config", f.getConfigPath(restorer, "core")}
	f.RunAsAdmin(t, "site04", "user", "revoke-credentials", "researcher")
	f.RunAsAdmin(t, survivor, "user", "disable", "researcher")
	f.RunAsAdmin(t, survivor, "user", "add", "later")
	requireRefusal := func(expectedTexts ...string) string {
		message := string(f.RequireExit(t, 1, f.GetAdminProfile(restorer), arguments...).Stderr)
		for _, expected := range expectedTexts {
			require.Contains(t, message, expected)
		}
		return message
	}
	requireLaterChanges := func() {
		f.requireUserDenied(survivor)
		f.requireUserDenied("site04")
		f.waitUntilReadable("kept")
	}

	for _, target := range []string{silentSite, "site01-core", "site04-core", restorer + "-core"} {
		require.NoError(t, f.KillTarget(ctx, target))
	}
	for _, path := range deletedPaths {
		require.NoError(t, os.Remove(path))
	}
	f.RunAsAdmin(t, restorer, "core", "reset", "--config", f.getConfigPath(restorer, "core"))
	f.deleteResetReplicas(restorer)
	simtest.WaitUntil(t, func() error {
		if message := requireRefusal(); !strings.Contains(message, "was not restored") {
			return errors.New(message)
		}
		return nil
	})
	requireRefusal("1 of its stripes have been deleted from store@",
		"--without-site "+silentSite)
	arguments = append(arguments, "--without-site", silentSite, "--source-only")
	requireRefusal("later metadata is in the running core of " + survivor)
	arguments = arguments[:len(arguments)-1]
	require.NoError(t, f.PauseTarget(ctx, survivor+"-core"))
	requireRefusal("later metadata was seen at")
	require.NoError(t, f.ResumeTarget(ctx, survivor+"-core"))

	// Only the running core has a replica.
	restored := f.RunAsAdmin(t, restorer, append(arguments, "--allow-data-loss")...)
	require.Contains(t, string(restored.Stdout), "from the running core of "+survivor+": access")
	require.NoError(t, f.KillTarget(ctx, survivor+"-core"))
	f.forEachSite(func(site string) error {
		if site == restorer {
			return nil
		}
		return f.runAdminCommand(site, &struct{}{}, "core", "reset", "--config", f.getConfigPath(site, "core"))
	})
	f.forEachSite(func(site string) error { return f.StartTarget(ctx, site) })
	restoretest.ConfirmEverything(t, f.Federation)
	requireLaterChanges()
	require.Contains(t, string(f.RunAsAdmin(t, survivor, "user", "list").Stdout), "later@"+survivor)

	// The survivors have another history, so only their revocations and disabled users are taken.
	f.restoreBackup(restorer, arguments[2], restoretest.CauseDeletedStripes)
	requireLaterChanges()
}

func TestResetReplicaIsAWitnessAndASource(t *testing.T) {
	t.Parallel()
	f, ctx := startFederation(t, 5, 2), t.Context()
	root := f.WriteFiles(t, "data", map[string][]byte{"dropped": []byte("secret"), "redacted": []byte("secret too")})
	f.saveCollection("data")
	f.RunAsUser(t, owner, "project", "create", "study")
	f.RunAsUser(t, owner, "project", "add", "study", "data:")
	f.RunAsUser(t, owner, "project", "tag", "study", "first")
	givenRoot := f.WriteFiles(t, "given", map[string][]byte{"public": nil, "secret": nil})
	f.RunAsUser(t, owner, "publish", givenRoot, "--name", "given")
	backup := f.takeBackup()
	require.NoError(t, os.Remove(filepath.Join(root, "dropped")))
	f.WriteFiles(t, "data", map[string][]byte{"redacted": []byte("public")})
	f.RunAsUser(t, owner, "publish", root, "--name", "data")
	f.RunAsUser(t, owner, "project", "update", "study")
	f.RunAsUser(t, owner, "project", "tag", "study", "first", "--delete")
	f.saveCollection("later")
	f.RunAsUser(t, owner, "publish", givenRoot, "--name", "given", "--exclude", "secret")
	f.RunAsUser(t, owner, "transfer", "given", sim.GetUser("site02"))

	f.restoreHistory(restoretest.Request{Site: owner, BackupPath: backup})
	restoretest.ConfirmEverything(t, f.Federation)
	f.waitUntilReadable("data", "later")
	f.RunAsUser(t, owner, "cat", "study:data/file")
	f.RequireExit(t, 3, f.GetUserProfile(owner), "cat", "study:data/dropped")
	require.Contains(t, string(f.RunAsUser(t, owner, "stat", "study:data/redacted", "--json").Stdout), `"size":6`)
	f.RunAsUser(t, owner, "publish", root, "--name", "data") // The agent may not have scanned yet.
	require.Equal(t, "public", string(f.RunAsUser(t, owner, "cat", "study:data/redacted").Stdout))
	f.RequireExit(t, 3, f.GetUserProfile(owner), "cat", "study:data/dropped", "--tag", "first")
	f.RunAsUser(t, "site02", "stat", "given:public")
	f.RequireExit(t, 3, f.GetUserProfile("site02"), "stat", "given:secret")

	f.saveCollection("restored")
	f.resetCores()
	configPath := f.getConfigPath(owner, "core")
	refusal := f.RequireExit(t, 1, f.GetAdminProfile(owner), "core", "restore", backup, "--config", configPath)
	match := regexp.MustCompile(`later metadata is in the reset replica "([^"]+)"`).FindSubmatch(refusal.Stderr)
	require.NotNil(t, match, "%s", refusal.Stderr)
	f.RunAsAdmin(t, owner, "core", "restore", string(match[1]), "--config", configPath)
	f.forEachSite(func(site string) error { return f.StartTarget(ctx, site+"-core") })
	restoretest.ConfirmEverything(t, f.Federation)
	f.waitUntilReadable("data", "later", "restored")
}

// releaseRestore approves the release of the preserved fragments of a federation of five sites.
func (f *federation) releaseRestore() {
	var status struct{ Restore struct{ ID string } }
	require.NoError(f.t, f.runAdminCommand(owner, &status, "status"))
	for _, site := range []string{"site01", "site02"} {
		f.RunAsAdmin(f.t, site, "stripe", "approve-release", status.Restore.ID)
	}
}
