package sharing

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// copyRemovals gives project the removals and withdrawals of the project with laterID.
func (c *carryOver) copyRemovals(project *pb.Project, laterID uint64) error {
	recordByVersion, err := c.copyRemovalRecords(project.Id, laterID)
	if err != nil || len(recordByVersion) == 0 {
		return err
	}
	// getVersion returns 0 for a removal of another project that precedes the backup.
	getVersion := func(laterVersion uint64) uint64 {
		if project.Id == laterID {
			return laterVersion
		}
		return recordByVersion[laterVersion].GetProjectVersion()
	}
	addRecord := func(table byte, projectVersion uint64, latestVersion *uint64, record proto.Message) error {
		key := makeKey(table, project.Id, projectVersion)
		if _, found, err := c.tx.Get(key); found || err != nil || projectVersion == 0 {
			return err
		}
		c.Descriptions = append(c.Descriptions, fmt.Sprintf("paths are removed from project %s", project.Name))
		project.Version, *latestVersion = max(project.Version, projectVersion), max(*latestVersion, projectVersion)
		return kv.SetMessage(c.tx, key, record)
	}
	addRemovals := func(projectVersion uint64, change *pb.ProjectItemChange) error {
		if !project.Frozen {
			return addRecord(tableItemChange, projectVersion, &project.ItemVersion, change)
		}
		if projectVersion <= project.ItemVersion {
			return nil
		}
		withdrawal := &pb.ProjectWithdrawal{Removals: change.Removals}
		return addRecord(tableWithdrawal, projectVersion, &project.HoldVersion, withdrawal)
	}
	err = scanRemovals(c.later, laterID, 0, func(laterVersion uint64, change *pb.ProjectItemChange) error {
		return errors.Join(c.replaceCollectionIDs(change.Removals), addRemovals(getVersion(laterVersion), change))
	})
	if err != nil {
		return err
	}
	prefix := makeKey(tableWithdrawal, laterID)
	return kv.ScanPrefix(c.later, prefix, func(key, value []byte) error {
		laterVersion, withdrawal := binary.BigEndian.Uint64(key[len(prefix):]), &pb.ProjectWithdrawal{}
		if err := decodeValue(key, value, withdrawal); err != nil {
			return err
		}
		// After an earlier restore, the tag's name may have another ID.
		if tagName := recordByVersion[laterVersion].GetTag(); tagName != "" {
			tag := &pb.Tag{}
			if _, err := kv.GetMessage(c.tx, makeTagKey(project.Id, tagName), tag); err != nil {
				return err
			}
			if tag.Id == 0 && project.Id != laterID {
				return nil
			}
			withdrawal.TagId = cmp.Or(tag.Id, withdrawal.TagId)
		}
		err := errors.Join(c.replaceCollectionIDs(withdrawal.Removals),
			addRecord(tableWithdrawal, getVersion(laterVersion), &project.HoldVersion, withdrawal))
		if err != nil || withdrawal.TagId != 0 {
			return err
		}
		// A project that was frozen after the backup has recorded no removal with it.
		return addRemovals(getVersion(laterVersion), &pb.ProjectItemChange{Removals: withdrawal.Removals})
	})
}

// copyRemovalRecords is copyHistory for removals. It returns the copies by the version that they have in c.later.
// Those of another project take their log index as their version, which exceeds every version of the backup.
func (c *carryOver) copyRemovalRecords(id, laterID uint64) (map[uint64]*pb.AuditRecord, error) {
	recordByVersion := map[uint64]*pb.AuditRecord{}
	lower, upper := makeKey(tableHistory, laterID, c.backupIndex+1), makeKey(tableHistory, laterID+1)
	return recordByVersion, kv.ScanRange(c.later, lower, upper, func(key, value []byte) error {
		record := &pb.AuditRecord{}
		if err := decodeValue(key, value, record); err != nil || record.Action != "remove" {
			return err
		}
		recordByVersion[record.ProjectVersion] = record
		if id != laterID {
			record.ProjectVersion = binary.BigEndian.Uint64(key[len(upper):])
		}
		return kv.SetMessage(c.tx, append(makeKey(tableHistory, id), key[len(upper):]...), record)
	})
}

// replaceCollectionIDs changes removals of c.later to the IDs that the names of their collections have in c.tx.
func (c *carryOver) replaceCollectionIDs(removals []*pb.ProjectItemChange_Removal) error {
	for _, removal := range removals {
		later := &pb.Collection{}
		if _, err := kv.GetMessage(c.later, makeKey(tableCollection, removal.CollectionId), later); err != nil {
			return err
		}
		access, err := findAccess(c.tx, "", later.Name)
		if err != nil {
			return err
		}
		if access != nil && haveSameAgent(access.Collection, later) {
			removal.CollectionId = access.Collection.Id
		}
	}
	return nil
}
