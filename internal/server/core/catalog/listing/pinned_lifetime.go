package listing

import (
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/server/core/projectpins"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// pinnedLifetimes corrects the entries of the copies of one collection that outlive a prune because a project pins them.
type pinnedLifetimes struct {
	server     *view.Core
	collection *pb.Collection
	// finder is nil until the first copy that only pruned snapshots have.
	finder *projectpins.Finder
}

func (l *pinnedLifetimes) clearDeletionTime(entry *pb.Entry, durableCopy *pb.DurableCopy) error {
	if entry.DeleteAfterNs == 0 || durableCopy.DeleteAfterNs != 0 {
		return nil
	}
	if l.finder == nil {
		access := l.server.Replica.GetReader(raftgroup.Access)
		projects, err := projectpins.ListProjects(access, l.collection.Id)
		if err != nil {
			return err
		}
		l.finder, err = projectpins.NewFinder(l.server.GetShardReader(l.collection), l.collection.Id, projects,
			func(stateView sharing.View) (*sharing.Visibility, error) {
				return l.server.Resolutions.LoadVisibility(access, stateView)
			})
		if err != nil {
			return err
		}
	}
	projectNames, err := l.finder.ListProjectNames(entry.File)
	if len(projectNames) > 0 {
		entry.DeleteAfterNs = 0
	}
	return err
}

// GetPinRefusal returns why no project may pin the entry of a snapshot, or nil.
func GetPinRefusal(entry *pb.Entry) *pb.Failure {
	isReleased := !entry.Durable && !entry.IsCopyLost && entry.DeleteAfterNs != 0
	if isReleased && entry.Superseded && !entry.File.Type.IsDirectory() {
		return view.NewRefusal(errcode.NotFound, "the original of this version is gone, and its only copy has been released: "+
			"cancel that with unprotect --undo first")
	}
	return entry.Failure
}
