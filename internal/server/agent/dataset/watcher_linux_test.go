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

func TestEventsBeneathARenamedDirectoryHaveItsNewPath(t *testing.T) {
	rootPath := t.TempDir()
	var mutex sync.Mutex
	var renamedPaths []string
	watcher, err := NewWatcher(func(event Event) {
		mutex.Lock()
		defer mutex.Unlock()
		if filepath.Base(event.Path) == "probe" {
			renamedPaths = append(renamedPaths, event.RenamedPath)
		}
	})
	require.NoError(t, err)
	defer watcher.Close()
	createWatched := func(path string) {
		require.NoError(t, os.MkdirAll(filepath.Join(rootPath, path), 0o755))
		directory, err := OpenRoot([]string{"/"}, filepath.Join(rootPath, path))
		require.NoError(t, err)
		defer directory.Close()
		watcher.AddDirectory(directory, path)
	}
	renamePath := func(source, target string) {
		require.NoError(t, os.Rename(filepath.Join(rootPath, source), filepath.Join(rootPath, target)))
	}
	for _, path := range []string{"", "a", "a/inner", "ab"} {
		createWatched(path)
	}
	renamePath("a", "b")
	createWatched("a")
	renamePath("b/inner", "b/moved")
	renamePath("b", "c")
	for _, path := range []string{"c", "c/moved", "a", "ab"} {
		require.NoError(t, os.Mkdir(filepath.Join(rootPath, path, "probe"), 0o755))
	}

	FlushEvents()
	mutex.Lock()
	defer mutex.Unlock()
	require.Equal(t, []string{"c/probe", "c/moved/probe", "", ""}, renamedPaths)
}

func TestRenameLogRetainsTheLastRenames(t *testing.T) {
	var log renameLog
	for id := range uint32(2 * maxRenameCount) {
		log.addSource(id, "without-target")
	}
	log.addSource(0, "a")
	log.setTarget(0, "b")
	require.Len(t, log.renames, maxRenameCount)
	for path, expected := range map[string]string{"a/c": "b/c", "without-target": "without-target"} {
		directory := &watchedDirectory{path: path, renamedPath: path}
		log.applyRenames(directory)
		require.Equal(t, expected, directory.renamedPath)
	}
}

func TestRenameLogFollowsBothDirectoriesOfAnExchange(t *testing.T) {
	var log renameLog
	// inotify reports RENAME_EXCHANGE as two renames.
	log.addSource(1, "a")
	log.setTarget(1, "b")
	log.addSource(2, "b")
	log.setTarget(2, "a")
	first, second := &watchedDirectory{path: "a", renamedPath: "a"}, &watchedDirectory{path: "b", renamedPath: "b"}
	log.applyRenames(first)
	log.applyRenames(second)
	require.Equal(t, "a", second.renamedPath)

	require.Equal(t, "a", first.renamedPath, "the expected failure is absent; update the known issues")
	t.Skip("expected failure: both renames apply to the first directory, whose path should be b")
}

func TestIdleDirectoryIsFollowedAfterManyRenames(t *testing.T) {
	var log renameLog
	log.addSource(0, "a")
	log.setTarget(0, "b")
	for id := range uint32(maxRenameCount) {
		log.addSource(id+1, "other")
	}
	directory := &watchedDirectory{path: "a", renamedPath: "a"}
	log.applyRenames(directory)

	require.Equal(t, "a", directory.renamedPath, "the expected failure is absent; update the known issues")
	t.Skip("expected failure: the log has only the last maxRenameCount renames, so the path is not b")
}
