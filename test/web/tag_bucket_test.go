package web

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTagIsABucket(t *testing.T) {
	t.Parallel()
	f := startFederation(t, 5, map[string][]byte{"file": []byte("first"), "withdrawn": []byte("secret")})
	f.RunAsUser(t, ownerSite, "protect", "data:")
	f.RunAsUser(t, ownerSite, "project", "tag", "study", "v1_0")
	f.RunAsUser(t, ownerSite, "project", "remove", "study", "data/withdrawn")
	f.WriteFiles(t, "data", map[string][]byte{"file": []byte("second"), "later": nil})
	f.RunAsUser(t, ownerSite, "project", "update", "study")
	keys := newS3Client(t, f, readerSite)
	getPath := func(path string) reply { return sendRequest(t, keys.http, keys.signRequest(t, http.MethodGet, path)) }
	require.Equal(t, "second", string(getPath("/study/data/file").body))
	require.Equal(t, "first", string(getPath("/study_v1_0/data/file").body))
	listing := string(getPath("/study_v1_0?list-type=2").body)
	require.Contains(t, listing, "<Key>data/file</Key>")
	require.NotContains(t, listing, "later")
	require.Equal(t, http.StatusNotFound, getPath("/study_v1_0/data/later").status)
	f.RunAsUser(t, ownerSite, "project", "tag", "study", "v2", "--allow-unprotected")
	f.RunAsUser(t, ownerSite, "project", "tag", "study", "v2", "--delete")
	for _, path := range []string{"/study_v1_0/data/withdrawn", "/study_v2?list-type=2", "/study_v2/data/file", "/study_/data/file", "/data_v1_0/file"} {
		require.Equal(t, http.StatusForbidden, getPath(path).status, path)
	}
}
