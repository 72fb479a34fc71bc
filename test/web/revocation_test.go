package web

import (
	"fmt"
	"net/http"
	"net/http/cookiejar"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/profile"
)

func getConfigPath(federation *simtest.Federation, site, role string) string {
	return filepath.Join(federation.Directory, "sites", site, "config", role+".toml")
}

func copyProfile(t *testing.T, source string) string {
	destination := t.TempDir()
	require.NoError(t, os.CopyFS(destination, os.DirFS(source)))
	return destination
}

func createTokenFile(t *testing.T, federation *simtest.Federation, site string, arguments ...string) string {
	path := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(path,
		federation.RunAsAdmin(t, site, append([]string{"user", "add"}, arguments...)...).Stdout, 0o600))
	return path
}

func TestRevokedCredentialsAreRefusedAndNewOnesWork(t *testing.T) {
	t.Parallel()
	federation := startFederation(t, 5, map[string][]byte{"saved": []byte("saved"), "unsaved": []byte("unsaved")})
	federation.RunAsUser(t, ownerSite, "protect", "data:saved")
	owner, agentProcess := federation.GetUserProfile(ownerSite), ownerSite+"-agent"
	name, _, _ := strings.Cut(sim.GetUser(ownerSite), "@")

	oldProfile, oldKeys, oldToken := copyProfile(t, owner), newS3Client(t, federation, ownerSite), createTokenFile(t,
		federation, ownerSite, name, "--existing")
	link, baseURL := requestLink(t, federation, owner)
	browser := newHTTPClient(t, link.CAFile)
	browser.Jar, _ = cookiejar.New(nil)
	getPage := func(address string) reply {
		request, err := http.NewRequest(http.MethodGet, address, nil)
		require.NoError(t, err)
		return sendRequest(t, browser, request)
	}
	download := baseURL + "/download/data?path=saved"
	require.Equal(t, http.StatusOK, getPage(link.URL).status)
	require.Equal(t, "saved", string(getPage(download).body))
	require.Equal(t, "saved", string(oldKeys.sendRequest(t, http.MethodGet, "/data/saved").body))
	federation.RequireExit(t, 0, oldProfile, "cat", "data:saved")
	settings, err := profile.Open(owner)
	require.NoError(t, err)
	require.NoError(t, settings.Close())
	login := []string{"login", "--proxy", settings.Proxy, "--no-proxy", strings.Join(settings.NoProxy, ","), "--token-file"}

	requireOldCredentialsRefused := func() {
		t.Helper()
		for _, arguments := range [][]string{
			{"cat", "data:saved", "--source", "origin"}, {"cat", "data:saved", "--source", "durable"}, {"revoke", "study", sim.GetUser(readerSite)},
			{"transfer", "data", sim.GetUser(readerSite)}, {"unprotect", "data:"},
			{"agent", "enroll", "--name", "other", "--publish-root", t.TempDir(), "--state-dir", t.TempDir(), "--config", filepath.Join(t.TempDir(), "agent.toml")},
		} {
			require.Contains(t, string(federation.RequireExit(t, 3, oldProfile, arguments...).Stderr), "were revoked", arguments)
		}
		requireError(t, oldKeys.sendRequest(t, http.MethodGet, "/data/saved"), http.StatusForbidden, "AccessDenied")
		require.Equal(t, http.StatusForbidden, getPage(download).status)
		federation.RequireExit(t, 3, t.TempDir(), append(login, oldToken)...)
	}
	federation.RequireExit(t, 3, federation.GetAdminProfile(readerSite), "user", "revoke-credentials", sim.GetUser(ownerSite))
	federation.RunAsAdmin(t, ownerSite, "user", "revoke-credentials", name)
	requireOldCredentialsRefused()
	// The owner's agent is revoked too. Its readers keep their grants, and use the durable copy.
	federation.RequireExit(t, 4, federation.GetUserProfile(readerSite), "cat", "study:data/unsaved", "--timeout", "2s")
	require.Equal(t, "saved", string(federation.RunAsUser(t, readerSite, "cat", "study:data/saved").Stdout))

	federation.RunAsUser(t, ownerSite,
		append(login, createTokenFile(t, federation, ownerSite, name, "--existing"), "--replace")...)
	agent, err := config.LoadNode(getConfigPath(federation, ownerSite, "agent"))
	require.NoError(t, err)
	require.NoError(t, federation.KillTarget(t.Context(), agentProcess))
	federation.RunAsUser(t, ownerSite, "agent", "enroll", "--config", agent.Path, "--publish-root", agent.PublishRoots[0],
		"--state-dir", agent.StateDirectories[0], "--state-dir", agent.StateDirectories[1], "--metrics-address", agent.MetricsAddress)
	require.NoError(t, federation.StartTarget(t.Context(), agentProcess))
	require.Equal(t, "unsaved", string(federation.RunAsUser(t, readerSite, "cat", "study:data/unsaved").Stdout))
	federation.RunAsUser(t, ownerSite, "protect", "data:")
	require.Equal(t, "unsaved", string(federation.RunAsUser(t, ownerSite, "cat", "data:unsaved", "--source", "durable").Stdout))
	require.Equal(t, "saved", string(newS3Client(t, federation, ownerSite).sendRequest(t, http.MethodGet, "/data/saved").body))
	requireOldCredentialsRefused()

	admin := federation.GetAdminProfile(ownerSite)
	oldAdmin, unusedToken := copyProfile(t, admin), createTokenFile(t, federation, ownerSite, "visitor")
	link, _ = requestLink(t, federation, admin)
	require.Equal(t, http.StatusOK, getPage(link.URL).status)
	require.Contains(t, string(getPage(baseURL+"/sites").body), "Stripes")
	federation.RunAsAdmin(t, ownerSite, "site", "create-admin", "--config", getConfigPath(federation, ownerSite, "gateway"), "--revoke-others")
	require.Contains(t, string(federation.RequireExit(t, 3, oldAdmin, "user", "add", "visitor").Stderr), "were revoked")
	federation.RequireExit(t, 3, oldAdmin, "status")
	simtest.WaitUntil(t, func() error {
		if status := getPage(baseURL + "/sites").status; status != http.StatusForbidden {
			return fmt.Errorf("the revoked administrator's console page has status %d, expected 403", status)
		}
		return nil
	})
	federation.RequireExit(t, 3, t.TempDir(), append(login, unusedToken)...)
	federation.RunAsAdmin(t, readerSite, "status")
	federation.RunAsUser(t, ownerSite, "cat", "data:saved")

	federation.RunAsAdmin(t, ownerSite, "user", "disable", name)
	require.Contains(t, string(federation.RequireExit(t, 3, owner, "unprotect", "data:").Stderr), "is disabled")
}
