package sharing

import (
	"errors"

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
		project.ItemVersion = entry.Index
		err = errors.Join(err, kv.SetMessage(tx, makeKey(tableItemChange, project.Id, entry.Index), change),
			kv.SetMessage(tx, makeKey(tableProject, project.Id), project))
		if err != nil {
			return nil, err
		}
		updated = append(updated, update)
	}
	return updated, nil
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
