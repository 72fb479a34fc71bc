package membership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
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
