package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

func TestStripeDependsOnASiteUntilItsRecoveryIsRuledOut(t *testing.T) {
	f := newConfirmationFixture(t)
	groups := f.stripe.Groups
	findStripe := func() uint64 {
		stripeID, err := stripestate.FindDependentStripe(f.state, f.loadTable(), f.Registry, groups[2].Site)
		require.NoError(t, err)
		return stripeID
	}
	f.setSiteState(groups[0].Site, pb.SiteState_SITE_STATE_LOST)
	require.Zero(t, findStripe())
	for _, group := range groups[1:3] {
		f.setSiteState(group.Site, pb.SiteState_SITE_STATE_LOST)
		require.Equal(t, f.stripe.Id, findStripe(), "a lost site may return")
	}
	for _, site := range f.Registry.Sites {
		site.Retired = site.State == pb.SiteState_SITE_STATE_LOST
	}
	require.Zero(t, findStripe())
}
