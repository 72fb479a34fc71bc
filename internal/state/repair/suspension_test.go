package repair_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

func TestSuspendedStripeGetsANewSiteOnlyWithoutMargin(t *testing.T) {
	f := newFixture(t, 50)
	f.isSuspended = true
	f.setState(12, pb.SiteState_SITE_STATE_DRAINING)
	f.setState(14, lost)
	require.Empty(t, f.repairAll())
	require.Len(t, f.scheduler.ListWarnings(), 1)
	require.Equal(t, "repair_suspended", f.scheduler.ListWarnings()[0].Kind)

	f.setState(13, lost)
	urgentCount := int(f.countStripes().ByMargin[0])
	require.Equal(t, map[pb.RepairMethod]int{decode: urgentCount}, countMethods(f.repairAll()))
	require.Zero(t, f.countStripes().ByMargin[0])

	f.isSuspended = false
	require.Positive(t, countMethods(f.repairAll())[regenerate])
	require.Zero(t, f.countStripes().Degraded)
}

func TestSuspendedStripeIsRepairedWithinItsSite(t *testing.T) {
	f := newFixture(t, 20)
	f.isSuspended = true
	store := f.loadTable().GetStore("site05", durabilitytest.StoreName)
	store.Disks[0].Failed = true
	require.NoError(t, f.UpdateStore("site05", store))
	expected := map[pb.RepairMethod]int{pb.RepairMethod_REPAIR_METHOD_LOCAL: int(f.countStripes().Degraded)}
	require.Equal(t, expected, countMethods(f.repairAll()))
}
