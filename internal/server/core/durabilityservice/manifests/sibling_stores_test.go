package manifests

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/state/placement"
)

func TestRepairAsksOnlySiblingsThatMayKeepAGroup(t *testing.T) {
	const restoreIndex = 100
	for name, test := range map[string]struct {
		disks                          []*pb.StorageDisk
		stripeID                       uint64
		isDown, isReleased, isExpected bool
	}{
		"running":      {disks: []*pb.StorageDisk{{}}, isReleased: true, isExpected: true},
		"not released": {disks: []*pb.StorageDisk{{}}, isDown: true, isExpected: true},
		"not reconciled": {
			disks: []*pb.StorageDisk{{UnconfirmedLogIndex: restoreIndex}}, isDown: true, isReleased: true, isExpected: true,
		},
		"reconciled":   {disks: []*pb.StorageDisk{{}}, isDown: true, isReleased: true},
		"later stripe": {disks: []*pb.StorageDisk{{}}, isDown: true, stripeID: restoreIndex + 1},
		"failed disk":  {disks: []*pb.StorageDisk{{Failed: true}}},
		"removed":      {},
	} {
		sibling := &pb.StorageStore{Name: "store2", Address: "store2.example:7502", Down: test.isDown, Disks: test.disks}
		table := placement.NewTable([]*pb.StorageSite{{Name: "north", Stores: []*pb.StorageStore{sibling}}})
		stripe := &pb.Stripe{Id: test.stripeID, PendingGroups: []*pb.GroupPlacement{{Group: &pb.Group{Site: "north"}}}}
		restore := &pb.MetadataRestore{LogIndex: restoreIndex, IsReleased: test.isReleased}
		actual := listSiblingStores(table, restore, stripe, principal.Principal{Site: "north", Name: "store"})
		require.Equal(t, test.isExpected, len(actual) == 1, name)
	}
}
