package regions

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

// pruningInterval bounds the record for a path that is replaced often. After that many entries, those that the index has
// at no path are deleted, except the last retainedEntryCount, whose renames it may not have yet.
const (
	pruningInterval    = 64
	retainedEntryCount = 32
)

func (p *Policy) getInodesFileName() string { return "rule-inodes-" + p.collection.Name }

// loadInodeHistory takes the rules from the record if rules is nil.
func (p *Policy) loadInodeHistory(rules *ruleSet) (*inodeHistory, error) {
	record := &pb.AgentRuleInodes{}
	err := p.service.registry.ReadRecord(p.getInodesFileName(), record)
	return newInodeHistory(record, rules, p.service.registry.IsRegionInside), err
}

// RecordRuleInodes records the inodes that the paths of all rules, and their ancestors, have now.
func (p *Policy) RecordRuleInodes(ctx context.Context) error {
	if err := p.loadRules(); err != nil || p.requestedRegion == "" && p.getRules().UniformRegion != "" {
		return err
	}
	rules, err := p.listRules(ctx)
	if err != nil {
		return err
	}
	history := newInodeHistory(&pb.AgentRuleInodes{}, rules, p.service.registry.IsRegionInside)
	return p.recordInodes(ctx, rules, p.readInodes(ctx, listTrackedPaths(history.record)))
}

// recordInodes keeps the recorded rules if rules is nil.
func (p *Policy) recordInodes(ctx context.Context, rules *ruleSet, observed observedInodes) error {
	defer p.service.deleteTrackedInodes(p.collection.Name)
	var prunablePaths map[string]bool
	record := &pb.AgentRuleInodes{}
	err := p.service.registry.UpdateRecord(p.getInodesFileName(), record, func() {
		prunablePaths = newInodeHistory(record, rules, p.service.registry.IsRegionInside).addObservations(observed)
	})
	if err == nil && rules != nil {
		dataset.FlushEvents() // A creation that precedes a rule must not count for it.
		p.service.getCreationTracker(p.collection.Name).setTrackedPaths(listTrackedPaths(record))
	}
	if err != nil || len(prunablePaths) == 0 {
		return err
	}
	return p.pruneEntries(ctx, newInodeHistory(record, nil, p.service.registry.IsRegionInside), prunablePaths)
}

// pruneEntries deletes the earlier entries of paths whose inodes have left the collection.
func (p *Policy) pruneEntries(ctx context.Context, history *inodeHistory, paths map[string]bool) error {
	inodeByPath, observed, err := p.findRecordedInodes(ctx, history, []string{""})
	if err != nil {
		return err
	}
	isIndexed := map[*inodeEntry]bool{}
	for path, inode := range inodeByPath {
		for _, entry := range history.listFormerEntries(path, inode, observed) {
			isIndexed[entry] = true
		}
	}
	type entryKey struct {
		path    string
		inode   uint64
		birthNs int64
	}
	getKey := func(entry *inodeEntry) entryKey { return entryKey{string(entry.Path), entry.Inode, entry.BirthNs} }
	isDeleted, laterCounts := map[entryKey]bool{}, map[string]int{}
	for _, entry := range slices.Backward(history.record.Entries) {
		if path := string(entry.Path); paths[path] {
			isDeleted[getKey(entry)] = laterCounts[path] >= retainedEntryCount && !isIndexed[entry]
			laterCounts[path]++
		}
	}
	record := &pb.AgentRuleInodes{}
	return p.service.registry.UpdateRecord(p.getInodesFileName(), record, func() {
		record.Entries = slices.DeleteFunc(record.Entries, func(entry *inodeEntry) bool { return entry.EndGeneration != 0 && isDeleted[getKey(entry)] })
	})
}

// loadTrackedInodes returns the current entry, or nil, for each path of listTrackedPaths. The result must not be changed.
func (p *Policy) loadTrackedInodes() (observedInodes, error) {
	s := p.service
	s.trackedInodesMutex.Lock()
	defer s.trackedInodesMutex.Unlock()
	if tracked := s.trackedInodesByName[p.collection.Name]; tracked != nil {
		return tracked, nil
	}
	record, tracked := &pb.AgentRuleInodes{}, observedInodes{}
	if err := s.registry.ReadRecord(p.getInodesFileName(), record); err != nil {
		return nil, err
	}
	paths := listTrackedPaths(record)
	s.getCreationTracker(p.collection.Name).setTrackedPaths(paths)
	for _, path := range paths {
		tracked[path] = nil
	}
	for _, entry := range record.Entries {
		if _, isTracked := tracked[string(entry.Path)]; isTracked && entry.EndGeneration == 0 {
			tracked[string(entry.Path)] = entry
		}
	}
	s.trackedInodesByName[p.collection.Name] = tracked
	return tracked, nil
}

func (s *Service) deleteTrackedInodes(collectionName string) {
	s.trackedInodesMutex.Lock()
	defer s.trackedInodesMutex.Unlock()
	delete(s.trackedInodesByName, collectionName)
}

// beginScanObserver implements indexer.ScanObserver. It records the inodes that appear at restricted paths between two protects.
func (s *Service) beginScanObserver(ctx context.Context, collection *pb.Collection) (observeChanges func([]statcache.Change), endScan func()) {
	p := &Policy{service: s, collection: collection}
	tracked, err := p.loadTrackedInodes()
	var mutex sync.Mutex
	isChanged := map[string]bool{}
	observeChanges = func(changes []statcache.Change) {
		for _, change := range changes {
			if _, isTracked := tracked[change.Path]; isTracked && change.Record != nil {
				mutex.Lock()
				isChanged[change.Path] = true
				mutex.Unlock()
			}
		}
	}
	return observeChanges, func() {
		mutex.Lock()
		paths := addAncestors(slices.Collect(maps.Keys(isChanged)))
		mutex.Unlock()
		ctx := context.WithoutCancel(ctx) // No later scan repeats the changes of an interrupted one.
		observed := p.readInodes(ctx, paths)
		if slices.ContainsFunc(paths, func(path string) bool { return observed[path] != nil && !isSameInode(tracked[path], observed[path]) }) {
			err = p.recordInodes(ctx, nil, observed)
		}
		if err = errors.Join(err, p.recordCreatedDirectories(ctx)); err != nil {
			s.runtime.Logger.Warn("the inodes of restricted paths were not recorded", "collection", collection.Name, "error", err)
		}
	}
}

// readInodes gives up after pathCheckTimeout without progress.
func (p *Policy) readInodes(ctx context.Context, paths []string) observedInodes {
	type result struct {
		path  string
		entry *inodeEntry
		err   error
	}
	entryByPath, results := observedInodes{}, make(chan result, len(paths))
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
func readInode(root *dataset.Directory, path string) (*inodeEntry, error) {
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
	entry := &inodeEntry{Path: []byte(path), Inode: stat.Inode, Type: stat.Type}
	if birthTime := parent.GetBirthTime(name); !birthTime.IsZero() {
		entry.BirthNs = birthTime.UnixNano()
	} else if !stat.Type.IsDirectory() {
		return nil, nil
	}
	return entry, nil
}
