package index

import (
	"bytes"
	"errors"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// GetItemKeyPrefix returns the prefix of the keys of a project's items.
func GetItemKeyPrefix(projectID uint64) []byte { return makeKey(prefixItem, projectID) }

// HideSupersededItems stages, with entry.Index as the stage's ID, a tombstone for each item of restored that later
// lacks, and the later version of each that it has with other content. A changed symbolic link gets a tombstone too,
// because the backup lacks its new target. The cursors are those of one project and collection. It skips a path
// unless isDecided holds for it and the project version of its item in later, which is 0 without one.
func HideSupersededItems(
	tx kv.Writer, entry kv.LogEntry, projectID uint64, restored, later *ItemCursor,
	isDecided func(path []byte, laterVersion uint64) bool,
) (hiddenCount int, changedLinks [][]byte, err error) {
	const symlink = pb.EntryType_ENTRY_TYPE_SYMLINK
	stage := &pb.IndexStage{ProjectId: projectID, CollectionId: restored.collectionID, StageId: entry.Index}
	for path := range names.WalkSubtree(restored, nil, nil) {
		hash, hashError := getHash(restored.value)
		laterHash, err := later.FindHash(path)
		if err := errors.Join(err, hashError); err != nil {
			return 0, nil, err
		}
		var laterVersion uint64
		if laterHash != nil {
			laterVersion = later.GetVersion()
		}
		switch {
		case bytes.Equal(hash, laterHash) || !isDecided(path, laterVersion):
		case laterHash == nil:
			stage.RemovedPaths = append(stage.RemovedPaths, bytes.Clone(path))
		case getType(restored.value) == symlink || getType(later.value) == symlink:
			stage.RemovedPaths = append(stage.RemovedPaths, bytes.Clone(path))
			changedLinks = append(changedLinks, bytes.Clone(path))
		default:
			file, err := later.GetFile()
			if err != nil {
				return 0, nil, err
			}
			if file.Type.IsDirectory() {
				file.Type = pb.EntryType_ENTRY_TYPE_DIRECTORY // The backup lacks its entries.
			}
			stage.Files = append(stage.Files, file)
		}
	}
	hiddenCount = len(stage.RemovedPaths) + len(stage.Files)
	// Version 1 has no tombstones, and no tags that could need the items.
	if entry.Version < version.V2 {
		for _, path := range stage.RemovedPaths {
			key := append(makeKey(prefixItem, projectID, stage.CollectionId), path...)
			if err := tx.DeleteRange(key, names.AppendSuccessor(nil, key)); err != nil {
				return 0, nil, err
			}
		}
		stage.RemovedPaths = nil
	}
	_, err = stageItems(tx, entry, stage)
	return hiddenCount, changedLinks, err
}
