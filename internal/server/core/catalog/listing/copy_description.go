package listing

import (
	"math"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/server/core/projectpins"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

// pinnedLifetimes completes the lifetimes of the copies of one collection with the items of projects.
type pinnedLifetimes struct {
	server     *view.Core
	collection *pb.Collection
	// finder is nil until the first copy that only pruned snapshots have.
	finder *projectpins.Finder
}

// Close returns the error, if any, that ended an iteration.
func (l *pinnedLifetimes) Close() error { return l.finder.Close() }

// GetDeletionTime returns the time until which durableCopy is kept, or 0 if that has no end.
func (l *pinnedLifetimes) GetDeletionTime(durableCopy *pb.DurableCopy, lifetime contentstate.CopyLifetime) (int64, error) {
	if !lifetime.HasEnd() || durableCopy.DeleteAfterNs != 0 {
		return lifetime.DeleteAfterNanos, nil
	}
	isPinned, err := l.isPinned(durableCopy.File)
	if isPinned || err != nil {
		return 0, err
	}
	if lifetime.UnmarkedEndNanos == 0 {
		return lifetime.DeleteAfterNanos, nil
	}
	// The retention period begins when the leader clears the mark.
	nowNanos, periodNanos := l.server.Replica.GetUnixNanos(), l.server.Runtime.Trust.GetRegistry().GetRetentionPeriodNs()
	return max(lifetime.UnmarkedEndNanos, nowNanos+min(periodNanos, math.MaxInt64-nowNanos)), nil
}

func (l *pinnedLifetimes) isPinned(file *pb.FileVersion) (bool, error) {
	if l.finder == nil {
		access := l.server.Replica.GetReader(raftgroup.Access)
		projects, err := projectpins.ListProjects(access, l.collection.Id)
		if err != nil {
			return false, err
		}
		l.finder, err = projectpins.NewFinder(l.server.GetShardReader(l.collection), l.collection.Id, projects,
			func(stateView sharing.View) (*sharing.Visibility, error) {
				return l.server.Resolutions.LoadVisibility(access, stateView)
			})
		if err != nil {
			return false, err
		}
	}
	projectNames, err := l.finder.ListProjectNames(file)
	return len(projectNames) > 0, err
}

// describeCopy sets what copystate.ClassifyEntry reads in entry, which is from newEntry, and the times that depend on
// the snapshots of durableCopy. It clears entry.Durable if the copy is only left over from an unfinished protect.
func describeCopy(
	entry *pb.Entry, durableCopy *pb.DurableCopy, references *contentstate.ReferenceReader, lifetimes *pinnedLifetimes,
	getLossDetector func() (*contentstate.LossDetector, error),
) error {
	lifetime, err := references.GetLifetime(durableCopy)
	if err != nil {
		return err
	}
	entry.Durable, entry.ProtectedNs = entry.Durable && lifetime.IsReferenced, lifetime.ProtectedNanos
	if entry.DeleteAfterNs, err = lifetimes.GetDeletionTime(durableCopy, lifetime); err != nil {
		return err
	}
	if entry.RetainUntilNs, err = references.GetRetainUntil(durableCopy); err != nil {
		return err
	}
	if err := view.SetCopyHealth(entry, durableCopy, getLossDetector); err != nil || !entry.Durable {
		return err
	}
	entry.IsUnverified, err = references.IsUnverified(durableCopy)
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
