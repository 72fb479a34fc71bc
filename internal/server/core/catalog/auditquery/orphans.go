package auditquery

import (
	"cmp"
	"slices"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// orphanPaths are the link targets that one change took from the current version of a project or, if tagName is set,
// only from that tag.
type orphanPaths struct {
	tagName string
	paths   [][]byte
}

// listTargetRemovals returns records for the link targets that left a project with record, a change of its history.
func (f *auditFilter) listTargetRemovals(
	record *pb.AuditRecord, reportProgress func() error,
) (removals []*pb.AuditRecord, err error) {
	if record.Site != "" || record.ProjectVersion == 0 {
		return nil, nil
	}
	if f.orphans[record.NameId] == nil {
		if f.orphans[record.NameId], err = f.loadOrphans(record.NameId, f.getPath(record), reportProgress); err != nil {
			return nil, err
		}
	}
	for _, orphans := range f.orphans[record.NameId][record.ProjectVersion] {
		for paths := range slices.Chunk(orphans.paths, sharing.MaxHistoryPathCount) {
			removals = append(removals, &pb.AuditRecord{
				TimeNs: record.TimeNs, User: record.User, Action: "remove", Name: record.Name, IsProject: true,
				Tag: orphans.tagName, ProjectVersion: record.ProjectVersion, Paths: paths,
			})
		}
	}
	return removals, nil
}

// loadOrphans returns, by version, the orphans of a project that overlap selected. It omits a directory if selected is
// within a part of it that stayed.
func (f *auditFilter) loadOrphans(projectID uint64, selected []byte, reportProgress func() error) (map[uint64][]orphanPaths, error) {
	reader, byVersion := f.Replica.GetReader(raftgroup.Access), map[uint64][]orphanPaths{}
	project, err := sharing.FindProject(reader, projectID)
	if project == nil {
		return byVersion, err
	}
	tags, err := sharing.ListTags(reader, projectID)
	collections, listErr := sharing.ListProjectCollections(reader, project)
	if err := cmp.Or(err, listErr); err != nil {
		return nil, err
	}
	type versionedPath struct {
		version uint64
		path    string
	}
	hasLeftCurrent := map[versionedPath]bool{}
	tags = slices.DeleteFunc(tags, func(tag *pb.Tag) bool { return tag.ItemVersion >= project.HoldVersion })
	for _, tag := range append([]*pb.Tag{nil}, tags...) {
		addPaths := func(version uint64, _ bool, orphans map[uint64][]sharing.Orphan) {
			listed := orphanPaths{tagName: tag.GetName()}
			for _, collection := range collections {
				isKept := func(path []byte) bool { return names.IsWithin(selected, names.JoinProjectPath(collection.Name, path)) }
				for _, orphan := range orphans[collection.Id] {
					path := names.JoinProjectPath(collection.Name, orphan.Path)
					key := versionedPath{version, string(path)}
					if hasOverlap(path, selected) && !hasLeftCurrent[key] && !slices.ContainsFunc(orphan.KeptPaths, isKept) {
						listed.paths = append(listed.paths, path)
						hasLeftCurrent[key] = tag == nil
					}
				}
			}
			byVersion[version] = append(byVersion[version], listed)
		}
		if err := cmp.Or(sharing.GetView(project, tag).ScanOrphans(reader, addPaths), reportProgress()); err != nil {
			return nil, err
		}
	}
	return byVersion, nil
}
