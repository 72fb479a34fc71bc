package sharing

import (
	"cmp"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// maxTagCount bounds the tags of a project, all of which a pruning or the end of a hold reads.
const maxTagCount = 1024

func makeTagKey(projectID uint64, name string) []byte {
	return append(makeKey(tableTag, projectID), name...)
}

// GetTag returns a tag of project, or errcode.NotFound.
func GetTag(reader kv.Reader, project *pb.Project, name string) (*pb.Tag, error) {
	tag := &pb.Tag{}
	found, err := kv.GetMessage(reader, makeTagKey(project.Id, name), tag)
	if err != nil {
		return nil, err
	}
	if !found {
		return nil, errcode.New(errcode.NotFound, "project %q has no tag %.80q", project.Name, name)
	}
	return tag, nil
}

// ListTags returns the tags of a project, oldest first.
func ListTags(reader kv.Reader, projectID uint64) (tags []*pb.Tag, _ error) {
	err := kv.ScanPrefix(reader, makeKey(tableTag, projectID), func(key, value []byte) error {
		tag := &pb.Tag{}
		tags = append(tags, tag)
		return decodeValue(key, value, tag)
	})
	slices.SortFunc(tags, func(a, b *pb.Tag) int { return cmp.Compare(a.Id, b.Id) })
	return tags, err
}

// FindProject returns nil if no project has id.
func FindProject(reader kv.Reader, id uint64) (*pb.Project, error) {
	project := &pb.Project{}
	if found, err := kv.GetMessage(reader, makeKey(tableProject, id), project); !found || err != nil {
		return nil, err
	}
	return project, nil
}

// ListProjects returns the projects for which isSelected is true. It reads every project.
func ListProjects(reader kv.Reader, isSelected func(*pb.Project) bool) (projects []*pb.Project, _ error) {
	err := kv.ScanPrefix(reader, makeKey(tableProject), func(key, value []byte) error {
		project := &pb.Project{}
		err := decodeValue(key, value, project)
		if isSelected(project) {
			projects = append(projects, project)
		}
		return err
	})
	return projects, err
}

// NeedsHolds reports whether project is frozen or has a tag.
func NeedsHolds(project *pb.Project) bool { return project.GetFrozen() || project.GetTagCount() > 0 }

// FindEqualTag returns the tag with name if it names the current items of project, and nil if the
// name is free for a new tag.
func FindEqualTag(reader kv.Reader, project *pb.Project, name string) (*pb.Tag, error) {
	tag, err := GetTag(reader, project, name)
	switch {
	case errcode.Get(err) == errcode.NotFound && project.TagCount >= maxTagCount:
		return nil, errcode.New(errcode.Invalid, "project %q has %d tags, which is the maximum",
			project.Name, project.TagCount)
	case errcode.Get(err) == errcode.NotFound:
		return nil, names.ValidateTag(name)
	case err == nil && tag.ItemVersion != project.ItemVersion:
		return nil, errcode.New(errcode.Conflict, "tag %q names an earlier version of project %q, and a tag never moves",
			name, project.Name)
	}
	return tag, err
}

// acceptHold tags or freezes the project, if it still has the items that the attempt holds.
func (m *mutation) acceptHold(held *pb.HeldVersion) (*pb.SharingResult, error) {
	project, err := m.getProject(RoleOwner)
	if err != nil {
		return nil, err
	}
	_, isAborted, err := m.tx.Get(makeKey(tableAbandoned, project.Id, held.AttemptId))
	switch {
	case err != nil:
		return nil, err
	case isAborted:
		return nil, errcode.New(errcode.Conflict, "the freeze or tag of project %q stalled and was abandoned: run it again",
			project.Name)
	case held.Tag.GetItemVersion() != project.ItemVersion:
		return nil, errcode.New(errcode.Conflict, "the files of project %q changed in version %d, after the held "+
			"version %d: review the project and try again", project.Name, project.ItemVersion, held.Tag.GetItemVersion())
	case held.Tag.GetName() == "":
		return m.freezeProject(project)
	}
	tag, err := FindEqualTag(m.tx, project, held.Tag.Name)
	if err != nil || tag != nil {
		return &pb.SharingResult{Project: project, Tag: tag}, err
	}
	tag = held.Tag
	if err := m.checkTagName(project, tag); err != nil {
		return nil, err
	}
	tag.Id, tag.TimeNs = project.Version+1, m.entry.TimeNanos
	if err := kv.SetMessage(m.tx, makeTagKey(project.Id, tag.Name), tag); err != nil {
		return nil, err
	}
	project.TagCount++
	result, err := m.saveProject(project, &pb.AuditRecord{Action: "tag", Tag: tag.Name})
	result.Tag = tag
	return result, err
}

// freezeWithoutHold is the freeze of version.V1, whose projects get their holds after the activation.
func (m *mutation) freezeWithoutHold() (*pb.SharingResult, error) {
	if m.entry.Version >= version.V2 {
		return nil, errcode.New(errcode.Conflict, "federation version %d was activated during the freeze: run it again",
			m.entry.Version)
	}
	project, err := m.getProject(RoleOwner)
	if err != nil {
		return nil, err
	}
	return m.freezeProject(project)
}

func (m *mutation) freezeProject(project *pb.Project) (*pb.SharingResult, error) {
	if project.Frozen {
		return &pb.SharingResult{Project: project}, nil
	}
	project.Frozen = true
	for _, collectionID := range project.CollectionIds {
		if err := m.tx.Set(makeKey(tableFrozen, collectionID, project.Id), nil); err != nil {
			return nil, err
		}
	}
	return m.saveProject(project, &pb.AuditRecord{Action: "freeze"})
}

func (m *mutation) deleteTag(name string) (*pb.SharingResult, error) {
	project, err := m.getProject(RoleOwner)
	if err != nil {
		return nil, err
	}
	tag, err := GetTag(m.tx, project, name)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(m.tx.Delete(makeTagKey(project.Id, name)), m.reserveTagName(project, tag)); err != nil {
		return nil, err
	}
	project.TagCount--
	project.HoldVersion = project.Version + 1
	result, err := m.saveProject(project, &pb.AuditRecord{Action: "delete-tag", Tag: name})
	return result, cmp.Or(err, m.endInvalidProjectGuests(&Access{Name: project.Name, Project: project}))
}
