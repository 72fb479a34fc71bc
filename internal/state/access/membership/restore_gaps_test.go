package membership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

func TestUnknownEntriesOutliveTheirRestore(t *testing.T) {
	var entry kv.LogEntry
	restoreBackup := func(backupIndex uint64, expected bool, laterStates ...kv.Reader) kv.Reader {
		state := kv.NewMemory()
		entry.Index += 1 << 40
		isUnknown, err := membership.RecordUnknownEntries(state, entry, backupIndex, laterStates, len(laterStates) > 0)
		require.NoError(t, err)
		require.Equal(t, expected, isUnknown)
		return state
	}
	first := restoreBackup(20, true)
	restoreBackup(entry.Index+1, false, first)
	restoreBackup(30, true, first)
	restoreBackup(20, true, restoreBackup(10, false, first))
	restoreBackup(30, false, restoreBackup(20, false, kv.NewMemory()))
}

func TestRestoreOfAnyVersionSkipsTheGenerationsOfAnUndoneRestore(t *testing.T) {
	m, undone := newMachine(t, 1), principal.Principal{Generation: 1 << 40}
	entry := kv.LogEntry{Index: 1 << 42, Version: version.V2}
	require.NoError(t, membership.RecordSkippedIndexes(m.state, entry, m.entry.Index, 0, nil))
	require.NoError(t, membership.PrepareRestore(m.state, entry, "site01"))
	require.Zero(t, principal.ClearUndoneGeneration(undone, m.getDirectory()).Generation)
}
