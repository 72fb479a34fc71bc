package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestLostFragmentDamagesAllRowsOnlyBesideAFailedDisk(t *testing.T) {
	store := &pb.StorageStore{Id: 1, Name: "store", Address: "site01.invalid:7402", Disks: []*pb.StorageDisk{{Id: 1}, {Id: 2}, {Id: 3}}}
	table := NewTable([]*pb.StorageSite{{Name: "site01", Stores: []*pb.StorageStore{store}}})
	group := &pb.Group{
		Site: "site01", Store: "store", Fragments: []*pb.Fragment{{DiskId: 1}, {DiskId: 2}, {DiskId: 3}},
		Damaged: true, DamagedRowMask: 4 | LostFragmentBit,
	}
	require.Equal(t, uint64(4), table.getDamagedRows(group))
	store.Disks[0].Failed = true
	require.Equal(t, uint64(allRows), table.getDamagedRows(group))
	group.DamagedRowMask = 4
	require.Equal(t, uint64(4), table.getDamagedRows(group))
}
