package suspension

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"os"
	"strings"
	"testing"

	aws "github.com/aws/smithy-go/aws-http-auth/credentials"
	"github.com/aws/smithy-go/aws-http-auth/sigv4"
	v4 "github.com/aws/smithy-go/aws-http-auth/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/threshold"
	"github.com/fedstore/fedstore/internal/network/keyclient"
	"github.com/fedstore/fedstore/internal/server/gateway/console"
)

// probe uses one interface once.
type probe func(context.Context) error

func newCommandProbe(f *sim.Federation, site string, arguments ...string) probe {
	return newProfileProbe(f, f.GetUserProfile(site), arguments...)
}

// newProfileProbe returns a probe whose error has the remedy only if the exit code is that of a refusal.
func newProfileProbe(f *sim.Federation, profileDirectory string, arguments ...string) probe {
	return func(ctx context.Context) error {
		result, err := f.RunCommand(ctx, profileDirectory, arguments...)
		if err != nil && result.ExitCode != exitDenied {
			return fmt.Errorf("exit code %d: %s", result.ExitCode, strings.ReplaceAll(err.Error(), remedy, "..."))
		}
		return err
	}
}

func newHTTPClient(t *testing.T, caFile string) *http.Client {
	certificate, err := os.ReadFile(caFile)
	require.NoError(t, err)
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(certificate))
	jar, err := cookiejar.New(nil)
	require.NoError(t, err)
	browser := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}, Jar: jar}
	t.Cleanup(browser.CloseIdleConnections)
	return browser
}

func newHTTPProbe(browser *http.Client, url string, prepare func(*http.Request) error) probe {
	return func(ctx context.Context) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
		if err == nil && prepare != nil {
			err = prepare(request)
		}
		if err != nil {
			return err
		}
		response, err := browser.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		switch body, err := io.ReadAll(response.Body); response.StatusCode {
		case http.StatusOK:
			return err
		case http.StatusForbidden:
			return fmt.Errorf("forbidden: %s", body)
		default:
			return fmt.Errorf("status %d", response.StatusCode)
		}
	}
}

func (f *federation) addWebProbes(probes map[string]probe, profileDirectory string) {
	var keys struct {
		Endpoint, URL   string
		AccessKeyID     string `json:"access_key_id"`
		SecretAccessKey string `json:"secret_access_key"`
		CAFile          string `json:"ca_file"`
	}
	require.NoError(f.t, f.RunJSON(f.t.Context(), profileDirectory, &keys, "s3", "credentials"))
	require.NoError(f.t, f.RunJSON(f.t.Context(), profileDirectory, &keys, "console"))
	browser := newHTTPClient(f.t, keys.CAFile)
	require.NoError(f.t, newHTTPProbe(browser, keys.URL, nil)(f.t.Context()))
	signRequest := func(request *http.Request) error {
		signer := sigv4.New(func(options *v4.SignerOptions) { options.AddPayloadHashHeader = true })
		return signer.SignRequest(&sigv4.SignRequestInput{
			Request: request, Service: "s3", Region: "anywhere",
			Credentials: aws.Credentials{AccessKeyID: keys.AccessKeyID, SecretAccessKey: keys.SecretAccessKey},
		})
	}
	probes["S3 object"] = newHTTPProbe(browser, keys.Endpoint+"/study/data/file", signRequest)
	probes["S3 listing"] = newHTTPProbe(browser, keys.Endpoint+"/study?list-type=2", signRequest)
	probes["console download"] = newHTTPProbe(browser, keys.Endpoint+console.PathPrefix+"/download/study?path=data/file", nil)
	probes["console listing"] = newHTTPProbe(browser, keys.Endpoint+console.PathPrefix+"/browse/study?path=data", nil)
	probes["console archive"] = newHTTPProbe(browser, keys.Endpoint+console.PathPrefix+"/archive/study", nil)
	probes["console search"] = newHTTPProbe(browser, keys.Endpoint+console.PathPrefix+"/find/study?name=file", nil)
}

