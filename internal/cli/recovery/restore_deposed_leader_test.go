package recovery

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/server/core/backup"
)

func TestRestoreOfADeposedReplicaTakesTheFirstEntriesOfTheLaterTerm(t *testing.T) {
	for _, uncommittedCount := range []int{0, 2, 8} {
		current := newAccessLog(t)
		current.removePath("earlier")
		deposed := current.cloneLog()
		for number := range uncommittedCount {
			deposed.createProject(fmt.Sprint("other", number))
		}
		current.removePath("patients")
		current.unpublishCollection()
		current.createProject("later")
		gateway := &witness{
			directory: current.getDirectory(), committedIndexes: backup.Indexes{current.index}, committedTerms: [2]uint64{3},
		}
		const unpublication = "collection draft is unpublished"
		for survivor, expected := range map[*witness][]string{
			gateway:                   {unpublication},
			current.newWitness(3, ""): {unpublication, "paths are removed from project study"},
		} {
			r := current.newRestoration(deposed.newWitness(2, "reset"), survivor)
			r.isResetReplica = true
			deposed.restoreLog(r, 1<<40)
			require.Subset(t, r.CarriedOver, expected, "%d uncommitted entries", uncommittedCount)
			require.Subset(t, expected, r.CarriedOver)
		}
	}
}

func TestRestoreOfAReplicaThatMissedOnlyAnElectionRepeatsNothing(t *testing.T) {
	source := newAccessLog(t)
	source.removePath("earlier")
	source.unpublishCollection()
	source.publishCollection()
	source.transferProject("bob@a")
	current := source.cloneLog()
	current.index++
	r := current.newRestoration(current.newWitness(3, ""))
	r.isResetReplica = true
	source.restoreLog(r, 1<<40)
	require.Empty(t, r.CarriedOver)
}

func TestUncommittedRemovalDoesNotHideACommittedOne(t *testing.T) {
	source := newAccessLog(t)
	deposed, current := source.cloneLog(), source.cloneLog()
	deposed.removePath("notes")
	deposed.transferProject("bob@a")
	current.index++ // The election's entry.
	current.removePath("patients")
	listRestoredPairs := func(witnesses ...*witness) map[string]string {
		pairs, restored := map[string]string{}, source.restoreLog(current.newRestoration(witnesses...), 1<<40)
		require.NoError(t, kv.ScanRange(restored.state, nil, nil, func(key, value []byte) error {
			pairs[string(key)] = string(value)
			return nil
		}))
		return pairs
	}
	running := current.newWitness(3, "")
	require.Equal(t, listRestoredPairs(running), listRestoredPairs(deposed.newWitness(2, "reset"), running))
}

func TestRestoreRefusesAReplicaWithAnUncommittedRemoval(t *testing.T) {
	current := newAccessLog(t)
	deposed := current.cloneLog()
	current.createProject("later")
	current.removePath("patients")
	r := current.newRestoration(current.newWitness(3, ""))
	r.isResetReplica, r.options.allowsUnknownRestrictions = true, false
	deposed.createProject("other")
	deposed.restoreLog(r, 1<<40)
	require.False(t, r.hasUnknownRestrictions)

	deposed.removePath("notes")
	require.ErrorContains(t, r.adaptAccess(deposed.state, kv.LogEntry{Index: 1 << 40}), "never committed")
	r.options.allowsUnknownRestrictions = true
	deposed.restoreLog(r, 1<<40)
	require.True(t, r.hasUnknownRestrictions)
}

func TestUncommittedWithdrawalDoesNotHideASealedOne(t *testing.T) {
	source := newAccessLog(t)
	source.transferProject("bob@a")
	deposed, current := source.cloneLog(), source.cloneLog()
	deposed.removePath("notes")
	current.index++ // The election's entry.
	current.removePath("patients")
	r := current.newRestoration(deposed.newWitness(2, "reset"), &witness{directory: current.getDirectory()})
	source.restoreLog(r, 1<<40)
	alone := current.newRestoration(deposed.newWitness(2, "reset"))
	source.restoreLog(alone, 1<<40)
	require.NotEmpty(t, alone.CarriedOver)
	require.Len(t, r.CarriedOver, 2*len(alone.CarriedOver))
}

func TestUncommittedEntryAtItsIndexDoesNotHideASealedWithdrawal(t *testing.T) {
	source := newAccessLog(t)
	source.transferProject("bob@a")
	deposed, current := source.cloneLog(), source.cloneLog()
	deposed.timeNanos, current.timeNanos = 1, 2
	deposed.removePath("notes")
	current.removePath("patients")
	countChanges := func(reset *accessLog) int {
		r := current.newRestoration(reset.newWitness(2, "reset"), &witness{directory: current.getDirectory()})
		source.restoreLog(r, 1<<40)
		return len(r.CarriedOver)
	}
	require.Positive(t, countChanges(current))
	require.Equal(t, 2*countChanges(current), countChanges(deposed))
}
