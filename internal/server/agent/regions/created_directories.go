package regions

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/linktree"
)

// A directory can appear at a tracked path and be renamed before any scan has its inode. The notifications tell
// where it went.

// maxPendingRenameCount bounds the renames whose target is awaited. One that leaves the watched directories has none.
const maxPendingRenameCount = 64

// createdDirectory is immutable, and is compared by address, since several can have had the same paths.
type createdDirectory struct {
	// visitedPaths are the tracked paths that it has had, in the order of their first visits.
	visitedPaths []string
	// possibleParents is set if it came from an unwatched directory. It has the visitedPaths of those that had just appeared then.
	possibleParents []string
	// isUnwatched is set if it has not come from a watched directory, so that renames within it have no notification.
	isUnwatched bool
}

// pendingRename has the directories that a rename has taken away, by their paths relative to its source.
type pendingRename struct {
	id                uint32
	directoryBySuffix map[string]*createdDirectory
}

// creationTracker follows such directories of one collection until their inodes are recorded. It is safe for concurrent use.
type creationTracker struct {
	// recordMutex serializes recordCreatedDirectories, and is locked before mutex.
	recordMutex sync.Mutex
	mutex       sync.Mutex
	// trackedPaths is the result of listTrackedPaths.
	trackedPaths    []string
	directoryByPath map[string]*createdDirectory
	pendingRenames  []pendingRename
}

func (s *Service) getCreationTracker(collectionName string) *creationTracker {
	tracker, isKnown := s.creationsByName.Load(collectionName)
	if !isKnown {
		tracker, _ = s.creationsByName.LoadOrStore(collectionName, &creationTracker{directoryByPath: map[string]*createdDirectory{}})
	}
	return tracker.(*creationTracker)
}

func (t *creationTracker) setTrackedPaths(sortedPaths []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.trackedPaths = sortedPaths
}

// observeEvent takes the notification that a directory has appeared at event.Path, or has vanished there.
func (t *creationTracker) observeEvent(event dataset.Event) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	removedBySuffix := map[string]*createdDirectory{}
	for path, directory := range t.directoryByPath {
		if names.IsWithin([]byte(path), []byte(event.Path)) {
			removedBySuffix[path[len(event.Path):]] = directory
			delete(t.directoryByPath, path)
		}
	}
	switch {
	case event.IsCreation:
		t.setDirectory(event.Path, t.addVisit(&createdDirectory{isUnwatched: true}, event.Path))
	case event.IsRenameTarget:
		index := slices.IndexFunc(t.pendingRenames, func(rename pendingRename) bool { return rename.id == event.RenameID })
		if index < 0 {
			t.setDirectory(event.Path, t.addVisit(&createdDirectory{possibleParents: t.listUnwatchedParents(), isUnwatched: true}, event.Path))
			return
		}
		for suffix, directory := range t.pendingRenames[index].directoryBySuffix {
			t.setDirectory(event.Path+suffix, t.addVisit(directory, event.Path+suffix))
		}
		t.pendingRenames = slices.Delete(t.pendingRenames, index, index+1)
	case event.RenameID != 0:
		// Its arrival may have preceded the watch of its parent.
		removedBySuffix[""] = t.addVisit(t.addVisitsOfAncestors(cmp.Or(removedBySuffix[""], &createdDirectory{}), event.Path), event.Path)
		if len(t.pendingRenames) == maxPendingRenameCount {
			t.pendingRenames = slices.Delete(t.pendingRenames, 0, 1)
		}
		t.pendingRenames = append(t.pendingRenames, pendingRename{event.RenameID, removedBySuffix})
	}
}

// addVisit returns directory, or a copy with path if that is tracked. It requires t.mutex.
func (t *creationTracker) addVisit(directory *createdDirectory, path string) *createdDirectory {
	if _, isTracked := slices.BinarySearch(t.trackedPaths, path); !isTracked || slices.Contains(directory.visitedPaths, path) {
		return directory
	}
	visited := *directory
	visited.visitedPaths = append(slices.Clone(directory.visitedPaths), path)
	return &visited
}

// addVisitsOfAncestors adds the paths that directory, which is at path, had while its followed ancestors were at tracked
// paths. It requires t.mutex.
func (t *creationTracker) addVisitsOfAncestors(directory *createdDirectory, path string) *createdDirectory {
	for ancestorPath := range names.WalkAncestors([]byte(path)) {
		if ancestor := t.directoryByPath[string(ancestorPath)]; ancestor != nil {
			for _, visitedPath := range ancestor.visitedPaths {
				directory = t.addVisit(directory, visitedPath+path[len(ancestorPath):])
			}
		}
	}
	return directory
}

// setDirectory ignores a directory that cannot have had a tracked path. It requires t.mutex.
func (t *creationTracker) setDirectory(path string, directory *createdDirectory) {
	if len(directory.visitedPaths) > 0 || len(directory.possibleParents) > 0 {
		t.directoryByPath[path] = directory
	}
}

// listUnwatchedParents returns the visited paths of the unwatched directories that have tracked paths beneath them. It requires t.mutex.
func (t *creationTracker) listUnwatchedParents() (parents []string) {
	for _, directory := range t.directoryByPath {
		for _, path := range directory.visitedPaths {
			if directory.isUnwatched && t.hasTrackedDescendant(path) {
				parents = append(parents, path)
			}
		}
	}
	slices.Sort(parents)
	return slices.Compact(parents)
}

// hasTrackedDescendant requires t.mutex.
func (t *creationTracker) hasTrackedDescendant(path string) bool {
	index, _ := slices.BinarySearch(t.trackedPaths, path+"/")
	return index < len(t.trackedPaths) && strings.HasPrefix(t.trackedPaths[index], path+"/")
}

