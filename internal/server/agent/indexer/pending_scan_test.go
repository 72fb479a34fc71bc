package indexer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/server/agent/changequeue"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
)

func TestDeletionsStayOpenUntilAScheduledScanHasBeenIndexed(t *testing.T) {
	u := &Updater{State: &collections.State{Name: "data"}}
	u.Indexer, u.monitor = &Service{updaters: map[string]*Updater{"data": u}}, &monitor{Updater: u, queue: changequeue.New()}
	require.False(t, u.mayLackRenamedPaths())
	u.monitor.hasPartialDetection.Store(true)
	require.True(t, u.mayLackRenamedPaths())
	require.NoError(t, u.monitor.queue.AddSuspect(t.Context(), "new", 0))
	u.monitor.hasPartialDetection.Store(false)
	require.True(t, u.mayLackRenamedPaths())
	_, err := u.monitor.queue.TakeQuietPaths(t.Context())
	require.NoError(t, err)
	require.False(t, u.mayLackRenamedPaths())
}
