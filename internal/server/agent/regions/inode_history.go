package regions

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/linktree"
)

// A rule belongs to a path. So that a rename does not end it, the agent records the inodes at and above each such path,
// and a protect that finds one at another path gives that the same rules.

type (
	inodeEntry = pb.AgentRuleInodes_Entry
	inodeRule  = pb.AgentRuleInodes_Rule
)

// observedInodes has nil for a path that is absent or cannot be identified, and omits one that has not been read.
type observedInodes map[string]*inodeEntry

// inodeHistory interprets and changes a record. It does no I/O.
type inodeHistory struct {
	record *pb.AgentRuleInodes
	// generation is that of the changes to record.
	generation     uint64
	entriesByInode map[uint64][]*inodeEntry
	isRegionInside func(inner, outer string) bool
}

// renamedRule is the rule of formerPath, which a rename has taken to path.
type renamedRule struct{ formerPath, path, region string }

// newInodeHistory gives record the current rules, unless those are nil.
func newInodeHistory(record *pb.AgentRuleInodes, rules *ruleSet, isRegionInside func(inner, outer string) bool) *inodeHistory {
	h := &inodeHistory{record, record.Generation + 1, map[uint64][]*inodeEntry{}, isRegionInside}
	for _, entry := range record.Entries {
		h.entriesByInode[entry.Inode] = append(h.entriesByInode[entry.Inode], entry)
	}
	if rules == nil {
		return h
	}
	ruleByPath := map[string]*inodeRule{}
	for _, rule := range record.Rules {
		// A restore can remove a rule until it is repeated, so its generation stays.
		ruleByPath[string(rule.Path)], rule.Regions = rule, nil
	}
	for _, ruleRegion := range slices.Sorted(maps.Keys(rules.subtreesByRegion)) {
		for path := range rules.subtreesByRegion[ruleRegion] {
			if ruleByPath[path] == nil {
				ruleByPath[path], record.Generation = &inodeRule{Path: []byte(path), FirstGeneration: h.generation}, h.generation
			}
			ruleByPath[path].Regions = append(ruleByPath[path].Regions, ruleRegion)
		}
	}
	record.Rules = nil
	for _, path := range slices.Sorted(maps.Keys(ruleByPath)) {
		record.Rules = append(record.Rules, ruleByPath[path])
	}
	return h
}

func isSameInode(recorded, observed *inodeEntry) bool {
	return recorded != nil && observed != nil && recorded.Inode == observed.Inode && recorded.BirthNs == observed.BirthNs
}

// listTrackedPaths returns the paths of the rules and their ancestors, without the root.
func listTrackedPaths(record *pb.AgentRuleInodes) (paths []string) {
	for _, rule := range record.Rules {
		if len(rule.Regions) > 0 && len(rule.Path) > 0 {
			paths = append(paths, string(rule.Path))
		}
	}
	return addAncestors(paths)
}

func addAncestors(paths []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(append(linktree.ListAncestors(paths), paths...))))
}

func (h *inodeHistory) searchRules(path string) (index int, isFound bool) {
	return slices.BinarySearchFunc(h.record.Rules, path, func(rule *inodeRule, path string) int { return cmp.Compare(string(rule.Path), path) })
}

func (h *inodeHistory) findRule(path string) *inodeRule {
	if index, isFound := h.searchRules(path); isFound {
		return h.record.Rules[index]
	}
	return nil
}

// listRulesWithin returns the rules at and beneath path, which is not the root.
func (h *inodeHistory) listRulesWithin(path string) []*inodeRule {
	start, _ := h.searchRules(path + "/")
	end, _ := h.searchRules(path + string(rune('/'+1)))
	if rule := h.findRule(path); rule != nil {
		return append([]*inodeRule{rule}, h.record.Rules[start:end]...)
	}
	return h.record.Rules[start:end]
}

// excludesRegion reports whether rule, which may be nil, has a region that is neither inside nor around other.
func (h *inodeHistory) excludesRegion(rule *inodeRule, other string) bool {
	return slices.ContainsFunc(rule.GetRegions(), func(ruleRegion string) bool { return areRegionsUnrelated(h.isRegionInside, ruleRegion, other) })
}

func areRegionsUnrelated(isRegionInside func(inner, outer string) bool, first, second string) bool {
	return first != second && !isRegionInside(first, second) && !isRegionInside(second, first)
}

