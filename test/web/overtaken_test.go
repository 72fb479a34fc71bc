package web

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/server/gateway/web"
)

func TestS3AnswersAfterChanges(t *testing.T) {
	t.Parallel()
	federation := startFederation(t, 2, map[string][]byte{"file": []byte("first"), "withdrawn": nil})
	reader := newS3Client(t, federation, readerSite)

	t.Run("update during a GET", func(t *testing.T) {
		require.NoError(t, federation.KillTarget(t.Context(), ownerSite+"-agent"))
		status := reader.startGet(t, federation, "/study/data/file")
		require.NoError(t, federation.PauseTarget(t.Context(), readerSite+"-gateway"))
		federation.WriteFiles(t, "data", map[string][]byte{"file": []byte("second")})
		require.NoError(t, federation.StartTarget(t.Context(), ownerSite+"-agent"))
		federation.RunAsUser(t, ownerSite, "project", "update", "study")
		require.NoError(t, federation.ResumeTarget(t.Context(), readerSite+"-gateway"))
		require.Equal(t, http.StatusServiceUnavailable, <-status)
		require.Equal(t, "second", string(reader.sendRequest(t, http.MethodGet, "/study/data/file").body))
	})
	t.Run("grant after a refusal", func(t *testing.T) {
		user, err := client.Open(federation.GetUserProfile(readerSite), client.Options{})
		require.NoError(t, err)
		defer user.Close()
		federation.RunAsUser(t, ownerSite, "revoke", "study", sim.GetUser(readerSite))
		_, err = user.OpenFile(t.Context(), client.Target{Name: "study", Path: "data/file"}, client.OpenOptions{})
		refusals := []error{err}
		for _, err := range user.List(t.Context(), client.Target{Name: "study"}, client.ListOptions{Linearizable: true}) {
			refusals = append(refusals, err)
		}
		require.Len(t, refusals, 2)
		federation.RunAsUser(t, ownerSite, "grant", "study", sim.GetUser(readerSite))
		for _, refusal := range refusals {
			err := (&web.Client{Client: user}).CheckAbsence(t.Context(), client.Target{Name: "study"}, refusal)
			require.Equal(t, client.KindDenied, client.GetErrorKind(err), "%v", refusal)
		}
	})
	t.Run("withdrawn file", func(t *testing.T) {
		federation.RunAsUser(t, ownerSite, "project", "freeze", "study", "--allow-unprotected")
		federation.RunAsUser(t, ownerSite, "project", "remove", "study", "data/withdrawn")
		for _, method := range []string{http.MethodGet, http.MethodHead} {
			require.Equal(t, http.StatusForbidden, reader.sendRequest(t, method, "/study/data/withdrawn").status, method)
		}
	})
}

// startGet sends the first request to the reader's gateway, and returns once that has opened the object.
func (c *s3Client) startGet(t *testing.T, federation *simtest.Federation, target string) (status <-chan int) {
	request, statuses := c.signRequest(t, http.MethodGet, target), make(chan int, 1)
	go func() {
		defer close(statuses)
		if response, err := c.http.Do(request); err == nil {
			statuses <- response.StatusCode
			_ = response.Body.Close()
		}
	}()
	// The gateway records the version once it has opened the object.
	pattern := filepath.Join(federation.Directory, "sites", readerSite, "*", "gateway", "s3-versions", "*")
	simtest.WaitUntil(t, func() error {
		if paths, _ := filepath.Glob(pattern); len(paths) == 0 {
			return os.ErrNotExist
		}
		return nil
	})
	return statuses
}
