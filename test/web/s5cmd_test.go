package web

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func runS5cmdSync(t *testing.T, client *s3Client, endpoint, directory string) (string, error) {
	command := newClientCommand(t.Context(), t, client, findProgram(t, "s5cmd"),
		"--endpoint-url", endpoint, "--retry-count", "1", "sync", "s3://study/data/*", directory+"/")
	command.Env = append(command.Env, "AWS_CA_BUNDLE="+client.CAFile)
	output, err := command.CombinedOutput()
	return string(output), err
}

func TestS5cmdSyncsAChangeInTheSecondOfItsLastDownload(t *testing.T) {
	t.Parallel()
	findProgram(t, "s5cmd")
	files := map[string][]byte{"dose": []byte("dose=0")}
	federation, directory := startFederation(t, 2, files), t.TempDir()
	client := newS3Client(t, federation, readerSite)
	for range 3 {
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1010 * time.Millisecond)))
		writeLocalFiles(t, directory, map[string][]byte{"dose": []byte("dose=1")})
		output, err := runS5cmdSync(t, client, client.Endpoint, directory)
		require.NoError(t, err, output)
		requireFiles(t, directory, files)
	}
}

func TestS5cmdSyncFailsAfterAFailedListing(t *testing.T) {
	t.Parallel()
	findProgram(t, "s5cmd")
	files := map[string][]byte{}
	for i := range 1010 {
		files[fmt.Sprintf("%04d", i)] = []byte{1}
	}
	federation := startFederation(t, 2, files)
	client := newS3Client(t, federation, readerSite)
	requireFailure := func(name string, client *s3Client, endpoint, cause string) {
		t.Run(name, func(t *testing.T) {
			output, err := runS5cmdSync(t, client, endpoint, t.TempDir())
			assert.Error(t, err, "%.500s", output)
			assert.True(t, strings.Contains(output, cause), "%.500s", output)
		})
	}

	target, err := url.Parse(client.Endpoint)
	require.NoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(target)
	forwarder.Transport = newHTTPClient(t, client.CAFile).Transport
	updateProject := sync.OnceFunc(func() {
		_, err := federation.RunCommand(t.Context(), federation.GetUserProfile(ownerSite), "project", "update", "study")
		assert.NoError(t, err)
	})
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("continuation-token") {
			updateProject()
		}
		forwarder.ServeHTTP(response, request)
	}))
	defer proxy.Close()
	federation.WriteFiles(t, "data", map[string][]byte{"added": {2}})
	requireFailure("update between pages", client, proxy.URL, "ContentChanged")

	mistyped := *client
	mistyped.SecretAccessKey += "x"
	requireFailure("mistyped secret", &mistyped, client.Endpoint, "SignatureDoesNotMatch")
}

func writeLocalFiles(t *testing.T, directory string, files map[string][]byte) {
	for name, data := range files {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), data, 0o600))
	}
}
