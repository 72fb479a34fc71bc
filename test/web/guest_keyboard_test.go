package web

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestGuestByKeyboardOnAPhone(t *testing.T) {
	t.Parallel()
	longName := strings.Repeat("long-name-", 12) + ".csv"
	f := startFederation(t, 2, map[string][]byte{longName: []byte("content"), markupName: nil})
	f.RunAsUser(t, ownerSite, "project", "tag", "study", "v1", "--allow-unprotected")
	f.RunAsUser(t, ownerSite, "project", "describe", "study", "--title", markupName, "--abstract", longName)
	caFile := installCertificate(t, f, ownerSite, "")
	f.RunAsUser(t, ownerSite, "cat", "study:data/"+longName) // It waits for the agent to connect again.
	link := simtest.DecodeLines[guestLink](t, f.RunAsUser(t, ownerSite, "guest", "create", "study", "--tag", "v1", "--expires", "1d", "--json"))[0]

	for name, startDriver := range map[string]func(*testing.T, browserSetup) browserDriver{"chromium": startChromium, "firefox": startFirefox} {
		t.Run(name, func(t *testing.T) {
			// A browser's child processes may still write there when the test ends, which would fail t.TempDir.
			homeDirectory, err := os.MkdirTemp("", "fedstore-browser-")
			require.NoError(t, err)
			t.Cleanup(func() { _ = os.RemoveAll(homeDirectory) })
			setup := browserSetup{homeDirectory, t.TempDir(), caFile}
			guest := keyboardUser{t, startDriver(t, setup)}
			require.NoError(t, guest.setWidth(phoneWidth))
			require.NoError(t, guest.openURL(link.URL))
			guest.checkPage("guest-landing", "h1", markupName)
			guest.typeInto("tbody a", "\r")
			guest.checkPage("guest-directory", "tbody", longName)
			referrer, err := guest.evaluateScript("document.referrer")
			require.NoError(t, err)
			require.Empty(t, referrer)
			for selector, download := range map[string]string{"a[href*='long-name']": longName, "button": "data.tar.gz"} {
				require.NoError(t, guest.openURL(link.URL+"/files/data/"))
				guest.typeInto(selector, "\r")
				simtest.WaitUntil(t, func() error {
					content, err := os.ReadFile(filepath.Join(setup.downloadDirectory, download))
					if err == nil && !bytes.Contains(content, []byte("content")) {
						return fmt.Errorf("%s has %d bytes, and not the file's content", download, len(content))
					}
					return err
				})
			}
		})
	}
}
