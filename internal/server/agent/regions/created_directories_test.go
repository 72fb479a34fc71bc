package regions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/server/agent/dataset"
)

func TestCreationTrackerFollowsOnlyDirectoriesCreatedAtTrackedPaths(t *testing.T) {
	tracker := (&Service{}).getCreationTracker(collectionName)
	tracker.setTrackedPaths([]string{"a", "a/n"})
	var renameID uint32
	createDirectory := func(path string) { tracker.observeEvent(dataset.Event{Path: path, IsCreation: true}) }
	// An empty path is outside the watched directories.
	renameDirectory := func(formerPath, path string) {
		if renameID++; formerPath != "" {
			tracker.observeEvent(dataset.Event{Path: formerPath, RenameID: renameID})
		}
		if path != "" {
			tracker.observeEvent(dataset.Event{Path: path, RenameID: renameID, IsRenameTarget: true})
		}
	}
	for _, path := range []string{"b/first", "deleted", "replaced", ""} {
		createDirectory("a/n")
		renameDirectory("a/n", path)
	}
	renameDirectory("", "foreign")
	renameDirectory("b", "c")
	tracker.observeEvent(dataset.Event{Path: "deleted", IsRemoval: true})
	createDirectory("untracked")
	renameDirectory("untracked", "replaced")
	createDirectory("a/n")

	directoryByPath := tracker.listDirectories()
	require.Equal(t, map[string]*createdDirectory{"c/first": {"a/n"}, "a/n": {"a/n"}}, directoryByPath)

	renameDirectory("a/n", "second")
	createDirectory("a/n")
	tracker.deleteDirectories(directoryByPath)
	require.Equal(t, map[string]*createdDirectory{"second": {"a/n"}, "a/n": {"a/n"}}, tracker.listDirectories())
}