// addKeyProbes asks the key holders directly, as a reader can who has kept the fragments.
func (f *federation) addKeyProbes(probes map[string]probe, profileDirectory string) {
	reader := f.openProfile(profileDirectory)
	pages, err := pb.NewCatalogClient(reader.Core).ResolveFetch(f.t.Context(), &pb.ResolveFetchRequest{Name: "study"})
	require.NoError(f.t, err)
	page, err := pages.Recv()
	require.NoError(f.t, err)
	require.NoError(f.t, reader.Core.RefreshRegistry(f.t.Context()))
	holders, entry := keyclient.New(reader.Dialer, reader.Trust), page.Entries[0]
	probes["key shares of a stripe"] = func(ctx context.Context) error {
		seeds, err := holders.GetPackSeeds(ctx, page.KeyEpoch, "study", []uint64{page.Stripes[0].Id})
		if err == nil && len(seeds) == 0 {
			return errors.New("the holders withheld the seed")
		}
		return err
	}
	publicKey, err := threshold.ParsePublicKey(page.KeyEpoch.PublicKey)
	require.NoError(f.t, err)
	label := blob.AppendLabel(nil, entry.File.CollectionId, content.Hash(entry.File.Hash), blob.GetRootRecordID(entry.Blob),
		entry.Blob.LabelSalt)
	capsule := keyclient.FileCapsule{File: entry.File, Blob: entry.Blob, Capsule: publicKey.AppendCapsule(nil, &threshold.Secret{}, label)}
	probes["key shares of a file"] = func(ctx context.Context) error {
		results, err := holders.GetFileKeys(ctx, page.KeyEpoch, "study", []keyclient.FileCapsule{capsule})
		if err != nil {
			return err
		}
		return results[0].Err
	}
}

// openInterfaces obtains every credential and handle with which the reader reads data/file through the project.
func (f *federation) openInterfaces(commands *sim.Federation) map[string]probe {
	user, err := client.Open(f.GetUserProfile(readerSite), client.Options{})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = user.Close() })
	target := client.Target{Name: "study", Path: "data/file"}
	probes := map[string]probe{"Go Stat": func(ctx context.Context) (err error) {
		for range 20 { // Repeated calls use a lookup connection.
			if _, _, err = user.Stat(ctx, target); err == nil {
				break
			}
		}
		return err
	}}
	for _, command := range []string{
		"ls study:", "ls study:data", "ls study:data --tag v1", "stat study:data/file", "find study:", "cat study:data/file",
		"cat study:data/file --tag v1", "project manifest study",
		"fetch study: --overwrite --source origin " + f.t.TempDir(), "fetch study: --source durable " + f.t.TempDir(),
	} {
		probes[command] = newCommandProbe(commands, readerSite, strings.Fields(command)...)
	}
	// An open file needs no lookup, so the agent or the stores must refuse it.
	for name, source := range map[string]client.Source{"agent": client.SourceOrigin, "stores": client.SourceDurable} {
		file, err := user.OpenFile(f.t.Context(), target, client.OpenOptions{Source: source})
		require.NoError(f.t, err)
		probes[name] = func(ctx context.Context) error {
			_, err := file.WriteRange(ctx, io.Discard, 0, client.ToEnd)
			return err
		}
	}
	f.addWebProbes(probes, f.GetUserProfile(readerSite))
	f.addKeyProbes(probes, f.GetUserProfile(readerSite))
	return probes
}

// checkProbes requires that each probe is refused with expectedText and the remedy, or succeeds if that is empty.
func (f *federation) checkProbes(probes map[string]probe, expectedText string) {
	f.t.Helper()
	for name, runProbe := range probes {
		if err := runProbe(f.t.Context()); expectedText == "" {
			assert.NoError(f.t, err, name)
		} else if assert.ErrorContains(f.t, err, expectedText, name) {
			assert.ErrorContains(f.t, err, remedy, name)
		}
	}
	require.False(f.t, f.t.Failed())
}

// checkEveryInterface leaves out each of the three confirmations that the reader needs, after a restore each.
func (f *federation) checkEveryInterface(commands *sim.Federation) {
	probes := f.openInterfaces(commands)
	f.checkProbes(probes, "")
	confirmations := []struct {
		refusal string
		confirm func()
	}{
		{"an administrator of site " + readerSite, func() { f.confirmSites(readerSite) }},
		{"its owner " + sim.GetUser(leadSite), func() { f.runAs(leadSite, "restore", "confirm", "--keep-sharing") }},
		{"its owner " + sim.GetUser(ownerSite), func() { f.runRestoreCommand(ownerSite, "confirm") }},
	}
	for lastIndex, last := range confirmations {
		f.restoreBackup(f.takeBackup())
		f.confirmSites(ownerSite, leadSite)
		for index, other := range confirmations {
			if index != lastIndex {
				other.confirm()
			}
		}
		f.checkProbes(probes, last.refusal)
		last.confirm()
		f.checkProbes(probes, "")
	}
}

func TestEveryInterfaceNeedsEveryConfirmation(t *testing.T) {
	t.Parallel()
	f := startFederation(t)
	f.checkEveryInterface(f.Federation.Federation)
}
