package format

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// The fixtures from federation version 4 on also have an archive, a schedule, a group, a guest and a quota.
var archivedFiles = map[string][]byte{"raw/a": simtest.GenerateBytes(17, 2000), "raw/b/c": simtest.GenerateBytes(18, 100)}

// version4Observations is what the writer of a fixture showed of that state.
type version4Observations struct {
	GuestURL string
	// GuestExpiry is a year after the fixture was written.
	GuestExpiry time.Time
	// Outputs has the JSON lines of each of version4Queries.
	Outputs map[string][]map[string]any
}

// version4Queries has, for commands of the owner, the fields that do not change with time.
var version4Queries = map[string][]string{
	"job list":                       {"id", "name", "path", "creator", "interval_seconds", "created"},
	"group show lab":                 {"name", "owner", "members", "managers"},
	"usage":                          {"name", "quota_bytes"},
	"ls -r vault:":                   {"path", "type", "hash", "mode", "mtime", "durable", "archived"},
	"project cite dataset --tag one": {"citation"},
}

func runVersion4Queries(t *testing.T, federation *simtest.Federation) map[string][]map[string]any {
	outputs := map[string][]map[string]any{}
	for command, fields := range version4Queries {
		result := federation.RunAsUser(t, ownerSite, append(strings.Fields(command), "--json")...)
		for _, row := range simtest.DecodeLines[map[string]any](t, result) {
			selected := map[string]any{}
			for _, field := range fields {
				selected[field] = row[field]
			}
			outputs[command] = append(outputs[command], selected)
		}
	}
	return outputs
}

func createVersion4State(t *testing.T, federation *simtest.Federation) *version4Observations {
	runAsOwner := func(command string) sim.CommandResult {
		return federation.RunAsUser(t, ownerSite, strings.Fields(command)...)
	}
	publishFiles(t, federation, "vault", archivedFiles)
	runAsOwner("archive vault:raw")
	require.NoError(t, os.RemoveAll(federation.WriteFiles(t, "vault/raw", nil)))
	publishFiles(t, federation, "vault", map[string][]byte{"notes": fileVersions[0]})
	runAsOwner("protect vault: --every 366d")
	runAsOwner("group create lab")
	runAsOwner("group add lab " + sim.GetUser(addedSite))
	runAsOwner("grant vault group:lab")
	runAsOwner("project create dataset")
	runAsOwner("project add dataset vault:raw")
	runAsOwner("project tag dataset one")
	runAsOwner("project describe dataset --title Vault --creator Doe")
	federation.RunAsAdmin(t, ownerSite, "guest", "allow")
	federation.RunAsAdmin(t, ownerSite, "quota", "set", sim.GetUser(ownerSite), "1GiB")
	var guest struct {
		URL     string
		Expires time.Time
	}
	require.NoError(t, json.Unmarshal(runAsOwner("guest create dataset --tag one --expires 365d --json").Stdout, &guest))
	require.True(t, guest.Expires.After(time.Now()))
	return &version4Observations{GuestURL: guest.URL, GuestExpiry: guest.Expires, Outputs: runVersion4Queries(t, federation)}
}

func (f *fixture) checkVersion4State(t *testing.T) {
	require.Equal(t, f.expected.Version4.Outputs, runVersion4Queries(t, f.Federation))
	f.requireDurableFiles(t, addedSite, "vault", "", archivedFiles)
	f.RequireExit(t, 3, f.GetUserProfile(readerSite), "cat", "vault:raw/a")
	f.requireRefusal(t, "tagged project", "unprotect", "vault:raw")

	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM([]byte(f.expected.S3.CertificatePEM)))
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, strings.TrimSuffix(f.expected.Version4.GuestURL, "/")+"/files/vault/raw/a", nil)
	require.NoError(t, err)
	response, err := (&http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, time.Now().Before(f.expected.Version4.GuestExpiry), bytes.Equal(archivedFiles["raw/a"], body), "%s: %.200q", response.Status, body)
}
