package index

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// MaxStageBytes bounds the items that one command copies from entries, as measured by GetItemSize.
// It is about 16,000 items, which apply in a few tens of milliseconds.
const MaxStageBytes = 2 << 20

// itemSuffixSize is the size of the separator and stage ID that end an item's key.
const itemSuffixSize = 1 + 8

func appendItemKey(keyPrefix, path []byte, stageID uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append(keyPrefix, path...), 0), stageID)
}

// splitItemKey is the inverse of appendItemKey, for a key without its prefix.
func splitItemKey(key []byte) (path []byte, stageID uint64) {
	return key[:len(key)-itemSuffixSize], binary.BigEndian.Uint64(key[len(key)-8:])
}

// GetItemSize returns an upper bound on the bytes that an item with path occupies.
func GetItemSize(path []byte) int {
	return 1 + 8 + 8 + len(path) + itemSuffixSize + maxPackedSize
}

func stageItems(tx kv.Writer, entry kv.LogEntry, stage *pb.IndexStage) ([]byte, error) {
	for _, file := range stage.Files {
		if err := ValidateFile(file, entry.Version); err != nil {
			return nil, err
		}
	}
	for _, path := range stage.RemovedPaths {
		if err := names.ValidatePrefix(path); err != nil {
			return nil, err
		}
	}
	mark := &pb.IndexPruneMark{ProjectId: stage.ProjectId, CollectionId: stage.CollectionId, LogIndex: entry.Index, TimeNs: entry.TimeNanos}
	if err := kv.SetMessage(tx, makeKey(prefixPruneMark, stage.ProjectId, stage.CollectionId), mark); err != nil {
		return nil, err
	}
	key := makeKey(prefixItem, stage.ProjectId, stage.CollectionId)
	prefixSize := len(key)
	setItem := func(path, value []byte) error {
		key = appendItemKey(key[:prefixSize], path, stage.StageId)
		return tx.Set(key, value)
	}
	for _, path := range stage.RemovedPaths {
		if err := setItem(path, nil); err != nil {
			return nil, err
		}
	}
	var value []byte
	for _, file := range stage.Files {
		value = AppendVersion(value[:0], file)
		if err := setItem(file.Path, value); err != nil {
			return nil, err
		}
	}
	entries, err := NewEntryCursor(tx, stage.CollectionId)
	if err != nil {
		return nil, err
	}
	result, err := copyRuns(entries, stage.Runs, setItem)
	if err = errors.Join(err, entries.Close()); err != nil {
		return nil, err
	}
	return proto.Marshal(result)
}

// WalkRun yields the paths of run. The cursor is at each path while it is yielded.
func (c *EntryCursor) WalkRun(run *pb.IndexRun) iter.Seq[[]byte] { return WalkRun(c, run) }

// WalkRun is EntryCursor.WalkRun for any cursor.
func WalkRun(c names.PathCursor, run *pb.IndexRun) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for path := range names.WalkSubtree(c, run.Prefix, run.Start) {
			if len(run.End) > 0 && bytes.Compare(path, run.End) >= 0 || !yield(path) {
				return
			}
		}
	}
}

// RunDigest identifies a sequence of entries. It detects a concurrent change, not a forgery.
type RunDigest uint64

// AddEntry appends an entry with its packed version.
func (d *RunDigest) AddEntry(path, value []byte) {
	var words [24]byte
	binary.BigEndian.PutUint64(words[0:], uint64(*d))
	binary.BigEndian.PutUint64(words[8:], xxhash.Sum64(path))
	binary.BigEndian.PutUint64(words[16:], xxhash.Sum64(value))
	*d = RunDigest(xxhash.Sum64(words[:]))
}

func computeRunDigest(entries *EntryCursor, run *pb.IndexRun) uint64 {
	var digest RunDigest
	for path := range entries.WalkRun(run) {
		digest.AddEntry(path, entries.GetValue())
	}
	return uint64(digest)
}

func copyRuns(entries *EntryCursor, runs []*pb.IndexRun, setItem func(path, value []byte) error) (*pb.IndexStageResult, error) {
	result := &pb.IndexStageResult{}
	remainingBytes := MaxStageBytes
	for _, run := range runs {
		progress := &pb.IndexStageResult_Run{}
		result.Runs = append(result.Runs, progress)
		if run.Digest != nil && *run.Digest != computeRunDigest(entries, run) {
			progress.Truncated, progress.ResumeStart = true, run.Start
			continue
		}
		for path := range entries.WalkRun(run) {
			if remainingBytes -= GetItemSize(path); remainingBytes < 0 {
				progress.Truncated, progress.ResumeStart = true, bytes.Clone(path)
				break
			}
			value := entries.iterator.Value()
			if err := checkVersion(value); err != nil {
				return nil, err
			}
			if err := setItem(path, value); err != nil {
				return nil, err
			}
			switch getType(value) {
			case pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY:
				progress.ParentCount++
			case pb.EntryType_ENTRY_TYPE_DIRECTORY:
				progress.ItemCount++
			default:
				progress.ItemCount++
				progress.FileCount++
			}
		}
	}
	return result, nil
}
