package jobstate

import (
	"bytes"
	"errors"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// An unprotect excludes its path from the collection's jobs, until an undo or a manual protect includes it again. Either
// may name a part of the other's path, so the nearest ancestor with a key decides.

func encodeExclusionKey(collectionID uint64, path []byte) []byte {
	return append(keyspace.EncodeKey(keyspace.PrefixJob, kindExclusion, collectionID), path...)
}

// Exclusions tells which paths of one collection its jobs leave out.
type Exclusions struct {
	isExcluded map[string]bool
	// hasIncludedPart has the ancestors of the paths that have been included again.
	hasIncludedPart map[string]bool
}

// LoadExclusions reads those of a collection.
func LoadExclusions(reader kv.Reader, collectionID uint64) (*Exclusions, error) {
	e, prefix := &Exclusions{map[string]bool{}, map[string]bool{}}, encodeExclusionKey(collectionID, nil)
	return e, kv.ScanPrefix(reader, prefix, func(key, value []byte) error {
		path := key[len(prefix):]
		text := string(path)
		if e.isExcluded[text] = value[0] == 1; value[0] == 0 {
			for ancestor := range names.WalkAncestors(path) {
				e.hasIncludedPart[text[:len(ancestor)]] = true
			}
		}
		return nil
	})
}

// ExcludesSubtree reports whether path and all beneath it are excluded. e may be nil.
func (e *Exclusions) ExcludesSubtree(path []byte) bool {
	if e == nil || len(e.isExcluded) == 0 || e.hasIncludedPart[string(path)] {
		return false
	}
	for ancestor := range names.WalkAncestors(path) {
		if isExcluded, isSet := e.isExcluded[string(ancestor)]; isSet {
			return isExcluded
		}
	}
	return false
}

// HasExclusions reports false if the jobs of a collection leave nothing out.
func HasExclusions(reader kv.Reader, collectionID uint64) (bool, error) {
	return keyspace.HasKeyWithPrefix(reader, encodeExclusionKey(collectionID, nil))
}

// deleteExclusions deletes the keys of the subtree at path that were set before startIndex.
func deleteExclusions(t *keyspace.Transaction, collectionID uint64, path []byte, startIndex uint64) error {
	var keys [][]byte
	rootLength := len(encodeExclusionKey(collectionID, nil))
	err := kv.ScanPrefix(t.Tx, encodeExclusionKey(collectionID, path), func(key, value []byte) error {
		if names.IsWithin(key[rootLength:], path) && keyspace.DecodeFinalNumber(value) < startIndex {
			keys = append(keys, bytes.Clone(key))
		}
		return nil
	})
	for _, key := range keys {
		err = errors.Join(err, t.DeleteKey(key))
	}
	return err
}

// EndExclusions includes the subtree at path again, except for what has been excluded from startIndex on.
func EndExclusions(t *keyspace.Transaction, collectionID uint64, path []byte, startIndex uint64) error {
	if err := deleteExclusions(t, collectionID, path, startIndex); err != nil {
		return err
	}
	for ancestor := range names.WalkAncestors(path) {
		value, found, err := t.Tx.Get(encodeExclusionKey(collectionID, ancestor))
		if found && value[0] == 1 && keyspace.DecodeFinalNumber(value) < startIndex {
			return t.SetValue(encodeExclusionKey(collectionID, path), keyspace.AppendNumbers([]byte{0}, t.Entry.Index))
		} else if found || err != nil {
			return err
		}
	}
	return nil
}

// ApplyRelease excludes path from the collection's active jobs, and reports whether it has any. It ends the jobs of
// projects, because their links may lead to path.
func ApplyRelease(t *keyspace.Transaction, collectionID uint64, path []byte) (hasJobs bool, _ error) {
	active, _, err := ListJobs(t.Tx, collectionID)
	if err != nil || len(active) == 0 {
		return false, err
	}
	err = errors.Join(deleteExclusions(t, collectionID, path, t.Entry.Index),
		t.SetValue(encodeExclusionKey(collectionID, path), keyspace.AppendNumbers([]byte{1}, t.Entry.Index)))
	for _, job := range active {
		if job.Options.IsForProject {
			err = errors.Join(err, EndJob(t, collectionID, job.Id, pb.JobEnd_JOB_END_RELEASED))
		}
	}
	return true, err
}
