package web

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/cookiejar"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const markupName = `<img src=x onerror="document.title='injected'">&amp;.csv`

type consoleLink struct {
	URL    string `json:"url"`
	CAFile string `json:"ca_file"`
}

func requestLink(t *testing.T, federation *simtest.Federation, profile string) (link consoleLink, baseURL string) {
	require.NoError(t, federation.RunJSON(t.Context(), profile, &link, "console"))
	baseURL, _, _ = strings.Cut(link.URL, "/sign-in")
	return link, baseURL
}

func startBrowser(t *testing.T, program string) (_ context.Context, waitForText func(selector, expected string)) {
	ctx, cancel := context.WithTimeout(t.Context(), simtest.Timeout)
	t.Cleanup(cancel)
	ctx, closeBrowser := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(program),
		chromedp.Env("LC_ALL=C.UTF-8"), // In another locale, Chromium alters the names of downloads.
		chromedp.IgnoreCertErrors)...)
	t.Cleanup(closeBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	return ctx, func(selector, expected string) {
		simtest.WaitUntil(t, func() error {
			actual, err := chromedp.Run(ctx, chromedp.Evaluate[string](fmt.Sprintf("document.querySelector(%q)?.innerText ?? ''", selector)))
			if err != nil || !strings.Contains(actual, expected) {
				return fmt.Errorf("%s has text %q, expected %q: %w", selector, actual, expected, err)
			}
			return nil
		})
	}
}

func TestConsoleInBrowser(t *testing.T) {
	t.Parallel()
	program, data := findProgram(t, "chromium", "chromium-browser", "google-chrome"), simtest.GenerateBytes(1, 3<<20)
	federation := startFederation(t, 5, map[string][]byte{"run 1/résumé+%.bin": data, markupName: nil})
	federation.RunAsUser(t, ownerSite, "protect", "data:run 1")

	ctx, waitForText := startBrowser(t, program)

	link, baseURL := requestLink(t, federation, federation.GetUserProfile(readerSite))
	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(strings.TrimSuffix(baseURL, "_console"))))
	waitForText("#sign-in", "fedstore console")
	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(link.URL), chromedp.Click("#projects a"), chromedp.Click("a.directory")))
	waitForText("a.download", markupName)
	imageCount, err := chromedp.Run(ctx, chromedp.Evaluate[int]("document.images.length"))
	require.NoError(t, err)
	require.Zero(t, imageCount)

	require.NoError(t, chromedp.Do(ctx, chromedp.Click("a.directory")))
	waitForText("#entries", "saved in valley")
	downloadDirectory := t.TempDir()
	_, err = chromedp.Call(ctx, browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{Behavior: browser.SetDownloadBehaviorBehaviorAllow, DownloadPath: downloadDirectory})
	require.NoError(t, err)
	require.NoError(t, chromedp.Do(ctx, chromedp.Click("a.download")))
	simtest.WaitUntil(t, func() error {
		actual, err := os.ReadFile(filepath.Join(downloadDirectory, "résumé+%.bin"))
		if err == nil && !bytes.Equal(data, actual) {
			return fmt.Errorf("the %d downloaded bytes differ", len(actual))
		}
		return err
	})

	link, _ = requestLink(t, federation, federation.GetAdminProfile(readerSite))
	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(link.URL), chromedp.Click("#refresh")))
	waitForText("#stripes", "1 saved, 0 degraded")
	waitForText("#site-site05 .badge", "up")
	require.NoError(t, federation.KillTarget(ctx, "site05"))
	waitForText("#site-site05 .badge", "unreachable") // The page reloads itself.
	waitForText("#site-site05", "no answer")
	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(baseURL+"/browse/study")))
	waitForText("#error", "Forbidden") // The role gives no access to data.
	require.NoError(t, chromedp.Do(ctx, chromedp.Click("header button")))
	waitForText("#sign-in", "Sign in")
}

func TestConsoleSessions(t *testing.T) {
	t.Parallel()
	files := map[string][]byte{"page.html": []byte("<script>alert(1)</script>"), "\xff\x1b": {1}}
	for i := range 200 {
		files[fmt.Sprintf("directory%03d/file", i)] = nil
	}
	federation := startFederation(t, 2, files)
	link, baseURL := requestLink(t, federation, federation.GetUserProfile(readerSite))
	client := newHTTPClient(t, link.CAFile)
	requireReply := func(expectedStatus int, method, address string) reply {
		t.Helper()
		request, err := http.NewRequest(method, address, nil)
		require.NoError(t, err)
		actual := sendRequest(t, client, request)
		require.Equal(t, expectedStatus, actual.status, "%s: %s", address, actual.body)
		return actual
	}
	download := baseURL + "/download/study?path=data/page.html"
	for _, address := range []string{baseURL + "/", baseURL + "/sites", baseURL + "/browse/study", download, baseURL + "/sign-in?token="} {
		requireReply(http.StatusUnauthorized, http.MethodGet, address)
	}
	client.Jar, _ = cookiejar.New(nil)
	requireReply(http.StatusOK, http.MethodGet, link.URL)
	requireReply(http.StatusUnauthorized, http.MethodGet, link.URL)

	header := requireReply(http.StatusOK, http.MethodGet, download).header
	require.Equal(t, []string{"application/octet-stream", "attachment; filename=page.html"}, []string{header.Get("Content-Type"), header.Get("Content-Disposition")})
	require.Contains(t, string(requireReply(http.StatusOK, http.MethodGet, baseURL+"/browse/study?path=data").body), "after=data%2Fdirectory199%2F")
	secondPage := string(requireReply(http.StatusOK, http.MethodGet, baseURL+"/browse/study?path=data&after=data/directory199/").body)
	require.NotContains(t, secondPage, "directory199")
	require.Contains(t, secondPage, `path=data%2F%FF%1B"><bdi>\xff\x1b</bdi>`)
	require.Equal(t, []byte{1}, requireReply(http.StatusOK, http.MethodGet, baseURL+"/download/study?path=data%2f%ff%1b").body)
	require.NotContains(t, string(requireReply(http.StatusOK, http.MethodGet, baseURL+"/sites").body), "Stripes")
	requireReply(http.StatusNotFound, http.MethodGet, baseURL+"/browse/data")

	directory := filepath.Join(federation.PublishRoot, "data")
	require.NoError(t, os.Symlink("page.html", filepath.Join(directory, "link")))
	federation.RunAsUser(t, ownerSite, "publish", directory, "--name", "data")
	federation.RunAsUser(t, ownerSite, "project", "add", "study", "data:link")
	requireReply(http.StatusBadRequest, http.MethodGet, baseURL+"/download/study?path=data/link")

	federation.RunAsUser(t, ownerSite, "revoke", "study", sim.GetUser(readerSite))
	requireReply(http.StatusNotFound, http.MethodGet, download)
	requireReply(http.StatusNotFound, http.MethodGet, baseURL+"/browse/study")
	requireReply(http.StatusUnauthorized, http.MethodPost, baseURL+"/sign-out")
}
