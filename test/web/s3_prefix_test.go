package web

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// An expected failure: see journal/bugs/s3-and-console/s3_lists_prefix_without_objects.md.
func TestS3OmitsAPrefixWithoutObjects(t *testing.T) {
	t.Parallel()
	federation := startFederation(t, 2, map[string][]byte{"file": nil})
	directory := filepath.Join(federation.PublishRoot, "data")
	require.NoError(t, os.Mkdir(filepath.Join(directory, "links"), 0o755))
	require.NoError(t, os.Symlink("../file", filepath.Join(directory, "links/link")))
	federation.RunAsUser(t, ownerSite, "publish", directory, "--name", "data")
	listing := newS3Client(t, federation, ownerSite).sendRequest(t, http.MethodGet, "/data?delimiter=%2F")
	require.Contains(t, string(listing.body), "<Prefix>links/</Prefix>", "the expected failure is absent; update docs/known-issues.md")
	t.Skip("expected failure: the index does not tell whether a directory has a regular file")
}
