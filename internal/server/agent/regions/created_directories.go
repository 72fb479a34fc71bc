package regions

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
)

// A directory that is created at a tracked path can be renamed before any scan has its inode. The notifications tell
// where it went.

// createdDirectory is compared by address, since several can have had one initialPath.
type createdDirectory struct{ initialPath string }

// creationTracker follows such directories of one collection until their inodes are recorded. It is safe for concurrent use.
type creationTracker struct {
	mutex sync.Mutex
	// trackedPaths is the result of listTrackedPaths.
	trackedPaths    []string
	directoryByPath map[string]*createdDirectory
	// renamedBySuffix has the directories that the rename with renameID has taken away, by their paths relative to its source.
	renamedBySuffix map[string]*createdDirectory
	renameID        uint32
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
		if _, isTracked := slices.BinarySearch(t.trackedPaths, event.Path); isTracked {
			t.directoryByPath[event.Path] = &createdDirectory{initialPath: event.Path}
		}
	case event.IsRenameTarget && event.RenameID == t.renameID:
		for suffix, directory := range t.renamedBySuffix {
			t.directoryByPath[event.Path+suffix] = directory
		}
		t.renamedBySuffix = nil
	case !event.IsRenameTarget && event.RenameID != 0 && len(removedBySuffix) > 0:
		t.renamedBySuffix, t.renameID = removedBySuffix, event.RenameID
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

// recordCreatedDirectories records the inode of each created directory at its initial path, as a scan would have
// before its rename, and then what those paths have now.
func (p *Policy) recordCreatedDirectories(ctx context.Context) error {
	tracker := p.service.getCreationTracker(p.collection.Name)
	dataset.FlushEvents()
	directoryByPath := tracker.listDirectories()
	if len(directoryByPath) == 0 {
		return nil
	}
	paths := slices.Sorted(maps.Keys(directoryByPath))
	current := p.readInodes(ctx, paths)
	dataset.FlushEvents()
	laterByPath := tracker.listDirectories()
	var initialPaths []string
	for _, path := range paths {
		entry, initialPath := current[path], directoryByPath[path].initialPath
		if !entry.GetType().IsDirectory() || laterByPath[path] != directoryByPath[path] {
			delete(directoryByPath, path) // It has moved during the read, or is unreadable.
			continue
		}
		if initialPaths = append(initialPaths, initialPath); path == initialPath {
			continue
		}
		former := p.readInodes(ctx, addAncestors([]string{initialPath}))
		entry.Path, former[initialPath] = []byte(initialPath), entry
		if err := p.recordInodes(ctx, nil, former); err != nil {
			return err
		}
	}
	if len(initialPaths) == 0 {
		return nil
	}
	err := p.recordInodes(ctx, nil, p.readInodes(ctx, addAncestors(initialPaths)))
	if err == nil {
		tracker.deleteDirectories(directoryByPath)
	}
	return err
}
