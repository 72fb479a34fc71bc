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
	RestoredID uint64
	Later      *pb.Project
	// Visibility is that of the backup.
	Visibility, LaterVisibility *Visibility
	CollectionIDsByGroup        map[raftgroup.ID][]uint64
	// forked is nil if the later state overrides the backup at every path.
	forked *forkedStages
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
		if err := update.publishStage(tx, entry, project, later); err != nil {
			return nil, err
		}
		updated = append(updated, update)
	}
	return updated, nil
}

// publishStage publishes the stage of the restore at entry in project, or extends it.
func (u *UpdatedProject) publishStage(tx kv.Writer, entry kv.LogEntry, project *pb.Project, later kv.Reader) error {
	key, previous := makeKey(tableItemChange, project.Id, entry.Index), &pb.ProjectItemChange{}
	if _, err := kv.GetMessage(tx, key, previous); err != nil {
		return err
	}
	events, eventsErr := decodeLinkEvents(previous.LinkEvents)
	rules, rulesErr := LoadProjectRules(tx, project)
	laterRules, laterErr := LoadProjectRules(later, u.Later)
	collections, err := ListProjectCollections(tx, project)
	if err := errors.Join(err, eventsErr, rulesErr, laterErr); err != nil {
		return err
	}
	change := &pb.ProjectItemChange{StageId: entry.Index}
	for _, collection := range collections {
		group := raftgroup.GetIndexID(collection.Shard)
		u.CollectionIDsByGroup[group] = append(u.CollectionIDsByGroup[group], collection.Id)
		change.Scopes = append(change.Scopes, []byte(collection.Name))
		events = append(events, u.listLinkEvents(collection, rules, laterRules)...)
	}
	change.LinkEvents, err = EncodeLinkEvents(events)
	project.ItemVersion = entry.Index
	return errors.Join(err, kv.SetMessage(tx, key, change), kv.SetMessage(tx, makeKey(tableProject, project.Id), project))
}

// listLinkEvents returns the events that reduce each chain in collection to the part that laterRules still has, since
// the restore hides the links that have changed.
func (u *UpdatedProject) listLinkEvents(collection *pb.Collection, rules, laterRules *ProjectRules) (events []*pb.LinkEvent) {
	later := u.GetLaterCollection(collection)
	if later == nil {
		return nil
	}
	graph, laterGraph := rules.GetLinkGraph(collection.Id), laterRules.GetLinkGraph(later.Id)
	for _, link := range slices.Sorted(maps.Keys(graph.targetsByLink)) {
		chain := graph.targetsByLink[link]
		count := CountCommonElements(chain, laterGraph.targetsByLink[link])
		if count < len(chain) && u.isChainDecided(later, []byte(link)) {
			events = append(events, &pb.LinkEvent{
				CollectionId: collection.Id, Kind: pb.LinkEventKind_LINK_EVENT_KIND_LINK, Path: []byte(link), Paths: chain[:count],
			})
		}
	}
	return events
}

func newUpdatedProject(reader kv.Reader, project *pb.Project, later kv.Reader, laterProject *pb.Project) (*UpdatedProject, error) {
	visibility, err := LoadVisibility(reader, project.Id, project.ItemVersion)
	laterVisibility, laterErr := LoadVisibility(later, laterProject.Id, laterProject.ItemVersion)
	return &UpdatedProject{
		RestoredID: project.Id, Later: laterProject, Visibility: visibility, LaterVisibility: laterVisibility,
		CollectionIDsByGroup: map[raftgroup.ID][]uint64{},
	}, errors.Join(err, laterErr)
}

// findUpdate returns nil unless later has all the stages of project, and more. After the restore of an earlier
// backup, it may lack some.
func findUpdate(reader kv.Reader, project *pb.Project, later kv.Reader) (*UpdatedProject, error) {
	laterProject, err := FindProject(later, project.Id)
	if laterProject.GetName() != project.Name {
		return nil, err
	}
	update, err := newUpdatedProject(reader, project, later, laterProject)
	if err != nil {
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
