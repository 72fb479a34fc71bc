package web

import (
	"bytes"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/cookiejar"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const (
	// providerPort is free on the host of a simulated site, which no other federation shares.
	providerPort     = 7480
	providerPassword = "password"
	providerScopes   = "openid profile email"
	// The files of Debian's package glewlwyd.
	glewlwydSchemaPath = "/usr/share/dbconfig-common/data/glewlwyd/install/sqlite3"
	glewlwydSettings   = `port=%[2]d
bind_address=%[1]q
external_url="http://%[1]s:%[2]d"
login_url="login.html"
api_prefix="api"
static_files_path="%[3]s/static/"
static_files_mime_types=({extension=".html" mime_type="text/html"})
log_mode="console"
log_level="WARNING"
cookie_secure=0
user_module_path="/usr/lib/glewlwyd/user"
client_module_path="/usr/lib/glewlwyd/client"
user_auth_scheme_module_path="/usr/lib/glewlwyd/scheme"
plugin_module_path="/usr/lib/glewlwyd/plugin"
hash_algorithm="SHA512"
database={type="sqlite3" path="%[3]s/database"}
`
	// providerLoginPage replaces the provider's single-page application, and calls the same API.
	providerLoginPage = `<!doctype html><form id="login"><input id="username" autofocus></form><script>
document.forms[0].onsubmit = async event => {
  event.preventDefault();
  const body = JSON.stringify({username: username.value, password: "` + providerPassword + `"});
  await fetch("/api/auth/", {method: "POST", headers: {"Content-Type": "application/json"}, body});
  location = new URLSearchParams(location.search).get("callback_url") + "&g_continue";
};</script>`
)

// identityProvider is Glewlwyd, an OpenID Connect server, with the client "fedstore".
type identityProvider struct {
	baseURL       string
	administrator *http.Client
}

func (p identityProvider) getIssuer() string { return p.baseURL + "/api/oidc" }

func startIdentityProvider(t *testing.T, host, redirectURL string) identityProvider {
	program, directory := findProgram(t, "glewlwyd"), t.TempDir()
	address := net.JoinHostPort(host, strconv.Itoa(providerPort))
	require.NoError(t, os.Mkdir(filepath.Join(directory, "static"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "static/login.html"), []byte(providerLoginPage), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "settings"), fmt.Appendf(nil, glewlwydSettings, host, providerPort, directory), 0o600))
	output, err := exec.Command(findProgram(t, "sqlite3"), "-cmd", "PRAGMA synchronous=OFF", filepath.Join(directory, "database"), ".read "+glewlwydSchemaPath).CombinedOutput()
	require.NoError(t, err, "%s", output)
	var log bytes.Buffer
	process := exec.Command(program, "--config-file="+filepath.Join(directory, "settings"))
	process.Stdout, process.Stderr = &log, &log
	require.NoError(t, process.Start())
	t.Cleanup(func() {
		_ = process.Process.Signal(os.Interrupt)
		if _ = process.Wait(); t.Failed() {
			t.Log(log.String())
		}
	})
	provider := identityProvider{baseURL: "http://" + address}
	simtest.WaitUntil(t, func() error {
		connection, err := net.Dial("tcp", address)
		if err == nil {
			err = connection.Close()
		}
		return err
	})
	provider.administrator = provider.signIn(t, &http.Client{}, "admin")

	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	publicKey, err := x509.MarshalPKIXPublicKey(key.Public())
	require.NoError(t, err)
	for _, scope := range []string{"profile", "email"} {
		provider.callAPI(t, provider.administrator, http.MethodPost, "/scope/", object{"name": scope, "password_required": true})
	}
	provider.callAPI(t, provider.administrator, http.MethodPost, "/mod/plugin/", object{"module": "oidc", "name": "oidc", "parameters": object{
		"iss": provider.getIssuer(), "jwt-type": "rsa", "jwt-key-size": "256", "jwks-show": true, "subject-type": "public",
		"key":                   string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})),
		"cert":                  string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: publicKey})),
		"access-token-duration": 3600, "refresh-token-duration": 3600, "code-duration": 600, "auth-type-code-enabled": true,
		"pkce-allowed": true, "pkce-required": true, "name-claim": "mandatory",
	}})
	provider.callAPI(t, provider.administrator, http.MethodPost, "/client/", object{
		"client_id": "fedstore", "confidential": true, "password": providerPassword, "enabled": true, "scope": []string{},
		"redirect_uri": []string{redirectURL}, "authorization_type": []string{"code"}, "token_endpoint_auth_method": []string{"client_secret_basic"},
	})
	return provider
}

func (p identityProvider) callAPI(t *testing.T, client *http.Client, method, path string, body object) {
	t.Helper()
	encoded, err := json.Marshal(body)
	require.NoError(t, err)
	request, err := http.NewRequest(method, p.baseURL+"/api"+path, bytes.NewReader(encoded))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	actual := sendRequest(t, client, request)
	require.Equal(t, http.StatusOK, actual.status, "%s: %s", path, actual.body)
}

// signIn gives client a new cookie jar with a session of account at the provider, and returns it.
func (p identityProvider) signIn(t *testing.T, client *http.Client, account string) *http.Client {
	client.Jar, _ = cookiejar.New(nil)
	p.callAPI(t, client, http.MethodPost, "/auth/", object{"username": account, "password": providerPassword})
	return client
}

// addAccount creates an account whose claim "name" is userName, and which has consented to the client.
func (p identityProvider) addAccount(t *testing.T, account, userName string) {
	p.callAPI(t, p.administrator, http.MethodPost, "/user/", object{
		"username": account, "name": userName, "password": providerPassword, "enabled": true, "scope": strings.Fields(providerScopes),
	})
	p.callAPI(t, p.signIn(t, &http.Client{}, account), http.MethodPut, "/auth/grant/fedstore/", object{"scope": providerScopes})
}
