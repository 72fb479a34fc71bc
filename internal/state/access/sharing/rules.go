package sharing

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// maxScopeCount bounds the paths by which a stored stage is compared with a concurrent one.
const maxScopeCount = 256

// scanItemChanges visits the item changes of a project from firstVersion to lastVersion.
func scanItemChanges(
	reader kv.Reader, projectID, firstVersion, lastVersion uint64, visit func(uint64, *pb.ProjectItemChange) error,
) error {
	start, end := makeKey(tableItemChange, projectID, firstVersion), makeKey(tableItemChange, projectID, lastVersion+1)
	return kv.ScanRange(reader, start, end, func(key, value []byte) error {
		change := &pb.ProjectItemChange{}
		if err := decodeValue(key, value, change); err != nil {
			return err
		}
		return visit(binary.BigEndian.Uint64(key[len(key)-8:]), change)
	})
}

func newStageChange(stage *pb.ProjectStage) *pb.ProjectItemChange {
	change := &pb.ProjectItemChange{StageId: stage.Id}
	if stage.Mirroring != nil {
		change.Rules, change.Scopes = stage.Mirroring.Rules, listScopes(stage, maxScopeCount)
		change.LinkEvents = stage.Mirroring.LinkEvents
	}
	return change
}

// listScopes returns the paths of stage, or their collections if it has more than maxCount, omits some, or changes
// a LinkGraph.
func listScopes(stage *pb.ProjectStage, maxCount int) [][]byte {
	if len(stage.Paths) <= maxCount && stage.OmittedPathCount == 0 && len(stage.Mirroring.GetLinkEvents()) == 0 {
		return stage.Paths
	}
	var scopes [][]byte
	for _, path := range stage.Paths {
		if name, _ := names.SplitProjectPath(path); len(scopes) == 0 || string(scopes[len(scopes)-1]) != name {
			scopes = append(scopes, []byte(name))
		}
	}
	return scopes
}

// isStageOutdated reports whether items at, above or beneath the paths of stage have changed since its base.
func (m *mutation) isStageOutdated(project *pb.Project, stage *pb.ProjectStage) (isOutdated bool, err error) {
	if stage.Mirroring == nil || stage.Mirroring.BaseItemVersion >= project.ItemVersion {
		return false, nil
	}
	staged := pathSet{}
	for _, path := range listScopes(stage, len(stage.Paths)) {
		staged.addPath(path)
	}
	firstVersion := stage.Mirroring.BaseItemVersion + 1
	err = scanItemChanges(m.tx, project.Id, firstVersion, LatestVersion,
		func(_ uint64, change *pb.ProjectItemChange) error {
			isOutdated = isOutdated || isLegacyStage(change) || slices.ContainsFunc(change.Scopes, staged.hasOverlap)
			for _, removal := range change.Removals {
				if isOutdated || !slices.Contains(stage.CollectionIds, removal.CollectionId) {
					continue
				}
				collection, err := GetCollection(m.tx, removal.CollectionId)
				if err != nil {
					return err
				}
				isOutdated = staged.hasOverlap(names.JoinProjectPath(collection.Name, removal.Path))
			}
			return nil
		})
	return isOutdated, err
}

func isLegacyStage(change *pb.ProjectItemChange) bool {
	return len(change.Removals) == 0 && len(change.Scopes) == 0
}

// PathRules are the paths of one collection that were added to a project or removed from it.
type PathRules map[string]pathEvents

// pathEvents are the latest addition and removal of one path. A version is 0 if there was none.
type pathEvents struct {
	kind                            pb.PathRuleKind
	additionVersion, removalVersion uint64
}

// AddRule records that path was added in a project version.
func (r PathRules) AddRule(path []byte, kind pb.PathRuleKind, version uint64) {
	if events := r[string(path)]; version >= events.additionVersion {
		events.kind, events.additionVersion = kind, version
		r[string(path)] = events
	}
}

// GetRule returns the rule for path, and the prefix of path that it was made for. Without any rule, it returns
// NAMED and false.
//
// The latest addition of path or an ancestor decides. A removal cancels the earlier additions within it, and
// hides those above it until its own path is added again.
func (r PathRules) GetRule(path []byte) (kind pb.PathRuleKind, root []byte, found bool) {
	var latestVersion uint64
	var removedRoot []byte
	isRemoved := false
	for ancestor := range names.WalkAncestors(path) {
		events := r[string(ancestor)]
		if events.removalVersion > latestVersion {
			latestVersion = 0
		}
		switch {
		case isRemoved:
		case events.removalVersion > events.additionVersion:
			isRemoved, removedRoot = true, ancestor
		case events.additionVersion > latestVersion:
			kind, root, latestVersion = events.kind, ancestor, events.additionVersion
		}
	}
	switch {
	case latestVersion != 0:
		return kind, root, true
	case isRemoved:
		return pb.PathRuleKind_PATH_RULE_KIND_REMOVED, removedRoot, true
	}
	return pb.PathRuleKind_PATH_RULE_KIND_NAMED, nil, false
}

// IsMirrored reports whether path is in a mirrored directory. The rule of a named file does not end that, since its path
// may become a directory.
func (r PathRules) IsMirrored(path []byte) bool {
	kind, root, _ := r.GetRule(path)
	if kind == pb.PathRuleKind_PATH_RULE_KIND_NAMED && len(root) > 0 {
		return r.IsMirrored(root[:max(bytes.LastIndexByte(root, '/'), 0)])
	}
	return kind == pb.PathRuleKind_PATH_RULE_KIND_MIRRORED
}

