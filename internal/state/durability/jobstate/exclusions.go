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
		if e.isExcluded[string(path)] = value[0] == 1; value[0] == 0 {
			for ancestor := range names.WalkAncestors(path) {
				e.hasIncludedPart[string(ancestor)] = true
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

// SetExcluded excludes the subtree at path, or includes it.
func SetExcluded(t *keyspace.Transaction, collectionID uint64, path []byte, isExcluded bool) error {
	key := encodeExclusionKey(collectionID, path)
	descendants := key
	if len(path) > 0 {
		descendants = append(encodeExclusionKey(collectionID, path), '/')
	}
	var keys [][]byte
	err := kv.ScanPrefix(t.Tx, descendants, func(key, _ []byte) error {
		keys = append(keys, bytes.Clone(key))
		return nil
	})
	isInherited := false
	for ancestor := range names.WalkAncestors(path) {
		value, found, readErr := t.Tx.Get(encodeExclusionKey(collectionID, ancestor))
		if err = errors.Join(err, readErr); found && len(ancestor) == len(path) {
			keys = append(keys, key)
		} else if found {
			isInherited = value[0] == 1
			break
		}
	}
	for _, key := range keys {
		err = errors.Join(err, t.DeleteKey(key))
	}
	switch {
	case err != nil || isInherited == isExcluded:
		return err
	case isExcluded:
		return t.SetValue(key, []byte{1})
	}
	return t.SetValue(key, []byte{0})
}

// ApplyRelease excludes path from the collection's active jobs, and reports whether it has any. It ends the jobs of
// projects, because their links may lead to path.
func ApplyRelease(t *keyspace.Transaction, collectionID uint64, path []byte) (hasJobs bool, _ error) {
	active, _, err := ListJobs(t.Tx, collectionID)
	if err != nil || len(active) == 0 {
		return false, err
	}
	err = SetExcluded(t, collectionID, path, true)
	for _, job := range active {
		if job.Options.IsForProject {
			err = errors.Join(err, EndJob(t, collectionID, job.Id, pb.JobEnd_JOB_END_RELEASED))
		}
	}
	return true, err
}
