package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestTargetAtLaterSitesReplacesNoReadableSource(t *testing.T) {
	target := &pb.Stripe{Id: 7, Layout: &pb.Layout{DataGroupCount: 2}}
	holding := &pb.StoredStripes{StripeIds: []uint64{7}}
	inventories := storeInventories{"s@member": holding, "s@later1": holding, "s@later2": holding, "s@lost": holding}
	registry := &pb.SiteRegistry{Sites: []*pb.Site{{Name: "member"}, {Name: "lost", State: pb.SiteState_SITE_STATE_LOST}}}

	require.True(t, inventories.isTargetBetter(target, 3))
	require.False(t, inventories.selectMembers(registry).isTargetBetter(target, 3))
	require.True(t, inventories.selectMembers(registry).isTargetBetter(target, 0))
}
