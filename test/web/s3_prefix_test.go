package web

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestS3OmitsAPrefixWithoutObjects(t *testing.T) {
	t.Parallel()
	federation := startFederation(t, 2, map[string][]byte{"file": nil, "mixed/z/file": nil})
	directory := filepath.Join(federation.PublishRoot, "data")
	for _, path := range []string{"links", "directories/empty", "mixed/empty", "mixed/links"} {
		require.NoError(t, os.MkdirAll(filepath.Join(directory, path), 0o755))
	}
	require.NoError(t, os.Symlink("../file", filepath.Join(directory, "links/link")))
	require.NoError(t, os.Symlink("../../file", filepath.Join(directory, "mixed/links/link")))
	federation.RunAsUser(t, ownerSite, "publish", directory, "--name", "data")
	federation.RunAsUser(t, ownerSite, "project", "update", "study")
	client, itemPattern := newS3Client(t, federation, ownerSite), regexp.MustCompile(`<(?:Key|CommonPrefixes><Prefix)>([^<]*)`)
	for path, expected := range map[string][]string{
		"/data?delimiter=%2F":                   {"file", "mixed/"},
		"/data?delimiter=%2F&prefix=mixed%2F":   {"mixed/z/"},
		"/data?delimiter=%2F&prefix=links%2F":   nil,
		"/data?delimiter=%2F&marker=file":       {"mixed/"},
		"/study?delimiter=%2F":                  {"data/"},
		"/study?delimiter=%2F&prefix=data%2F":   {"data/file", "data/mixed/"},
		"/study?delimiter=%2F&prefix=data%2Fli": nil,
	} {
		listing := client.sendRequest(t, http.MethodGet, path)
		require.Contains(t, string(listing.body), "<IsTruncated>false", path)
		var actual []string
		for _, match := range itemPattern.FindAllStringSubmatch(string(listing.body), -1) {
			actual = append(actual, match[1])
		}
		require.Equal(t, expected, actual, path)
	}
}
