package regions

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
)

// pruningInterval bounds the record for a path that is replaced often. After that many entries, those that the next scan of the
// whole collection finds at no path are deleted, except the last retainedEntryCount, which may be moving during that scan.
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
	if err == nil {
		err = p.recordCreatedDirectories(ctx, nil) // A rename that precedes a rule must not count for it.
	}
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
	if err == nil && len(prunablePaths) > 0 {
		p.service.requestPruning(p.collection.Name, prunablePaths, record.Generation)
	}
	return err
}

// requestPruning lets the next scan of the whole collection prune the entries of paths that have ended by generation.
func (s *Service) requestPruning(collectionName string, paths map[string]bool, generation uint64) {
	s.trackedInodesMutex.Lock()
	defer s.trackedInodesMutex.Unlock()
	if s.pruningRequestsByName[collectionName] == nil {
		s.pruningRequestsByName[collectionName] = map[string]uint64{}
	}
	for path := range paths {
		s.pruningRequestsByName[collectionName][path] = generation
	}
}

func (s *Service) listPruningRequests(collectionName string) (generationByPath map[string]uint64) {
	s.trackedInodesMutex.Lock()
	defer s.trackedInodesMutex.Unlock()
	return maps.Clone(s.pruningRequestsByName[collectionName])
}

func (s *Service) deletePruningRequests(collectionName string, generationByPath map[string]uint64) {
	s.trackedInodesMutex.Lock()
	defer s.trackedInodesMutex.Unlock()
	maps.DeleteFunc(s.pruningRequestsByName[collectionName], func(path string, generation uint64) bool { return generationByPath[path] == generation })
}

// pruneEntries deletes the earlier entries whose inodes have left the collection. It follows a scan of the whole collection,
// before which listPruningRequests has returned generationByPath. The cache may still lack the changedInodes of that scan.
func (p *Policy) pruneEntries(ctx context.Context, generationByPath map[string]uint64, changedInodes map[uint64]bool) error {
	defer p.service.deletePruningRequests(p.collection.Name, generationByPath)
	history, err := p.loadInodeHistory(nil)
	if err != nil {
		return err
	}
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
		if path := string(entry.Path); generationByPath[path] != 0 {
			isDeleted[getKey(entry)] = laterCounts[path] >= retainedEntryCount && !isIndexed[entry] && !changedInodes[entry.Inode]
			laterCounts[path]++
		}
	}
	record := &pb.AgentRuleInodes{}
	return p.service.registry.UpdateRecord(p.getInodesFileName(), record, func() {
		record.Entries = slices.DeleteFunc(record.Entries, func(entry *inodeEntry) bool {
			return isDeleted[getKey(entry)] && entry.EndGeneration != 0 && entry.EndGeneration <= generationByPath[string(entry.Path)]
		})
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
