package catalog

import (
	"cmp"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// orphanSource is a project, or one of its tags.
type orphanSource struct {
	projectID uint64
	tagName   string
}

// listTargetRemovals returns records for the link targets that left a project with record, a change of its history.
func (f *auditFilter) listTargetRemovals(record *pb.AuditRecord) (removals []*pb.AuditRecord, err error) {
	if record.Site != "" || record.ProjectVersion == 0 || record.Tag != "" && record.Action != "remove" {
		return nil, nil
	}
	source := orphanSource{record.NameId, record.Tag}
	if f.orphans[source] == nil {
		if f.orphans[source], err = f.listOrphanPaths(source, f.getPath(record)); err != nil {
			return nil, err
		}
	}
	for paths := range slices.Chunk(f.orphans[source][record.ProjectVersion], sharing.MaxHistoryPathCount) {
		removals = append(removals, &pb.AuditRecord{
			TimeNs: record.TimeNs, User: record.User, Action: "remove", Name: record.Name, IsProject: true, Tag: record.Tag,
			ProjectVersion: record.ProjectVersion, Paths: paths,
		})
	}
	return removals, nil
}

// listOrphanPaths returns the project paths of the orphans of source by version. It omits a directory if selected is
// within a part of it that stayed.
func (f *auditFilter) listOrphanPaths(source orphanSource, selected []byte) (map[uint64][][]byte, error) {
	reader, pathsByVersion := f.replica.GetReader(raftgroup.Access), map[uint64][][]byte{}
	project, err := sharing.FindProject(reader, source.projectID)
	if project == nil {
		return pathsByVersion, err
	}
	var tag *pb.Tag
	if source.tagName != "" {
		if tag, err = sharing.GetTag(reader, project, source.tagName); errcode.Get(err) == errcode.NotFound {
			return pathsByVersion, nil
		}
	}
	collections, listErr := sharing.ListProjectCollections(reader, project)
	if err := cmp.Or(err, listErr); err != nil {
		return nil, err
	}
	addPaths := func(version uint64, _ bool, orphans map[uint64][]sharing.Orphan) {
		for _, collection := range collections {
			isKept := func(path []byte) bool { return names.IsWithin(selected, names.JoinProjectPath(collection.Name, path)) }
			for _, orphan := range orphans[collection.Id] {
				if !slices.ContainsFunc(orphan.KeptPaths, isKept) {
					pathsByVersion[version] = append(pathsByVersion[version], names.JoinProjectPath(collection.Name, orphan.Path))
				}
			}
		}
	}
	return pathsByVersion, sharing.GetView(project, tag).ScanOrphans(reader, addPaths)
}
