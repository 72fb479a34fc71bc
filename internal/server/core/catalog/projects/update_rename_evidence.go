package projects

import (
	"bytes"
	"context"
	"errors"

	"github.com/cespare/xxhash/v2"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/core/archived"
)

// maxEntryIDCount bounds the entries with one renameKey that an update tells apart.
const maxEntryIDCount = 16

// appendEntryID adds a hash of the collection and path, unless entryIDs is full.
func (s *itemSource) appendEntryID(entryIDs []uint64, path []byte) []uint64 {
	if len(entryIDs) == maxEntryIDCount {
		return entryIDs
	}
	return append(entryIDs, xxhash.Sum64(path)+s.collection.Id)
}

// namedRenameKey is what the rename of a parent directory preserves of a version.
type namedRenameKey struct {
	renameKey
	baseName string
}

func getNamedRenameKey(file *pb.FileVersion) namedRenameKey {
	return namedRenameKey{getRenameKey(file), string(file.Path[bytes.LastIndexByte(file.Path, '/')+1:])}
}

// renameEvidence decides which of the items that the index lacks have gone to the withheld entries of their renameKey. It covers all
// collections of an update.
type renameEvidence struct {
	// settledIDs has the entries that are not withheld, as results of appendEntryID.
	settledIDs map[renameKey][]uint64
	// settledCounts counts those entries, also beyond maxEntryIDCount.
	settledCounts map[renameKey]uint32
	// missingCounts counts the missing items by their results of countNewPaths, except for 0.
	missingCounts map[renameKey]map[uint32]uint32
	// missingCountsByName counts the same items, and withheldCountsByName the withheld entries of their keys.
	missingCountsByName, withheldCountsByName map[namedRenameKey]uint32
}

// loadRenameEvidence follows loadWithheldCounts, and sets c.renameEvidence unless it is set.
func (c *itemChange) loadRenameEvidence(ctx context.Context) error {
	if c.renameEvidence != nil {
		return nil
	}
	evidence := &renameEvidence{
		settledIDs: map[renameKey][]uint64{}, settledCounts: map[renameKey]uint32{}, missingCounts: map[renameKey]map[uint32]uint32{},
		missingCountsByName: map[namedRenameKey]uint32{}, withheldCountsByName: map[namedRenameKey]uint32{},
	}
	c.renameEvidence = evidence
	var sources []*itemSource
	for _, collection := range c.resolved.Collections {
		if source := c.sources[collection.Name]; source != nil && source.schedule != nil {
			sources = append(sources, source)
		}
	}
	for _, source := range sources {
		err := source.visitMirroredEntries(ctx, func(entry mirroredEntry) {
			if key := getRenameKey(entry.current); entry.isWithheld() {
				evidence.withheldCountsByName[getNamedRenameKey(entry.current)]++
			} else if c.getWithheldCount(entry.current) > 0 {
				evidence.settledIDs[key] = source.appendEntryID(evidence.settledIDs[key], entry.current.Path)
				evidence.settledCounts[key]++
			}
		})
		if err != nil {
			return err
		}
	}
	for _, source := range sources {
		if err := source.countMissingItems(ctx); err != nil {
			return err
		}
	}
	return nil
}

// countMissingItems adds the mirrored items that the index lacks to s.renameEvidence, and retains their recorded duplicates.
func (s *itemSource) countMissingItems(ctx context.Context) (err error) {
	entries, err := archived.NewCursor(s.view, s.archive, s.collection)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, entries.Close()) }()
	items, err := s.openItems(nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, items.Close()) }()
	evidence, duplicates := s.renameEvidence, &s.schedule.duplicates
	for range names.WalkSubtree(items, nil, nil) {
		s.Progress.AddWork()
		item, err := items.GetFile()
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if s.getWithheldCount(item) == 0 || !s.pathRules.IsMirrored(item.Path) || s.pathRules.IsNamed(item.Path) {
			continue
		}
		if entry, err := findEntry(entries, item.Path); err != nil {
			return err
		} else if entry != nil && !isReplacedByOtherKind(item, entry) {
			continue
		}
		key := getRenameKey(item)
		duplicates.addPairs(item.Path, duplicates.listRecordedDuplicates(item.Path, s.withheldEntries[key].entryIDs))
		duplicates.addPairs(item.Path, duplicates.listRecordedDuplicates(item.Path, evidence.settledIDs[key]))
		if newPathCount := s.countNewPaths(item); newPathCount > 0 {
			if evidence.missingCounts[key] == nil {
				evidence.missingCounts[key] = map[uint32]uint32{}
			}
			evidence.missingCounts[key][newPathCount]++
			evidence.missingCountsByName[getNamedRenameKey(item)]++
		}
	}
	return nil
}

// countNewPaths returns by how many the withheld entries with the renameKey of item exceed those that it had as duplicates when an update
// last found it in the index. A duplicate that has been saved or pinned since does not count.
func (s *itemSource) countNewPaths(item *pb.FileVersion) uint32 {
	duplicates := &s.schedule.duplicates
	settledIDs := duplicates.listRecordedDuplicates(item.Path, s.renameEvidence.settledIDs[getRenameKey(item)])
	pathCount := s.getWithheldCount(item) + uint32(len(settledIDs))
	return pathCount - min(pathCount, duplicates.getRecordedCount(item.Path))
}

// isRenamed follows loadRenameEvidence. If the new paths do not suffice for all missing items with the renameKey of item, some were deleted.
// Only its name can then show that item was not.
func (s *itemSource) isRenamed(item *pb.FileVersion) bool {
	newPathCount, evidence := s.countNewPaths(item), s.renameEvidence
	if newPathCount == 0 {
		return false
	}
	// An item with more new paths can have gone to one that item has as a duplicate.
	var competingCount uint32
	for otherPathCount, itemCount := range evidence.missingCounts[getRenameKey(item)] {
		if otherPathCount <= newPathCount {
			competingCount += itemCount
		}
	}
	key := getNamedRenameKey(item)
	// The other items may have gone to saved paths, which an earlier update may have pinned.
	settledCount := evidence.settledCounts[key.renameKey]
	return competingCount <= newPathCount+settledCount || evidence.withheldCountsByName[key] >= max(evidence.missingCountsByName[key], 1)
}
