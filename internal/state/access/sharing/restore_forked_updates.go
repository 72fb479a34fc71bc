package sharing

import (
	"cmp"
	"encoding/binary"
	"errors"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

// forkedStages are those that a project has published since the restore of another backup. That history may lack
// additions of this backup, so an item that it lacks was dropped only if one of these stages mirrored its directory.
type forkedStages struct {
	// firstVersion is 0 if there are none.
	firstVersion uint64
	// paths are those of the project that the history records for the stages.
	paths pathSet
	rules *ProjectRules
	// laterCollections is by the collection's ID in the backup.
	laterCollections map[uint64]*pb.Collection
	// hasOtherOwner keeps the later versions of files from the restored owner, with whom they were not shared.
	hasOtherOwner bool
}

// PublishForkedStages is PublishRestoreStages for the additions and updates that followed an earlier restore, also in
// projects and collections that were created again. It follows each call of PublishRestoreStages, with the newest state.
func PublishForkedStages(
	tx kv.Writer, entry kv.LogEntry, backupIndex uint64, later kv.Reader,
) (updated []*UpdatedProject, _ error) {
	laterProjects, err := ListProjects(later, func(*pb.Project) bool { return true })
	if err != nil {
		return nil, err
	}
	c := &carryOver{tx: tx, later: later, backupIndex: backupIndex}
	for _, laterProject := range laterProjects {
		project, err := c.findRestoredProject(laterProject)
		stages, stagesErr := c.findForkedStages(laterProject.Id)
		if err := errors.Join(err, stagesErr); err != nil {
			return nil, err
		}
		if len(project.GetCollectionIds()) == 0 || project.Frozen || stages.firstVersion == 0 {
			continue
		}
		update, err := newUpdatedProject(tx, project, later, laterProject)
		if err != nil {
			return nil, err
		}
		update.forked, stages.hasOtherOwner = stages, project.Owner != laterProject.Owner
		if stages.rules, err = LoadProjectRules(later, laterProject); err != nil {
			return nil, err
		}
		if stages.laterCollections, err = c.matchCollections(laterProject); err != nil {
			return nil, err
		}
		if err := update.publishStage(tx, entry, project, later); err != nil {
			return nil, err
		}
		updated = append(updated, update)
	}
	return updated, nil
}

func (c *carryOver) findForkedStages(laterID uint64) (*forkedStages, error) {
	stages := &forkedStages{paths: pathSet{}}
	lower, upper := makeKey(tableHistory, laterID, c.backupIndex+1), makeKey(tableHistory, laterID+1)
	return stages, kv.ScanRange(c.later, lower, upper, func(key, value []byte) error {
		record := &pb.AuditRecord{}
		err := decodeValue(key, value, record)
		if record.StageId != 0 && raftgroup.IsLaterHistory(binary.BigEndian.Uint64(key[len(upper):]), c.backupIndex) {
			stages.firstVersion = cmp.Or(stages.firstVersion, record.ProjectVersion)
			stages.paths.addPaths(record.Paths)
		}
		return err
	})
}

// matchCollections returns the collections of laterProject by their IDs in c.tx.
func (c *carryOver) matchCollections(laterProject *pb.Project) (map[uint64]*pb.Collection, error) {
	byID := map[uint64]*pb.Collection{}
	collections, err := ListProjectCollections(c.later, laterProject)
	for _, later := range collections {
		access, err := findAccess(c.tx, "", later.Name)
		if err != nil {
			return nil, err
		}
		if access != nil && haveSameAgent(access.Collection, later) {
			byID[access.Collection.Id] = later
		}
	}
	return byID, err
}

// isMirrored reports whether one of the stages has made path equal to that of the later collection.
func (s *forkedStages) isMirrored(later *pb.Collection, path []byte) bool {
	rules := s.rules.GetPathRules(later.Id)
	kind, root, _ := rules.GetRule(path)
	return kind == pb.PathRuleKind_PATH_RULE_KIND_MIRRORED &&
		(rules[string(root)].additionVersion >= s.firstVersion || s.coversPath(later, path))
}

func (s *forkedStages) coversPath(later *pb.Collection, path []byte) bool {
	return s.paths.coversPath(names.JoinProjectPath(later.Name, path))
}

// GetLaterCollection returns the collection of the later state that continues one of the backup, or nil.
func (u *UpdatedProject) GetLaterCollection(restored *pb.Collection) *pb.Collection {
	if u.forked == nil {
		return restored
	}
	return u.forked.laterCollections[restored.Id]
}

// IsItemDecided reports whether the later state overrides the backup at path. laterVersion is the project version of
// its item there, or 0 if it has none.
func (u *UpdatedProject) IsItemDecided(later *pb.Collection, path []byte, laterVersion uint64) bool {
	s := u.forked
	if s == nil {
		return true
	}
	return (laterVersion == 0 || !s.hasOtherOwner) && (laterVersion >= s.firstVersion || s.isMirrored(later, path))
}

// isChainDecided is IsItemDecided for the chain of link.
func (u *UpdatedProject) isChainDecided(later *pb.Collection, link []byte) bool {
	s := u.forked
	return s == nil || s.isMirrored(later, link) ||
		s.coversPath(later, link) && len(s.rules.GetLinkGraph(later.Id).GetTargets(link)) > 0
}
