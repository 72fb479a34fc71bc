package durability_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// An expected failure: see journal/leads/growth.md.
func TestKeysOfEndedSessionsExpire(t *testing.T) {
	const dayCount = 1000
	state, entry := kv.NewMemory(), kv.LogEntry{Version: version.Supported}
	driver := durabilitytest.NewDriver(state, func(command []byte) ([]byte, error) {
		entry.Index, entry.TimeNanos, entry.Command = entry.Index+1, entry.TimeNanos+int64(24*time.Hour), command
		return durabilitytest.Apply(state, entry)
	})
	for day := range uint64(dayCount) {
		require.NoError(t, driver.EndSession(1+day))
	}
	keyCount := 0
	require.NoError(t, kv.ScanPrefix(state, []byte{keyspace.PrefixEndedSession}, func(_, _ []byte) error {
		keyCount++
		return nil
	}))
	require.Equal(t, dayCount, keyCount, "the expected failure is absent; update docs/known-issues.md")
	t.Skip("expected failure: the key of each ended session stays")
}
