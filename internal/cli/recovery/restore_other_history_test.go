package recovery

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

const unpublication = "collection draft is unpublished"

func TestBackupOfAnUndoneRestoreTakesALaterUnpublication(t *testing.T) {
	continued := newAccessLog(t)
	undone, _ := continued.restoreLog(continued, 1<<40)
	continued.unpublishCollection()
	_, changes := undone.restoreLog(continued, 2<<40)
	require.Equal(t, []string{unpublication}, changes)
}

func TestChangeOfAnUndoneHistoryHidesNoneOfTheContinuedOne(t *testing.T) {
	continued := newAccessLog(t)
	continued.unpublishCollection()
	continued.publishCollection()
	undone, _ := continued.restoreLog(continued, 1<<40)
	undone.unpublishCollection()
	published := undone.publishCollection()
	undone.transferProject("bob@a")
	_, changes := undone.restoreLog(continued, 2<<40)
	require.Empty(t, changes, "both histories have the first unpublication")

	continued.unpublishCollection()
	continued.transferProject("eve@a")
	for _, firstIndex := range []uint64{2 << 40, 3 << 40} {
		continued, changes = undone.restoreLog(continued, firstIndex)
		require.ElementsMatch(t, []string{unpublication, "study belongs to eve@a"}, changes)
		restored, err := sharing.GetCollection(continued.state, published.Id)
		require.NoError(t, err)
		require.Greater(t, restored.Incarnation, published.Incarnation)
	}
	continued.publishCollection()
	_, changes = continued.restoreLog(continued, 4<<40)
	require.Empty(t, changes)
}

func TestUncommittedEntriesHideNoChangeOfACachedRegistry(t *testing.T) {
	for _, uncommittedCount := range []int{0, 2, 8} {
		current := newAccessLog(t)
		deposed := current.cloneLog()
		for number := range uncommittedCount {
			deposed.createProject(fmt.Sprint("other", number))
		}
		current.unpublishCollection()
		current.transferProject("bob@a")
		_, changes := deposed.restoreLog(current, 1<<40)
		require.Equal(t, []string{unpublication, "study belongs to bob@a"}, changes, "%d uncommitted entries", uncommittedCount)
	}
}

func TestRestoreOfACurrentReplicaRepeatsNothing(t *testing.T) {
	current := newAccessLog(t)
	current.unpublishCollection()
	current.publishCollection()
	current.transferProject("bob@a")
	_, changes := current.restoreLog(current, 1<<40)
	require.Empty(t, changes)
}
