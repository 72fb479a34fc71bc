package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

func TestAdoptionKeepsTheUnconfirmedDeletionOfAnotherStore(t *testing.T) {
	f := newRegionFixture(t, version.V5)
	saved, err := f.SaveFiles(newFile("file", 100))
	require.NoError(t, err)
	group := f.getStripe(saved.Id).Groups[0]
	second, request := &pb.StorageStore{Name: "second"}, &pb.AdoptGroupRequest{StripeId: saved.Id, Generation: group.Generation}
	for i := range uint64(len(group.Fragments)) {
		second.Disks, request.DiskIds = append(second.Disks, &pb.StorageDisk{Id: 9000 + i, CapacityBytes: 1 << 40}), append(request.DiskIds, 9000+i)
	}
	require.NoError(t, f.UpdateStore(group.Site, second))
	require.NoError(t, f.UpdateStore(group.Site, &pb.StorageStore{Name: group.Store, Down: true}))
	_, err = f.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_AdoptGroup{
		AdoptGroup: &pb.AdoptGroupCommand{Site: group.Site, Store: second.Name, Group: request},
	}})
	require.NoError(t, err)
	retired := f.getStripe(saved.Id).RetiredGroups
	require.Len(t, retired, 1)
	require.Equal(t, group.Store, retired[0].Group.Store)
	require.Empty(t, f.listViolations())
}