// isUnwatchedParent takes the present path of directory.
func (t *creationTracker) isUnwatchedParent(path string, directory *createdDirectory) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return directory.isUnwatched && t.hasTrackedDescendant(path)
}

// omitLaterVisits deletes from observed the paths at and beneath which a followed directory has arrived from another tracked path.
// That one must be recorded first, or its region would lose a conflict.
func (t *creationTracker) omitLaterVisits(observed observedInodes) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, directory := range t.directoryByPath {
		for _, laterPath := range directory.visitedPaths[min(1, len(directory.visitedPaths)):] {
			maps.DeleteFunc(observed, func(path string, _ *inodeEntry) bool { return names.IsWithin([]byte(path), []byte(laterPath)) })
		}
	}
}

func (t *creationTracker) listDirectories() map[string]*createdDirectory {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Clone(t.directoryByPath)
}

// deleteDirectories drops those of directoryByPath that are still at their path.
func (t *creationTracker) deleteDirectories(directoryByPath map[string]*createdDirectory) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.directoryByPath, func(path string, directory *createdDirectory) bool { return directoryByPath[path] == directory })
}

// recordCreatedDirectories records the inode of each followed directory at its visited paths, as a scan would have
// before its renames, and then what those paths have now. A scan has just added watches for scannedByPath and beneath.
func (p *Policy) recordCreatedDirectories(ctx context.Context, scannedByPath map[string]*createdDirectory) error {
	tracker := p.service.getCreationTracker(p.collection.Name)
	tracker.recordMutex.Lock()
	defer tracker.recordMutex.Unlock()
	dataset.FlushEvents()
	directoryByPath := tracker.listDirectories()
	if len(directoryByPath) == 0 {
		return nil
	}
	paths := slices.Sorted(maps.Keys(directoryByPath))
	current := p.readInodes(ctx, paths)
	dataset.FlushEvents()
	laterByPath := tracker.listDirectories()
	var recordedPaths []string
	for _, path := range paths {
		entry, directory := current[path], directoryByPath[path]
		if !entry.GetType().IsDirectory() || laterByPath[path] != directory {
			delete(directoryByPath, path) // It has moved during the read, or is unreadable.
			continue
		}
		if scannedByPath[path] != directory && tracker.isUnwatchedParent(path, directory) {
			delete(directoryByPath, path) // It stays a possible parent.
		}
		sources, err := p.inferRenameSource(ctx, entry, directory.possibleParents)
		if err != nil {
			return err
		}
		for _, visitedPath := range append(sources, directory.visitedPaths...) {
			former := p.readInodes(ctx, linktree.ListAncestors([]string{visitedPath}))
			former[visitedPath] = &inodeEntry{Path: []byte(visitedPath), Inode: entry.Inode, BirthNs: entry.BirthNs, Type: entry.Type}
			if err := p.recordInodes(ctx, nil, former); err != nil {
				return err
			}
			recordedPaths = append(recordedPaths, visitedPath)
		}
	}
	tracker.deleteDirectories(directoryByPath)
	if len(recordedPaths) == 0 {
		return nil
	}
	return p.recordInodes(ctx, nil, p.readPresentInodes(ctx, addAncestors(recordedPaths)))
}

// readPresentInodes is readInodes without what omitLaterVisits deletes.
func (p *Policy) readPresentInodes(ctx context.Context, paths []string) observedInodes {
	observed := p.readInodes(ctx, paths)
	if len(observed) > 0 {
		dataset.FlushEvents()
		p.service.getCreationTracker(p.collection.Name).omitLaterVisits(observed)
	}
	return observed
}

// inferRenameSource returns at most one path: that of a restricted directory beneath parents which renamed may have been. It returns
// none if the possible ones differ in their regions, or if a rule at the path of renamed excludes those.
func (p *Policy) inferRenameSource(ctx context.Context, renamed *inodeEntry, parents []string) ([]string, error) {
	if len(parents) == 0 {
		return nil, nil
	}
	history, err := p.loadInodeHistory(nil)
	if err != nil {
		return nil, err
	}
	candidates := history.listRestrictedDirectories(parents)
	return history.selectRenameSource(renamed, candidates, p.readInodes(ctx, candidates)), nil
}

// listRestrictedDirectories returns the paths beneath parents that have a rule, and have had a directory.
func (h *inodeHistory) listRestrictedDirectories(parents []string) (paths []string) {
	for _, entry := range h.record.Entries {
		path := string(entry.Path)
		if entry.Type.IsDirectory() && len(h.findRule(path).GetRegions()) > 0 &&
			slices.ContainsFunc(parents, func(parent string) bool { return strings.HasPrefix(path, parent+"/") }) {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

// selectRenameSource is inferRenameSource for candidates, which have observed now.
func (h *inodeHistory) selectRenameSource(renamed *inodeEntry, candidates []string, observed observedInodes) []string {
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(path string) bool {
		return observed[path] != nil && observed[path].BirthNs < renamed.BirthNs // That directory has been there throughout.
	})
	if len(candidates) == 0 {
		return nil
	}
	regions := h.findRule(candidates[0]).Regions
	if slices.ContainsFunc(candidates, func(path string) bool { return !slices.Equal(h.findRule(path).Regions, regions) }) ||
		slices.ContainsFunc(regions, func(region string) bool {
			return h.hasConflict(renamedRule{path: string(renamed.Path), region: region})
		}) {
		return nil
	}
	return candidates[:1:1]
}
