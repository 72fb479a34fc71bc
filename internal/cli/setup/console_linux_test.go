package setup_test

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"io"
	"net/http"
	"net/http/cookiejar"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProviderUserHasTheConsoleUntilDisabled(t *testing.T) {
	h := newHarness(t)
	issuer, provider := startProvider(t, accountStore{"1": {ID: "1", Username: "alice"}})
	h.signIn(0, "alice", h.startSiteWithProvider(issuer, "create_users = true"), provider, "1")
	h.runCommand(0, "alice", "project", "create", "study")
	var link map[string]string
	require.NoError(t, json.Unmarshal([]byte(h.runCommand(0, "alice", "console", "--json")), &link))
	certificate, err := os.ReadFile(link["ca_file"])
	require.NoError(t, err)
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(certificate))
	browser := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	defer browser.CloseIdleConnections()
	browser.Jar, _ = cookiejar.New(nil)
	getPage := func(expectedStatus int, address string) string {
		response, err := browser.Get(address)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, expectedStatus, response.StatusCode, "%s", body)
		return string(body)
	}
	require.Contains(t, getPage(http.StatusOK, link["url"]), `<span id="viewer">alice@site1</span>`)
	baseURL, _, _ := strings.Cut(link["url"], "/sign-in")
	getPage(http.StatusOK, baseURL+"/browse/study")
	h.runCommand(0, "admin1", "user", "disable", "alice")
	getPage(http.StatusForbidden, baseURL+"/browse/study")
}
