package statcache

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/fedstore/fedstore/internal/base/kv"
)

// Release 35c7da3 fails on a record with the empty path, so the root's record has a key of its own.

func getRecordKind(path string) byte {
	if path == "" {
		return keyRootRecord
	}
	return keyRecord
}

// deleteRootRecords runs at each start, because an earlier release may have changed the index without updating
// them. It also deletes those that cbb6760 stored among the other records. The next scan sends each root again.
func (d *Database) deleteRootRecords() error {
	iterator, err := d.db.NewIter(&pebble.IterOptions{LowerBound: []byte{keyRecord}, UpperBound: []byte{keyRecord + 1}})
	if err != nil {
		return d.recordError(err)
	}
	err = d.commitBatch(func(batch *pebble.Batch) {
		_ = batch.DeleteRange([]byte{keyRootRecord}, []byte{keyRootRecord + 1}, nil)
		for valid := iterator.First(); valid; {
			rootKey := iterator.Key()[:min(len(iterator.Key()), keyPrefixSize)]
			_ = batch.Delete(rootKey, nil)
			valid = iterator.SeekGE(kv.GetPrefixEnd(rootKey))
		}
	})
	return errors.Join(err, d.recordError(iterator.Close()))
}
