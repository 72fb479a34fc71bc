package scanning

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

func TestProtectOfAProjectNamesItsUnstableFile(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(5), func(t *testing.T, federation *simtest.Federation) {
		defer saveUnstableFile(t, federation)()
		federation.RunAsUser(t, "site01", "project", "create", "paper")
		federation.RunAsUser(t, "site01", "project", "add", "paper", "instrument:", "--no-scan")
		federation.RunAsUser(t, "site01", "grant", "paper", "researcher@site02")
		for _, site := range []string{"site01", "site02"} {
			result, err := federation.RunCommand(t.Context(), federation.GetUserProfile(site), "protect", "paper:")
			assert.ErrorContains(t, err, "exit status 5", site)
			assert.Contains(t, string(result.Stderr), "unstable", site)
		}
	})
}
