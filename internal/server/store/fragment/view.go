package fragment

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// View is what the durability log says about one stripe at this store. A view that was taken
// while the stripe's lock is held knows the placement of every file of the stripe, so a file on a
// disk that it does not reference is dead.
type View struct {
	StripeID uint64
	LogIndex uint64
	// Stripe is nil if the stripe is neither reserved nor committed.
	Stripe *pb.Stripe
	Writer *pb.Subject
	// Current is the store's reserved or committed group, and Pending the target of a repair. Either
	// may be nil, and they have the same group index.
	Current, Pending *pb.GroupPlacement
	restores         []*pb.MetadataRestore
	// site is that of this store.
	site string
	// fragmentFormat is that of the files that are written from this view.
	fragmentFormat erasure.FragmentFormat
	// Lock is set by a caller that changes the stripe's files, and holds it.
	Lock *disk.StripeLock
	// IsQueued is set by a caller that has the stripe from the core's list of deletions.
	IsQueued bool
	// getAgreed returns a view, no older than this one, on which the cores agree. Only such a view
	// justifies the removal of a fragment, because one replica may have diverged.
	getAgreed func() (*View, error)
	// RefuseSiblingGroups is nil unless another store of the site may keep a group of the stripe.
	refuseSiblingGroups func(ctx context.Context, groupIndex int) error
	// checkPlacedFragment is ViewSource.CheckPlacedFragment.
	checkPlacedFragment func(ctx context.Context, view *View, header *erasure.Header) error
}

func IsStoreOf(principal principal.Principal, group *pb.Group) bool {
	return group.GetSite() == principal.Site && group.GetStore() == principal.Name
}

// GetCommitted returns the store's group if the stripe is committed, and otherwise nil.
func (v *View) GetCommitted() *pb.GroupPlacement {
	if v.Stripe.GetState() != pb.StripeState_STRIPE_STATE_COMMITTED {
		return nil
	}
	return v.Current
}

func HasDisk(group *pb.Group, diskID uint64) bool {
	return FindIndex(group, diskID) >= 0
}

// IsReferenced does not ask which store the manifest expects the disk at, so that a disk which an
// operator has moved to another store keeps its fragments.
func (v *View) IsReferenced(diskID uint64) bool {
	return slices.ContainsFunc(v.Stripe.GetGroups(), func(group *pb.Group) bool { return HasDisk(group, diskID) }) ||
		slices.ContainsFunc(v.Stripe.GetPendingGroups(), func(pending *pb.GroupPlacement) bool { return HasDisk(pending.GetGroup(), diskID) })
}

// confirmUnreferenced fails unless the cores agree that the stripe does not need the file on the disk.
func (v *View) confirmUnreferenced(disks *disk.Set, diskID uint64, header *erasure.Header) error {
	agreed, err := v.getAgreed()
	if err == nil && agreed != v && (agreed.IsReferenced(diskID) || agreed.mustKeep(disks, header)) {
		return errcode.New(errcode.Conflict, "stripe %d has a fragment on disk %d at log index %d", v.StripeID, diskID, agreed.LogIndex)
	}
	if err != nil {
		return err
	}
	return agreed.confirmSourceOfUndoneMove(header)
}

// confirmPlacement fails unless the cores agree that location is reserved or committed at this store.
func (v *View) confirmPlacement(location Location) error {
	agreed, err := v.getAgreed()
	if err != nil {
		return err
	}
	for _, target := range []*pb.GroupPlacement{agreed.Current, agreed.Pending} {
		if target != nil && int(target.GroupIndex) == location.GroupIndex && target.Group.GetGeneration() == location.Group.GetGeneration() {
			return nil
		}
	}
	return errcode.New(errcode.Conflict, "generation %d of group %d of stripe %d is not placed at this store at log index %d",
		location.Group.GetGeneration(), location.GroupIndex, v.StripeID, agreed.LogIndex)
}

// isPreserved reports whether an unreferenced file stays, because log entries that a restore of the
// metadata lost may have referenced it. header is nil if it is unreadable.
func (v *View) isPreserved(header *erasure.Header) bool {
	var generation uint64
	if header != nil {
		generation = header.Generation
	}
	isRecovered := v.IsQueued && stripestate.IsRecovered(v.restores, v.StripeID)
	// A later generation is of a restore that was undone, whose backups may reference it.
	return !isRecovered && stripestate.IsPreserved(v.restores, generation, v.IsQueued) ||
		raftgroup.IsLaterHistory(generation, v.LogIndex)
}

