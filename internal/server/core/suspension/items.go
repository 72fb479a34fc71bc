package suspension

import (
	"context"
	"errors"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/index"
)

// itemSet identifies the readable items of one collection in one version of a project, which never change.
type itemSet struct {
	view         sharing.View
	collectionID uint64
}

// scanItems visits the paths of set, which is of project, without parent directories. visit may return kv.ErrStopScan.
func (s *service) scanItems(
	ctx context.Context, project *pb.Project, set itemSet, visit func(path []byte) error,
) (err error) {
	access := s.replica.GetReader(raftgroup.Access)
	collection, err := sharing.GetCollection(access, set.collectionID)
	if err != nil {
		return err
	}
	shard := raftgroup.GetIndexID(collection.Shard)
	waitContext, cancel := context.WithTimeout(ctx, consensusTimeout)
	defer cancel()
	for _, position := range project.Positions {
		if position.Group == shard {
			if err := s.replica.WaitApplied(waitContext, shard, position.Index); err != nil {
				return err
			}
		}
	}
	visibility, err := set.view.LoadVisibility(access)
	if err != nil {
		return err
	}
	items, err := index.NewItemCursor(s.replica.GetReader(shard), project.Id, collection.Id, nil, visibility)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, items.Close()) }()
	for path := range names.WalkSubtree(items, nil, nil) {
		file, err := items.GetFile()
		if err == nil && file.Type != pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY {
			err = visit(path)
		}
		if errors.Is(err, kv.ErrStopScan) {
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}

// isItemSetEmpty reports whether project, or its tag with tagName, has no readable item of a collection.
func (s *service) isItemSetEmpty(
	ctx context.Context, project *pb.Project, tagName string, collectionID uint64,
) (_ bool, err error) {
	var tag *pb.Tag
	if tagName != "" {
		if tag, err = sharing.GetTag(s.replica.GetReader(raftgroup.Access), project, tagName); err != nil {
			return false, err
		}
	}
	set := itemSet{sharing.GetView(project, tag), collectionID}
	s.mutex.Lock()
	isEmpty, isCached := s.emptyItemSets.Get(set)
	s.mutex.Unlock()
	if isCached {
		return isEmpty, nil
	}
	isEmpty = true
	err = s.scanItems(ctx, project, set, func([]byte) error {
		isEmpty = false
		return kv.ErrStopScan
	})
	if err != nil {
		return false, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.emptyItemSets.SetWeighted(set, isEmpty, 1)
	return isEmpty, nil
}
