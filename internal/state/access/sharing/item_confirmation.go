package sharing

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// actionConfirmItems is the history's action for pb.ItemConfirmation. That record is its only state.
const actionConfirmItems = "confirm-items"

// confirmItems needs the same rights as an addition. It changes no version's items, so a frozen project accepts it.
func (m *mutation) confirmItems(paths []*pb.ProjectPath) (*pb.SharingResult, error) {
	if len(paths) == 0 || len(paths) > MaxHistoryPathCount {
		return nil, errcode.New(errcode.Invalid, "confirmation has %d paths, expected 1 to %d", len(paths), MaxHistoryPathCount)
	}
	project, err := m.getProject(RoleManager)
	if err != nil {
		return nil, err
	}
	collections, err := ListProjectCollections(m.tx, project)
	if err != nil {
		return nil, err
	}
	stage := &pb.ProjectStage{}
	for _, path := range paths {
		i := slices.IndexFunc(collections, func(collection *pb.Collection) bool { return collection.Name == path.Collection })
		if i < 0 {
			return nil, errcode.New(errcode.NotFound, "project %q has no files of collection %.80q", project.Name, path.Collection)
		}
		if collections[i].Owner != m.command.User {
			return nil, errcode.New(errcode.Denied, "only the owner of collection %q confirms its files", path.Collection)
		}
		if err := names.ValidatePrefix(path.Path); err != nil {
			return nil, err
		}
		stage.Paths = append(stage.Paths, names.JoinProjectPath(path.Collection, path.Path))
		stage.CollectionIds = append(stage.CollectionIds, collections[i].Id)
	}
	if err := m.checkStageFence(project, stage); err != nil {
		return nil, err
	}
	return m.saveProject(project, &pb.AuditRecord{Action: actionConfirmItems, Paths: stage.Paths})
}

// HasConfirmation reports whether a pb.ItemConfirmation has named one of projectPaths.
func HasConfirmation(reader kv.Reader, projectID uint64, projectPaths map[string]bool) (isConfirmed bool, _ error) {
	err := ScanHistory(reader, projectID, func(record *pb.AuditRecord) error {
		isConfirmed = isConfirmed || record.Action == actionConfirmItems &&
			slices.ContainsFunc(record.Paths, func(path []byte) bool { return projectPaths[string(path)] })
		return nil
	})
	return isConfirmed, err
}
