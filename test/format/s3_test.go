package format

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/aws/smithy-go/aws-http-auth/credentials"
	"github.com/aws/smithy-go/aws-http-auth/sigv4"
	v4 "github.com/aws/smithy-go/aws-http-auth/v4"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/server/gateway/s3"
)

// s3Client is what a user keeps of the output of 'fedstore s3 credentials'.
type s3Client struct {
	Endpoint, AccessKeyID, SecretAccessKey, CertificatePEM string
}

// newLongLivedS3Client returns credentials of ownerSite's user. The gateway issues them for at most
// 90 days, so these are derived from its signing key with an expiry in 90 years.
func newLongLivedS3Client(t *testing.T, federation *simtest.Federation) s3Client {
	var output struct {
		Endpoint string `json:"endpoint"`
		CAFile   string `json:"ca_file"`
	}
	require.NoError(t, federation.RunAsUser(t, ownerSite, "s3", "credentials", "--json").DecodeJSON(&output))
	certificate, err := os.ReadFile(output.CAFile)
	require.NoError(t, err)
	issuer, err := s3.LoadIssuer(statedir.New(getStateDirectories(t, federation, "gateway")...))
	require.NoError(t, err)
	client := s3Client{Endpoint: output.Endpoint, CertificatePEM: string(certificate)}
	userName, _, _ := strings.Cut(sim.GetUser(ownerSite), "@")
	client.AccessKeyID, client.SecretAccessKey = issuer.IssueKeys(principal.Principal{Name: userName}, time.Now().AddDate(90, 0, 0))
	return client
}

// requireGet requires the status of a GET, and its body unless expectedBody is nil. byteRange may be empty.
func (c s3Client) requireGet(t *testing.T, path, byteRange string, expectedStatus int, expectedBody []byte) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.Endpoint+path, nil)
	require.NoError(t, err)
	if byteRange != "" {
		request.Header.Set("Range", "bytes="+byteRange)
	}
	signer := sigv4.New(func(options *v4.SignerOptions) { options.AddPayloadHashHeader = true })
	require.NoError(t, signer.SignRequest(&sigv4.SignRequestInput{
		Request: request, Service: "s3", Region: "anywhere",
		Credentials: credentials.Credentials{AccessKeyID: c.AccessKeyID, SecretAccessKey: c.SecretAccessKey},
	}))
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM([]byte(c.CertificatePEM)))
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, expectedStatus, response.StatusCode, "GET %s: %.300q", path, body)
	require.True(t, expectedBody == nil || bytes.Equal(expectedBody, body), "the body of %s differs", path)
}
