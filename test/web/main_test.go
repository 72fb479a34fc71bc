// Package web tests S3 and the console on real processes, with real clients where they are installed.
package web

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const (
	ownerSite  = "site01"
	readerSite = "site02"
)

func TestMain(m *testing.M) { simtest.RunTests(m) }

// startFederation publishes files as collection "data", and grants them to the reader as project "study".
func startFederation(t *testing.T, siteCount int, files map[string][]byte) *simtest.Federation {
	topology := sim.NewTopology(siteCount)
	topology.RoundTripMS = new(1.0)
	federation := simtest.Start(t, topology)
	shareFiles(t, federation, federation.WriteFiles(t, "data", files))
	return federation
}

// shareFiles is startFederation for a running federation, and the files in root.
func shareFiles(t *testing.T, federation *simtest.Federation, root string) {
	federation.RunAsUser(t, ownerSite, "publish", root, "--name", "data")
	federation.RunAsUser(t, ownerSite, "project", "create", "study")
	federation.RunAsUser(t, ownerSite, "project", "add", "study", "data:")
	federation.RunAsUser(t, ownerSite, "grant", "study", sim.GetUser(readerSite))
}

func findProgram(t *testing.T, names ...string) string {
	for _, name := range names {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	t.Skipf("%s is not installed", names[0])
	return ""
}

// newHTTPClient trusts only the certificate in caFile.
func newHTTPClient(t *testing.T, caFile string) *http.Client {
	certificate, err := os.ReadFile(caFile)
	require.NoError(t, err)
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(certificate))
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, ClientSessionCache: tls.NewLRUClientSessionCache(1)}}}
	t.Cleanup(client.CloseIdleConnections)
	return client
}

// reply is a response with as much of its body as arrived.
type reply struct {
	status  int
	header  http.Header
	body    []byte
	readErr error
}

func sendRequest(t require.TestingT, client *http.Client, request *http.Request) reply {
	response, err := client.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return reply{response.StatusCode, response.Header, body, err}
}
