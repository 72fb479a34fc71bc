package membership_test

import (
	"bytes"
	"fmt"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// addNode sets up a further node of site01, runs it until the test ends and returns its address.
func addNode(t *testing.T, federation *simtest.Federation, role, port string, disks ...string) string {
	status, err := federation.GetStatus()
	require.NoError(t, err)
	directory, host := t.TempDir(), status.Sites[0].Host
	configPath := filepath.Join(directory, "node.toml")
	arguments := []string{
		"site", "add-node", role, "--name", "second", "--host", host, "--port", port, "--config", configPath, "--allow-shared-device",
		"--metadata-disk", filepath.Join(directory, "m1"), "--metadata-disk", filepath.Join(directory, "m2"),
	}
	for _, disk := range disks {
		arguments = append(arguments, "--disk", filepath.Join(directory, disk))
	}
	federation.RequireExit(t, 3, federation.GetUserProfile("site01"), arguments...)
	federation.RunAsAdmin(t, "site01", arguments...)
	process := federation.NewCommand(t.Context(), directory, "serve", role, "--config", configPath)
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })
	return net.JoinHostPort(host, port)
}

func TestFurtherStoreAndGateway(t *testing.T) {
	t.Parallel()
	federation := simtest.Start(t, sim.NewTopology(5))
	files := shareDataset(t, federation)
	addNode(t, federation, "store", "7502", "d1", "d2", "d3")
	waitForHealth(t, federation, "site01", "13 disks", func(health sim.Health) bool { return health.Sites[0].DiskCount == 13 })

	gatewayAddress := addNode(t, federation, "gateway", "7501")
	require.NoError(t, federation.KillTarget(t.Context(), "site01-gateway"))
	require.Equal(t, files["large"], federation.RunAsUser(t, "site01", "cat", "data:large", "--source", "origin").Stdout)
	simtest.WaitUntil(t, func() error {
		if status := federation.RunAsAdmin(t, "site02", "status").Stdout; !bytes.Contains(status, []byte("Warning (core@site01): gateway of site01")) {
			return fmt.Errorf("status does not name the stopped gateway: %s", status)
		}
		return nil
	})
	requireRestorable(t, federation, "site01", "enrolled-by-second", files)

	// Once it is the site's only gateway, it gets a share. With a threshold of 2, that is now required.
	var before, after struct {
		KeyEpoch uint64 `json:"key_epoch"`
	}
	admin := federation.GetAdminProfile("site01")
	require.NoError(t, federation.RunJSON(t.Context(), admin, &before, "status"))
	federation.RunAsAdmin(t, "site01", "site", "set", "site01", "--gateway-address", gatewayAddress)
	require.Eventually(t, func() bool {
		return federation.RunJSON(t.Context(), admin, &after, "status") == nil && after.KeyEpoch > before.KeyEpoch
	}, simtest.Timeout, 100*time.Millisecond)
	for _, site := range []string{"site02", "site03", "site04"} {
		require.NoError(t, federation.KillTarget(t.Context(), site+"-gateway"))
	}
	requireRestorable(t, federation, "site01", "after-resharing", files)
}

func TestFirstGatewayKeepsItsRoleWhileTheKeyNeedsItsShare(t *testing.T) {
	t.Parallel()
	federation := simtest.Start(t, sim.NewTopology(5))
	files := shareDataset(t, federation)
	change := []string{"site", "set", "site01", "--gateway-address", addNode(t, federation, "gateway", "7501")}
	require.NoError(t, federation.KillTarget(t.Context(), "site05-gateway"))
	refusal := federation.RequireExit(t, 4, federation.GetAdminProfile("site01"), append(change, "--timeout", "10s")...)
	require.Contains(t, string(refusal.Stderr), "needs its share")

	require.NoError(t, federation.StartTarget(t.Context(), "site05-gateway"))
	federation.RunAsAdmin(t, "site01", change...)
	// With a threshold of 2, the read needs the share that the command has waited for.
	for _, site := range []string{"site01", "site02", "site03", "site04"} {
		require.NoError(t, federation.KillTarget(t.Context(), site+"-gateway"))
	}
	require.Equal(t, files["large"], federation.RunAsUser(t, "site01", "cat", "data:large", "--source", "durable").Stdout)
}
