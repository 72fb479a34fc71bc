package sharing

import (
	"cmp"
	"encoding/binary"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

func makeRevocationKey(projectID uint64, user string) []byte {
	return append(makeKey(tableRevocation, projectID), user...)
}

// saveRevocation is saveProject for a change that fences every earlier grant and addition.
func (m *mutation) saveRevocation(project *pb.Project, record *pb.AuditRecord) (*pb.SharingResult, error) {
	project.RevocationVersion = project.Version + 1
	return m.saveProject(project, record)
}

// everyUser stands in tableRevocation for a transfer of a collection or group, and for a collection's new directory.
const everyUser = ""

// saveName records a change of the grants or the owner of a name.
func (m *mutation) saveName(access *Access, record *pb.AuditRecord) (*pb.SharingResult, error) {
	switch {
	case access.Project != nil:
		return m.saveProject(access.Project, record)
	case access.Group != nil:
		return &pb.SharingResult{}, m.saveGroup(access.Group, record)
	}
	record.Name = access.Name
	return &pb.SharingResult{}, m.appendHistory(access.GetID(), record)
}

// setFence fences the requests by and for user that have read the name before the current command.
func (m *mutation) setFence(access *Access, user string) error {
	nextVersion := m.entry.Index
	if access.Project != nil {
		nextVersion = access.Project.Version + 1
	}
	return m.tx.Set(makeRevocationKey(access.GetID(), user), binary.BigEndian.AppendUint64(nil, nextVersion))
}

// saveUserRevocation is saveName for a change that takes access away from record.TargetUser. It fences
// the earlier requests by and for that user, and ends the guests that have lost their creator's right to grant.
func (m *mutation) saveUserRevocation(access *Access, record *pb.AuditRecord) (*pb.SharingResult, error) {
	if m.entry.Version < version.V2 {
		return m.saveRevocation(access.Project, record)
	}
	if err := m.setFence(access, record.TargetUser); err != nil {
		return nil, err
	}
	result, err := m.saveName(access, record)
	if err != nil {
		return nil, err
	}
	return result, m.endInvalidGuests(access, record.TargetUser)
}

// checkGrantFence is checkUserFence for any name. The version of a collection or group is an index of the log.
func (m *mutation) checkGrantFence(access *Access, user string) error {
	if access.Project != nil {
		return checkUserFence(m.tx, access.Project, user, m.command.ReadVersion)
	}
	registry, err := membership.GetRegistry(m.tx)
	fenceIndex := max(access.GetID(), registry.GetHistory().GetFirstIndex())
	for _, fencedUser := range []string{everyUser, user} {
		value, found, readErr := m.tx.Get(makeRevocationKey(access.GetID(), fencedUser))
		if err = cmp.Or(err, readErr); found {
			fenceIndex = max(fenceIndex, binary.BigEndian.Uint64(value))
		}
	}
	if err == nil && fenceIndex > m.command.ReadVersion {
		return errcode.New(errcode.Conflict, "%q had a revocation of %s, a transfer or a change of its directory at log index %d, after the index %d that the request "+
			"read: review its grants and try again, with a client of this release", access.Name, user, fenceIndex, m.command.ReadVersion)
	}
	return err
}

// saveRemoval is saveProject after appendItemChange has stored removals. It fences the earlier additions
// of overlapping paths.
func (m *mutation) saveRemoval(project *pb.Project, record *pb.AuditRecord) (*pb.SharingResult, error) {
	if m.entry.Version < version.V2 {
		return m.saveRevocation(project, record)
	}
	project.RemovalVersion = project.Version + 1
	return m.saveProject(project, record)
}

func newFenceError(project *pb.Project, change string, changeVersion, readVersion uint64) error {
	return errcode.New(errcode.Conflict,
		"project %q had %s in version %d, after the version %d that the request read: "+
			"review the project and try again", project.Name, change, changeVersion, readVersion)
}

// checkUserFence returns errcode.Conflict if a revocation that applies to user came after readVersion.
func checkUserFence(reader kv.Reader, project *pb.Project, user string, readVersion uint64) error {
	if project.RevocationVersion > readVersion {
		return newFenceError(project, "a revocation", project.RevocationVersion, readVersion)
	}
	value, found, err := reader.Get(makeRevocationKey(project.Id, user))
	if found && binary.BigEndian.Uint64(value) > readVersion {
		return newFenceError(project, "a revocation of "+user, binary.BigEndian.Uint64(value), readVersion)
	}
	return err
}

// CheckAdditionFence returns errcode.Conflict if user cannot add any path to project with readVersion.
// A sender that has read no version is refused after any removal, which spares a scan of all of them.
func CheckAdditionFence(reader kv.Reader, project *pb.Project, user string, readVersion uint64) error {
	if readVersion == 0 && project.RemovalVersion > 0 {
		return newFenceError(project, "a removal", project.RemovalVersion, readVersion)
	}
	return checkUserFence(reader, project, user, readVersion)
}

// checkStageFence returns errcode.Conflict if the command's user was revoked after its read version, or a
// path that overlaps stage was removed. A stage that does not list all its paths covers its collections.
func (m *mutation) checkStageFence(project *pb.Project, stage *pb.ProjectStage) error {
	readVersion := m.command.ReadVersion
	err := CheckAdditionFence(m.tx, project, m.command.User, readVersion)
	if err != nil || project.RemovalVersion <= readVersion {
		return err
	}
	added := pathSet{}
	for _, path := range stage.Paths {
		added.addPath(path)
	}
	collectionNames := map[uint64]string{}
	for _, id := range stage.CollectionIds {
		collection, err := GetCollection(m.tx, id)
		if err != nil {
			return err
		}
		collectionNames[id] = collection.Name
		if len(stage.Paths) == 0 || stage.OmittedPathCount > 0 {
			added.addPath([]byte(collection.Name))
		}
	}
	return scanRemovals(m.tx, project.Id, readVersion+1, func(atVersion uint64, change *pb.ProjectItemChange) error {
		for _, removal := range change.Removals {
			name, isStaged := collectionNames[removal.CollectionId]
			if path := names.JoinProjectPath(name, removal.Path); isStaged && added.hasOverlap(path) {
				return newFenceError(project, "a removal of "+names.EscapeText(string(path)), atVersion, readVersion)
			}
		}
		return nil
	})
}

// scanRemovals visits the item changes of a project that have removals, from firstVersion on.
func scanRemovals(
	reader kv.Reader, projectID, firstVersion uint64, visit func(uint64, *pb.ProjectItemChange) error,
) error {
	visitChange := func(changeVersion uint64, change *pb.ProjectItemChange) error {
		if len(change.Removals) == 0 {
			return nil
		}
		return visit(changeVersion, change)
	}
	return scanItemChanges(reader, projectID, firstVersion, LatestVersion, visitChange)
}
