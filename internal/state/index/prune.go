package index

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// ScanPruneMarks visits the projects and collections whose items have changed since they were
// last pruned.
func ScanPruneMarks(reader kv.Reader, visit func(*pb.IndexPruneMark) error) error {
	return kv.ScanPrefix(reader, makeKey(prefixPruneMark), func(key, value []byte) error {
		mark := &pb.IndexPruneMark{}
		if err := proto.Unmarshal(value, mark); err != nil {
			return fmt.Errorf("decode value of key %q: %w", key, err)
		}
		return visit(mark)
	})
}

// ScanInvisibleItems visits the items under mark that an ItemCursor with visibility skips. visit
// may keep its argument.
func ScanInvisibleItems(reader kv.Reader, mark *pb.IndexPruneMark, visibility Visibility, visit func(*pb.IndexPruning_Item) error) error {
	// The visible item is the latest published one of those read so far with visiblePath.
	var visiblePath []byte
	var visibleStageID, visibleVersion uint64
	prefix := makeKey(prefixItem, mark.ProjectId, mark.CollectionId)
	return kv.ScanPrefix(reader, prefix, func(key, _ []byte) error {
		path, stageID := splitItemKey(key[len(prefix):])
		if !bytes.Equal(path, visiblePath) {
			visiblePath, visibleVersion = append(visiblePath[:0], path...), 0
		}
		if version := visibility.GetItemVersion(stageID, mark.CollectionId, path); version > visibleVersion {
			isFirst := visibleVersion == 0
			stageID, visibleStageID, visibleVersion = visibleStageID, stageID, version
			if isFirst {
				return nil
			}
		}
		return visit(&pb.IndexPruning_Item{Path: bytes.Clone(path), StageId: stageID})
	})
}

func pruneItems(tx kv.Writer, pruning *pb.IndexPruning) error {
	projectID, collectionID := pruning.Mark.GetProjectId(), pruning.Mark.GetCollectionId()
	prefix := makeKey(prefixItem, projectID, collectionID)
	for _, item := range pruning.Items {
		if err := tx.Delete(appendItemKey(prefix, item.Path, item.StageId)); err != nil {
			return err
		}
	}
	markKey := makeKey(prefixPruneMark, projectID, collectionID)
	var mark pb.IndexPruneMark
	if _, err := kv.GetMessage(tx, markKey, &mark); err != nil || !pruning.IsLast || mark.LogIndex != pruning.Mark.GetLogIndex() {
		return err
	}
	return tx.Delete(markKey)
}
