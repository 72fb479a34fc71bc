package upgrade

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/http/cookiejar"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/smithy-go/aws-http-auth/credentials"
	"github.com/aws/smithy-go/aws-http-auth/sigv4"
	v4 "github.com/aws/smithy-go/aws-http-auth/v4"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/restoretest"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func newGatewayClient(t *testing.T, caFile string) *http.Client {
	certificate, err := os.ReadFile(caFile)
	require.NoError(t, err)
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(certificate))
	return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}
}

// openConsole returns a function that requests the home page in a new session of profile, and returns the HTTP status.
func (f *federation) openConsole(t *testing.T, profile string) (getHomePage func() int) {
	var link struct {
		URL    string `json:"url"`
		CAFile string `json:"ca_file"`
	}
	require.NoError(t, f.RunJSON(t.Context(), profile, &link, "console"))
	client := newGatewayClient(t, link.CAFile)
	client.Jar, _ = cookiejar.New(nil)
	getPage := func(address string) (statusCode int) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, address, nil)
		require.NoError(t, err)
		response, err := client.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	getPage(link.URL)
	homeURL, _, _ := strings.Cut(link.URL, "sign-in")
	return func() (statusCode int) {
		simtest.WaitUntil(t, func() error {
			if statusCode = getPage(homeURL); statusCode >= http.StatusInternalServerError {
				return fmt.Errorf("the gateway answered with status %d", statusCode)
			}
			return nil
		})
		return statusCode
	}
}

// issueS3Keys returns a function that lists the buckets with new keys of profile, and returns the HTTP status.
func (f *federation) issueS3Keys(t *testing.T, profile string) (listBuckets func() int) {
	var keys struct {
		Endpoint        string `json:"endpoint"`
		AccessKeyID     string `json:"access_key_id"`
		SecretAccessKey string `json:"secret_access_key"`
		CAFile          string `json:"ca_file"`
	}
	require.NoError(t, f.RunJSON(t.Context(), profile, &keys, "s3", "credentials"))
	client := newGatewayClient(t, keys.CAFile)
	return func() (statusCode int) {
		simtest.WaitUntil(t, func() error {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, keys.Endpoint+"/", nil)
			require.NoError(t, err)
			require.NoError(t, sigv4.New(func(options *v4.SignerOptions) { options.AddPayloadHashHeader = true }).SignRequest(&sigv4.SignRequestInput{
				Request: request, Service: "s3", Region: "anywhere",
				Credentials: credentials.Credentials{AccessKeyID: keys.AccessKeyID, SecretAccessKey: keys.SecretAccessKey},
			}))
			response, err := client.Do(request)
			if err != nil {
				return err
			}
			if statusCode = response.StatusCode; statusCode >= http.StatusInternalServerError {
				err = fmt.Errorf("the gateway answered %s", response.Status)
			}
			return errors.Join(err, response.Body.Close())
		})
		return statusCode
	}
}

func TestRestoreOfVersion3EndsALaterLoginOfAnExistingUser(t *testing.T) {
	t.Parallel()
	const site = "site01"
	f := startReleasedFederation(t, newTopology(5, 2), release{3}.getExecutable(t))
	profile, err := f.AddUser(t.Context(), site, "ada")
	require.NoError(t, err)
	earlierProfile, backup := profile+"-earlier", filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.Rename(profile, earlierProfile))
	f.RunAsAdmin(t, site, "core", "backup", backup)
	laterProfile, err := f.AddUser(t.Context(), site, "ada")
	require.NoError(t, err)
	listWithLaterKeys := f.issueS3Keys(t, laterProfile)
	f.upgradeStopped(t)
	require.Equal(t, http.StatusOK, listWithLaterKeys())
	browseWithLaterSession := f.openConsole(t, laterProfile)
	require.Equal(t, http.StatusOK, browseWithLaterSession())

	getConfigPath := func(site string) string { return filepath.Join(f.Directory, "sites", site, "config", "core.toml") }
	for _, site := range f.listSites() {
		f.killNodes(t, site, "core")
		f.RunAsAdmin(t, site, "core", "reset", "--config", getConfigPath(site))
	}
	f.RunAsAdmin(t, site, "core", "restore", backup, "--config", getConfigPath(site), "--source-only", "--allow-data-loss")
	for _, site := range f.listSites() {
		f.startNodes(t, simtest.GetExecutable(), site, "core")
	}
	restoretest.ConfirmSites(t, f.Federation)
	simtest.WaitUntil(t, func() error {
		if result, err := f.RunCommand(t.Context(), laterProfile, "s3", "credentials"); result.ExitCode != 3 ||
			!strings.Contains(string(result.Stderr), "revoked by a restore") {
			return errors.Join(errors.New("the gateway has not refused the later profile"), err)
		}
		return nil
	})
	f.RequireExit(t, 3, laterProfile, "project", "create", "later")
	require.Equal(t, http.StatusForbidden, listWithLaterKeys())
	require.Contains(t, []int{http.StatusForbidden, http.StatusUnauthorized}, browseWithLaterSession())
	require.Equal(t, http.StatusUnauthorized, browseWithLaterSession())
	simtest.WaitUntil(t, func() error {
		_, err := f.RunCommand(t.Context(), earlierProfile, "s3", "credentials")
		return err
	})
	require.Equal(t, http.StatusOK, f.issueS3Keys(t, earlierProfile)())
	require.Equal(t, http.StatusOK, f.openConsole(t, earlierProfile)())
}
