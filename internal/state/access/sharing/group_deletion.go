package sharing

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// The deletion of a group is stored once, because any number of names can have granted to it.

func makeGroupDeletionKey(group string, logIndex uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append(makeKey(tableGroupDeletion), group...), 0), logIndex)
}

type groupDeletion struct {
	logIndex uint64
	record   *pb.AuditRecord
}

// findGroupDeletion returns the first deletion of group from minLogIndex on, or nil.
func findGroupDeletion(reader kv.Reader, group string, minLogIndex uint64) (deletion *groupDeletion, _ error) {
	lower, upper := makeGroupDeletionKey(group, minLogIndex), makeGroupDeletionKey(group, math.MaxUint64)
	err := kv.ScanRange(reader, lower, upper, func(key, value []byte) error {
		deletion = &groupDeletion{binary.BigEndian.Uint64(key[len(key)-8:]), &pb.AuditRecord{}}
		return cmp.Or(decodeValue(key, value, deletion.record), kv.ErrStopScan)
	})
	return deletion, err
}

// ScanHistoryWithGroupDeletions is ScanHistory that also visits each deletion of a group that ended a grant of the name.
func ScanHistoryWithGroupDeletions(reader kv.Reader, id uint64, visit func(*pb.AuditRecord) error) error {
	// pending has the later deletions of the groups that have a grant, oldest first.
	var pending []*groupDeletion
	visitDeletions := func(beforeLogIndex uint64) (err error) {
		for ; len(pending) > 0 && pending[0].logIndex < beforeLogIndex && err == nil; pending = pending[1:] {
			err = visit(pending[0].record)
		}
		return err
	}
	err := scanIndexedHistory(reader, id, func(logIndex uint64, record *pb.AuditRecord) error {
		if err := visitDeletions(logIndex); err != nil {
			return err
		}
		if !names.IsGroup(record.TargetUser) {
			return visit(record)
		}
		pending = slices.DeleteFunc(pending, func(deletion *groupDeletion) bool { return deletion.record.TargetUser == record.TargetUser })
		if record.Action == "grant" {
			deletion, err := findGroupDeletion(reader, record.TargetUser, logIndex)
			if err != nil {
				return err
			}
			if deletion != nil {
				deletion.record.Name, deletion.record.IsProject = record.Name, record.IsProject
				pending = append(pending, deletion)
				slices.SortFunc(pending, func(a, b *groupDeletion) int { return cmp.Compare(a.logIndex, b.logIndex) })
			}
		}
		return visit(record)
	})
	if err != nil {
		return err
	}
	return visitDeletions(math.MaxUint64)
}
