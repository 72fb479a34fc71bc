package setup_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

func TestInstalledAuthorityReplacesEverySealingKey(t *testing.T) {
	h := newHarness(t)
	h.initializeFederation()
	replace := []string{"site", "replace-authority", "--config", h.getPath("config1", "gateway.toml")}
	change, _ := membership.ParseChange(h.runAdmission("admin1", replace...).RequestID)
	var nodes []*config.Node
	var sharePaths []string
	for _, role := range []string{"gateway", "core", "store"} {
		node, err := config.LoadNode(h.getPath("config1", role+".toml"))
		require.NoError(t, err)
		for range 2 {
			disk := t.TempDir()
			require.NoError(t, os.WriteFile(filepath.Join(disk, "content"), nil, 0o600))
			node.SpareDirectories = append(node.SpareDirectories, filepath.Join(disk, role))
		}
		require.NoError(t, node.Save(node.Path))
		state := node.OpenState()
		trust, err := identity.LoadTrust(state)
		require.NoError(t, err)
		trust.GetSite("site1").CaCertificate = change.Certificate
		require.NoError(t, identity.SaveRegistry(state, trust.GetRegistry()))
		_, err = state.Seal(false)
		require.NoError(t, err)
		paths, _ := filepath.Glob(filepath.Join(node.StateDirectories[0], "state", ".share-*"))
		require.Len(t, paths, 1)
		nodes, sharePaths = append(nodes, node), append(sharePaths, paths[0])
	}

	h.runCommand(0, "admin1", append(replace, "--install", "--timeout", "20s")...)
	for i, node := range nodes {
		require.NoFileExists(t, sharePaths[i])
		_, err := identity.LoadCredentials(node.OpenState())
		require.NoError(t, err)
	}
}
