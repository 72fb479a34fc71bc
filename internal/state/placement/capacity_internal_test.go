package placement

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestPlannerPlacesExactlyTheCountedGroups(t *testing.T) {
	const fragmentBytes = 1000
	random := rand.New(rand.NewPCG(1, 2))
	for caseIndex := range 500 {
		store, fragmentCount := &pb.StorageStore{Name: "store"}, 2+random.IntN(8)
		for index := range fragmentCount + random.IntN(12) {
			capacityBytes := 1 + random.Uint64N(fragmentBytes<<random.IntN(8))
			store.Disks = append(store.Disks, &pb.StorageDisk{
				Id: uint64(index + 1), CapacityBytes: capacityBytes, UsedBytes: random.Uint64N(capacityBytes),
				Full: random.IntN(20) == 0, Evacuating: index >= fragmentCount && random.IntN(10) == 0,
			})
		}
		site := &pb.StorageSite{Name: "site01", Stores: []*pb.StorageStore{store}}
		planner := &Planner{Table: NewTable([]*pb.StorageSite{site}), Random: random}
		expected, actual := getRoomPerFragment(store, fragmentCount, fragmentBytes)/fragmentBytes, uint64(0)
		for target := (candidate{site: site, store: store}); ; actual++ {
			diskIDs := make([]uint64, fragmentCount)
			if !planner.assignDisks(target, diskIDs, nil, fragmentBytes) {
				break
			}
			planner.Table.AddUsage(newGroup(target, diskIDs), fragmentBytes)
		}
		require.Equal(t, expected, actual, "case %d", caseIndex)
	}
}