// GetLocation returns v.current or v.pending as a location, with the manifest's hashes if it has any.
func (v *View) GetLocation(target *pb.GroupPlacement) (Location, error) {
	groupIndex := int(target.GetGroupIndex())
	location, err := NewLocation(v.Stripe, groupIndex, proto.CloneOf(target.GetGroup()))
	if err != nil || v.Stripe.GetState() != pb.StripeState_STRIPE_STATE_COMMITTED {
		return location, err
	}
	committed := v.Stripe.GetGroups()[groupIndex].GetFragments()
	for fragmentIndex, fragment := range location.Group.GetFragments() {
		if fragmentIndex >= len(committed) || len(committed[fragmentIndex].GetHash()) == 0 {
			return Location{}, errcode.New(errcode.Other, "the manifest of stripe %d has no hash of fragment %d of group %d", v.StripeID, fragmentIndex, groupIndex)
		}
		fragment.Hash = committed[fragmentIndex].GetHash()
	}
	return location, nil
}

func NewLocation(stripe *pb.Stripe, groupIndex int, group *pb.Group) (Location, error) {
	geometry, err := erasure.NewGeometry(stripe.GetLayout(), stripe.GetPayloadSize())
	if err == nil {
		err = erasure.CheckFormatVersion(stripe)
	}
	if err != nil {
		return Location{}, err
	}
	if groupIndex >= geometry.GetGroupCount() || len(group.GetFragments()) != geometry.GetFragmentCount() {
		return Location{}, errcode.New(errcode.Other, "group %d of stripe %d has %d fragments, which does not fit its layout",
			groupIndex, stripe.GetId(), len(group.GetFragments()))
	}
	return Location{stripe.GetId(), groupIndex, geometry, group}, nil
}

// RemoveDeadFiles removes from one disk the stripe's unfinished replacement, and its fragment unless
// view references the disk or must keep the file. The caller holds the stripe's lock, and syncs the directory.
func RemoveDeadFiles(disks *disk.Set, view *View, diskID uint64, target *disk.Disk) (hasRemoved bool, err error) {
	path := target.GetFragmentPath(view.StripeID)
	deadPaths := []string{path + disk.ReplacementSuffix}
	if !view.IsReferenced(diskID) {
		switch header, err := ReadHeaderPrefix(disks.Files, path); {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil && !disk.IsDamage(err):
			return false, errcode.New(errcode.Unavailable, "identify %q: %w", path, err)
		case disk.IsMediaError(err) && !view.hasAllPlacedCopies(disks):
			disks.Problems.AddProblem("unreadable_file_kept",
				"a file that may be the only copy of a fragment cannot be read: "+errcode.FormatLine(err))
		case err == nil && view.isRolledBack(header):
			return false, newFutureGenerationError(path, header, view)
		case !view.mustKeep(disks, header):
			if err := view.confirmUnreferenced(disks, diskID, header); err != nil {
				return false, err
			}
			deadPaths = append(deadPaths, path)
		}
	}
	for _, deadPath := range deadPaths {
		if _, err := disks.Files.Stat(deadPath); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := disks.RemoveFile(view.Lock, target, deadPath); errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return hasRemoved, disks.RecordWriteError(target, err)
		}
		logDeletion(disks, deadPath, "unreferenced", view)
		hasRemoved = true
	}
	if err := disks.RemoveManifestCopy(target, view.StripeID); err != nil {
		disks.Logger.Warn("cannot delete the copy of a manifest", "stripe_id", view.StripeID, "error", err)
	}
	return hasRemoved, nil
}

// logDeletion records that the file at path was removed because of view.
func logDeletion(disks *disk.Set, path, reason string, view *View) {
	disks.Logger.Info("deleted a fragment", "path", path, "reason", reason, "stripe_id", view.StripeID,
		"has_manifest", view.Stripe != nil, "log_index", view.LogIndex)
}

// isRolledBack reports whether header is of a later entry of the view's own history. A restore that was undone has later
// generations too, and its files are judged by their hashes like any others.
func (v *View) isRolledBack(header *erasure.Header) bool {
	return header.Generation > v.LogIndex && !raftgroup.IsLaterHistory(header.Generation, v.LogIndex)
}

// newFutureGenerationError describes a file that only a core with a rolled-back log could not know.
func newFutureGenerationError(path string, header *erasure.Header, view *View) error {
	return errcode.New(errcode.Conflict, "%q has generation %d, which is newer than the core's log index %d", path, header.Generation, view.LogIndex)
}

// FindIndex returns the index of the group's fragment on the disk, or -1.
func FindIndex(group *pb.Group, diskID uint64) int {
	return slices.IndexFunc(group.GetFragments(), func(fragment *pb.Fragment) bool {
		return fragment.GetDiskId() == diskID
	})
}
