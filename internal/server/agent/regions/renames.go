package regions

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/linktree"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

// A rule belongs to a path. So that a rename does not end it, the agent records the inode at each such path, and a
// protect that finds the inode at another path gives that the same region.

// maxInodesPerPath bounds the record for a path that is replaced often. A protect that finds a former inode records it
// for its new path.
const maxInodesPerPath = 8

func (p *Policy) getInodesFileName() string { return "rule-inodes-" + p.collection.Name }

// RecordRuleInodes records the inodes that the paths of all rules have now.
func (p *Policy) RecordRuleInodes(ctx context.Context) error {
	if err := p.loadRules(); err != nil || p.requestedRegion == "" && p.getRules().UniformRegion != "" {
		return err
	}
	rules, err := p.listRules(ctx)
	if err != nil {
		return err
	}
	hasRule := map[string]bool{}
	for _, subtrees := range rules.subtreesByRegion {
		for path := range subtrees {
			hasRule[path] = true
		}
	}
	delete(hasRule, "")
	observedByPath := p.readInodes(ctx, slices.Sorted(maps.Keys(hasRule)))
	record := &pb.AgentRuleInodes{}
	return p.service.registry.UpdateRecord(p.getInodesFileName(), record, func() {
		entriesByPath := map[string][]*pb.AgentRuleInodes_Entry{}
		for _, entry := range record.Entries {
			// A restore can remove a rule until it is repeated, so an entry stays without one.
			if path := string(entry.Path); !isSameInode(entry, observedByPath[path]) {
				entriesByPath[path] = append(entriesByPath[path], entry)
			}
		}
		for path, entry := range observedByPath {
			if entry != nil {
				entriesByPath[path] = append(entriesByPath[path], entry)
			}
		}
		record.Entries = nil
		for _, path := range slices.Sorted(maps.Keys(entriesByPath)) {
			entries := entriesByPath[path]
			record.Entries = append(record.Entries, entries[max(0, len(entries)-maxInodesPerPath):]...)
		}
	})
}

func isSameInode(recorded, observed *pb.AgentRuleInodes_Entry) bool {
	return observed != nil && recorded.Inode == observed.Inode && recorded.BirthNs == observed.BirthNs
}

// readInodes returns nil for each of paths that is absent or cannot be identified. It omits those that it cannot read, and
// gives up after pathCheckTimeout without progress.
func (p *Policy) readInodes(ctx context.Context, paths []string) map[string]*pb.AgentRuleInodes_Entry {
	type result struct {
		path  string
		entry *pb.AgentRuleInodes_Entry
		err   error
	}
	entryByPath, results := map[string]*pb.AgentRuleInodes_Entry{}, make(chan result, len(paths))
	if len(paths) == 0 {
		return entryByPath
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer close(results)
		root, err := p.service.originals.OpenRoot(p.collection.Id)
		if err != nil {
			return
		}
		defer root.Close()
		for i := 0; i < len(paths) && ctx.Err() == nil; i++ {
			entry, err := readInode(root, paths[i])
			results <- result{paths[i], entry, err}
		}
	}()
	for workCount := &p.service.registry.GetState(p.collection.Name).WorkCount; ; workCount.Add(1) {
		select {
		case next, isOpen := <-results:
			if !isOpen {
				return entryByPath
			}
			if next.err == nil || dataset.IsAbsent(next.err) {
				entryByPath[next.path] = next.entry
			}
		case <-time.After(pathCheckTimeout):
			return entryByPath
		}
	}
}

// readInode returns nil if the inode number alone would identify a regular file, because those are reused too often.
func readInode(root *dataset.Directory, path string) (*pb.AgentRuleInodes_Entry, error) {
	parentPath, name := dataset.SplitPath(path)
	parent, err := root.OpenDirectory(parentPath)
	if err != nil {
		return nil, err
	}
	defer parent.Close()
	stat, err := parent.GetStat(name)
	if err != nil {
		return nil, err
	}
	entry := &pb.AgentRuleInodes_Entry{Path: []byte(path), Inode: stat.Inode}
	if birthTime := parent.GetBirthTime(name); !birthTime.IsZero() {
		entry.BirthNs = birthTime.UnixNano()
	} else if !stat.Type.IsDirectory() {
		return nil, nil
	}
	return entry, nil
}

// findRenamedPaths returns the indexed paths above and within subtrees that have the inode of another path of rules.
func (p *Policy) findRenamedPaths(ctx context.Context, rules *ruleSet, subtrees []string) ([]unboundTargets, error) {
	record := &pb.AgentRuleInodes{}
	if err := p.service.registry.ReadRecord(p.getInodesFileName(), record); err != nil || len(record.Entries) == 0 {
		return nil, err
	}
	entriesByInode, formerByPath := map[uint64][]*pb.AgentRuleInodes_Entry{}, map[string][]*pb.AgentRuleInodes_Entry{}
	for _, entry := range record.Entries {
		entriesByInode[entry.Inode] = append(entriesByInode[entry.Inode], entry)
	}
	err := p.scanRecords(subtrees, func(indexed statcache.PathRecord) {
		for _, entry := range entriesByInode[indexed.Inode] {
			if string(entry.Path) != indexed.Path {
				formerByPath[indexed.Path] = append(formerByPath[indexed.Path], entry)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	observedByPath := p.readInodes(ctx, slices.Sorted(maps.Keys(formerByPath)))
	var renamed []unboundTargets
	for _, ruleRegion := range slices.Sorted(maps.Keys(rules.subtreesByRegion)) {
		sourceByPath := map[string]string{}
		for path, entries := range formerByPath {
			observed, isRead := observedByPath[path]
			for _, entry := range entries {
				if _, hasRule := rules.subtreesByRegion[ruleRegion][string(entry.Path)]; hasRule && (!isRead || isSameInode(entry, observed)) {
					sourceByPath[path] = string(entry.Path)
				}
			}
		}
		if len(sourceByPath) > 0 {
			renamed = append(renamed, newUnboundTargets(ruleRegion, sourceByPath, newRenameRefusal))
		}
	}
	return renamed, context.Cause(ctx)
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
	return errcode.New(errcode.Placement, "%q in region %q has been renamed, and now includes %q: %w", formerPath, formerRegion, path, cause)
}
