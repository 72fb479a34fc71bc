package expulsion

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// The cases share one federation, and each leaves enough of it for the next.
func TestSecretsOfOneSite(t *testing.T) {
	t.Parallel()
	f := simtest.Start(t, sim.NewTopology(5))
	data := protectFile(t, f, origin, "data")
	t.Run("credentials are split", func(t *testing.T) { testCredentialsAreSplit(t, f) })
	t.Run("secrets are split", func(t *testing.T) { testSecretsAreSplit(t, f, data) })
	t.Run("the authority is replaced", func(t *testing.T) { testAuthorityIsReplaced(t, f, data) })
	t.Run("revoked nodes are refused", func(t *testing.T) { testRevokedNodesAreRefused(t, f, data) })
}

func testRevokedNodesAreRefused(t *testing.T, f *simtest.Federation, data []byte) {
	f.RequireExit(t, 2, f.GetAdminProfile("site02"), "site", "revoke-node", "core", "core")
	f.RequireExit(t, 3, f.GetUserProfile("site02"), "site", "revoke-node", "store", "store")
	f.RequireExit(t, 3, f.GetAdminProfile("site02"), "site", "revoke-node", "store", "stoer")
	f.RunAsAdmin(t, "site02", "site", "revoke-node", "store", "retired", "--allow-unknown")
	f.RunAsAdmin(t, "site02", "site", "revoke-node", "store", "store")
	f.RunAsAdmin(t, "site03", "site", "revoke-node", "gateway", "gateway")
	waitForStatus(t, f, func(s status) bool {
		return s.Stripes.ByMargin[1] > 0 && len(s.KeyHolders) == 4 && !slices.Contains(s.KeyHolders, "site03")
	})
	require.Equal(t, data, f.RunAsUser(t, origin, "cat", "--source", "durable", "data:file").Stdout)
}
