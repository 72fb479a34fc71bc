package sharing

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

const (
	// maxProjectCollectionCount bounds the collections of a project, which a lookup loads together.
	// It is twice the number of agents in a large federation.
	maxProjectCollectionCount = 4096
	// maxRemovalPathCount keeps a removal's log entry small. One path covers a whole subtree.
	maxRemovalPathCount = 1 << 16
	// MaxHistoryPathCount bounds the paths that the history keeps of one addition or removal.
	MaxHistoryPathCount = 256
)

func (m *mutation) createProject() (*pb.SharingResult, error) {
	access, err := findAccess(m.tx, m.command.User, m.command.Name)
	switch {
	case err != nil:
		return nil, err
	case access != nil && access.Project != nil && access.Role == RoleOwner:
		return &pb.SharingResult{Project: access.Project}, nil
	case access != nil:
		return nil, newNameInUseError(m.command.Name)
	}
	project := &pb.Project{Id: m.entry.Index, Name: m.command.Name, Owner: m.command.User}
	if project.Version, err = m.checkDeletedName(); err != nil {
		return nil, err
	}
	if project.Version != 0 {
		project.RevocationVersion = project.Version + 1
	}
	if m.entry.Version >= version.V5 {
		project.OwnerStartIndex = m.entry.Index
	}
	if err := m.claimName(); err != nil {
		return nil, err
	}
	return m.saveProject(project, &pb.AuditRecord{Action: "create"})
}

// getProject returns the command's project if the command's user has at least role on it.
func (m *mutation) getProject(role Role) (*pb.Project, error) {
	access, err := GetAccess(m.tx, m.command.User, m.command.Name)
	if err != nil {
		return nil, err
	}
	return access.Project, access.RequireProject(role)
}

// CheckUnfrozen returns errcode.Denied if the items of project can no longer change.
func CheckUnfrozen(project *pb.Project) error {
	if project.Frozen {
		return errcode.New(errcode.Denied, "project %q is frozen, so its files cannot change", project.Name)
	}
	return nil
}

func (m *mutation) publishStage(stage *pb.ProjectStage) (*pb.SharingResult, error) {
	project, err := m.getProject(RoleManager)
	if err != nil {
		return nil, err
	}
	if err := CheckUnfrozen(project); err != nil {
		return nil, err
	}
	if err := m.checkStageFence(project, stage); err != nil {
		return nil, err
	}
	if _, isAbandoned, err := m.tx.Get(makeKey(tableAbandoned, project.Id, stage.Id)); err != nil {
		return nil, err
	} else if isAbandoned {
		return nil, errcode.New(errcode.Conflict, "the addition to project %q stalled and was abandoned: run it again", project.Name)
	}
	for _, id := range stage.CollectionIds {
		collection, err := GetCollection(m.tx, id)
		if err != nil {
			return nil, err
		}
		if collection.Owner != m.command.User {
			return nil, errcode.New(errcode.Denied, "only the owner of collection %q adds its files to a project", collection.Name)
		}
		if collection.Unpublished && stage.Mirroring.GetIsUpdate() {
			// The update may have mirrored the emptied index.
			return &pb.SharingResult{IsStageOutdated: true}, nil
		}
		if sweepIndex, err := GetSweepFence(m.tx, id); err != nil || stage.DurabilityIndex < sweepIndex {
			return &pb.SharingResult{IsStageOutdated: true}, err
		}
		if !slices.Contains(project.CollectionIds, id) {
			project.CollectionIds = append(project.CollectionIds, id)
		}
	}
	if count := len(project.CollectionIds); count > maxProjectCollectionCount {
		return nil, errcode.New(errcode.Invalid, "project %q would draw on %d collections, expected at most %d", project.Name, count, maxProjectCollectionCount)
	}
	if isOutdated, err := m.isStageOutdated(project, stage); err != nil || isOutdated {
		return &pb.SharingResult{IsStageOutdated: true}, err
	}
	for _, position := range stage.Positions {
		project.Positions = MergePosition(project.Positions, position)
	}
	change := newStageChange(stage)
	change.RecordsLinks = m.entry.Version >= version.V4
	if err := m.appendItemChange(project, change); err != nil {
		return nil, err
	}
	result, err := m.saveProject(project, m.newAdditionRecord(stage))
	result.FileCount, result.ItemCounts = stage.FileCount, stage.Mirroring.GetCounts()
	return result, err
}

func (m *mutation) newAdditionRecord(stage *pb.ProjectStage) *pb.AuditRecord {
	record := &pb.AuditRecord{Action: "add", Paths: stage.Paths, OmittedPathCount: stage.OmittedPathCount}
	if m.entry.Version >= version.V2 {
		record.StageId, record.Paths = stage.Id, stage.Paths[:min(len(stage.Paths), MaxHistoryPathCount)]
		record.OmittedPathCount += uint64(len(stage.Paths) - len(record.Paths))
	}
	if stage.Mirroring.GetIsUpdate() {
		record.Action = "update"
	}
	return record
}

