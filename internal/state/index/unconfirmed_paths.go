package index

import (
	"bytes"
	"errors"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// The absence of two kinds of path from an index is unconfirmed. An open deletion may be the old path of a renamed file.
// A skipped path is one that no scan could index since the index was emptied or restored. Both are stored as lists of
// paths, each followed by 0x00.

// MaxSkippedPathCount bounds pb.ChangeBatch.skipped_paths.
const MaxSkippedPathCount = 128

// ErrTooManyDeletions means that the open deletions exceed the limit of ListOpenDeletions.
var ErrTooManyDeletions = errors.New("too many open deletions")

func appendListedPath(list, path []byte) []byte { return append(append(list, path...), 0) }

func splitPathList(list []byte) [][]byte {
	if len(list) == 0 {
		return nil
	}
	return bytes.Split(list[:len(list)-1], []byte{0})
}

// storeOpenDeletions stores the deleted paths of a batch.
func storeOpenDeletions(tx kv.Writer, entry kv.LogEntry, changes *pb.IndexChanges) error {
	var list []byte
	err := ScanChanges(changes.PackedChanges, nil, func(path, value []byte) error {
		if len(value) == 0 {
			list = appendListedPath(list, path)
		}
		return nil
	})
	return errors.Join(err, tx.Set(makeKey(prefixOpenDeletions, changes.CollectionId, entry.Index), list))
}

func clearOpenDeletions(tx kv.Writer, collectionID uint64) error {
	prefix := makeKey(prefixOpenDeletions, collectionID)
	return tx.DeleteRange(prefix, kv.GetPrefixEnd(prefix))
}

// ListOpenDeletions returns those within subtree, or ErrTooManyDeletions if their paths exceed maxByteCount.
func ListOpenDeletions(reader kv.Reader, collectionID uint64, subtree []byte, maxByteCount int) (paths [][]byte, err error) {
	err = kv.ScanPrefix(reader, makeKey(prefixOpenDeletions, collectionID), func(_, list []byte) error {
		for _, path := range splitPathList(list) {
			if names.IsWithin(path, subtree) {
				if maxByteCount -= len(path) + 4; maxByteCount < 0 {
					return ErrTooManyDeletions
				}
				paths = append(paths, bytes.Clone(path))
			}
		}
		return nil
	})
	return paths, err
}

// ListSkippedPaths returns at most MaxSkippedPathCount files and subtrees.
func ListSkippedPaths(reader kv.Reader, collectionID uint64) ([][]byte, error) {
	list, _, err := reader.Get(makeKey(prefixSkippedPaths, collectionID))
	return splitPathList(bytes.Clone(list)), err
}

func validateSkippedPaths(paths [][]byte) error {
	if len(paths) > MaxSkippedPathCount {
		return errcode.New(errcode.Invalid, "batch has %d skipped paths, expected at most %d", len(paths), MaxSkippedPathCount)
	}
	for _, path := range paths {
		if err := names.ValidatePrefix(path); err != nil {
			return err
		}
	}
	return nil
}

// updateSkippedPaths precedes the end of a pending scan. Once that has ended, the list only shrinks, because the index
// keeps its entries for a path that a later scan skips.
func updateSkippedPaths(tx kv.Writer, entry kv.LogEntry, changes *pb.IndexChanges) error {
	if entry.Version < version.V5 {
		return nil
	}
	paths, err := ListSkippedPaths(tx, changes.CollectionId)
	if err != nil || len(paths) == 0 && len(changes.SkippedPaths) == 0 {
		return err
	}
	pending, err := getVarint(tx, prefixPendingScan, changes.CollectionId)
	switch {
	case err != nil:
	case changes.ScanPhase != pb.ScanPhase_SCAN_PHASE_COMPLETE:
		err = ScanChanges(changes.PackedChanges, nil, func(path, value []byte) error {
			if hasContent(value) {
				paths = slices.DeleteFunc(paths, func(skipped []byte) bool { return bytes.Equal(skipped, path) })
			}
			return nil
		})
	case pb.PendingScan(pending) > pb.PendingScan_PENDING_SCAN_CREATED:
		paths = changes.SkippedPaths
	default:
		paths = intersectSubtrees(paths, changes.SkippedPaths)
	}
	key := makeKey(prefixSkippedPaths, changes.CollectionId)
	if len(paths) == 0 {
		return errors.Join(err, tx.Delete(key))
	}
	var list []byte
	for _, path := range paths {
		list = appendListedPath(list, path)
	}
	return errors.Join(err, tx.Set(key, list))
}

// intersectSubtrees returns stored if the intersection has more than MaxSkippedPathCount paths.
func intersectSubtrees(stored, reported [][]byte) (paths [][]byte) {
	for _, storedPath := range stored {
		for _, reportedPath := range reported {
			if names.IsWithin(storedPath, reportedPath) {
				paths = append(paths, storedPath)
				break
			} else if names.IsWithin(reportedPath, storedPath) {
				paths = append(paths, reportedPath)
			}
		}
	}
	if len(paths) > MaxSkippedPathCount {
		return stored
	}
	return paths
}
