package expulsion

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func testAuthorityIsReplaced(t *testing.T, f *simtest.Federation, data []byte) {
	const site = "site04"
	admin, user, gateway := f.GetAdminProfile(site), f.GetUserProfile(site), loadGatewayConfig(t, f, site)
	f.RunAsUser(t, origin, "project", "create", "study")
	f.RunAsUser(t, origin, "project", "add", "study", "data:")
	f.RunAsUser(t, origin, "grant", "study", sim.GetUser(site))
	oldAdmin := filepath.Join(t.TempDir(), "admin")
	f.RequireExit(t, 0, oldAdmin, "site", "create-admin", "--config", gateway.Path)

	replace := []string{"site", "replace-authority", "--config", gateway.Path}
	install := append(replace, "--install")
	requestID := runApproval(t, f, site, replace...).RequestID
	require.NotEqual(t, requestID, runApproval(t, f, site, replace...).RequestID, "a stored key may have been stolen")
	f.RequireExit(t, 2, f.GetAdminProfile(origin), "site", "approve", requestID[:len(requestID)-8])
	require.Equal(t, approval{requestID, 1, 2, false}, runApproval(t, f, origin, "site", "approve", requestID))
	f.RequireExit(t, 3, admin, install...)
	require.Equal(t, data, f.RunAsUser(t, site, "cat", "study:data/file").Stdout)

	require.Equal(t, approval{requestID, 2, 2, false}, runApproval(t, f, "site02", "site", "approve", requestID))
	waitForStatus(t, f, func(s status) bool { return s.Sites[3].State == "unreachable" })
	require.Contains(t, string(f.RequireExit(t, 1, admin, install...).Stderr), "stop the gateway")
	require.NoError(t, f.KillTarget(t.Context(), site))
	f.RequireExit(t, 0, admin, install...)
	require.NoError(t, f.StartTarget(t.Context(), site))
	waitForStatus(t, f, func(s status) bool {
		return s.Sites[3].State == "up" && len(s.KeyHolders) == 5 && s.Stripes.ByMargin[1] == 0
	})
	waitUntilSplit(t, f, site)

	f.RequireExit(t, 3, oldAdmin, "user", "add", "visitor")
	f.RequireExit(t, 3, user, "cat", "study:data/file")
	name, _, _ := strings.Cut(sim.GetUser(site), "@")
	tokenPath := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenPath, f.RunAsAdmin(t, site, "user", "add", name, "--existing").Stdout, 0o600))
	f.RunAsUser(t, site, "login", "--token-file", tokenPath, "--replace",
		"--proxy", gateway.Proxy, "--no-proxy", strings.Join(gateway.NoProxy, ","))
	require.Equal(t, data, f.RunAsUser(t, site, "cat", "--source", "durable", "study:data/file").Stdout)
	protectFile(t, f, origin, "later")
}
