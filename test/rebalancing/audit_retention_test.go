package rebalancing_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/test/virtual"
)

func TestCoreDeletesExpiredAuditSegments(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(3), func(t *testing.T, federation *simtest.Federation) {
		directory := federation.WriteFiles(t, "data", map[string][]byte{"file": []byte("content")})
		federation.RunAsUser(t, owner, "publish", directory, "--name", "data")
		federation.RunAsUser(t, owner, "cat", "data:file")
		require.NoError(t, federation.KillTarget(t.Context(), owner+"-core"))
		segments, err := filepath.Glob(filepath.Join(federation.Directory, "sites", owner, "metadata?", "core", "audit", "*.audit"))
		require.NoError(t, err)
		require.Len(t, segments, 2)
		content, err := os.ReadFile(segments[0])
		require.NoError(t, err)
		var oldPaths []string
		for _, dayCount := range []int{40, 35} {
			name := fmt.Sprintf("%020d.audit", time.Now().AddDate(0, 0, -dayCount).UnixNano())
			oldPaths = append(oldPaths, filepath.Join(filepath.Dir(segments[0]), name))
			require.NoError(t, os.WriteFile(oldPaths[len(oldPaths)-1], content, 0o600))
		}
		setRetention := func(period string) error {
			path := filepath.Join(federation.Directory, "sites", owner, "config", "core.toml")
			return config.UpdateNode(path, func(node *config.Node) { node.AuditRetention = period })
		}
		require.ErrorContains(t, setRetention("6m"), "expected at least 1d")
		require.NoError(t, setRetention("30d"))
		require.NoError(t, federation.StartTarget(t.Context(), owner+"-core"))
		time.Sleep(70 * time.Second)

		require.NoFileExists(t, oldPaths[0])
		require.FileExists(t, oldPaths[1], "its successor is within the period")
		result := federation.RequireExit(t, 5, federation.GetUserProfile(owner), "audit", "data")
		require.Contains(t, string(result.Stderr), "audit_retention has deleted")
		since := time.Now().AddDate(0, 0, -1).UTC().Format(time.RFC3339)
		require.Contains(t, string(federation.RunAsUser(t, owner, "audit", "data", "--since", since).Stdout), "file")
	})
}
