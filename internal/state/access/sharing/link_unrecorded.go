package sharing

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// UnrecordedTargets describes a collection from which federation version 2 may have pinned link targets, whose links
// may have left since. That version recorded no link, and counted targets among the omitted paths of its history.
type UnrecordedTargets struct {
	Collection *pb.Collection
	// MayOmitNamedPaths is set if such a stage has MaxHistoryPathCount paths, and IsCertain if one has fewer.
	MayOmitNamedPaths, IsCertain bool
	// MayHaveLostLinks is set if a removal has followed such a stage, or another stage while a directory was mirrored.
	MayHaveLostLinks bool
	// HasChanged is false while every target still has the link for which it was pinned.
	HasChanged bool

	hasStage, isMirrored bool
	namedPaths           pathSet
	// namingVersions are the additions with omitted paths that have no unrecorded target.
	namingVersions map[uint64]bool
	graph          *LinkGraph
}

// IsExplained reports whether the history shows why the project has the item that itemVersion published at path.
func (u *UnrecordedTargets) IsExplained(path []byte, itemVersion uint64) bool {
	return u.IsNamed(path, itemVersion) || u.graph.IsImplicit(path)
}

// IsNamed reports whether the collection's owner has added that item, or a directory above it, by name.
func (u *UnrecordedTargets) IsNamed(path []byte, itemVersion uint64) bool {
	return u.namedPaths.coversPath(path) || u.namingVersions[itemVersion] && !u.graph.IsImplicit(path)
}

// ListUnrecordedTargets examines the version v of project. An addition after that version also names its items.
func (v View) ListUnrecordedTargets(reader kv.Reader, project *pb.Project) ([]*UnrecordedTargets, error) {
	isUnrecorded, err := v.findUnrecordedStages(reader)
	if err != nil || len(isUnrecorded) == 0 {
		return nil, err
	}
	collections, err := ListProjectCollections(reader, project)
	if err != nil {
		return nil, err
	}
	search := unrecordedSearch{v, isUnrecorded, map[uint64]*UnrecordedTargets{}, map[string]*UnrecordedTargets{}}
	var list []*UnrecordedTargets
	for _, collection := range collections {
		u := &UnrecordedTargets{Collection: collection, namedPaths: pathSet{}, namingVersions: map[uint64]bool{}, graph: newLinkGraph()}
		search.byID[collection.Id], search.byName[collection.Name], list = u, u, append(list, u)
	}
	err = ScanHistory(reader, project.Id, func(record *pb.AuditRecord) error {
		change := &pb.ProjectItemChange{}
		switch record.Action {
		case "remove":
			return search.addRemoval(reader, record)
		case actionConfirmItems:
			for _, projectPath := range record.Paths {
				if name, path := names.SplitProjectPath(projectPath); search.byName[name] != nil {
					search.byName[name].namedPaths.addPath(path)
				}
			}
		case "add", "update":
			if _, err := kv.GetMessage(reader, makeKey(tableItemChange, project.Id, record.ProjectVersion), change); err != nil {
				return err
			}
			return search.addStage(record, change)
		}
		return nil
	})
	return slices.DeleteFunc(list, func(u *UnrecordedTargets) bool { return !u.hasStage }), err
}

// findUnrecordedStages returns the versions of v that federation version 2 may have published. A stage of federation
// version 3 differs from those only if it, or an earlier one, has link events, or if it follows findVersion3Change.
func (v View) findUnrecordedStages(reader kv.Reader) (map[uint64]bool, error) {
	isUnrecorded := map[uint64]bool{}
	recordedVersion, err := findVersion3Change(reader, v.ProjectID)
	if err != nil {
		return nil, err
	}
	return isUnrecorded, scanItemChanges(reader, v.ProjectID, 0, v.ItemVersion, func(version uint64, change *pb.ProjectItemChange) error {
		if version >= recordedVersion || change.RecordsLinks || len(change.LinkEvents) > 0 {
			return kv.ErrStopScan
		}
		if len(change.Scopes) > 0 {
			isUnrecorded[version] = true
		}
		return nil
	})
}

