package auditquery

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

type projectVersion struct{ projectID, version uint64 }

// mayServePath is mayHoldPath for the project of record, but knows that the addition of an ancestor ends no removal.
func (f *auditFilter) mayServePath(record *pb.AuditRecord, version uint64) (bool, error) {
	mayHold, changes := f.mayHoldPath(record.Name, version), f.changes[record.Name]
	collections := f.resolved.SelectCollections(f.path)
	if !mayHold || version == 0 || len(collections) != 1 ||
		!slices.ContainsFunc(changes, func(change *pathChange) bool { return change.isRemoval }) ||
		slices.ContainsFunc(changes, func(change *pathChange) bool { return change.isRestore }) {
		return mayHold, nil
	}
	key := projectVersion{record.NameId, version}
	isRemoved, isKnown := f.isRemoved[key]
	if !isKnown {
		var err error
		if isRemoved, err = f.isPathRemoved(key, collections[0].Id); err != nil {
			return false, err
		}
		f.isRemoved[key] = isRemoved
	}
	return !isRemoved, nil
}

// isPathRemoved reports whether the rules of a project version exclude all of f.path. It returns false if they are incomplete.
func (f *auditFilter) isPathRemoved(key projectVersion, collectionID uint64) (bool, error) {
	reader := f.Replica.GetReader(raftgroup.Access)
	project, err := sharing.FindProject(reader, key.projectID)
	if project == nil || err != nil || project.Version < key.version {
		return false, err
	}
	project.ItemVersion = min(project.ItemVersion, key.version)
	rules, err := sharing.LoadProjectRules(reader, project)
	if err != nil || len(rules.LegacyRecords) > 0 {
		return false, err
	}
	return rules.GetPathRules(collectionID).IsSubtreeRemoved(f.resolved.ToCollectionPath(f.path)), nil
}
