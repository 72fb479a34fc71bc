package membership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

func TestRestoreOfAnyVersionSkipsTheGenerationsOfAnUndoneRestore(t *testing.T) {
	m, undone := newMachine(t, 1), principal.Principal{Generation: 1 << 40}
	entry := kv.LogEntry{Index: 1 << 42, Version: version.V2}
	require.NoError(t, membership.RecordSkippedIndexes(m.state, entry, m.entry.Index, 0, nil))
	require.NoError(t, membership.PrepareRestore(m.state, entry, "site01"))
	require.Zero(t, principal.ClearUndoneGeneration(undone, m.getRegistry()).Generation)
}
