package web

import (
	"context"
	"fmt"
	"html"
	"net"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

type consoleSession struct {
	client  *http.Client
	baseURL string
}

func openConsole(t *testing.T, federation *simtest.Federation, profile string) consoleSession {
	link, baseURL := requestLink(t, federation, profile)
	session := consoleSession{newHTTPClient(t, link.CAFile), baseURL}
	session.client.Jar, _ = cookiejar.New(nil)
	if federation.Backend != nil {
		session.client.Transport.(*http.Transport).DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
			return federation.Backend.Dial(ctx, address)
		}
	}
	require.Equal(t, http.StatusOK, session.sendRequest(t, http.MethodGet, link.URL[len(baseURL):]).status)
	return session
}

// sendRequest takes header names alternating with their values.
func (s consoleSession) sendRequest(t *testing.T, method, target string, headers ...string) reply {
	request, err := http.NewRequest(method, s.baseURL+target, nil)
	require.NoError(t, err)
	for header := range slices.Chunk(headers, 2) {
		request.Header.Set(header[0], header[1])
	}
	return sendRequest(t, s.client, request)
}

func TestConsoleAnswers(t *testing.T) {
	t.Parallel()
	files := map[string][]byte{"file": []byte("first version"), "line\nfeed": nil, `line\nfeed`: nil}
	for i := range 201 {
		files[fmt.Sprintf("many/%03d", i)] = nil
	}
	federation := startFederation(t, 2, files)
	profile := federation.GetUserProfile(readerSite)
	session := openConsole(t, federation, profile)

	t.Run("a refused directory is not audited", func(t *testing.T) {
		for _, path := range []string{"data/many", "data", ""} {
			require.Equal(t, http.StatusBadRequest, session.sendRequest(t, http.MethodGet, "/download/study?path="+path).status, path)
			require.Contains(t, string(federation.RequireExit(t, 2, profile, "cat", "study:"+path).Stderr), "directory")
		}
		require.NotContains(t, string(federation.RunAsUser(t, ownerSite, "audit", "study").Stdout), "fetch")
	})
	t.Run("ranges need a validator", func(t *testing.T) {
		const target = "/download/study?path=data/file"
		for _, byteRange := range []string{"bytes=6-", "bytes=100-"} {
			actual := session.sendRequest(t, http.MethodGet, target, "Range", byteRange)
			assert.Equal(t, http.StatusPreconditionFailed, actual.status, byteRange)
		}
		etag := session.sendRequest(t, http.MethodHead, target).header.Get("ETag")
		actual := session.sendRequest(t, http.MethodGet, target, "Range", "bytes=6-", "If-Range", etag)
		require.Equal(t, "version", string(actual.body))
	})
	t.Run("names differ", func(t *testing.T) {
		page := string(session.sendRequest(t, http.MethodGet, "/browse/study?path=data").body)
		require.Contains(t, page, `<bdi>line\nfeed</bdi>`)
		require.Contains(t, page, `<bdi>line\\nfeed</bdi>`)
	})
	t.Run("HEAD keeps a link", func(t *testing.T) {
		link, baseURL := requestLink(t, federation, profile)
		for _, method := range []string{http.MethodHead, http.MethodGet} {
			require.Equal(t, http.StatusOK, session.sendRequest(t, method, link.URL[len(baseURL):]).status, method)
		}
		require.Equal(t, http.StatusUnauthorized, session.sendRequest(t, http.MethodHead, link.URL[len(baseURL):]).status)
	})
	t.Run("sign-out ends a copied cookie", func(t *testing.T) {
		other := openConsole(t, federation, profile)
		address, err := url.Parse(other.baseURL)
		require.NoError(t, err)
		cookie := other.client.Jar.Cookies(address)[0].String()
		other.client.Jar = nil
		require.Equal(t, http.StatusOK, other.sendRequest(t, http.MethodGet, "/", "Cookie", cookie).status)
		other.sendRequest(t, http.MethodPost, "/sign-out", "Cookie", cookie)
		require.Equal(t, http.StatusUnauthorized, other.sendRequest(t, http.MethodGet, "/", "Cookie", cookie).status)
		require.Equal(t, http.StatusOK, session.sendRequest(t, http.MethodGet, "/").status)
	})
	t.Run("pages have one version", func(t *testing.T) {
		page := string(session.sendRequest(t, http.MethodGet, "/browse/study?path=data/many").body)
		next := html.UnescapeString(regexp.MustCompile(`rel="next" href="/_console([^"]*)"`).FindStringSubmatch(page)[1])
		require.Contains(t, string(session.sendRequest(t, http.MethodGet, next).body), "<bdi>200</bdi>")
		federation.RunAsUser(t, ownerSite, "project", "remove", "study", "data/many/000")
		assert.Equal(t, http.StatusConflict, session.sendRequest(t, http.MethodGet, next).status)
		federation.RunAsUser(t, ownerSite, "project", "remove", "study", "data/many")
		assert.Equal(t, http.StatusNotFound, session.sendRequest(t, http.MethodGet, next).status)
	})
}