// listFormerEntries returns the entries of other paths for inode, which is at path. If path has not been read, the number suffices.
func (h *inodeHistory) listFormerEntries(path string, inode uint64, observed observedInodes) (entries []*inodeEntry) {
	current, isRead := observed[path]
	for _, entry := range h.entriesByInode[inode] {
		if string(entry.Path) != path && (!isRead || isSameInode(entry, current)) {
			entries = append(entries, entry)
		}
	}
	return entries
}

// listRenamedRules returns the rules that inode has brought to path and the paths beneath it.
func (h *inodeHistory) listRenamedRules(path string, inode uint64, observed observedInodes) (renamed []renamedRule) {
	isRecorded := slices.ContainsFunc(h.entriesByInode[inode], func(entry *inodeEntry) bool {
		return string(entry.Path) == path && isSameInode(entry, observed[path])
	})
	for _, entry := range h.listFormerEntries(path, inode, observed) {
		formerPath, isDirectory := string(entry.Path), entry.Type.IsDirectory()
		// A hard link counts as a copy. A file system that ignores case still resolves the former name.
		if !isDirectory && isSameInode(entry, observed[formerPath]) && !strings.EqualFold(formerPath, path) {
			continue
		}
		for _, rule := range h.listRulesWithin(formerPath) {
			if entry.EndGeneration != 0 && rule.FirstGeneration >= entry.EndGeneration {
				continue // The inode had left before the rule began.
			}
			for _, ruleRegion := range rule.Regions {
				// Only hard links are recorded for unrelated regions.
				if isDirectory || !isRecorded || !h.excludesRegion(h.findRule(path), ruleRegion) {
					renamed = append(renamed, renamedRule{string(rule.Path), path + string(rule.Path[len(formerPath):]), ruleRegion})
				}
			}
		}
	}
	return renamed
}

// hasConflict reports whether a rule above, at or beneath renamed.path excludes its region.
func (h *inodeHistory) hasConflict(renamed renamedRule) bool {
	for ancestor := range names.WalkAncestors([]byte(renamed.path)) {
		if h.excludesRegion(h.findRule(string(ancestor)), renamed.region) {
			return true
		}
	}
	return slices.ContainsFunc(h.listRulesWithin(renamed.path), func(rule *inodeRule) bool { return h.excludesRegion(rule, renamed.region) })
}

// omitConflicts clears the inodes of observed that a rename has brought under a rule that excludes their region. Nothing
// of them is saved there, and with both regions they would be refused at every path.
func (h *inodeHistory) omitConflicts(observed observedInodes) {
	isConflict, isOmitted := map[string]bool{}, map[string]bool{}
	for path, entry := range observed {
		for _, renamed := range h.listRenamedRules(path, entry.GetInode(), observed) {
			if !h.hasConflict(renamed) {
				continue
			}
			isConflict[renamed.path] = true
			for ancestor := renamed.path; len(ancestor) >= len(path); ancestor, _ = dataset.SplitPath(ancestor) {
				isOmitted[ancestor] = true
			}
		}
	}
	for path := range observed {
		for ancestor := range names.WalkAncestors([]byte(path)) {
			if isOmitted[path] || isConflict[string(ancestor)] {
				observed[path] = nil
			}
		}
	}
}

// addObservations is the last use of h. observed has the ancestors of its paths too. It returns the paths whose number of
// entries has reached a multiple of pruningInterval.
func (h *inodeHistory) addObservations(observed observedInodes) (prunablePaths map[string]bool) {
	h.omitConflicts(observed)
	isRecorded, entryCounts := map[string]bool{}, map[string]int{}
	for _, entry := range h.record.Entries {
		path := string(entry.Path)
		entryCounts[path]++
		if current, isRead := observed[path]; isSameInode(entry, current) {
			entry.EndGeneration, isRecorded[path] = 0, true
		} else if isRead && entry.EndGeneration == 0 {
			entry.EndGeneration, h.record.Generation = h.generation, h.generation
		}
	}
	prunablePaths = map[string]bool{}
	for _, path := range slices.Sorted(maps.Keys(observed)) {
		if observed[path] != nil && !isRecorded[path] {
			h.record.Entries = append(h.record.Entries, observed[path])
			if (entryCounts[path]+1)%pruningInterval == 0 {
				prunablePaths[path] = true
			}
		}
	}
	return prunablePaths
}
