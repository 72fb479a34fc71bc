package jobs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSnapshotNoticesAHolderThatFailsDuringAnotherCheck(t *testing.T) {
	runFixture(t, newSmallFiles(), func(f *fixture) {
		f.runCommand(0, "protect", "data:")
		f.writeFile("duplicate", f.files["kept"])
		gateways := []string{"site04-gateway", "site05-gateway"}
		for _, name := range gateways {
			require.NoError(f.t, f.PauseTarget(f.t.Context(), name))
		}
		// The commit waits for those key holders.
		time.AfterFunc(3*time.Second, func() { assert.NoError(f.t, f.KillTarget(f.t.Context(), "site02-store")) })
		time.AfterFunc(5*time.Second, func() {
			for _, name := range gateways {
				assert.NoError(f.t, f.ResumeTarget(f.t.Context(), name))
			}
		})
		var result struct {
			StripeCount int `json:"stripe_count"`
		}
		require.NoError(f.t, f.runCommand(0, "protect", "data:", "--json").DecodeJSON(&result))
		require.Equal(f.t, 1, result.StripeCount, "the stripe with the same content has lost a site, so the file is saved again")
	})
}
