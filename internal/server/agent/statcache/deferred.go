package statcache

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/fedstore/fedstore/internal/base/kv"
)

// DeferredPaths is a set of files that are hashed after all others. It is on disk because it may hold
// a whole collection.
type DeferredPaths struct {
	collection Collection
	prefix     string
}

// GetDeferredPaths returns the set of the background scans, or that of the running command.
func (c Collection) GetDeferredPaths(isBackground bool) DeferredPaths {
	if isBackground {
		return DeferredPaths{c, "b"}
	}
	return DeferredPaths{c, "c"}
}

func (d DeferredPaths) getKey(path string) []byte {
	return d.collection.getKey(keyDeferred, d.prefix+path)
}

// AddPaths adds paths to the set.
func (d DeferredPaths) AddPaths(paths []string) error {
	return d.collection.database.commitBatch(func(batch *pebble.Batch) {
		for _, path := range paths {
			_ = batch.Set(d.getKey(path), nil, nil)
		}
	})
}

// TakePaths removes and returns the first maxCount paths from firstPath on, in byte order.
func (d DeferredPaths) TakePaths(firstPath string, maxCount int) (paths []string, _ error) {
	err := d.collection.scanRange(d.getKey(firstPath), kv.GetPrefixEnd(d.getKey("")), func(key, _ []byte) error {
		if paths = append(paths, string(key[keyPrefixSize+len(d.prefix):])); len(paths) == maxCount {
			return errStop
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return paths, d.collection.database.commitBatch(func(batch *pebble.Batch) {
		for _, path := range paths {
			_ = batch.Delete(d.getKey(path), nil)
		}
	})
}

// RemoveAll empties the set.
func (d DeferredPaths) RemoveAll() error {
	return d.collection.database.commitBatch(func(batch *pebble.Batch) {
		_ = batch.DeleteRange(d.getKey(""), kv.GetPrefixEnd(d.getKey("")), nil)
	})
}
