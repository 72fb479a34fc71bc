package projects

import (
	"context"
	"errors"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/core/archived"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

// contentKey identifies the content of a version.
type contentKey struct {
	entryType pb.EntryType
	hash      string
}

func getContentKey(file *pb.FileVersion) contentKey {
	return contentKey{file.GetType(), string(file.GetHash())}
}

// renameKey is what a rename preserves of a version.
type renameKey struct {
	contentKey
	mtimeNanos int64
}

func getRenameKey(file *pb.FileVersion) renameKey {
	return renameKey{getContentKey(file), file.MtimeNs}
}

// withheldEntries describes the withheld entries with one renameKey.
type withheldEntries struct {
	count uint32
	// entryIDs is a result of appendEntryID.
	entryIDs []uint64
}

// defersDeletion reports whether the update of a schedule keeps item, which the index lacks, because it may have been renamed to
// a path that is not saved yet.
func (s *itemSource) defersDeletion(ctx context.Context, item *pb.FileVersion) (bool, error) {
	if s.schedule == nil {
		return false, nil
	}
	// The run has saved it, so it was deleted during the run.
	if s.schedule.coversPath(item.Path) {
		if saved, err := s.schedule.findSavedVersion(item); saved != nil || err != nil {
			return saved != nil, err
		}
	}
	if err := s.loadWithheldCounts(ctx); err != nil || len(s.withheldEntries) == 0 {
		return false, err
	}
	if view.IsParent(item) {
		return s.hasWithheldContentBeneath(ctx, item.Path)
	}
	isDeferred, err := s.isRenamedWithCopy(ctx, item)
	if isDeferred && !item.Type.IsDirectory() {
		s.Progress.AddWarning(s.getProjectPath(item.Path), "not removed, because its content is at a new path that is in no snapshot")
	}
	return isDeferred, err
}

// isRenamedWithCopy reports whether item, which the index lacks, is at a withheld path, and has a saved copy, without which no member
// could read it.
func (s *itemSource) isRenamedWithCopy(ctx context.Context, item *pb.FileVersion) (bool, error) {
	if s.getWithheldCount(item) == 0 || s.schedule.duplicates.recorded.IsOverflowed {
		return false, nil
	}
	if err := s.loadRenameEvidence(ctx); err != nil || !s.isRenamed(item) {
		return false, err
	}
	return s.schedule.tree.HasSavedCopy(item)
}

// hasWithheldContentBeneath reports whether the item of directory must stay, with its mode, for an item that is kept in it.
func (s *itemSource) hasWithheldContentBeneath(ctx context.Context, directory []byte) (_ bool, err error) {
	items, err := s.openItems(directory)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, items.Close()) }()
	for range names.WalkSubtree(items, directory, nil) {
		s.Progress.AddWork()
		item, err := items.GetFile()
		if err != nil {
			return false, err
		}
		if isRenamed, err := s.isRenamedWithCopy(ctx, item); isRenamed || err != nil {
			return isRenamed, err
		}
	}
	return false, nil
}

// getWithheldCount follows loadWithheldCounts. file may be nil.
func (c *itemChange) getWithheldCount(file *pb.FileVersion) uint32 {
	if file == nil {
		return 0
	}
	return c.withheldEntries[getRenameKey(file)].count
}

// loadWithheldCounts sets c.withheldEntries from all collections of the update, unless it is set.
func (c *itemChange) loadWithheldCounts(ctx context.Context) error {
	if c.withheldEntries != nil {
		return nil
	}
	c.withheldEntries = map[renameKey]withheldEntries{}
	for _, source := range c.sources {
		if source.schedule == nil {
			continue
		}
		err := source.visitMirroredEntries(ctx, func(entry mirroredEntry) {
			if entry.isWithheld() {
				key := getRenameKey(entry.current)
				withheld := c.withheldEntries[key]
				c.withheldEntries[key] = withheldEntries{withheld.count + 1, source.appendEntryID(withheld.entryIDs, entry.current.Path)}
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// mirroredEntry has the versions of one path in the index, the project and the last snapshot. item and saved may be nil, and
// saved is read only if item has other content than current.
type mirroredEntry struct{ current, item, saved *pb.FileVersion }

// isWithheld reports whether neither the project nor the last snapshot has the current content.
func (e mirroredEntry) isWithheld() bool {
	key := getContentKey(e.current)
	return getContentKey(e.item) != key && getContentKey(e.saved) != key
}

// visitMirroredEntries omits the directories that have entries.
func (s *itemSource) visitMirroredEntries(ctx context.Context, visit func(mirroredEntry)) (err error) {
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
	for _, run := range s.listMirroredRuns() {
		for range entries.WalkRun(run) {
			s.Progress.AddWork()
			file, err := entries.GetFile()
			if err = errors.Join(err, ctx.Err()); err != nil {
				return err
			}
			if view.IsParent(file) || !s.pathRules.IsMirrored(file.Path) {
				continue
			}
			entry := mirroredEntry{current: file}
			entry.item, err = view.FindItem(items, file.Path)
			if err == nil && entry.isWithheld() {
				entry.saved, err = s.schedule.findSavedVersion(file)
			}
			if err != nil {
				return err
			}
			visit(entry)
		}
	}
	return nil
}
