package upgrade

import (
	"bytes"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// The agents, and the client that enrols one, stay on the released binary.
func TestLostStoreAllowsActivationAndReleasedAgentsKeepTheirNames(t *testing.T) {
	t.Parallel()
	simtest.AcquireSlot(t)
	const site = "site01"
	released := compatibleReleases[0].getExecutable(t)
	f := startFederation(t, newTopology(1, 3), released)
	directory := f.WriteFiles(t, "data", map[string][]byte{"file": []byte("content")})
	f.killNodes(t, site, "store")
	f.restartNodes(t, simtest.GetExecutable(), site, "core", "gateway")
	f.waitForStatus(t, site, func(s status) bool { return s.FederationVersion == int(version.Minimum) && s.isBlocker(site) })
	f.RunAsAdmin(t, site, "node", "declare-lost", "store", "--timeout", simtest.Timeout.String())
	f.waitForStatus(t, site, isActivated)

	// A current clone does not displace the released agent.
	require.NoError(t, f.CloneNode(site+"-agent"))
	require.NoError(t, f.StartClone(site+"-agent"))
	simtest.WaitUntil(t, func() error {
		if output := f.RunAsAdmin(t, site, "status").Stdout; !bytes.Contains(output, []byte("has two copies")) {
			return fmt.Errorf("status does not name the clone: %s", output)
		}
		return nil
	})
	f.RunAsUser(t, site, "publish", directory, "--name", "data")
	require.Equal(t, "content", string(f.RunAsUser(t, site, "cat", "data:file").Stdout))

	machine := t.TempDir()
	result, err := f.WithExecutable(released).RunCommand(t.Context(), f.GetUserProfile(site), "agent", "enroll",
		"--publish-root", f.PublishRoot, "--config", filepath.Join(machine, "agent.toml"), "--state-dir", machine)
	require.Error(t, err)
	require.Contains(t, string(result.Stderr), "is in use")
}