// abandonStages prevents the publication of stages. It does not affect a published one.
func (m *mutation) abandonStages(stages *pb.AbandonedStages) error {
	for _, stageID := range stages.StageIds {
		if err := m.tx.Set(makeKey(tableAbandoned, stages.ProjectId, stageID), nil); err != nil {
			return err
		}
	}
	return nil
}

// MergePosition returns positions with the index of position's group raised to at least its own.
func MergePosition(positions []*pb.Position, position *pb.Position) []*pb.Position {
	for i, existing := range positions {
		if existing.Group == position.Group {
			if position.Index > existing.Index {
				positions[i] = position
			}
			return positions
		}
	}
	return append(positions, position)
}

// removeItems hides every item within paths. A manager removes any item. The owner of a collection
// withdraws its files even after losing their role on the project, and from a frozen project. Tags keep the
// items unless MayWithdraw holds. What was pinned only for the removed symbolic links leaves with them.
func (m *mutation) removeItems(paths []*pb.ProjectPath, tagName string) (*pb.SharingResult, error) {
	if len(paths) == 0 || len(paths) > maxRemovalPathCount {
		return nil, errcode.New(errcode.Invalid, "removal has %d paths, expected 1 to %d", len(paths), maxRemovalPathCount)
	}
	access, err := findAccess(m.tx, m.command.User, m.command.Name)
	if err != nil {
		return nil, err
	}
	hiddenErr := NewHiddenNameError(m.command.User, m.command.Name)
	if access == nil || access.Project == nil && access.Role == RoleNone {
		return nil, hiddenErr
	}
	if err := access.RequireProject(RoleNone); err != nil {
		return nil, err
	}
	project := access.Project
	collections, err := ListProjectCollections(m.tx, project)
	if err != nil {
		return nil, err
	}
	collectionsByName := make(map[string]*pb.Collection, len(collections))
	for _, collection := range collections {
		collectionsByName[collection.Name] = collection
	}
	change, record := &pb.ProjectItemChange{}, &pb.AuditRecord{Action: "remove"}
	var withdrawals []*pb.ProjectItemChange_Removal
	for _, path := range paths {
		collection := collectionsByName[path.Collection]
		mayWithdraw := MayWithdraw(access.User, project, collection) || m.entry.Version < version.V3
		switch isOwner := collection.GetOwner() == access.User; {
		case !isOwner && access.Role == RoleNone:
			return nil, hiddenErr
		case !isOwner && access.Role < RoleManager:
			return nil, access.RequireRole(RoleManager)
		case !isOwner && collection != nil && project.Frozen && m.entry.Version >= version.V2:
			return nil, errcode.New(errcode.Denied, "project %q is frozen, so only the owner of collection %q withdraws its files",
				project.Name, collection.Name)
		case collection == nil:
			return nil, errcode.New(errcode.NotFound, "project %q has no files of collection %.80q: its paths are COLLECTION/PATH", project.Name, path.Collection)
		case tagName != "" && !mayWithdraw:
			return nil, errcode.New(errcode.Denied, "only the owner of collection %q or of project %q withdraws files "+
				"from a tag", collection.Name, project.Name)
		}
		if m.entry.Version >= version.V4 && !mayWithdraw {
			if err := m.requireConfirmedManager(project); err != nil {
				return nil, err
			}
		}
		if err := names.ValidatePrefix(path.Path); err != nil {
			return nil, err
		}
		removal := &pb.ProjectItemChange_Removal{CollectionId: collection.Id, Path: path.Path}
		change.Removals = append(change.Removals, removal)
		if mayWithdraw {
			withdrawals = append(withdrawals, removal)
		}
		if len(record.Paths) < MaxHistoryPathCount {
			record.Paths = append(record.Paths, names.JoinProjectPath(collection.Name, path.Path))
		}
	}
	record.OmittedPathCount = uint64(len(paths) - len(record.Paths))
	if m.entry.Version < version.V2 && project.Frozen {
		return nil, CheckUnfrozen(project)
	}
	if err := m.withdrawItems(project, tagName, withdrawals); err != nil {
		return nil, err
	}
	var result *pb.SharingResult
	if project.Frozen || tagName != "" {
		record.Tag = tagName
		result, err = m.saveProject(project, record)
	} else if err = m.appendItemChange(project, change); err == nil {
		result, err = m.saveRemoval(project, record)
	}
	if err != nil {
		return nil, err
	}
	return result, m.sealWithdrawal(project, record)
}

// appendItemChange stores change under the version that saveProject creates next.
func (m *mutation) appendItemChange(project *pb.Project, change *pb.ProjectItemChange) error {
	project.ItemVersion = project.Version + 1
	return kv.SetMessage(m.tx, makeKey(tableItemChange, project.Id, project.ItemVersion), change)
}

// saveProject stores project as its next version.
func (m *mutation) saveProject(project *pb.Project, record *pb.AuditRecord) (*pb.SharingResult, error) {
	project.Version++
	record.Name, record.IsProject = project.Name, true
	if m.entry.Version >= version.V2 {
		record.ProjectVersion = project.Version
	}
	err := m.appendHistory(project.Id, record)
	if err == nil {
		err = kv.SetMessage(m.tx, makeKey(tableProject, project.Id), project)
	}
	return &pb.SharingResult{Project: project}, err
}
