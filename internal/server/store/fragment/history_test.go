package fragment

import (
	"log/slog"
	"testing"

	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/stretchr/testify/require"
)

func TestHistoryGuardSurvivesARestart(t *testing.T) {
	const firstIndex = 1 << 40
	state, logger := statedir.New(t.TempDir()), slog.New(slog.DiscardHandler)
	require.NoError(t, loadHistoryGuard(state, logger).followHistory(firstIndex, firstIndex+11))

	restarted := loadHistoryGuard(state, logger)
	restarted.UpdateWarning(firstIndex + 1)
	require.Len(t, restarted.listWarnings(), 1)
	require.Error(t, restarted.followHistory(0, firstIndex+20))
	require.NoError(t, restarted.followHistory(firstIndex, firstIndex+20))
}
