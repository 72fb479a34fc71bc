package reachability_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/memnet"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

func TestUsersAndAgentsNeedOnlyPort443(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(5), func(t *testing.T, federation *simtest.Federation) {
		const campus, partner = "site02", "site04"
		status, err := federation.GetStatus()
		require.NoError(t, err)
		directory := t.TempDir()
		configPath := filepath.Join(directory, "gateway.toml")
		federation.RunAsAdmin(t, campus, "site", "add-node", "gateway", "--name", "https", "--config", configPath,
			"--host", status.Sites[1].Host, "--port", "443", "--allow-shared-device",
			"--metadata-disk", filepath.Join(directory, "1"), "--metadata-disk", filepath.Join(directory, "2"))
		log, err := os.Create(filepath.Join(directory, "log"))
		require.NoError(t, err)
		federation.Backend.StartProcess("https", campus, []string{"serve", "gateway", "--config", configPath}, log)
		defer func() {
			// The gateway writes its state until it has ended, and its directory is removed next.
			for federation.Backend.KillProcess("https"); federation.Backend.IsRunning("https"); {
				time.Sleep(10 * time.Millisecond)
			}
		}()
		time.Sleep(5 * time.Second)
		federation.RunAsUser(t, campus, "ls") // The profiles learn of the new gateway.
		federation.RunAsAdmin(t, campus, "status")

		require.NoError(t, federation.KillTarget(t.Context(), campus+"-agent"))
		virtual.GetNetwork(federation).SetFirewall(func(source *memnet.Host, address string) bool {
			return source.Site == campus && (source.Name == "command" || source.Name == campus+"-agent") && !strings.HasSuffix(address, ":443")
		})
		require.NoError(t, federation.StartTarget(t.Context(), campus+"-agent"))

		content := simtest.GenerateBytes(1, 3_000_000)
		federation.RunAsUser(t, campus, "publish", federation.WriteFiles(t, "survey", map[string][]byte{"a": content}), "--name", "survey")
		federation.RunAsUser(t, campus, "protect", "survey:")
		federation.RunAsUser(t, campus, "project", "create", "paper")
		federation.RunAsUser(t, campus, "project", "add", "paper", "survey:")
		newProfile, err := federation.AddUser(t.Context(), campus, "student")
		require.NoError(t, err)
		for user, profile := range map[string]string{sim.GetUser(partner): federation.GetUserProfile(partner), "student@" + campus: newProfile} {
			federation.RunAsUser(t, campus, "grant", "paper", user)
			for _, source := range []string{"origin", "durable"} {
				start := time.Now()
				result := federation.RequireExit(t, 0, profile, "cat", "paper:survey/a", "--source", source)
				require.True(t, bytes.Equal(content, result.Stdout), "%s reading from %s", user, source)
				require.Less(t, time.Since(start), 3*time.Second, "%s reading from %s", user, source)
			}
		}
	})
}
