package web

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// installProvider gives the gateway of ownerSite an identity provider, and a certificate of the authority in caFile.
func installProvider(t *testing.T, federation *simtest.Federation) (provider identityProvider, baseURL, caFile string) {
	_, baseURL = requestLink(t, federation, federation.GetUserProfile(ownerSite))
	// The simulated network has only the sites' hosts. That of another site makes the return to the console a cross-site request.
	provider = startIdentityProvider(t, getSite(t, federation, readerSite).Host, baseURL+"/sign-in/callback")
	caFile = installCertificate(t, federation, ownerSite, fmt.Sprintf(
		"[oidc]\nissuer = %q\nclient_id = 'fedstore'\nclient_secret = %q\nusername_claim = 'name'\n", provider.getIssuer(), providerPassword))
	requestLink(t, federation, federation.GetUserProfile(ownerSite)) // It waits for the gateway.
	return provider, baseURL, caFile
}

func TestConsoleSignInBindsTheAccount(t *testing.T) {
	t.Parallel()
	federation := startFederation(t, 2, map[string][]byte{"file": nil})
	provider, baseURL, caFile := installProvider(t, federation)
	userName, _, _ := strings.Cut(sim.GetUser(ownerSite), "@")
	for account, name := range map[string]string{"first": userName, "second": userName, "stranger": "stranger"} {
		provider.addAccount(t, account, name)
	}
	// startSignIn follows the flow up to the callback, and returns that target.
	startSignIn := func(account, returnPath string) (session consoleSession, callback string) {
		session = consoleSession{provider.signIn(t, newHTTPClient(t, caFile), account), baseURL}
		stepping := *session.client
		stepping.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
		address := baseURL + "/sign-in/start?return=" + url.QueryEscape(returnPath)
		for _, suffix := range []string{"", "&g_continue"} {
			request, err := http.NewRequest(http.MethodGet, address+suffix, nil)
			require.NoError(t, err)
			actual := sendRequest(t, &stepping, request)
			address = actual.header.Get("Location")
			require.NotEmpty(t, address, "%s", actual.body)
		}
		require.Contains(t, address, baseURL+"/sign-in/callback?")
		return session, strings.TrimPrefix(address, baseURL)
	}
	requireRefusal := func(account, expected string) {
		t.Helper()
		session, callback := startSignIn(account, "")
		require.Contains(t, session.openPage(t, http.StatusForbidden, callback).getText("sign-in"), expected)
		session.openPage(t, http.StatusUnauthorized, "/")
	}
	requireRefusal("stranger", "user add stranger")
	requireRefusal("first", "--allow-sign-in")

	federation.RunAsAdmin(t, ownerSite, "user", "add", userName, "--allow-sign-in")
	session, callback := startSignIn("first", "/_console/browse/study?path=data")
	otherSession, _ := startSignIn("second", "")
	otherSession.openPage(t, http.StatusUnauthorized, callback)
	page := session.openPage(t, http.StatusOK, callback)
	require.Equal(t, []string{sim.GetUser(ownerSite), "study / data"}, []string{page.getText("viewer"), page.getText("path")})
	session.openPage(t, http.StatusUnauthorized, callback)
	requireRefusal("second", "--allow-sign-in")

	federation.RunAsAdmin(t, ownerSite, "user", "revoke-credentials", userName)
	session.openPage(t, http.StatusForbidden, "/download/study?path=data/file")
	session, callback = startSignIn("first", "//other.example/_console/")
	require.Contains(t, session.openPage(t, http.StatusOK, callback).getText("projects"), "study")

	federation.RunAsAdmin(t, ownerSite, "user", "disable", userName)
	session.openPage(t, http.StatusForbidden, "/download/study?path=data/file")
	requireRefusal("first", "disabled")
}
