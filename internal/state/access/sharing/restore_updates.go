package sharing

import (
	"errors"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

// UpdatedProject is a project of a backup to which a later state has published further stages.
type UpdatedProject struct {
	Later *pb.Project
	// Visibility is that of the backup.
	Visibility, LaterVisibility *Visibility
	CollectionIDsByGroup        map[raftgroup.ID][]uint64
}

// PublishRestoreStages publishes a stage with ID entry.Index in each project that later has updated, unless an
// earlier call has. The caller fills those stages with tombstones. It follows CarryOver, and precedes PrepareRestore.
func PublishRestoreStages(tx kv.Writer, entry kv.LogEntry, later kv.Reader) (updated []*UpdatedProject, _ error) {
	projects, err := ListProjects(tx, func(p *pb.Project) bool { return !p.Frozen && p.ItemVersion != entry.Index })
	if err != nil {
		return nil, err
	}
	for _, project := range projects {
		update, err := findUpdate(tx, project, later)
		if err != nil {
			return nil, err
		}
		if update == nil {
			continue
		}
		collections, err := ListProjectCollections(tx, project)
		change := &pb.ProjectItemChange{StageId: entry.Index}
		for _, collection := range collections {
			group := raftgroup.GetIndexID(collection.Shard)
			update.CollectionIDsByGroup[group] = append(update.CollectionIDsByGroup[group], collection.Id)
			change.Scopes = append(change.Scopes, []byte(collection.Name))
		}
		var linkErr error
		change.LinkEvents, linkErr = encodeRestoreLinkEvents(tx, project, later, update.Later)
		project.ItemVersion = entry.Index
		err = errors.Join(err, linkErr, kv.SetMessage(tx, makeKey(tableItemChange, project.Id, entry.Index), change),
			kv.SetMessage(tx, makeKey(tableProject, project.Id), project))
		if err != nil {
			return nil, err
		}
		updated = append(updated, update)
	}
	return updated, nil
}

// encodeRestoreLinkEvents returns the events that reduce each chain of project to the part that laterProject still
// has, since the restore hides the links that have changed.
func encodeRestoreLinkEvents(reader kv.Reader, project *pb.Project, later kv.Reader, laterProject *pb.Project) ([]byte, error) {
	rules, err := LoadProjectRules(reader, project)
	laterRules, laterErr := LoadProjectRules(later, laterProject)
	if err := errors.Join(err, laterErr); err != nil {
		return nil, err
	}
	var events []*pb.LinkEvent
	for _, id := range slices.Sorted(maps.Keys(rules.linkGraphs)) {
		graph, laterGraph := rules.linkGraphs[id], laterRules.GetLinkGraph(id)
		for _, link := range slices.Sorted(maps.Keys(graph.targetsByLink)) {
			chain := graph.targetsByLink[link]
			if count := CountCommonElements(chain, laterGraph.targetsByLink[link]); count < len(chain) {
				events = append(events, &pb.LinkEvent{
					CollectionId: id, Kind: pb.LinkEventKind_LINK_EVENT_KIND_LINK, Path: []byte(link), Paths: chain[:count],
				})
			}
		}
	}
	return EncodeLinkEvents(events)
}

// findUpdate returns nil unless later has all the stages of project, and more. After the restore of an earlier
// backup, it may lack some.
func findUpdate(reader kv.Reader, project *pb.Project, later kv.Reader) (update *UpdatedProject, err error) {
	update = &UpdatedProject{CollectionIDsByGroup: map[raftgroup.ID][]uint64{}}
	if update.Later, err = FindProject(later, project.Id); update.Later.GetName() != project.Name {
		return nil, err
	}
	if update.Visibility, err = LoadVisibility(reader, project.Id, project.ItemVersion); err != nil {
		return nil, err
	}
	if update.LaterVisibility, err = LoadVisibility(later, project.Id, update.Later.ItemVersion); err != nil {
		return nil, err
	}
	stages := update.Visibility.stageVersions
	isUpdated := len(stages) > 0 && len(update.LaterVisibility.stageVersions) > len(stages)
	for stageID := range stages {
		isUpdated = isUpdated && update.LaterVisibility.IsPublished(stageID)
	}
	if !isUpdated {
		return nil, nil
	}
	return update, nil
}
