package suspension

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// startSecondAgent returns a copy of the owner's profile that has another agent.
func (f *federation) startSecondAgent() (profile string) {
	machine, profile := f.t.TempDir(), f.t.TempDir()
	require.NoError(f.t, os.CopyFS(profile, os.DirFS(f.GetUserProfile(ownerSite))))
	configPath := filepath.Join(machine, "agent.toml")
	f.RequireExit(f.t, 0, profile, "agent", "enroll", "--name", "second", "--publish-root", f.PublishRoot, "--config", configPath,
		"--state-dir", filepath.Join(machine, "state"))
	agent := f.NewCommand(f.t.Context(), profile, "serve", "agent", "--config", configPath)
	require.NoError(f.t, agent.Start())
	f.t.Cleanup(func() { _ = agent.Wait() })
	return profile
}

// copyRoot returns another directory with the files of f.root.
func (f *federation) copyRoot() string {
	root := filepath.Join(f.PublishRoot, "moved")
	require.NoError(f.t, os.CopyFS(root, os.DirFS(f.root)))
	return root
}

// requireMovedOptions saves a new file of root, and requires the exclusion "secret" and the region "narrow".
func (f *federation) requireMovedOptions(profile, root string) {
	f.t.Helper()
	for _, name := range []string{"secret", "added"} {
		require.NoError(f.t, os.WriteFile(filepath.Join(root, name), []byte(root), 0o644))
	}
	f.RequireExit(f.t, 0, profile, "protect", "data:")
	f.RequireExit(f.t, exitDenied, profile, "stat", "data:secret")
	require.Contains(f.t, string(f.RequireExit(f.t, 0, profile, "stat", "data:added", "--json").Stdout), `"region":"narrow"`)
}

func TestRestoreReturnsNoMovedCollectionToItsFormerAgent(t *testing.T) {
	t.Parallel()
	f := startFederation(t)
	profile, root := f.startSecondAgent(), f.copyRoot()
	backup := f.takeBackup()
	f.RequireExit(t, 0, profile, "publish", root, "--name", "data", "--move", "--exclude", "secret", "--region", "narrow")

	f.restoreBackup(backup)
	f.confirmSites(allSites...)
	f.runAs(ownerSite, "restore", "confirm", "--keep-sharing")
	_, err := f.RunCommand(t.Context(), profile, "protect", "data:")
	require.Error(t, err, "the former agent saved the former root")
	f.runAs(ownerSite, "cat", "data:file", "--snapshot", "1")

	f.RequireExit(t, 0, profile, "publish", root, "--name", "data", "--move")
	f.requireMovedOptions(profile, root)

	// This backup has the move.
	f.restoreBackup(f.takeBackup())
	f.confirmSites(allSites...)
	f.runAs(ownerSite, "restore", "confirm", "--keep-sharing")
	f.RequireExit(t, 0, profile, "protect", "data:")
}

func TestFormerAgentDoesNotRegisterALostCollection(t *testing.T) {
	t.Parallel()
	f := startFederation(t)
	backup := f.takeBackup()
	// The restore revokes this agent, so only the former one can register the name.
	profile, root := f.startSecondAgent(), f.copyRoot()
	f.runAs(ownerSite, "publish", f.WriteFiles(t, "later", map[string][]byte{"other": nil}), "--name", "later")
	require.NoError(t, f.KillTarget(t.Context(), ownerSite+"-agent"))
	f.RequireExit(t, 0, profile, "publish", root, "--name", "later", "--move", "--exclude", "other")

	f.restoreBackup(backup)
	f.confirmSites(allSites...)
	require.NoError(t, f.StartTarget(t.Context(), ownerSite+"-agent"))
	f.runAs(ownerSite, "restore", "confirm", "--keep-sharing")
	f.RequireExit(t, exitDenied, f.GetUserProfile(ownerSite), "protect", "later:")
}

func TestRepeatedMoveWithinOneAgentKeepsTheRecordedOptions(t *testing.T) {
	t.Parallel()
	f := startFederation(t)
	backup, root := f.takeBackup(), f.copyRoot()
	f.runAs(ownerSite, "publish", root, "--name", "data", "--move", "--exclude", "secret", "--region", "narrow")

	f.restoreBackup(backup)
	f.confirmSites(allSites...)
	profile := f.GetUserProfile(ownerSite)
	require.Contains(t, string(f.RequireExit(t, 1, profile, "restore", "confirm", "--keep-sharing").Stderr), "--move")
	f.requireRefusal(remedy, profile, "publish", root, "--name", "data", "--move")
	require.Equal(t, []string{"secret"}, f.runRestoreCommand(ownerSite, "confirm")[0].Excludes)
	f.requireMovedOptions(profile, root)
}

func TestMoveBackAfterARestoreRevivesNoFormerOption(t *testing.T) {
	t.Parallel()
	f := startFederation(t)
	f.runAs(ownerSite, "publish", f.root, "--name", "data", "--exclude", "added")
	profile, root := f.startSecondAgent(), f.copyRoot()
	f.RequireExit(t, 0, profile, "publish", root, "--name", "data", "--move", "--exclude", "secret", "--remove-exclude", "added",
		"--region", "narrow")

	f.restoreBackup(f.takeBackup())
	f.confirmSites(allSites...)
	f.runAs(ownerSite, "restore", "confirm", "--keep-sharing")
	f.runAs(ownerSite, "publish", f.WriteFiles(t, "second", map[string][]byte{"file": nil}), "--name", "second")
	f.runAs(ownerSite, "publish", f.root, "--name", "data", "--move")
	f.requireMovedOptions(f.GetUserProfile(ownerSite), f.root)
}
