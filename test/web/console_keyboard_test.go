package web

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const (
	phoneWidth, desktopWidth = 390, 1280
	// maxTabCount bounds the presses of Tab that reach any control of this test.
	maxTabCount = 40
	// screenshotVariable, if set, names a directory that receives an image of each page.
	screenshotVariable = "FEDSTORE_TEST_SCREENSHOTS"
)

// keyboardUser works without a pointer.
type keyboardUser struct {
	t *testing.T
	browserDriver
}

func (u keyboardUser) waitForText(selector, expected string) {
	u.t.Helper()
	simtest.WaitUntil(u.t, func() error {
		actual, err := u.evaluateScript(fmt.Sprintf(
			"document.readyState != 'complete' ? 'absent in: a loading page' : document.querySelector(%q)?.innerText ?? 'absent in: ' + document.body.innerText", selector))
		if err != nil || !strings.Contains(actual, expected) || strings.HasPrefix(actual, "absent in: ") {
			return fmt.Errorf("%s has text %.500q, expected %q: %w", selector, actual, expected, err)
		}
		return nil
	})
}

// typeInto presses Tab until the focus matches selector, and then keys.
func (u keyboardUser) typeInto(selector, keys string) {
	u.t.Helper()
	u.waitForText(selector, "")
	for range maxTabCount {
		isFocused, err := u.evaluateScript(fmt.Sprintf("String(document.activeElement.matches(%q))", selector))
		require.NoError(u.t, err)
		if isFocused == "true" {
			require.NoError(u.t, u.pressKeys(keys))
			return
		}
		require.NoError(u.t, u.pressKeys("\t"))
	}
	require.Fail(u.t, fmt.Sprintf("%d presses of Tab do not reach %s", maxTabCount, selector))
}

// checkPage waits for the expected text, and requires that the page fits the viewport and has no injected element.
func (u keyboardUser) checkPage(name, selector, expected string) {
	u.t.Helper()
	u.waitForText(selector, expected)
	if directory := os.Getenv(screenshotVariable); directory != "" {
		for _, width := range []int{desktopWidth, phoneWidth} {
			require.NoError(u.t, u.setWidth(width))
			image, err := u.takeScreenshot()
			require.NoError(u.t, err)
			require.NoError(u.t, os.WriteFile(filepath.Join(directory, fmt.Sprintf("%s-%s-%d.png", filepath.Base(u.t.Name()), name, width)), image, 0o600))
		}
	}
	// Only the table of sites scrolls sideways.
	misplaced, err := u.evaluateScript(fmt.Sprintf(`[...document.querySelectorAll('body *:not(#sites, #sites *)')]
		.filter(element => element.getBoundingClientRect().right > %d || element.matches('img')).map(element => element.outerHTML).join()`, phoneWidth))
	require.NoError(u.t, err)
	require.Empty(u.t, misplaced, name)
}

