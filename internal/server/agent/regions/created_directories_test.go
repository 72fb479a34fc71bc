package regions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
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

	directoryByPath, created := tracker.listDirectories(), &createdDirectory{visitedPaths: []string{"a/n"}, isUnwatched: true}
	require.Equal(t, map[string]*createdDirectory{"c/first": created, "a/n": created}, directoryByPath)

	renameDirectory("a/n", "second")
	createDirectory("a/n")
	tracker.deleteDirectories(directoryByPath)
	require.Equal(t, map[string]*createdDirectory{"second": created, "a/n": created}, tracker.listDirectories())
}

func TestCreationTrackerPairsInterleavedRenames(t *testing.T) {
	tracker := (&Service{}).getCreationTracker(collectionName)
	tracker.setTrackedPaths([]string{"a", "a/n", "e"})
	for _, event := range []dataset.Event{
		{Path: "a", IsCreation: true},
		{Path: "e", RenameID: 1}, {Path: "public", RenameID: 2},
		{Path: "day1", RenameID: 1, IsRenameTarget: true}, {Path: "open", RenameID: 2, IsRenameTarget: true},
		{Path: "day2", RenameID: 3, IsRenameTarget: true},
	} {
		tracker.observeEvent(event)
	}
	require.Equal(t, map[string]*createdDirectory{
		"a":    {visitedPaths: []string{"a"}, isUnwatched: true},
		"day1": {visitedPaths: []string{"e"}},
		"day2": {possibleParents: []string{"a"}, isUnwatched: true},
	}, tracker.listDirectories())
}

func TestRenameSourceIsInferredOnlyWithoutContradiction(t *testing.T) {
	rules := &ruleSet{subtreesByRegion: map[string]map[string]scan.Scope{
		"north": {"run/n": scan.ScopeSubtree, "run/file": scan.ScopeSubtree}, "south": {"run/s": scan.ScopeSubtree, "s": scan.ScopeSubtree},
	}}
	newDirectory := func(path string, birthNanos int64) *inodeEntry {
		return &inodeEntry{Path: []byte(path), BirthNs: birthNanos, Type: pb.EntryType_ENTRY_TYPE_DIRECTORY}
	}
	record := &pb.AgentRuleInodes{Entries: []*inodeEntry{
		newDirectory("run", 1), newDirectory("run/n", 1), newDirectory("run/s", 1), newDirectory("s", 1), {Path: []byte("run/file")},
	}}
	history := newInodeHistory(record, rules, func(inner, outer string) bool { return inner == outer })
	candidates := history.listRestrictedDirectories([]string{"run"})
	require.Equal(t, []string{"run/n", "run/s"}, candidates)

	observed := observedInodes{"run/n": newDirectory("run/n", 6), "run/s": newDirectory("run/s", 4)}
	require.Equal(t, []string{"run/n"}, history.selectRenameSource(newDirectory("done", 5), candidates, observed))
	require.Empty(t, history.selectRenameSource(newDirectory("done", 7), candidates, observed), "both directories are older")
	require.Empty(t, history.selectRenameSource(newDirectory("done", 3), candidates, observed), "the regions differ")
	require.Empty(t, history.selectRenameSource(newDirectory("s/done", 5), candidates, observed), "the target excludes the region")
}

func TestLaterPathOfAFollowedDirectoryIsNotRecordedBeforeItsFirst(t *testing.T) {
	tracker := (&Service{}).getCreationTracker(collectionName)
	tracker.setTrackedPaths([]string{"e", "e/a", "n"})
	for _, event := range []dataset.Event{{Path: "n", IsCreation: true}, {Path: "n", RenameID: 1}, {Path: "e", RenameID: 1, IsRenameTarget: true}} {
		tracker.observeEvent(event)
	}
	observed := observedInodes{"e": {}, "e/a": {}, "n": nil}
	tracker.omitLaterVisits(observed)
	require.Equal(t, observedInodes{"n": nil}, observed)
}

func TestDirectoryRenamedOutOfAFollowedParentHasVisitedItsPaths(t *testing.T) {
	tracker := (&Service{}).getCreationTracker(collectionName)
	tracker.setTrackedPaths([]string{"run", "run/n"})
	for index, paths := range [][2]string{{"staging", "run"}, {"run", "old"}, {"old/n", "day1"}, {"old/public", "open"}} {
		tracker.observeEvent(dataset.Event{Path: paths[0], RenameID: uint32(index + 1)})
		tracker.observeEvent(dataset.Event{Path: paths[1], RenameID: uint32(index + 1), IsRenameTarget: true})
	}
	require.Equal(t, map[string]*createdDirectory{
		"old": {visitedPaths: []string{"run"}}, "day1": {visitedPaths: []string{"run/n"}},
	}, tracker.listDirectories())
}
