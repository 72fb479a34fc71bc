package statcache

import (
	"sync/atomic"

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
