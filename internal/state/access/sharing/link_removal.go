package sharing

import (
	"maps"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// linkGraphs are those of one project, by collection ID.
//
// A removal stores only the paths that it names. Readers derive its orphans from the history, since storing them would
// cost Apply time and space for each link in each tag. So the derivation is part of the stored format.
type linkGraphs map[uint64]*LinkGraph

func (graphs linkGraphs) getGraph(collectionID uint64) *LinkGraph {
	if graphs[collectionID] == nil {
		graphs[collectionID] = newLinkGraph()
	}
	return graphs[collectionID]
}

// applyChange returns the orphans of change by collection ID.
func (graphs linkGraphs) applyChange(change *pb.ProjectItemChange) (map[uint64][]Orphan, error) {
	events, err := decodeLinkEvents(change.LinkEvents)
	for _, event := range events {
		graphs.getGraph(event.CollectionId).ApplyEvent(event)
	}
	removedPaths, orphans := map[uint64][][]byte{}, map[uint64][]Orphan{}
	for _, removal := range change.Removals {
		removedPaths[removal.CollectionId] = append(removedPaths[removal.CollectionId], removal.Path)
	}
	for id, graph := range graphs {
		if dropped := graph.removePaths(removedPaths[id]); len(dropped) > 0 {
			orphans[id] = dropped
		}
	}
	return orphans, err
}

// ScanOrphans visits, by collection ID, the orphans of each change and withdrawal of v that has any. isStaged tells that
// the change has tombstones for them.
func (v View) ScanOrphans(reader kv.Reader, visit func(version uint64, isStaged bool, orphans map[uint64][]Orphan)) error {
	graphs := linkGraphs{}
	applyChange := func(version uint64, change *pb.ProjectItemChange) error {
		orphans, err := graphs.applyChange(change)
		for id := range orphans {
			orphans[id] = omitCovered(orphans[id])
		}
		if len(orphans) > 0 {
			visit(version, !hidesOrphans(version, change), orphans)
		}
		return err
	}
	if err := scanItemChanges(reader, v.ProjectID, 0, v.ItemVersion, applyChange); err != nil {
		return err
	}
	return v.scanWithdrawals(reader, func(version uint64, withdrawal *pb.ProjectWithdrawal) error {
		return applyChange(version, &pb.ProjectItemChange{Removals: withdrawal.Removals})
	})
}

// hidesOrphans reports whether change is a removal, or the stage of a restore, whose ID is its version.
func hidesOrphans(version uint64, change *pb.ProjectItemChange) bool {
	return len(change.Removals) > 0 || len(change.LinkEvents) > 0 && change.StageId == version
}

// dropOrphans forgets the rules of orphans. They get no rule REMOVED, so that a later link can add them again.
func (r PathRules) dropOrphans(orphans []Orphan) {
	targets, kept := pathSet{}, pathSet{}
	for _, orphan := range orphans {
		targets.addPath(orphan.Path)
		kept.addPaths(orphan.KeptPaths)
	}
	for _, path := range kept.listRoots() {
		if kind, root, _ := r.GetRule(path); kind == pb.PathRuleKind_PATH_RULE_KIND_FIXED {
			r.AddRule(path, kind, r[string(root)].additionVersion)
		}
	}
	maps.DeleteFunc(r, func(path string, events pathEvents) bool {
		return events.additionVersion > events.removalVersion && targets.coversPath([]byte(path)) && !kept.coversPath([]byte(path))
	})
}
