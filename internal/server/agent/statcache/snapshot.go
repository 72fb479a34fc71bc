package statcache

import (
	"bytes"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
)

// Snapshot is the records of a collection at one time. It is safe for concurrent use.
type Snapshot struct {
	collection Collection
	snapshot   *pebble.Snapshot
}

// PathRecord is a record with its path.
type PathRecord struct {
	Path string
	Record
}

// OpenSnapshot returns the current records, unaffected by later writes.
func (c Collection) OpenSnapshot() *Snapshot {
	return &Snapshot{collection: c, snapshot: c.database.db.NewSnapshot()}
}

// Close releases the snapshot.
func (s *Snapshot) Close() { _ = s.snapshot.Close() }

// GetRecord returns the record at path, or nil.
func (s *Snapshot) GetRecord(path string) (*Record, error) {
	return s.collection.readRecord(s.snapshot, path)
}

// ListRecords iterates over the records whose paths start with prefix, in byte order, without the root's.
// An error ends the sequence.
func (s *Snapshot) ListRecords(prefix string) iter.Seq2[PathRecord, error] {
	return func(yield func(PathRecord, error) bool) {
		iterator, err := s.collection.newIterator(s.snapshot, keyRecord, prefix)
		if err != nil {
			yield(PathRecord{}, err)
			return
		}
		defer iterator.Close()
		for valid := iterator.First(); valid; valid = iterator.Next() {
			var record Record
			if record, err = decodeRecord(iterator.Value()); err != nil {
				break
			}
			if !yield(PathRecord{string(iterator.Key()[keyPrefixSize:]), record}, nil) {
				return
			}
		}
		if err == nil {
			err = iterator.Error()
		}
		if err != nil {
			yield(PathRecord{}, s.collection.database.recordError(err))
		}
	}
}

// VisitChildNames visits the names of the records directly beneath directory.
func (s *Snapshot) VisitChildNames(directory string, visit func(name string)) error {
	prefix := dataset.JoinPath(directory, "")
	iterator, err := s.collection.newIterator(s.snapshot, keyRecord, prefix)
	if err != nil {
		return err
	}
	nameOffset := keyPrefixSize + len(prefix)
	for valid := iterator.First(); valid; {
		key := iterator.Key()
		if name, _, isDeeper := bytes.Cut(key[nameOffset:], []byte("/")); isDeeper {
			valid = iterator.SeekGE(kv.GetPrefixEnd(key[:nameOffset+len(name)+1]))
		} else {
			visit(string(name))
			valid = iterator.Next()
		}
	}
	return s.collection.database.recordError(iterator.Close())
}

// RemoveKnownPaths removes from sortedPaths, in place, those that have a record.
func (s *Snapshot) RemoveKnownPaths(sortedPaths []string) ([]string, error) {
	iterator, err := s.collection.newIterator(s.snapshot, keyRecord, "")
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	unknownPaths, key := sortedPaths[:0], s.collection.getKey(keyRecord, "")
	for _, path := range sortedPaths {
		// The prefix is the whole key. A plain SeekGE would step over every record that has been
		// written since the snapshot, which makes a first scan quadratic.
		if key = append(key[:keyPrefixSize], path...); iterator.SeekPrefixGE(key) {
			continue
		}
		if err := iterator.Error(); err != nil {
			return nil, s.collection.database.recordError(err)
		}
		unknownPaths = append(unknownPaths, path)
	}
	return unknownPaths, nil
}
