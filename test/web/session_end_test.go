package web

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
)

func TestConsoleSessionEndsWithItsSuccessorOrItsUser(t *testing.T) {
	t.Parallel()
	federation := startFederation(t, 2, map[string][]byte{"file": nil})
	link, baseURL := requestLink(t, federation, federation.GetUserProfile(readerSite))
	client := newHTTPClient(t, link.CAFile)
	client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	getPage := func(address, cookie string) reply {
		request, err := http.NewRequest(http.MethodGet, address, nil)
		require.NoError(t, err)
		request.Header.Set("Cookie", cookie)
		return sendRequest(t, client, request)
	}
	first, _, _ := strings.Cut(getPage(link.URL, "").header.Get("Set-Cookie"), ";")
	require.Equal(t, http.StatusOK, getPage(baseURL+"/sites", first).status)
	link, _ = requestLink(t, federation, federation.GetUserProfile(readerSite))
	second, _, _ := strings.Cut(getPage(link.URL, first).header.Get("Set-Cookie"), ";")
	require.Equal(t, http.StatusUnauthorized, getPage(baseURL+"/sites", first).status)
	require.Equal(t, http.StatusOK, getPage(baseURL+"/sites", second).status)

	federation.RunAsAdmin(t, readerSite, "user", "disable", sim.GetUser(readerSite))
	require.Equal(t, http.StatusForbidden, getPage(baseURL+"/sites", second).status)
}
