package index

import (
	"bytes"
	"errors"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// GetItemKeyPrefix returns the prefix of the keys of a project's items.
func GetItemKeyPrefix(projectID uint64) []byte { return makeKey(prefixItem, projectID) }

// HideSupersededItems stages, with entry.Index as the stage's ID, a tombstone for each item of restored that
// later lacks or has with other content. The cursors are those of one project and collection.
func HideSupersededItems(
	tx kv.Writer, entry kv.LogEntry, projectID uint64, restored, later *ItemCursor,
) (hiddenCount int, err error) {
	stage := &pb.IndexStage{ProjectId: projectID, CollectionId: restored.collectionID, StageId: entry.Index}
	for path := range names.WalkSubtree(restored, nil, nil) {
		hash, hashError := getHash(restored.value)
		laterHash, err := later.FindHash(path)
		if err := errors.Join(err, hashError); err != nil {
			return 0, err
		}
		if !bytes.Equal(hash, laterHash) {
			stage.RemovedPaths = append(stage.RemovedPaths, bytes.Clone(path))
		}
	}
	_, err = stageItems(tx, entry, stage)
	return len(stage.RemovedPaths), err
}
