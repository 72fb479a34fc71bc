package sharing

import (
	"cmp"
	"encoding/binary"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// ScanHistory visits the changes of the collection or project with id, oldest first. A removal has all its paths.
func ScanHistory(reader kv.Reader, id uint64, visit func(*pb.AuditRecord) error) error {
	return scanIndexedHistory(reader, id, func(_ uint64, record *pb.AuditRecord) error { return visit(record) })
}

func scanIndexedHistory(reader kv.Reader, id uint64, visit func(logIndex uint64, record *pb.AuditRecord) error) error {
	var removalVersion uint64
	prefix := makeKey(tableHistory, id)
	return kv.ScanPrefix(reader, prefix, func(key, value []byte) error {
		record, logIndex := &pb.AuditRecord{}, binary.BigEndian.Uint64(key[len(prefix):])
		if err := decodeValue(key, value, record); err != nil {
			return err
		}
		if record.Action != "remove" || record.ProjectVersion != 0 && record.OmittedPathCount == 0 {
			return visit(logIndex, record)
		}
		var removals []*pb.ProjectItemChange_Removal
		var err error
		if record.ProjectVersion != 0 {
			removals, err = getRemovals(reader, id, record.ProjectVersion)
		} else {
			// A record of federation version 1 has no project version, and belongs to the next stored removal.
			err = scanRemovals(reader, id, removalVersion+1, func(version uint64, change *pb.ProjectItemChange) error {
				removalVersion, removals = version, change.Removals
				return kv.ErrStopScan
			})
		}
		if err := cmp.Or(err, appendOmittedPaths(reader, record, removals)); err != nil {
			return err
		}
		return visit(logIndex, record)
	})
}

// getRemovals returns the paths that a version has removed from a project, or only withdrawn.
func getRemovals(reader kv.Reader, projectID, projectVersion uint64) ([]*pb.ProjectItemChange_Removal, error) {
	var change pb.ProjectItemChange
	found, err := kv.GetMessage(reader, makeKey(tableItemChange, projectID, projectVersion), &change)
	if found || err != nil {
		return change.Removals, err
	}
	var withdrawal pb.ProjectWithdrawal
	_, err = kv.GetMessage(reader, makeKey(tableWithdrawal, projectID, projectVersion), &withdrawal)
	return withdrawal.Removals, err
}

// appendOmittedPaths completes record from the removals that it describes.
func appendOmittedPaths(
	reader kv.Reader, record *pb.AuditRecord, removals []*pb.ProjectItemChange_Removal,
) (err error) {
	if uint64(len(removals)) != uint64(len(record.Paths))+record.OmittedPathCount {
		return nil
	}
	var collection *pb.Collection
	for _, removal := range removals[len(record.Paths):] {
		if collection.GetId() != removal.CollectionId {
			if collection, err = GetCollection(reader, removal.CollectionId); err != nil {
				return err
			}
		}
		record.Paths = append(record.Paths, names.JoinProjectPath(collection.Name, removal.Path))
	}
	record.OmittedPathCount = 0
	return nil
}

// GetRegistrationIndex returns the log index of the last registration that changed a collection, or 0.
func GetRegistrationIndex(reader kv.Reader, collectionID uint64) (logIndex uint64, err error) {
	prefix := makeKey(tableHistory, collectionID)
	err = kv.ScanPrefix(reader, prefix, func(key, value []byte) error {
		record := &pb.AuditRecord{}
		err := decodeValue(key, value, record)
		if record.Action == "publish" {
			logIndex = binary.BigEndian.Uint64(key[len(prefix):])
		}
		return err
	})
	return logIndex, err
}
