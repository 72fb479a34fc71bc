package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// That agent knows no key table, and reads those bytes from the other groups, as it does for a changed original.
func TestPreviousAgentRepairsAStripeWithAKeyTable(t *testing.T) {
	const owner = "site01"
	t.Parallel()
	simtest.AcquireSlots(t, 5)
	f := startFederation(t, newTopology(5, 3), simtest.GetExecutable())
	files := map[string][]byte{}
	for index := range 600 {
		files[fmt.Sprintf("%03d", index)] = simtest.GenerateBytes(byte(index), 300+index)
	}
	f.RunAsUser(t, owner, "publish", f.WriteFiles(t, "data", files), "--name", "data")
	f.RunAsUser(t, owner, "protect", "data:")
	f.restartNodes(t, compatibleReleases[0].getExecutable(t), owner, "agent")

	for _, site := range f.listSites() {
		paths, err := filepath.Glob(filepath.Join(f.Directory, "sites", site, "*", "fragments", "*", "*"))
		require.NoError(t, err)
		for _, path := range paths {
			require.NoError(t, os.Remove(path))
		}
		simtest.WaitUntil(t, func() error { return f.RunJSON(t.Context(), f.GetAdminProfile(owner), &struct{}{}, "fsck") })
	}
	log, err := os.ReadFile(filepath.Join(f.Directory, "logs", owner+"-agent.log"))
	require.NoError(t, err)
	require.Contains(t, string(log), "read from a stripe to regenerate it")
	f.RunAsUser(t, owner, "verify", "data:")
}
