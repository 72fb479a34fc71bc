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

// renameKey is what a rename preserves of a version. A duplicate has another mtime, unless its tool copies that too.
type renameKey struct {
	contentKey
	mtimeNanos int64
}

func getRenameKey(file *pb.FileVersion) renameKey {
	return renameKey{getContentKey(file), file.MtimeNs}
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
	if err := s.loadWithheldContents(ctx); err != nil || len(s.withheldContents) == 0 {
		return false, err
	}
	if view.IsParent(item) {
		return s.hasWithheldContentBeneath(item.Path)
	}
	isDeferred, err := s.isRenamedWithCopy(item)
	if isDeferred && !item.Type.IsDirectory() {
		s.Progress.AddWarning(s.getProjectPath(item.Path), "not removed, because its content is at a new path that is in no snapshot")
	}
	return isDeferred, err
}

// isRenamedWithCopy reports whether item matches s.withheldContents and has a saved copy, without which no member could read it.
func (s *itemSource) isRenamedWithCopy(item *pb.FileVersion) (bool, error) {
	if !s.withheldContents[getRenameKey(item)] {
		return false, nil
	}
	return s.schedule.tree.HasSavedCopy(item)
}

// hasWithheldContentBeneath reports whether the item of directory must stay, with its mode, for an item that is kept in it.
func (s *itemSource) hasWithheldContentBeneath(directory []byte) (_ bool, err error) {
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
		if isRenamed, err := s.isRenamedWithCopy(item); isRenamed || err != nil {
			return isRenamed, err
		}
	}
	return false, nil
}

// loadWithheldContents sets c.withheldContents from all collections of the update, unless it is set.
func (c *itemChange) loadWithheldContents(ctx context.Context) error {
	if c.withheldContents != nil {
		return nil
	}
	c.withheldContents = map[renameKey]bool{}
	for _, source := range c.sources {
		if source.schedule != nil {
			if err := source.addWithheldContents(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// addWithheldContents adds the content of each mirrored entry that neither the project nor the last snapshot has at its path.
func (s *itemSource) addWithheldContents(ctx context.Context) (err error) {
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
			key := getContentKey(file)
			known, err := view.FindItem(items, file.Path)
			if err == nil && getContentKey(known) != key {
				known, err = s.schedule.findSavedVersion(file)
			}
			if err != nil {
				return err
			}
			if getContentKey(known) != key {
				s.withheldContents[getRenameKey(file)] = true
			}
		}
	}
	return nil
}
