package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/placement"
)

func TestTargetAtLaterSitesReplacesNoReadableSource(t *testing.T) {
	target := &pb.Stripe{Id: 7, Layout: &pb.Layout{DataGroupCount: 2}}
	holding := &pb.StoredStripes{StripeIds: []uint64{7}}
	inventories := storeInventories{"s@member": holding, "s@later1": holding, "s@later2": holding, "s@later3": holding}
	table := placement.NewTable([]*pb.StorageSite{{Name: "member"}})

	require.True(t, inventories.isTargetBetter(target, 3))
	require.False(t, inventories.selectMembers(table).isTargetBetter(target, 3))
	require.True(t, inventories.selectMembers(table).isTargetBetter(target, 0))
}
