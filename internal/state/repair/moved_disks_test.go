package repair_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// moveGroupDisks declares the store of group lost, and gives "store2" its first movedCount disks and emptyCount new ones.
func (f *timedFixture) moveGroupDisks(group *pb.Group, movedCount, emptyCount int) {
	f.declareStoreLost(group.Site)
	f.addStore(group.Site, "store2", emptyCount)
	store := f.loadTable().GetStore(group.Site, "store2")
	for _, fragment := range group.Fragments[:movedCount] {
		store.Disks = append(store.Disks, &pb.StorageDisk{Id: fragment.DiskId, CapacityBytes: 1 << 40})
	}
	require.NoError(f.t, f.UpdateStore(group.Site, store))
}

func TestUnadoptedGroupIsRebuiltAtTheStoreWithItsDisks(t *testing.T) {
	for _, counts := range []struct{ moved, empty int }{{2, 3}, {2, 1}, {3, 1}, {1, 2}} {
		t.Run(fmt.Sprintf("%+v", counts), func(t *testing.T) {
			f, group := newFourSiteFixture(t, 4)
			f.moveGroupDisks(group, counts.moved, counts.empty)
			aborted := f.runPass(gracePeriod)
			require.Len(t, aborted, 1)
			f.finishTasks(aborted, false)

			// No deletion is confirmed, so the retired placements still name the moved disks.
			f.finishTasks(f.runPass(gracePeriod), true)
			require.Equal(t, "store2", f.getGroup(0).Store)
			for i, fragment := range group.Fragments[:counts.moved] {
				require.Equal(t, fragment.DiskId, f.getGroup(0).Fragments[i].DiskId)
			}
			other := f.getGroup(1)
			f.addStore(other.Site, other.Store, 4) // replaces all disks
			f.requireRepaired()
		})
	}
}
