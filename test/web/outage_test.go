package web

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestOwnerSeesThatACopyIsUnreadable(t *testing.T) {
	t.Parallel()
	federation := startFederation(t, 5, map[string][]byte{"file": simtest.GenerateBytes(1, 2<<20)})
	federation.RunAsUser(t, ownerSite, "protect", "data:")
	session := openConsole(t, federation, federation.GetUserProfile(ownerSite))
	stoppedSites := []string{"site02", "site03", "site04", "site05"}
	requireOutage := func(isExpected bool) {
		simtest.WaitUntil(t, func() error {
			count := bytes.Count(session.sendRequest(t, http.MethodGet, "/sites").body, []byte("store down"))
			if isExpected && count != len(stoppedSites) || !isExpected && count != 0 {
				return fmt.Errorf("the page shows %d stores as down", count)
			}
			if text := federation.RunAsUser(t, ownerSite, "stat", "data:file", "--json").Stdout; isExpected != bytes.Contains(text, []byte("copy_offline")) {
				return fmt.Errorf("stat printed %s", text)
			}
			return nil
		})
		page := string(session.sendRequest(t, http.MethodGet, "/browse/data").body)
		require.Equal(t, isExpected, strings.Contains(page, "copy unreachable"))
		require.Equal(t, isExpected, !strings.Contains(page, "saved in valley"))
		require.Contains(t, string(federation.RunAsUser(t, ownerSite, "ls", "-l", "data:").Stdout), map[bool]string{true: "U-", false: "D-"}[isExpected])
	}
	for _, site := range stoppedSites {
		require.NoError(t, federation.KillTarget(t.Context(), site+"-store"))
	}
	requireOutage(true)
	for _, site := range stoppedSites {
		require.NoError(t, federation.StartTarget(t.Context(), site+"-store"))
	}
	requireOutage(false)
}
