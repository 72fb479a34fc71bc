package auditquery

import (
	"context"
	"slices"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// addFormerPaths adds to f.formerPaths those of record, a change of the history.
func (f *auditFilter) addFormerPaths(record *pb.AuditRecord) {
	if f.resolved.Project == nil || record.Action != "remove" && record.Action != "update" {
		return
	}
	for _, path := range record.Paths {
		if hasOverlap(path, f.path) {
			f.formerPaths[string(path)] = true
		}
	}
	if record.OmittedPathCount > 0 && f.mayHoldPath(record.Name, 0) {
		f.formerPaths[string(f.path)] = true
	}
}

// loadFormerHashes adds the files that have left a project to the results of loadHashes. Only their collection still has
// their hashes, so for anyone but its owner, every seed counts as partly unknown.
func (f *auditFilter) loadFormerHashes(ctx context.Context) error {
	collections := f.resolved.SelectCollections(f.path)
	if len(f.formerPaths) == 0 || len(collections) != 1 {
		return nil
	}
	collection := collections[0]
	if collection.Owner != f.resolved.User {
		f.hasOmittedPaths = true
		return nil
	}
	resolved, err := f.ResolveName(ctx, collection.Name)
	if err != nil {
		return err
	}
	source := &auditFilter{Request: f.Request, resolved: resolved, path: f.resolved.ToCollectionPath(f.path)}
	if err := source.loadHashes(ctx, collection.Name); err != nil {
		return err
	}
	selectFormerPaths := func(paths [][]byte) [][]byte {
		return slices.DeleteFunc(paths, func(path []byte) bool {
			for ancestor := range names.WalkAncestors(names.JoinProjectPath(collection.Name, path)) {
				if f.formerPaths[string(ancestor)] {
					return false
				}
			}
			return true
		})
	}
	for id, paths := range source.pathsByHash {
		f.pathsByHash[id] = append(f.pathsByHash[id], selectFormerPaths(paths)...)
	}
	f.deletedPathsByStripe, f.hasOmittedPaths = map[uint64][][]byte{}, f.hasOmittedPaths || source.hasOmittedPaths
	for stripeID, paths := range source.deletedPathsByStripe {
		f.deletedPathsByStripe[stripeID] = selectFormerPaths(paths)
	}
	return nil
}
