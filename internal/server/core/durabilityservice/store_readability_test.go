package durabilityservice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/servicetest"
	"github.com/fedstore/fedstore/internal/state/placement"
)

func TestStoreIsDownWhileMostSitesCannotReadIt(t *testing.T) {
	f := newFixture(t)
	const site = "site06"
	applyOutcomes := func(outcomes string) (isOnline bool) {
		store, _ := f.sendReport(site, f.NewReport(site))
		table, err := f.replica.LoadSiteTable()
		require.NoError(t, err)
		require.NoError(t, f.health.ApplyTally(f.GetContext(), table, servicetest.NewProbeTally(store, outcomes)))
		require.NoError(t, f.replica.CatchUp(f.GetContext()))
		f.sendReport(site, f.NewReport(site))
		store, isLogged := f.sendReport(site, f.NewReport(site))
		require.False(t, isLogged, "a repeated heartbeat reached the log")
		return placement.IsStoreOnline(table.GetSite(site), store)
	}
	require.True(t, applyOutcomes("ffsssf"), "a minority, and the store's own site")
	require.True(t, applyOutcomes("ff????"), "cores that do not answer")
	require.False(t, applyOutcomes("fffsss"))
	require.False(t, applyOutcomes("ss???s"))
	for range 10 {
		response, err := f.reserveStripe(f.newClient("site01", "agent", "alice-agent"))
		require.NoError(t, err)
		for _, group := range response.Stripes[0].Groups {
			require.NotEqual(t, site, group.Site)
		}
	}
	require.True(t, applyOutcomes("ffsss?"))
}
