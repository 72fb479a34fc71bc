package virtual

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/memnet"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// The founding site's gateways. The second one is recorded and never runs again, which delays the activation.
const (
	founderHost                             = "127.0.1.1"
	firstGatewayAddress, stoppedGatewayPort = founderHost + ":7401", "7501"
)

// RunAtVersion3 is Run for a federation that stays at version 3 until AllowActivation. The release of version 3
// creates the first site, and all nodes run this code.
func RunAtVersion3(t *testing.T, topology sim.Topology, test func(*testing.T, *simtest.Federation)) {
	t.Helper()
	executable := simtest.GetReleasedExecutable(t, 3)
	runBubble(t, func(t *testing.T) {
		founder := &version3Founder{backend: newBackend(), t: t, executable: executable}
		test(t, simtest.StartBackend(t, topology, founder))
	})
}

// AllowActivation lets a federation of RunAtVersion3 activate the current version, which takes a few seconds.
func AllowActivation(t *testing.T, federation *simtest.Federation) {
	topology, err := federation.GetTopology()
	require.NoError(t, err)
	site := topology.Sites[0].Name
	federation.RunAsAdmin(t, site, "site", "set", site, "--gateway-address", firstGatewayAddress)
}

// version3Founder changes the set-up of the first site.
type version3Founder struct {
	*backend
	t          *testing.T
	executable string
	// adminProfile is set from 'init' until the stopped gateway is recorded.
	adminProfile string
}

func (f *version3Founder) RunCommand(ctx context.Context, site string, arguments []string, stdout, stderr io.Writer) int {
	if arguments[2] != "init" {
		return f.backend.RunCommand(ctx, site, arguments, stdout, stderr)
	}
	output, err := exec.Command(f.executable, arguments...).CombinedOutput()
	require.NoError(f.t, err, "%s", output)
	f.adminProfile = arguments[1]
	// Until there is a second gateway, the core must not learn the version of the first.
	f.SetStalls(func(connection *memnet.Connection) bool {
		client, _ := connection.GetClient()
		return client.Name == site+"-core" && connection.GetServer().Name == site+"-gateway"
	})
	return 0
}

func (f *version3Founder) StartProcess(name, site string, arguments []string, log io.WriteCloser) {
	f.backend.StartProcess(name, site, arguments, log)
	if name == site+"-gateway" && f.adminProfile != "" {
		f.recordStoppedGateway(site)
		f.adminProfile = ""
		f.SetStalls(nil)
	}
}

func (f *version3Founder) recordStoppedGateway(site string) {
	runAsAdmin := func(arguments ...string) {
		simtest.WaitUntil(f.t, func() error {
			var output bytes.Buffer
			if f.backend.RunCommand(f.t.Context(), site, append(arguments, "--profile", f.adminProfile), &output, &output) != 0 {
				return errors.New(output.String())
			}
			return nil
		})
	}
	directory := f.t.TempDir()
	configPath := filepath.Join(directory, "gateway.toml")
	runAsAdmin("site", "add-node", "gateway", "--name", "stopped", "--config", configPath, "--host", founderHost, "--port", stoppedGatewayPort,
		"--allow-shared-device", "--metadata-disk", filepath.Join(directory, "1"), "--metadata-disk", filepath.Join(directory, "2"))
	log, err := os.Create(filepath.Join(directory, "log"))
	require.NoError(f.t, err)
	f.backend.StartProcess("stopped", site, []string{"serve", "gateway", "--config", configPath}, log)
	defer f.KillProcess("stopped")
	runAsAdmin("site", "set", site, "--gateway-address", firstGatewayAddress, "--gateway-address", founderHost+":"+stoppedGatewayPort)
}
