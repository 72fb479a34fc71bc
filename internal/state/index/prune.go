package index

import (
	"bytes"
	"encoding/binary"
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

// ScanInvisibleItems visits the items under mark whose deletion changes what an ItemCursor reads with
// none of visibilities, provided that they are deleted in that order. visit may keep its argument. If isSelected is not nil,
// the items of the stages that it rejects are ignored.
func ScanInvisibleItems(
	reader kv.Reader, mark *pb.IndexPruneMark, visibilities []Visibility, isSelected func(stageID uint64) bool,
	visit func(*pb.IndexPruning_Item) error,
) error {
	group := pathItems{collectionID: mark.CollectionId}
	prefix := makeKey(prefixItem, mark.ProjectId, mark.CollectionId)
	err := kv.ScanPrefix(reader, prefix, func(key, value []byte) error {
		path, stageID := splitItemKey(key[len(prefix):])
		if isSelected != nil && !isSelected(stageID) {
			return nil
		}
		if !bytes.Equal(path, group.path) {
			if err := group.visitInvisible(visibilities, visit); err != nil {
				return err
			}
			group.path, group.items = append(group.path[:0], path...), group.items[:0]
		}
		group.items = append(group.items, stagedItem{stageID: stageID, isTombstone: len(value) == 0})
		return nil
	})
	if err != nil {
		return err
	}
	return group.visitInvisible(visibilities, visit)
}

// pathItems are the items of all stages with one path.
type pathItems struct {
	collectionID uint64
	path         []byte
	items        []stagedItem
}

type stagedItem struct {
	stageID     uint64
	isTombstone bool
	// isLatest is set if the item is the latest published one in some visibility.
	isLatest bool
}

// visitInvisible visits a tombstone after the items that it hides, and only if none of them is kept.
func (p *pathItems) visitInvisible(visibilities []Visibility, visit func(*pb.IndexPruning_Item) error) error {
	hasVisibleItem := false
	for _, visibility := range visibilities {
		var latest *stagedItem
		var latestVersion uint64
		for i, item := range p.items {
			if version := visibility.GetItemVersion(item.stageID, p.collectionID, p.path); version > latestVersion {
				latest, latestVersion = &p.items[i], version
			}
		}
		if latest != nil {
			latest.isLatest = true
			hasVisibleItem = hasVisibleItem || !latest.isTombstone
		}
	}
	for _, isTombstone := range [...]bool{false, true} {
		for _, item := range p.items {
			if item.isTombstone != isTombstone || item.isLatest && hasVisibleItem {
				continue
			}
			if err := visit(&pb.IndexPruning_Item{Path: bytes.Clone(p.path), StageId: item.stageID}); err != nil {
				return err
			}
		}
	}
	return nil
}

func pruneItems(tx kv.Writer, pruning *pb.IndexPruning) error {
	projectID, collectionID := pruning.Mark.GetProjectId(), pruning.Mark.GetCollectionId()
	prefix := makeKey(prefixItem, projectID, collectionID)
	for _, item := range pruning.Items {
		if err := tx.Delete(appendItemKey(prefix, item.Path, item.StageId)); err != nil {
			return err
		}
	}
	if err := recordPrunedVersion(tx, pruning); err != nil {
		return err
	}
	markKey := makeKey(prefixPruneMark, projectID, collectionID)
	var mark pb.IndexPruneMark
	if _, err := kv.GetMessage(tx, markKey, &mark); err != nil || !pruning.IsLast || mark.LogIndex != pruning.Mark.GetLogIndex() {
		return err
	}
	return tx.Delete(markKey)
}

// GetPrunedVersion returns the version of a project before which the shard may lack items, or 0.
func GetPrunedVersion(reader kv.Reader, projectID uint64) (uint64, error) {
	value, _, err := reader.Get(makeKey(prefixPruned, projectID))
	prunedVersion, _ := binary.Uvarint(value)
	return prunedVersion, err
}

func recordPrunedVersion(tx kv.Writer, pruning *pb.IndexPruning) error {
	projectID := pruning.Mark.GetProjectId()
	recorded, err := GetPrunedVersion(tx, projectID)
	if err != nil || len(pruning.Items) == 0 || pruning.ProjectVersion <= recorded {
		return err
	}
	return tx.Set(makeKey(prefixPruned, projectID), binary.AppendUvarint(nil, pruning.ProjectVersion))
}

// deletePrunedVersions is for a restore, after which projects reuse the lost versions.
func deletePrunedVersions(tx kv.Writer) error {
	return kv.ScanPrefix(tx, makeKey(prefixPruned), func(key, _ []byte) error { return tx.Delete(key) })
}
