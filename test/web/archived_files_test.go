package web

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGatewayServesArchivedFilesWithoutOriginals(t *testing.T) {
	t.Parallel()
	f := startFederation(t, 5, map[string][]byte{"notes": []byte("notes"), "runs/a": []byte("archived")})
	f.RunAsUser(t, ownerSite, "archive", "data:runs")
	require.NoError(t, os.RemoveAll(filepath.Join(f.PublishRoot, "data", "runs")))
	f.RunAsUser(t, ownerSite, "project", "update", "study")
	for site, path := range map[string]string{ownerSite: "/data/runs/a", readerSite: "/study/data/runs/a"} {
		require.Equal(t, "archived", string(newS3Client(t, f, site).sendRequest(t, http.MethodGet, path).body), path)
	}
	require.Contains(t, string(newS3Client(t, f, ownerSite).sendRequest(t, http.MethodGet, "/data?list-type=2").body), "<Key>runs/a</Key>")
	session := openConsole(t, f, f.GetUserProfile(ownerSite))
	require.Equal(t, "archived", decodeArchive(t, session.sendRequest(t, http.MethodGet, "/archive/data"))["data/runs/a"])
}
