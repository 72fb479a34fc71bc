package web

import (
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestS3RefusesToContinueWithAnotherVersion(t *testing.T) {
	t.Parallel()
	files, replacements := map[string][]byte{}, map[string][]byte{}
	for _, name := range []string{"dated", "listed", "relisted", "resumed", "retried"} {
		files[name], replacements[name] = []byte("first version"), []byte("second")
	}
	federation := startFederation(t, 2, files)
	reader, lister := newS3Client(t, federation, readerSite), newS3Client(t, federation, readerSite)
	checkStatus := func(client *s3Client, expected int, target string, headers ...string) {
		if actual := client.sendRequest(t, http.MethodGet, "/study"+target, headers...); actual.status != expected {
			t.Errorf("GET %s with %q has status %d, expected %d: %s", target, headers, actual.status, expected, actual.body)
		}
	}
	userAgent := []string{"User-Agent", "Boto3/1.40.0 Botocore/1.40.0"}
	dateCondition := []string{"If-Unmodified-Since", time.Now().Add(time.Hour).UTC().Format(http.TimeFormat)}
	checkStatus(reader, http.StatusOK, "/data/dated", dateCondition...)
	checkStatus(reader, http.StatusRequestedRangeNotSatisfiable, "/data/resumed", "Range", "bytes=100-")
	checkStatus(reader, http.StatusOK, "/data/retried", userAgent...)
	checkStatus(reader, http.StatusOK, "/data/relisted", userAgent...)
	checkStatus(lister, http.StatusOK, "?max-keys=2")
	federation.WriteFiles(t, "data", replacements)
	federation.RunAsUser(t, ownerSite, "project", "update", "study")

	checkStatus(reader, http.StatusPreconditionFailed, "/data/dated", dateCondition...)
	checkStatus(reader, http.StatusPreconditionFailed, "/data/resumed", "Range", "bytes=10-")
	checkStatus(reader, http.StatusPreconditionFailed, "/data/retried", userAgent...)
	checkStatus(reader, http.StatusPreconditionFailed, "/data/retried", userAgent...)
	checkStatus(reader, http.StatusOK, "")
	checkStatus(reader, http.StatusPreconditionFailed, "/data/relisted", userAgent...)
	checkStatus(reader, http.StatusOK, "/data/relisted")
	renewed := newS3Client(t, federation, readerSite)
	checkStatus(renewed, http.StatusOK, "/data/retried", userAgent...)
	checkStatus(renewed, http.StatusOK, "/data/retried", userAgent...)

	checkStatus(lister, http.StatusPreconditionFailed, "/data/listed", "Range", "bytes=0-3")
	laterPages := []string{"?marker=data%2Flisted", "?list-type=2&start-after=data%2Flisted"}
	for range 2 {
		for _, query := range laterPages {
			checkStatus(lister, http.StatusPreconditionFailed, query)
		}
		checkStatus(lister, http.StatusOK, "?max-keys=2") // This may be another job's listing.
	}
	for _, query := range append([]string{"?max-keys=2"}, laterPages...) {
		checkStatus(renewed, http.StatusOK, query)
	}

	// A revert is a change too, although each key has been shown the first version.
	federation.WriteFiles(t, "data", files)
	federation.RunAsUser(t, ownerSite, "project", "update", "study")
	checkStatus(reader, http.StatusPreconditionFailed, "/data/retried", userAgent...)
	checkStatus(lister, http.StatusPreconditionFailed, "/data/listed", userAgent...)
}

func TestS3ListingDoesNotHideAChangeFromABrokenDownload(t *testing.T) {
	t.Parallel()
	// The gateway's socket takes all of "buffered", but the client's does not.
	files := map[string][]byte{
		"aborted": simtest.GenerateBytes(1, 16<<20), "buffered": simtest.GenerateBytes(2, 1<<20),
		"complete": simtest.GenerateBytes(3, 1<<20),
	}
	federation := startFederation(t, 2, files)
	reader, userAgent := newS3Client(t, federation, readerSite), []string{"User-Agent", "aws-cli/1.45.11"}
	replacements := map[string][]byte{}
	for _, name := range []string{"aborted", "buffered", "complete"} {
		replacements[name] = []byte("second")
		response, err := reader.http.Do(reader.signRequest(t, http.MethodGet, "/study/data/"+name, userAgent...))
		require.NoError(t, err)
		if name == "complete" {
			_, err = io.Copy(io.Discard, response.Body)
		}
		require.NoError(t, errors.Join(err, response.Body.Close()))
	}
	federation.WriteFiles(t, "data", replacements)
	federation.RunAsUser(t, ownerSite, "project", "update", "study")
	require.Equal(t, http.StatusOK, reader.sendRequest(t, http.MethodGet, "/study").status)
	requireNeedForNewKeys(t, federation, reader, "aborted", "buffered", "complete")
}

func TestS3RevocationDuringAGetIsNotAnAbsentKey(t *testing.T) {
	t.Parallel()
	federation := startFederation(t, 2, map[string][]byte{"file": []byte("content")})
	reader := newS3Client(t, federation, readerSite)
	require.NoError(t, federation.KillTarget(t.Context(), ownerSite+"-agent"))
	statuses := reader.startGet(t, federation, "/study/data/file")
	federation.RunAsUser(t, ownerSite, "revoke", "study", sim.GetUser(readerSite))
	require.NoError(t, federation.StartTarget(t.Context(), ownerSite+"-agent"))
	require.Equal(t, http.StatusForbidden, <-statuses)
}

// A proxy that has taken a whole reply looks like a client that has, and that keeps its connection open.
func TestS3ListingDoesNotHideAChangeFromADownloadBehindAProxy(t *testing.T) {
	t.Parallel()
	federation := startFederation(t, 2, map[string][]byte{
		"held": []byte("first"), "pooled": []byte("first"), "reused": []byte("first"), "forwarded": []byte("first"),
	})
	reader, userAgent := newS3Client(t, federation, readerSite), []string{"User-Agent", "aws-cli/1.45.11"}
	proxy := *reader
	proxy.http = &http.Client{Transport: reader.http.Transport.(*http.Transport).Clone()}
	// The next request on the connection of a proxy may be another client's.
	require.Equal(t, http.StatusOK, proxy.sendRequest(t, http.MethodGet, "/study/data/forwarded",
		append(userAgent, "Via", "1.1 proxy")...).status)
	for _, name := range []string{"reused", "held"} {
		require.Equal(t, http.StatusOK, proxy.sendRequest(t, http.MethodGet, "/study/data/"+name, userAgent...).status)
	}
	pool := *reader
	pool.http = &http.Client{Transport: reader.http.Transport.(*http.Transport).Clone()}
	defer pool.http.CloseIdleConnections()
	require.Equal(t, http.StatusOK,
		pool.sendRequest(t, http.MethodGet, "/study/data/pooled", "User-Agent", "Boto3/1.40.0 Botocore/1.40.0").status)
	federation.WriteFiles(t, "data", map[string][]byte{
		"held": []byte("2"), "pooled": []byte("2"), "reused": []byte("2"), "forwarded": []byte("2"),
	})
	federation.RunAsUser(t, ownerSite, "project", "update", "study")
	require.Equal(t, http.StatusOK, reader.sendRequest(t, http.MethodGet, "/study").status)
	proxy.http.CloseIdleConnections()
	requireNeedForNewKeys(t, federation, reader, "held", "pooled", "reused", "forwarded")
}

func requireNeedForNewKeys(t *testing.T, federation *simtest.Federation, reader *s3Client, names ...string) {
	renewed, userAgent := newS3Client(t, federation, readerSite), []string{"User-Agent", "aws-cli/1.45.11"}
	for _, name := range names {
		refusal := reader.sendRequest(t, http.MethodGet, "/study/data/"+name, userAgent...)
		assert.Equal(t, http.StatusPreconditionFailed, refusal.status, name)
		assert.Contains(t, string(refusal.body), "fedstore s3 credentials", name)
		assert.Equal(t, http.StatusOK, renewed.sendRequest(t, http.MethodGet, "/study/data/"+name, userAgent...).status, name)
	}
}
