package dataset

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFlushEventsDeliversACreationAndItsRenameInOrder(t *testing.T) {
	path := t.TempDir()
	root, err := OpenRoot([]string{"/"}, path)
	require.NoError(t, err)
	defer root.Close()
	var mutex sync.Mutex
	var events []Event
	watcher, err := NewWatcher(func(event Event) {
		mutex.Lock()
		defer mutex.Unlock()
		events = append(events, event)
	})
	require.NoError(t, err)
	defer watcher.Close()
	watcher.AddDirectory(root, "")
	require.NoError(t, os.Mkdir(filepath.Join(path, "a"), 0o755))
	require.NoError(t, os.Rename(filepath.Join(path, "a"), filepath.Join(path, "b")))

	FlushEvents()
	mutex.Lock()
	defer mutex.Unlock()
	require.Len(t, events, 3)
	renameID := events[1].RenameID
	require.NotZero(t, renameID)
	require.Equal(t, []Event{
		{Path: "a", IsSubtree: true, IsCreation: true}, {Path: "a", IsSubtree: true, RenameID: renameID},
		{Path: "b", IsSubtree: true, IsRenameTarget: true, RenameID: renameID},
	}, events)
}
