package repair_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// A decode of a large stripe occupies its target's downlink for longer than all small ones together.
func TestLargeDecodesAmongSmallOnesGoToDifferentSites(t *testing.T) {
	const largeCount, smallPerLarge = 5, 60
	f := newFixture(t, 0)
	f.isPublished = false
	isLarge := map[uint64]bool{}
	for index := range uint64(largeCount * smallPerLarge) {
		size := uint64(20 << 20)
		if isLarge[index+1] = index%smallPerLarge == smallPerLarge/2+index/smallPerLarge; isLarge[index+1] {
			size = 1020 << 20
		}
		_, err := f.SaveFiles(&pb.FileVersion{CollectionId: 1, Path: fmt.Append(nil, index), Hash: make([]byte, 32), Size: size})
		require.NoError(t, err)
	}
	f.setState(14, lost)
	var largeTasks []task
	for range 100 {
		tasks := f.runPass(time.Second)
		largeTasks = slices.DeleteFunc(slices.Clone(tasks), func(pending task) bool { return !isLarge[pending.stripeID] })
		// Each site finishes one small group.
		isBusy := map[string]bool{}
		f.finishTasks(slices.DeleteFunc(tasks, func(pending task) bool {
			if isLarge[pending.stripeID] || isBusy[pending.Group.Site] {
				return true
			}
			isBusy[pending.Group.Site] = true
			return false
		}), true)
	}
	var sites []string
	for _, pending := range largeTasks {
		sites = append(sites, pending.Group.Site)
	}
	require.Greater(t, len(sites), 2)
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(sites))), len(sites))
}