// IsNamed reports whether the rule in force for path is its own addition as a file.
func (r PathRules) IsNamed(path []byte) bool {
	kind, root, found := r.GetRule(path)
	return found && kind == pb.PathRuleKind_PATH_RULE_KIND_NAMED && len(root) == len(path)
}

// IsSubtreeRemoved reports whether a removal is in force for root and for every path beneath it.
func (r PathRules) IsSubtreeRemoved(root []byte) bool {
	isRemoved := func(path []byte) bool {
		kind, _, _ := r.GetRule(path)
		return kind == pb.PathRuleKind_PATH_RULE_KIND_REMOVED
	}
	for path := range r {
		if names.IsWithin([]byte(path), root) && !isRemoved([]byte(path)) {
			return false
		}
	}
	return isRemoved(root)
}

// ListRoots returns, in byte order, the paths whose own rule is in force and of kind.
func (r PathRules) ListRoots(kind pb.PathRuleKind) []string {
	var roots []string
	for path := range r {
		if actual, root, _ := r.GetRule([]byte(path)); actual == kind && len(root) == len(path) {
			roots = append(roots, path)
		}
	}
	slices.Sort(roots)
	return roots
}

// ProjectRules are the rules of one project version.
type ProjectRules struct {
	byCollection map[uint64]PathRules
	linkGraphs   linkGraphs
	// LegacyRecords holds, by project version, the history of the stages that stored no rules.
	LegacyRecords map[uint64]*pb.AuditRecord
}

// GetPathRules returns the rules of a collection, which the caller may extend.
func (p *ProjectRules) GetPathRules(collectionID uint64) PathRules {
	if p.byCollection[collectionID] == nil {
		p.byCollection[collectionID] = PathRules{}
	}
	return p.byCollection[collectionID]
}

// GetLinkGraph returns the graph of a collection, which the caller may extend.
func (p *ProjectRules) GetLinkGraph(collectionID uint64) *LinkGraph {
	return p.linkGraphs.getGraph(collectionID)
}

func newProjectRules() *ProjectRules {
	return &ProjectRules{
		byCollection: map[uint64]PathRules{}, linkGraphs: linkGraphs{},
		LegacyRecords: map[uint64]*pb.AuditRecord{},
	}
}

func (p *ProjectRules) applyChange(version uint64, change *pb.ProjectItemChange) error {
	for _, rule := range change.Rules {
		p.GetPathRules(rule.CollectionId).AddRule(rule.Path, rule.Kind, cmp.Or(rule.Version, version))
	}
	for _, removal := range change.Removals {
		rules := p.GetPathRules(removal.CollectionId)
		events := rules[string(removal.Path)]
		events.removalVersion = version
		rules[string(removal.Path)] = events
	}
	orphansByCollection, err := p.linkGraphs.applyChange(change)
	for id, orphans := range orphansByCollection {
		p.GetPathRules(id).dropOrphans(orphans)
	}
	return err
}

// LoadProjectRules returns the rules of project, whose version reader must have reached.
func LoadProjectRules(reader kv.Reader, project *pb.Project) (*ProjectRules, error) {
	p := newProjectRules()
	// legacyVersions is by the number of earlier stages.
	legacyVersions, stageCount := map[int]uint64{}, 0
	err := scanItemChanges(reader, project.Id, 0, project.ItemVersion,
		func(version uint64, change *pb.ProjectItemChange) error {
			if isLegacyStage(change) {
				legacyVersions[stageCount] = version
			}
			if len(change.Removals) == 0 {
				stageCount++
			}
			return p.applyChange(version, change)
		})
	if err != nil || len(legacyVersions) == 0 {
		return p, err
	}
	return p, p.loadLegacyRules(reader, project, legacyVersions)
}

// loadLegacyRules takes the paths of the stages without rules from the history, which has a record for each stage.
// The record of an update names whole collections, so only the first record of a collection proves such an addition.
func (p *ProjectRules) loadLegacyRules(reader kv.Reader, project *pb.Project, legacyVersions map[int]uint64) error {
	collections, err := ListProjectCollections(reader, project)
	if err != nil {
		return err
	}
	collectionIDs, seenNames := map[string]uint64{}, map[string]bool{}
	for _, collection := range collections {
		collectionIDs[collection.Name] = collection.Id
	}
	stageCount, hasOmittedPaths := 0, false
	return ScanHistory(reader, project.Id, func(record *pb.AuditRecord) error {
		if record.Action != "add" && record.Action != "update" {
			return nil
		}
		version := legacyVersions[stageCount]
		stageCount++
		for _, projectPath := range record.Paths {
			name, path := names.SplitProjectPath(projectPath)
			if version != 0 && (len(path) > 0 || !seenNames[name] && !hasOmittedPaths) {
				p.GetPathRules(collectionIDs[name]).AddRule(path, pb.PathRuleKind_PATH_RULE_KIND_LEGACY, version)
			}
			seenNames[name] = true
		}
		hasOmittedPaths = hasOmittedPaths || record.OmittedPathCount > 0
		if version != 0 {
			p.LegacyRecords[version] = record
		}
		return nil
	})
}
