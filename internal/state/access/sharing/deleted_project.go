package sharing

import (
	"cmp"
	"encoding/binary"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// deleteProject removes every item, tag and grant, and releases the name. The record stays, so the holds end and the
// items are pruned as after any removal, and the audits of its collections keep its history.
func (m *mutation) deleteProject() (*pb.SharingResult, error) {
	access, err := GetAccess(m.tx, m.command.User, m.command.Name)
	if err != nil {
		return nil, err
	}
	if err := access.RequireProject(RoleOwner); err != nil {
		return nil, err
	}
	project, change := access.Project, &pb.ProjectItemChange{}
	_, err = m.deleteGrants(access, "", selectEveryGrant)
	tags := makeKey(tableTag, project.Id)
	err = cmp.Or(err, m.releaseName(access), m.tx.DeleteRange(tags, kv.GetPrefixEnd(tags)), m.storeDescription(project.Id, nil),
		m.tx.Set(append(makeKey(tableDeletedProject), project.Name...), binary.BigEndian.AppendUint64(nil, project.Id)))
	if duplicates := makeKey(tableDuplicates, project.Id); m.entry.Version >= version.V5 {
		err = cmp.Or(err, m.tx.DeleteRange(duplicates, kv.GetPrefixEnd(duplicates)))
	}
	for _, id := range project.CollectionIds {
		change.Removals = append(change.Removals, &pb.ProjectItemChange_Removal{CollectionId: id})
		err = cmp.Or(err, m.tx.Delete(makeKey(tableFrozen, id, project.Id)))
	}
	if err == nil && len(change.Removals) > 0 {
		err = m.appendItemChange(project, change)
	}
	if err != nil {
		return nil, err
	}
	project.Deleted, project.Frozen, project.TagCount, project.HoldVersion = true, false, 0, project.Version+1
	return m.saveRevocation(project, &pb.AuditRecord{Action: "delete"})
}

// checkDeletedName returns errcode.Conflict if a deleted project with the command's name may have been cited. Otherwise
// it returns the last version of that project, or 0. A new one continues from it, so no late request applies to it.
func (m *mutation) checkDeletedName() (lastVersion uint64, _ error) {
	value, found, err := m.tx.Get(append(makeKey(tableDeletedProject), m.command.Name...))
	if !found {
		return 0, err
	}
	err = ScanHistory(m.tx, binary.BigEndian.Uint64(value), func(record *pb.AuditRecord) error {
		if lastVersion = max(lastVersion, record.ProjectVersion); record.Action == "tag" || record.Action == "freeze" {
			return errcode.New(errcode.Conflict, "name %q is reserved, because a deleted project may be cited under it", m.command.Name)
		}
		return nil
	})
	return lastVersion, err
}

// HasDeletedProject reports whether a deleted project had name.
func HasDeletedProject(reader kv.Reader, name string) (bool, error) {
	_, found, err := reader.Get(append(makeKey(tableDeletedProject), name...))
	return found, err
}
