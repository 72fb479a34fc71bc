package web

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// accessProbe uses one interface as the reader. isRefusal distinguishes a refusal from a timeout or a failure.
type accessProbe func(ctx context.Context) (isRefusal bool, err error)

func newHTTPProbe(client *http.Client, newRequest func() *http.Request) accessProbe {
	return func(ctx context.Context) (bool, error) {
		response, err := client.Do(newRequest().WithContext(ctx))
		if err != nil {
			return false, err
		}
		defer response.Body.Close()
		if response.StatusCode == http.StatusOK {
			return false, nil
		}
		refusals := []int{http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound, http.StatusConflict}
		return slices.Contains(refusals, response.StatusCode), fmt.Errorf("status %d", response.StatusCode)
	}
}

// newGatewayProbes takes keys and a session from whichever gateway of the reader's site runs.
func newGatewayProbes(t *testing.T, f *simtest.Federation, root client.Target) (s3, console, archive accessProbe, endpoint string) {
	keys, session := newS3Client(t, f, readerSite), openConsole(t, f, f.GetUserProfile(readerSite))
	file := path.Join(root.Path, "unsaved")
	s3 = newHTTPProbe(keys.http, func() *http.Request { return keys.signRequest(t, http.MethodGet, "/"+root.Name+"/"+file) })
	return s3, newURLProbe(t, session.client, session.baseURL+"/download/"+root.Name+"?path="+file),
		newURLProbe(t, session.client, session.baseURL+"/archive/"+root.Name+"?path="+root.Path), keys.Endpoint
}

func newURLProbe(t *testing.T, client *http.Client, url string) accessProbe {
	request, err := http.NewRequest(http.MethodGet, url, nil)
	require.NoError(t, err)
	return newHTTPProbe(client, func() *http.Request { return request.Clone(t.Context()) })
}

func newGuestProbe(t *testing.T, guest guestLink) accessProbe {
	return newURLProbe(t, guest.http, guest.URL+"/files/data/unsaved")
}

func startSecondGateway(t *testing.T, f *simtest.Federation) {
	configPath := filepath.Join(t.TempDir(), "gateway.toml")
	f.RunAsAdmin(t, readerSite, "site", "add-node", "gateway", "--name", "gateway2", "--config", configPath,
		"--host", getSite(t, f, readerSite).Host, "--port", "7501", "--allow-shared-device",
		"--metadata-disk", t.TempDir(), "--metadata-disk", t.TempDir())
	gateway := f.NewCommand(t.Context(), t.TempDir(), "serve", "gateway", "--config", configPath)
	require.NoError(t, gateway.Start())
	t.Cleanup(func() { _ = gateway.Wait() })
	f.RunAsUser(t, readerSite, "cat", "study:data/unsaved") // It updates the profile's list of gateways.
}

// newApprovalProbe gives one of the two approvals of an expulsion at the reader's site, and succeeds while it counts.
func newApprovalProbe(t *testing.T, f *simtest.Federation) accessProbe {
	f.RunAsAdmin(t, readerSite, "site", "expel", "site05")
	return func(ctx context.Context) (bool, error) {
		result, err := f.RunCommand(ctx, f.GetAdminProfile(ownerSite), "site", "requests", "--json")
		if err != nil || bytes.Contains(result.Stdout, []byte("site05-expel")) {
			return false, err
		}
		return true, errors.New("the request has no approval")
	}
}

// openInterfaces obtains every credential and handle that the reader can keep. The keys are the table's columns. root has
// the files that are read.
func openInterfaces(t *testing.T, f *simtest.Federation, root client.Target) map[string]accessProbe {
	profile := f.GetUserProfile(readerSite)
	newCommandProbe := func(arguments ...string) accessProbe {
		return func(ctx context.Context) (bool, error) {
			result, err := f.RunCommand(ctx, profile, arguments...)
			return result.ExitCode == 3 || result.ExitCode == 5, err
		}
	}
	user, err := client.Open(profile, client.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { _ = user.Close() })
	// An open file needs no lookup, so the agent or the stores must refuse it.
	newFileProbe := func(name string, source client.Source) accessProbe {
		file, err := user.OpenFile(t.Context(), client.Target{Name: root.Name, Path: path.Join(root.Path, name)}, client.OpenOptions{Source: source})
		require.NoError(t, err)
		return func(ctx context.Context) (bool, error) {
			_, err := file.WriteRange(ctx, io.Discard, 0, client.ToEnd)
			kind := client.GetErrorKind(err)
			return kind == client.KindDenied || kind == client.KindNotFound || kind == client.KindCorrupt, err
		}
	}
	probes := map[string]accessProbe{
		"cat":     newCommandProbe("cat", root.Name+":"+path.Join(root.Path, "unsaved")),
		"grant":   newCommandProbe("grant", "study", sim.GetUser("site03")),
		"publish": newCommandProbe("publish", f.WriteFiles(t, "own", map[string][]byte{"file": nil}), "--name", "own"),
		"agent":   newFileProbe("unsaved", client.SourceOrigin),
		"stores":  newFileProbe("saved", client.SourceDurable),
	}
	probes["approval"] = newApprovalProbe(t, f)
	probes["guest"] = newGuestProbe(t, createGuest(t, f, readerSite, "v1"))
	var endpoints [2]string
	probes["s3"], probes["console"], probes["archive"], endpoints[0] = newGatewayProbes(t, f, root)
	startSecondGateway(t, f)
	require.NoError(t, f.PauseTarget(t.Context(), readerSite+"-gateway"))
	probes["s3-2"], probes["console-2"], _, endpoints[1] = newGatewayProbes(t, f, root)
	require.NoError(t, f.ResumeTarget(t.Context(), readerSite+"-gateway"))
	require.NotEqual(t, endpoints[0], endpoints[1])
	return probes
}
