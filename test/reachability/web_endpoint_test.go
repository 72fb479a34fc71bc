package reachability_test

import (
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/memnet"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

func TestWebAddressesAreThoseThatTheUserReaches(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(1), func(t *testing.T, federation *simtest.Federation) {
		const site = "site01"
		status, err := federation.GetStatus()
		require.NoError(t, err)
		directory, host := t.TempDir(), status.Sites[0].Host
		configPath := filepath.Join(directory, "gateway.toml")
		federation.RunAsAdmin(t, site, "site", "add-node", "gateway", "--name", "https", "--config", configPath, "--host", host, "--port", "443",
			"--allow-shared-device", "--metadata-disk", filepath.Join(directory, "1"), "--metadata-disk", filepath.Join(directory, "2"))
		log, err := os.Create(filepath.Join(directory, "log"))
		require.NoError(t, err)
		federation.Backend.StartProcess("https", site, []string{"serve", "gateway", "--config", configPath}, log)
		defer func() {
			for federation.Backend.KillProcess("https"); federation.Backend.IsRunning("https"); {
				time.Sleep(10 * time.Millisecond)
			}
		}()
		time.Sleep(5 * time.Second)
		runJSON := func(arguments ...string) map[string]string {
			return simtest.DecodeLines[map[string]string](t, federation.RunAsUser(t, site, append(arguments, "--json")...))[0]
		}
		requireHost := func(expected string) {
			for _, address := range []string{runJSON("s3", "credentials")["endpoint"], runJSON("s3", "profile")["endpoint"], runJSON("console")["url"]} {
				parsed, err := url.Parse(address)
				require.NoError(t, err)
				require.Equal(t, expected, parsed.Host)
			}
		}
		requireHost(host + ":7401")

		virtual.GetNetwork(federation).SetFirewall(func(source *memnet.Host, address string) bool {
			return source.Name == "command" && !strings.HasSuffix(address, ":443")
		})
		// htslib signs the default port if the endpoint has it, but does not send it.
		requireHost(host)

		// The keys of a profile remain those of its endpoint's gateway once the first one is reachable.
		_, process, _ := strings.Cut(runJSON("s3", "profile")["config"], " s3 credentials --process")
		process, _, _ = strings.Cut(strings.ReplaceAll(process, "'", ""), "\n")
		virtual.GetNetwork(federation).SetFirewall(func(*memnet.Host, string) bool { return false })
		require.Equal(t, "https://"+host, runJSON(strings.Fields("s3 credentials" + process)...)["endpoint"])
		federation.RequireExit(t, 2, federation.GetUserProfile(site), "s3", "credentials", "--gateway", host+":1")
	})
}
