package regions

import (
	"context"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/linktree"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

// findRenamedPaths returns the indexed paths to which the rename of a path above or within subtrees has taken one of rules.
func (p *Policy) findRenamedPaths(ctx context.Context, rules *ruleSet, subtrees []string) ([]unboundTargets, error) {
	history, err := p.loadInodeHistory(rules)
	if err != nil || len(history.record.Entries) == 0 {
		return nil, err
	}
	inodeByPath, observed, err := p.findRecordedInodes(ctx, history, subtrees)
	if err != nil || len(inodeByPath) == 0 {
		return nil, err
	}
	job, release, err := p.service.indexer.GetUpdater(p.collection.Name).PrepareRootlessJob(p.collection)
	if err != nil {
		return nil, err
	}
	defer release()
	sourcesByRegion := map[string]map[string]string{}
	for path, inode := range inodeByPath {
		for _, rule := range history.listRenamedRules(path, inode, observed) {
			if record, err := job.Cache.GetRecord(rule.path); err != nil {
				return nil, err
			} else if record == nil {
				continue
			}
			if sourcesByRegion[rule.region] == nil {
				sourcesByRegion[rule.region] = map[string]string{}
			}
			sourcesByRegion[rule.region][rule.path] = rule.formerPath
		}
	}
	var renamed []unboundTargets
	for _, ruleRegion := range slices.Sorted(maps.Keys(sourcesByRegion)) {
		renamed = append(renamed, newUnboundTargets(ruleRegion, sourcesByRegion[ruleRegion], newRenameRefusal))
	}
	return renamed, nil
}

// findRecordedInodes returns the indexed paths above and within subtrees whose inode number history has for another path,
// and what both paths have now.
func (p *Policy) findRecordedInodes(
	ctx context.Context, history *inodeHistory, subtrees []string,
) (inodeByPath map[string]uint64, _ observedInodes, _ error) {
	inodeByPath, needsRead := map[string]uint64{}, map[string]bool{}
	err := p.scanRecords(subtrees, func(indexed statcache.PathRecord) {
		for _, entry := range history.listFormerEntries(indexed.Path, indexed.Inode, nil) {
			inodeByPath[indexed.Path], needsRead[indexed.Path], needsRead[string(entry.Path)] = indexed.Inode, true, true
		}
	})
	if err != nil {
		return nil, nil, err
	}
	observed := p.readInodes(ctx, slices.Sorted(maps.Keys(needsRead)))
	return inodeByPath, observed, context.Cause(ctx)
}

// findRenamedSubtrees returns, by region, the paths in the whole collection to which a rename may have taken links. It searches
// only if a recorded directory or link has left its path. The index may lack the new path, because that is unreadable or recent,
// so it also examines failedPaths and the former directories.
func (p *Policy) findRenamedSubtrees(ctx context.Context, rules *ruleSet, job scan.Job, failedPaths [][]byte) (map[string][]string, error) {
	history, err := p.loadInodeHistory(rules)
	if err != nil {
		return nil, err
	}
	formerParents := p.listFormerParents(ctx, history)
	if len(formerParents) == 0 {
		return nil, nil
	}
	renamed, err := p.findRenamedPaths(ctx, rules, []string{""})
	if err != nil {
		return nil, err
	}
	pathsByRegion := map[string][]string{}
	for _, targets := range renamed {
		pathsByRegion[targets.region] = targets.sortedPaths
	}
	var candidates []string
	for _, path := range failedPaths {
		if len(path) > 0 {
			candidates = append(candidates, string(path))
		}
	}
	err = job.Tasks.RunTask(ctx, func() error {
		for i := 0; i < len(formerParents) && ctx.Err() == nil; i++ {
			job.WorkCount.Add(1)
			candidates = append(candidates, listRecordedChildren(job.Root, formerParents[i], history)...)
		}
		return ctx.Err()
	})
	if err != nil {
		return nil, err
	}
	observed := p.readInodes(ctx, candidates)
	for path, entry := range observed {
		if !entry.GetType().IsDirectory() || job.Filter.IsSubtreeExcluded(path) {
			continue
		}
		for _, rule := range history.listRenamedRules(path, entry.Inode, observed) {
			pathsByRegion[rule.region] = append(pathsByRegion[rule.region], rule.path)
		}
	}
	return pathsByRegion, context.Cause(ctx)
}

// listFormerParents returns the parents of the paths that no longer have a directory or link that history has for them.
func (p *Policy) listFormerParents(ctx context.Context, history *inodeHistory) []string {
	entriesByPath, isParent := map[string][]*inodeEntry{}, map[string]bool{}
	for _, entry := range history.record.Entries {
		if entry.Type.IsDirectory() || entry.Type == pb.EntryType_ENTRY_TYPE_SYMLINK {
			entriesByPath[string(entry.Path)] = append(entriesByPath[string(entry.Path)], entry)
		}
	}
	observed := p.readInodes(ctx, slices.Sorted(maps.Keys(entriesByPath)))
	for path, entries := range entriesByPath {
		if slices.ContainsFunc(entries, func(entry *inodeEntry) bool { return !isSameInode(entry, observed[path]) }) {
			parent, _ := dataset.SplitPath(path)
			isParent[parent] = true
		}
	}
	return slices.Sorted(maps.Keys(isParent))
}

// listRecordedChildren returns the paths in the directory at path whose inode number history has for another path. It ignores
// errors: the search for links reports an unreadable ancestor of a rule.
func listRecordedChildren(root *dataset.Directory, path string, history *inodeHistory) (children []string) {
	directory, err := root.OpenDirectory(path)
	if err != nil {
		return nil
	}
	defer directory.Close()
	_ = directory.ListEntries(func(entries []dataset.Entry) bool {
		for _, entry := range entries {
			if child := dataset.JoinPath(path, entry.Name); len(history.listFormerEntries(child, entry.Inode, nil)) > 0 {
				children = append(children, child)
			}
		}
		return true
	})
	return children
}

// scanRecords visits the records of the stat cache above and within subtrees.
func (p *Policy) scanRecords(subtrees []string, visit func(statcache.PathRecord)) error {
	job, release, err := p.service.indexer.GetUpdater(p.collection.Name).PrepareRootlessJob(p.collection)
	if err != nil {
		return err
	}
	defer release()
	snapshot, workCount := job.Cache.OpenSnapshot(), &p.service.registry.GetState(p.collection.Name).WorkCount
	defer snapshot.Close()
	for _, path := range append(linktree.ListAncestors(subtrees), subtrees...) {
		record, err := snapshot.GetRecord(path)
		if err != nil {
			return err
		}
		if record != nil && path != "" {
			visit(statcache.PathRecord{Path: path, Record: *record})
		}
	}
	for _, path := range subtrees {
		for record, err := range snapshot.ListRecords(dataset.JoinPath(path, "")) {
			if err != nil {
				return err
			}
			workCount.Add(1)
			visit(record)
		}
	}
	return nil
}

func newRenameRefusal(formerPath, formerRegion, path string, cause error) error {
	return errcode.New(errcode.Placement, "%q in region %q has been renamed, and now includes %q: %w; if the regions conflict, "+
		"undo the rename, or move it to a path without a region", formerPath, formerRegion, path, cause)
}
