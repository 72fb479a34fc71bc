package statcache

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
)

// ScanLinks visits the symbolic links at and beneath path. It decodes no other record, and adds each to workCount.
func (s *Snapshot) ScanLinks(path string, workCount *atomic.Uint64, visit func(path string) error) error {
	record, err := s.GetRecord(path)
	switch {
	case err != nil:
		return err
	case record != nil && record.Type == pb.EntryType_ENTRY_TYPE_SYMLINK:
		return visit(path)
	case record != nil && record.Type == pb.EntryType_ENTRY_TYPE_FILE:
		return nil
	}
	iterator, err := s.collection.newIterator(s.snapshot, keyRecord, dataset.JoinPath(path, ""))
	if err != nil {
		return err
	}
	defer iterator.Close()
	for valid := iterator.First(); valid; valid = iterator.Next() {
		workCount.Add(1)
		value := iterator.Value()
		if len(value) > content.HashSize && pb.EntryType(value[content.HashSize]) == pb.EntryType_ENTRY_TYPE_SYMLINK {
			if err := visit(string(iterator.Key()[keyPrefixSize:])); err != nil {
				return err
			}
		}
	}
	return s.collection.database.recordError(iterator.Error())
}

// StoreLinkText keeps the text of a symbolic link, also after the link has changed.
func (c Collection) StoreLinkText(text []byte) error {
	hash := content.Sum(text)
	key := c.getKey(keyLinkText, string(hash[:]))
	return c.database.commitBatch(func(batch *pebble.Batch) { _ = batch.Set(key, text, nil) })
}

// GetLinkText returns the stored text that has hash, or nil.
func (c Collection) GetLinkText(hash []byte) ([]byte, error) {
	return c.database.getValue(c.getKey(keyLinkText, string(hash)))
}
