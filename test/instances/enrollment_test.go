package instances

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/network/config"
)

// A second machine with the same host name derives the same default name for its agent.
func TestEnrollmentRefusesNameInUse(t *testing.T) {
	t.Parallel()
	f := startFederation(t, 1)
	directory := f.WriteFiles(t, "data", map[string][]byte{"file": []byte("content")})
	f.RunAsUser(t, owner, "publish", directory, "--name", "data")

	machine, profile := t.TempDir(), t.TempDir()
	require.NoError(t, os.CopyFS(profile, os.DirFS(f.GetUserProfile(owner))))
	configPath := filepath.Join(machine, "agent.toml")
	enroll := []string{
		"agent", "enroll", "--publish-root", f.PublishRoot, "--config", configPath,
		"--state-dir", filepath.Join(machine, "state"),
	}
	for range 2 {
		require.Contains(t, string(f.RequireExit(t, 1, profile, enroll...).Stderr), "is in use")
	}
	require.Equal(t, "content", string(f.RunAsUser(t, owner, "cat", "data:file").Stdout))

	// The replacement keeps the collections, and the first machine's agent no longer serves them.
	f.RequireExit(t, 0, profile, append(enroll, "--replace")...)
	f.RequireExit(t, 4, f.GetUserProfile(owner), "cat", "data:file", "--timeout", "2s")
	agent := f.NewCommand(t.Context(), profile, "serve", "agent", "--config", configPath)
	require.NoError(t, agent.Start())
	t.Cleanup(func() { _ = agent.Wait() })
	require.Equal(t, "content", string(f.RunAsUser(t, owner, "cat", "data:file").Stdout))

	// The first machine's paths are not looked up on the second, unless its user asks for that.
	publish := []string{"publish", directory, "--name", "data"}
	require.Contains(t, string(f.RequireExit(t, 1, f.GetUserProfile(owner), publish...).Stderr), "another machine")
	f.RequireExit(t, 0, profile, publish...)
	replacement, err := config.LoadNode(configPath)
	require.NoError(t, err)
	f.RunAsUser(t, owner, "agent", "use", replacement.Name)
	f.RunAsUser(t, owner, publish...)

	addStore := func(expectedCode int, machine string, flags ...string) {
		f.RequireExit(t, expectedCode, f.GetAdminProfile(owner), append([]string{
			"site", "add-node", "store", "--name", "second", "--host", "127.0.0.1", "--port", "7502",
			"--config", filepath.Join(machine, "node.toml"), "--allow-shared-device",
			"--metadata-disk", filepath.Join(machine, "m1"), "--metadata-disk", filepath.Join(machine, "m2"),
			"--disk", filepath.Join(machine, "d1"), "--disk", filepath.Join(machine, "d2"),
		}, flags...)...)
	}
	addStore(0, machine)
	addStore(0, machine)
	addStore(1, t.TempDir())
	addStore(0, t.TempDir(), "--replace")
}
