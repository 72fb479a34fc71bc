package sharing

import (
	"bytes"
	"slices"
	"sync"
)

// orphanTable stores each distinct orphan of a history's views once, and numbers it. It only grows, and is safe for
// concurrent use. Its zero value is empty.
type orphanTable struct {
	mutex    sync.RWMutex
	removals map[withdrawnPath][]partialRemoval
	count    int
}

// partialRemoval covers a subtree, except for what overlaps keptPaths.
type partialRemoval struct {
	index int
	// version is 0 for a withdrawal.
	version   uint64
	keptRoots [][]byte
	keptPaths pathSet
}

// addOrphan returns the index of orphan.
func (t *orphanTable) addOrphan(version, collectionID uint64, orphan Orphan) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := withdrawnPath{collectionID, string(orphan.Path)}
	for _, removal := range t.removals[key] {
		if removal.version == version && slices.EqualFunc(removal.keptRoots, orphan.KeptPaths, bytes.Equal) {
			return removal.index
		}
	}
	if t.removals == nil {
		t.removals = map[withdrawnPath][]partialRemoval{}
	}
	removal := partialRemoval{index: t.count, version: version, keptRoots: orphan.KeptPaths}
	removal.keptPaths.addPaths(orphan.KeptPaths)
	t.removals[key], t.count = append(t.removals[key], removal), t.count+1
	return removal.index
}

// orphanSet has one bit for each orphan of a table. A nil one is empty.
type orphanSet struct {
	table *orphanTable
	words []uint64
}

// addOrphan returns s, or a new set of table if s is nil.
func (s *orphanSet) addOrphan(table *orphanTable, version, collectionID uint64, orphan Orphan) *orphanSet {
	if s == nil {
		s = &orphanSet{table: table}
	}
	index := table.addOrphan(version, collectionID, orphan)
	for len(s.words) <= index/64 {
		s.words = append(s.words, 0)
	}
	s.words[index/64] |= 1 << (index % 64)
	return s
}

// findRemoval returns the latest version of the orphans at ancestor that cover path.
func (s *orphanSet) findRemoval(ancestor withdrawnPath, path []byte) (version uint64, found bool) {
	if s == nil {
		return 0, false
	}
	s.table.mutex.RLock()
	defer s.table.mutex.RUnlock()
	for _, removal := range s.table.removals[ancestor] {
		isMember := removal.index/64 < len(s.words) && s.words[removal.index/64]&(1<<(removal.index%64)) != 0
		if isMember && !removal.keptPaths.hasOverlap(path) {
			version, found = max(version, removal.version), true
		}
	}
	return version, found
}