// findVersion3Change returns the project's first version after membership.GetVersion3Index, or LatestVersion.
func findVersion3Change(reader kv.Reader, projectID uint64) (projectVersion uint64, _ error) {
	projectVersion = LatestVersion
	logIndex, err := membership.GetVersion3Index(reader)
	if err != nil || logIndex == 0 {
		return projectVersion, err
	}
	lower, upper := makeKey(tableHistory, projectID, logIndex), makeKey(tableHistory, projectID+1)
	err = kv.ScanRange(reader, lower, upper, func(key, value []byte) error {
		record := &pb.AuditRecord{}
		if err := decodeValue(key, value, record); err != nil || record.ProjectVersion == 0 {
			return err
		}
		projectVersion = record.ProjectVersion
		return kv.ErrStopScan
	})
	return projectVersion, err
}

// unrecordedSearch reads the history of a project in order.
type unrecordedSearch struct {
	view         View
	isUnrecorded map[uint64]bool
	byID         map[uint64]*UnrecordedTargets
	byName       map[string]*UnrecordedTargets
}

// listCollections may repeat a collection.
func (s *unrecordedSearch) listCollections(projectPaths [][]byte) (list []*UnrecordedTargets) {
	for _, projectPath := range projectPaths {
		if name, _ := names.SplitProjectPath(projectPath); s.byName[name] != nil {
			list = append(list, s.byName[name])
		}
	}
	return list
}

func (s *unrecordedSearch) addRemoval(reader kv.Reader, record *pb.AuditRecord) error {
	if record.ProjectVersion > s.view.ItemVersion {
		var withdrawal pb.ProjectWithdrawal
		found, err := kv.GetMessage(reader, makeKey(tableWithdrawal, s.view.ProjectID, record.ProjectVersion), &withdrawal)
		if err != nil || !found || withdrawal.TagId != 0 && withdrawal.TagId != s.view.TagID {
			return err
		}
	}
	for _, u := range s.listCollections(record.Paths) {
		u.HasChanged, u.MayHaveLostLinks = u.hasStage, u.hasStage
	}
	return nil
}

func (s *unrecordedSearch) addStage(record *pb.AuditRecord, change *pb.ProjectItemChange) error {
	version, isAddition := record.ProjectVersion, record.Action == "add"
	for _, projectPath := range record.Paths {
		// Federation version 1 recorded an update as the addition of whole collections.
		name, path := names.SplitProjectPath(projectPath)
		if u := s.byName[name]; u != nil && isAddition && (version != 0 || len(path) > 0 || u.namedPaths.isEmpty()) {
			u.namedPaths.addPath(path)
		}
	}
	events, err := decodeLinkEvents(change.LinkEvents)
	for _, event := range events {
		if u := s.byID[event.CollectionId]; u != nil && event.Kind == pb.LinkEventKind_LINK_EVENT_KIND_CONFIRMED {
			u.namedPaths.addPath(event.Path)
		} else if u != nil && version <= s.view.ItemVersion && event.Kind != pb.LinkEventKind_LINK_EVENT_KIND_LINK {
			u.graph.ApplyEvent(event)
		}
	}
	if version > s.view.ItemVersion {
		return err
	}
	isMirrored := slices.ContainsFunc(change.Rules, func(rule *pb.PathRule) bool { return rule.Kind != pb.PathRuleKind_PATH_RULE_KIND_NAMED })
	for _, u := range s.listCollections(change.Scopes) {
		u.isMirrored = u.isMirrored || isMirrored
		u.HasChanged, u.MayHaveLostLinks = u.hasStage, u.MayHaveLostLinks || u.hasStage && u.isMirrored
	}
	for _, u := range s.listCollections(change.Scopes) {
		switch isComplete := len(record.Paths) < MaxHistoryPathCount; {
		case record.OmittedPathCount == 0:
		case s.isUnrecorded[version]:
			u.hasStage, u.IsCertain, u.MayOmitNamedPaths = true, u.IsCertain || isComplete, u.MayOmitNamedPaths || !isComplete
		case isAddition && !isComplete:
			u.namingVersions[version] = true
		}
	}
	return err
}

// WithholdItems returns v with the items at paths, which are by collection ID, treated as withdrawn.
func (v *Visibility) WithholdItems(paths map[uint64]map[string]bool) *Visibility {
	restricted := *v
	restricted.withheldPaths = paths
	return &restricted
}

// IsWithheld reports whether WithholdItems has received path.
func (v *Visibility) IsWithheld(collectionID uint64, path []byte) bool {
	return v.withheldPaths[collectionID][string(path)]
}
