package web

import (
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/network/profile"
)

func TestReplacedVersionIsListedButRefusedToReadersThatTakeItForCurrent(t *testing.T) {
	t.Parallel()
	topology := sim.NewTopology(5)
	topology.RoundTripMS = new(1.0)
	federation := simtest.Start(t, topology)
	root := federation.WriteFiles(t, "data", map[string][]byte{"kept": []byte("public"), "redacted": []byte("secret")})
	publishRoot := func() { federation.RunAsUser(t, ownerSite, "publish", root, "--name", "data", "--confirm-deletions") }
	publishRoot()
	federation.RunAsUser(t, ownerSite, "archive", "data:redacted")
	require.NoError(t, os.Truncate(filepath.Join(root, "redacted"), 1))
	publishRoot()
	require.NoError(t, os.Remove(filepath.Join(root, "redacted")))
	publishRoot()

	s3 := newS3Client(t, federation, ownerSite)
	require.Equal(t, []string{"kept", "redacted"}, s3.listItems(t, url.Values{}), "a sync with deletions keeps its copy")
	requireError(t, s3.sendRequest(t, http.MethodGet, "/data/redacted"), http.StatusForbidden, "AccessDenied")
	require.Equal(t, http.StatusForbidden, s3.sendRequest(t, http.MethodHead, "/data/redacted").status)

	owner, err := profile.Open(federation.GetUserProfile(ownerSite))
	require.NoError(t, err)
	defer owner.Close()
	// A client of federation version 4 sends this request, and ignores Entry.IsReplaced.
	pages, err := pb.NewCatalogClient(owner.Core).ResolveFetch(t.Context(), &pb.ResolveFetchRequest{Name: "data", ChecksUnstable: true})
	require.NoError(t, err)
	page, err := pages.Recv()
	require.NoError(t, err)
	require.Len(t, page.Entries, 2)
	require.Nil(t, page.Entries[0].Failure)
	require.Contains(t, page.Entries[1].Failure.GetMessage(), "overwritten")

	// The console sends a directory as such a tree.
	tree, err := client.NewFromProfile(owner, client.Options{}).OpenTree(t.Context(), client.Target{Name: "data"}, client.TreeOptions{})
	require.NoError(t, err)
	require.Equal(t, "redacted", tree.FirstUnreadable)
}