func TestConsoleAgreesWithStatusInBrowser(t *testing.T) {
	t.Parallel()
	program := findProgram(t, "chromium", "chromium-browser", "google-chrome")
	federation := startFederation(t, 5, map[string][]byte{"%41": []byte("saved"), "released": []byte("released")})
	federation.RunAsUser(t, ownerSite, "protect", "data:")

	t.Run("download name", func(t *testing.T) {
		ctx, _ := startBrowser(t, program)
		link, baseURL := requestLink(t, federation, federation.GetUserProfile(readerSite))
		directory := t.TempDir()
		require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(link.URL), chromedp.Navigate(baseURL+"/browse/study?path=data")))
		_, err := chromedp.Call(ctx, browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{
			Behavior: browser.SetDownloadBehaviorBehaviorAllow, DownloadPath: directory,
		})
		require.NoError(t, err)
		require.NoError(t, chromedp.Do(ctx, chromedp.Click("a.download")))
		simtest.WaitUntil(t, func() error {
			require.NoFileExists(t, filepath.Join(directory, "A"))
			_, err := os.Stat(filepath.Join(directory, "%41"))
			return err
		})
	})
	openPage := func(t *testing.T, profile, target string) (waitForText func(selector, expected string)) {
		ctx, waitForText := startBrowser(t, program)
		link, baseURL := requestLink(t, federation, profile)
		require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(link.URL), chromedp.Navigate(baseURL+target)))
		return waitForText
	}
	t.Run("released copy", func(t *testing.T) {
		federation.RunAsUser(t, ownerSite, "unprotect", "data:released")
		root := federation.WriteFiles(t, "data", map[string][]byte{"released": []byte("edited")})
		federation.RunAsUser(t, ownerSite, "publish", root, "--name", "data")
		openPage(t, federation.GetUserProfile(readerSite), "/browse/study?path=data")("#entries", "kept until 2")
	})
	t.Run("stopped stores", func(t *testing.T) {
		waitForText := openPage(t, federation.GetAdminProfile(readerSite), "/sites?refresh=1")
		waitForText("#repair", "Nothing to repair")
		require.NoError(t, federation.KillTarget(t.Context(), "site05-store"))
		waitForText("#repair", "degraded stripes wait")
		require.Contains(t, string(federation.RunAsAdmin(t, readerSite, "status").Stdout), "degraded stripes wait")
		require.NoError(t, federation.KillTarget(t.Context(), "site04-store"))
		require.NoError(t, federation.KillTarget(t.Context(), "site03-store"))
		waitForText("main", "1 of 1 stripes are unreadable")
		waitForText("#repair", "unreadable stripes wait")
	})
	t.Run("partition", func(t *testing.T) {
		require.NoError(t, federation.ReplacePartitions([]string{readerSite}))
		openPage(t, federation.GetUserProfile(readerSite), "/sites?refresh=1")(".notice", "cannot reach a majority")
	})
}
