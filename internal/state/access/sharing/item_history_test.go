package sharing

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/kv/kvtest"
	"github.com/fedstore/fedstore/internal/base/pb"
)

func measureAllocatedBytes(run func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func TestRemovalOfDeepPathsTakesMemoryLinearInTheirSize(t *testing.T) {
	const pathCount = 20
	var paths [][]byte
	for i := range pathCount {
		paths = append(paths, fmt.Appendf(nil, "%03d/%sf", i, strings.Repeat("d/", 4090)))
	}
	require.Less(t, measureAllocatedBytes(func() { newLinkGraph().removePaths(paths) }), 20*pathCount*len(paths[0]))
}

func TestViewsOfAProjectShareItsWithdrawals(t *testing.T) {
	const projectID, tagCount, pathCount = 7, 100, 2000
	state, withdrawal := &kvtest.Meter{Writer: kv.NewMemory()}, &pb.ProjectWithdrawal{}
	for i := range pathCount {
		withdrawal.Removals = append(withdrawal.Removals, &pb.ProjectItemChange_Removal{CollectionId: 1, Path: fmt.Append(nil, "file", i)})
	}
	require.NoError(t, kv.SetMessage(state, makeKey(tableWithdrawal, projectID, tagCount), withdrawal))
	withdrawal = &pb.ProjectWithdrawal{TagId: 3, Removals: []*pb.ProjectItemChange_Removal{{CollectionId: 1, Path: []byte("directory")}}}
	require.NoError(t, kv.SetMessage(state, makeKey(tableWithdrawal, projectID, tagCount+1), withdrawal))
	history, err := LoadItemHistory(state, View{ProjectID: projectID, ItemVersion: tagCount, HoldVersion: tagCount + 1})
	require.NoError(t, err)
	require.False(t, history.CoversView(View{ProjectID: projectID, ItemVersion: 1, HoldVersion: tagCount + 2}))

	state.KeyCount = 0
	allocatedBytes := measureAllocatedBytes(func() {
		for tagID := uint64(1); tagID <= tagCount; tagID++ {
			view := View{ProjectID: projectID, ItemVersion: tagID, TagID: tagID, HoldVersion: tagCount + 1}
			require.True(t, history.CoversView(view))
			visibility, err := history.LoadVisibility(state, view)
			require.NoError(t, err)
			require.Equal(t, tagID < tagCount, visibility.IsWithdrawn(1, []byte("file5")))
			require.Equal(t, tagID == 3, visibility.IsWithdrawn(1, []byte("directory/file")))
			require.False(t, visibility.IncludeWithdrawn().IsWithdrawn(1, []byte("file5")))
		}
	})
	require.Zero(t, state.KeyCount)
	require.Less(t, allocatedBytes, 4096*tagCount)
}

func TestViewsShareEqualOrphansAndSeeOnlyTheirOwn(t *testing.T) {
	history := ItemHistory{orphans: &orphanTable{}}
	first, second, third := &Visibility{history: history}, &Visibility{history: history}, &Visibility{history: history}
	for i := range 100 {
		first.addRemoval(0, 1, fmt.Append(nil, "target", i), nil)
		second.addRemoval(0, 1, fmt.Append(nil, "target", i), nil)
	}
	require.Equal(t, 100, history.orphans.count)
	third.addRemoval(0, 1, []byte("target70"), [][]byte{[]byte("target70/kept")})
	third.addRemoval(5, 1, []byte("target71"), nil)
	require.True(t, second.IsWithdrawn(1, []byte("target70/kept")))
	require.False(t, third.IsWithdrawn(1, []byte("target70/kept")))
	require.True(t, third.IsWithdrawn(1, []byte("target70/other")))
	require.False(t, third.IsWithdrawn(1, []byte("target71")))
	require.EqualValues(t, 5, third.GetRemovalVersion(1, []byte("target71")))
	require.Zero(t, first.GetRemovalVersion(1, []byte("target71")))
}