func TestConsoleByKeyboardOnAPhone(t *testing.T) {
	t.Parallel()
	longName := strings.Repeat("long-name-", 12) + ".csv"
	files := map[string][]byte{"run 1/résumé.bin": simtest.GenerateBytes(1, 1<<20), markupName: nil, longName: {1}, "داده\u200cها.txt": {2}}
	for i := range 201 {
		files[fmt.Sprintf("many/%03d", i)] = nil
	}
	federation := startFederation(t, 5, files)
	federation.RunAsUser(t, ownerSite, "protect", "data:", "--every", "24h")
	federation.RunAsUser(t, ownerSite, "project", "tag", "study", "v1")
	federation.RunAsUser(t, ownerSite, "project", "describe", "study", "--title", "Soil cores of the valley", "--creator", "Doe, Jane")
	provider, baseURL, caFile := installProvider(t, federation)
	userName, _, _ := strings.Cut(sim.GetUser(ownerSite), "@")
	provider.addAccount(t, "account", userName)
	federation.RunAsAdmin(t, ownerSite, "user", "add", userName, "--allow-sign-in")
	readerProfile := federation.GetUserProfile(readerSite)
	federation.RunAsUser(t, readerSite, "cat", "study:data/"+longName) // It waits for the agent to connect again.

	for name, startDriver := range map[string]func(*testing.T, browserSetup) browserDriver{"chromium": startChromium, "firefox": startFirefox} {
		t.Run(name, func(t *testing.T) {
			// A browser's child processes may still write there when the test ends, which would fail t.TempDir.
			homeDirectory, err := os.MkdirTemp("", "fedstore-browser-")
			require.NoError(t, err)
			t.Cleanup(func() { _ = os.RemoveAll(homeDirectory) })
			setup, project := browserSetup{homeDirectory, t.TempDir(), caFile}, "paper-"+name
			user := keyboardUser{t, startDriver(t, setup)}
			require.NoError(t, user.setWidth(phoneWidth))

			require.NoError(t, user.openURL(baseURL+"/browse/data?path=many"))
			user.checkPage("sign-in", "#sign-in", "Sign in")
			user.typeInto("#provider", "\r")
			user.typeInto("#username", "account\r")
			user.typeInto("a[rel=next]", "\r")
			user.checkPage("second-page", "#entries tbody", "200")
			user.typeInto("#path a", "\r")
			user.checkPage("directory", "#entries", markupName)
			user.typeInto("#find", "sum\r")
			user.checkPage("find", "#result", "1 file found")
			user.typeInto("#tab-browse", "\r")
			user.waitForText("#entries", markupName)

			user.typeInto("input[value='run+1']", " \r")
			user.checkPage("selection", "#selection", "run 1")
			user.typeInto("#create input[name=project]", "study\r")
			user.checkPage("refused-name", "#error", "exists already")
			_, err = user.evaluateScript("String(setTimeout(() => history.back()))")
			require.NoError(t, err)
			user.waitForText("#selection", "run 1")
			_, err = user.evaluateScript("document.querySelector('#create input[name=project]').value = ''")
			require.NoError(t, err)
			user.typeInto("#create input[name=project]", project+"\r")
			user.typeInto("#grant input[name=user]", sim.GetUser(readerSite)+"\r")
			user.checkPage("sharing", "#grants", sim.GetUser(readerSite))
			federation.RunAsUser(t, readerSite, "cat", project+":data/run 1/résumé.bin")
			federation.RequireExit(t, 3, readerProfile, "cat", project+":data/"+longName)
			user.typeInto(".revoke button", "\r")
			user.waitForText("#grants:not(:has(.revoke))", "owner")
			federation.RequireExit(t, 3, readerProfile, "cat", project+":data/run 1/résumé.bin")
			user.typeInto("#tab-activity", "\r")
			user.checkPage("activity", "#activity", "résumé.bin")
			user.typeInto("#tab-browse", "\r")
			user.typeInto("a#update", "\r")
			user.checkPage("update", "form#update", "current files")
			user.typeInto("#update .primary", "\r")
			user.checkPage("update-result", "#result", "up to date")
			user.typeInto("#tab-browse", "\r")
			user.typeInto("input[value=data]", " \r")
			user.checkPage("removal", "form#remove", "Remove files")
			user.typeInto("#remove .primary", "\r")
			user.waitForText("form.card", "Empty")
			user.typeInto("#tab-sharing", "\r")
			user.typeInto("#delete input[name=confirmation]", project+"\r")
			user.waitForText("#projects", "study")
			federation.RequireExit(t, 3, federation.GetUserProfile(ownerSite), "project", "show", project)

			for _, page := range []struct{ name, target, selector string }{
				{"home", "/", "#projects"}, {"snapshots", "/versions/data", "#snapshots"}, {"usage", "/usage", "#users"},
				{"jobs", "/jobs", "#jobs"}, {"groups", "/groups", "#create-group"},
				{"search", "/search?text=soil", "#results"}, {"about", "/about/study", "#describe"}, {"landing", "/about/study?tag=v1", "#citation"},
			} {
				require.NoError(t, user.openURL(baseURL+page.target))
				user.checkPage(page.name, page.selector, "")
			}
			require.NoError(t, user.openURL(baseURL+"/jobs"))
			user.waitForText("#jobs tbody", "last success 2")
			require.NoError(t, user.openURL(baseURL+"/browse/data?path=many&sort=size"))
			user.typeInto("a[rel=next]", "\r")
			user.checkPage("sorted-page", "#entries tbody:not(:has(tr + tr))", "200")
			require.NoError(t, user.openURL(baseURL+"/about/study?tag=v1"))
			link, _ := requestLink(t, federation, federation.GetAdminProfile(ownerSite))
			user.typeInto("#archive", "\r")
			var archive []byte
			simtest.WaitUntil(t, func() (err error) {
				// Firefox has an empty file under the final name until the download ends.
				if archive, err = os.ReadFile(filepath.Join(setup.downloadDirectory, "study-v1.tar.gz")); err == nil && len(archive) == 0 {
					return errors.New("the archive is empty")
				}
				return err
			})
			require.True(t, string(files["run 1/résumé.bin"]) == decodeArchive(t, reply{status: http.StatusOK, body: archive})["study-v1/data/run 1/résumé.bin"])

			require.NoError(t, user.openURL(link.URL))
			user.checkPage("sites", "#risk", "at risk")

			// After a restart, the user signs in again and returns to the page.
			require.NoError(t, federation.KillTarget(t.Context(), ownerSite+"-gateway"))
			require.NoError(t, federation.StartTarget(t.Context(), ownerSite+"-gateway"))
			requestLink(t, federation, federation.GetUserProfile(ownerSite)) // It waits for the gateway.
			federation.RunAsUser(t, readerSite, "cat", "study:data/"+longName, "--source", "origin")
			require.NoError(t, user.openURL(baseURL+"/about/study?tag=v1"))
			user.typeInto("#provider", "\r")
			user.typeInto("#username", "account\r")
			user.waitForText("#citation", "Soil cores")
		})
	}
}
