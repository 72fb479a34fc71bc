package sharing

import (
	"bytes"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// A citation outlives its tag. So from version.V4 on, the name of a deleted tag returns only with its manifest hash. If the tag
// had a link hash, that follows the manifest hash in the stored value, and must be the same too.

// hashSize is that of either hash in bytes.
const hashSize = 32

func makeDeletedTagKey(projectID uint64, name string) []byte {
	return append(makeKey(tableDeletedTag, projectID), name...)
}

func (m *mutation) reserveTagName(project *pb.Project, deleted *pb.Tag) error {
	if m.entry.Version < version.V4 {
		return nil
	}
	return m.tx.Set(makeDeletedTagKey(project.Id, deleted.Name), slices.Concat(deleted.ManifestHash, deleted.LinkHash))
}

// checkTagName returns errcode.Conflict if a deleted tag had the name of the new tag, and may have had other files.
func (m *mutation) checkTagName(project *pb.Project, tag *pb.Tag) error {
	if m.entry.Version < version.V4 {
		return nil
	}
	if err := m.checkNoWithdrawalIsUndone(project, tag.Name); err != nil {
		return err
	}
	deletedHash, isReserved, err := m.tx.Get(makeDeletedTagKey(project.Id, tag.Name))
	var deletedLinkHash []byte
	if len(deletedHash) == 2*hashSize {
		deletedHash, deletedLinkHash = deletedHash[:hashSize], deletedHash[hashSize:]
	}
	if isReserved && !bytes.Equal(deletedHash, tag.ManifestHash) {
		return errcode.New(errcode.Conflict, "the deleted tag %q of project %q had manifest hash %x, the current version "+
			"has %x, and a tag never moves: choose another name", tag.Name, project.Name, deletedHash, tag.ManifestHash)
	}
	if deletedLinkHash != nil && !bytes.Equal(deletedLinkHash, tag.LinkHash) {
		return errcode.New(errcode.Conflict, "the deleted tag %q of project %q had other symbolic links than the current version, "+
			"and a tag never moves: choose another name", tag.Name, project.Name)
	}
	if isReserved && (deletedLinkHash != nil || len(tag.LinkHash) == 0) || err != nil {
		return err
	}
	// An earlier federation version kept no hash, or none of the links, so only unchanged items prove that it is the same.
	var taggedVersion uint64
	err = kv.ScanPrefix(m.tx, makeKey(tableHistory, project.Id), func(key, value []byte) error {
		record := &pb.AuditRecord{}
		err := decodeValue(key, value, record)
		if record.Action == "tag" && record.Tag == tag.Name {
			taggedVersion = record.ProjectVersion
		}
		return err
	})
	if err == nil && taggedVersion != 0 && taggedVersion < project.ItemVersion {
		return errcode.New(errcode.Conflict, "the deleted tag %q named an earlier version of project %q, and a tag never "+
			"moves: choose another name", tag.Name, project.Name)
	}
	return err
}

// checkNoWithdrawalIsUndone returns errcode.Conflict if a deleted tag with name had a withdrawal that a new one would lack.
func (m *mutation) checkNoWithdrawalIsUndone(project *pb.Project, name string) error {
	if m.entry.Version < version.V5 || project.HoldVersion == 0 {
		return nil
	}
	var tagID uint64
	return ScanHistory(m.tx, project.Id, func(record *pb.AuditRecord) error {
		if record.Tag == name && record.Action == "tag" {
			tagID = record.ProjectVersion
		}
		if record.Tag != name || record.Action != "delete-tag" {
			return nil
		}
		lifetime := View{ProjectID: project.Id, ItemVersion: tagID, TagID: tagID, HoldVersion: record.ProjectVersion}
		isUndone, err := m.mayUndoWithdrawal(project, lifetime)
		if err != nil || !isUndone {
			return err
		}
		return errcode.New(errcode.Conflict, "files were withdrawn from the deleted tag %q of project %q, "+
			"and nothing returns them to it: choose another name", name, project.Name)
	})
}

// mayUndoWithdrawal reports whether the current version of project may have a path that was withdrawn from lifetime. A
// removal from the project writes a withdrawal even if no tag has its paths, so that counts only if they were added again.
func (m *mutation) mayUndoWithdrawal(project *pb.Project, lifetime View) (isUndone bool, _ error) {
	isWithdrawalVersion := map[uint64]bool{}
	err := lifetime.scanWithdrawals(m.tx, func(atVersion uint64, withdrawal *pb.ProjectWithdrawal) error {
		// Without a tag ID, it has removed the items too, or follows the freeze and applies to the new tag.
		isUndone, isWithdrawalVersion[atVersion] = isUndone || withdrawal.TagId != 0, true
		return nil
	})
	if err != nil || isUndone || len(isWithdrawalVersion) == 0 {
		return isUndone, err
	}
	var withdrawn pathSet
	isReadded := map[string]bool{}
	err = scanItemChanges(m.tx, project.Id, lifetime.ItemVersion+1, LatestVersion, func(atVersion uint64, change *pb.ProjectItemChange) error {
		isUndone = isUndone || isLegacyStage(change) && !withdrawn.isEmpty()
		for _, scope := range change.Scopes {
			if withdrawn.hasOverlap(scope) {
				isReadded[string(scope)] = true
			}
		}
		for _, removal := range change.Removals {
			collection, err := GetCollection(m.tx, removal.CollectionId)
			if err != nil {
				return err
			}
			path := names.JoinProjectPath(collection.Name, removal.Path)
			if delete(isReadded, string(path)); isWithdrawalVersion[atVersion] {
				withdrawn.addPath(path)
			}
		}
		return nil
	})
	return isUndone || len(isReadded) > 0, err
}
