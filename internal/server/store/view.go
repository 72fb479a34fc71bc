package store

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/once"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// stripeView is what the durability log says about one stripe at this store. A view that was taken
// while the stripe's lock is held knows the placement of every file of the stripe, so a file on a
// disk that it does not reference is dead.
type stripeView struct {
	stripeID uint64
	logIndex uint64
	// stripe is nil if the stripe is neither reserved nor committed.
	stripe *pb.Stripe
	writer *pb.Subject
	// current is the store's reserved or committed group, and pending the target of a repair. Either
	// may be nil, and they have the same group index.
	current, pending *pb.GroupPlacement
	restores         []*pb.MetadataRestore
	// fragmentFormat is that of the files that are written from this view.
	fragmentFormat erasure.FragmentFormat
	// lock is set by a caller that changes the stripe's files, and holds it.
	lock *stripeLock
	// isQueued is set by a caller that has the stripe from the core's list of deletions.
	isQueued bool
	// getAgreed returns a view, no older than this one, on which the cores agree. Only such a view
	// justifies the removal of a fragment, because one replica may have diverged.
	getAgreed func() (*stripeView, error)
	// refuseSiblingGroups is nil unless another store of the site may keep a group of the stripe.
	refuseSiblingGroups func(ctx context.Context, groupIndex int) error
}

func isStoreOf(principal principal.Principal, group *pb.Group) bool {
	return group.GetSite() == principal.Site && group.GetStore() == principal.Name
}

func (s *server) waitUntilReady(ctx context.Context) error {
	select {
	case <-s.ready:
		return nil
	case <-ctx.Done():
		return errcode.New(errcode.Unavailable, "store %s has not reached a core since it started", s.principal.GetAddress())
	}
}

func (s *server) raiseMinLogIndex(logIndex uint64) {
	s.trust.ObserveLogIndex(logIndex)
	for previous := s.minLogIndex.Load(); previous < logIndex && !s.minLogIndex.CompareAndSwap(previous, logIndex); {
		previous = s.minLogIndex.Load()
	}
}

// getView returns a view that is at least as new as minLogIndex and as every earlier view.
func (s *server) getView(ctx context.Context, stripeID, minLogIndex uint64) (*stripeView, error) {
	view, err := s.requestView(ctx, &pb.GetStripeRequest{StripeId: stripeID, MinLogIndex: minLogIndex})
	if err == nil {
		view.getAgreed = once.NewValues(func() (*stripeView, error) { return s.getAgreedView(ctx, stripeID) })
	}
	return view, err
}

// getLockedView is getView for the holder of lock.
func (s *server) getLockedView(ctx context.Context, lock *stripeLock, stripeID, minLogIndex uint64) (*stripeView, error) {
	view, err := s.getView(ctx, stripeID, minLogIndex)
	if err == nil {
		view.lock = lock
	}
	return view, err
}

// getAgreedView is getView for a caller that expects to remove a fragment.
func (s *server) getAgreedView(ctx context.Context, stripeID uint64) (*stripeView, error) {
	view, err := s.requestView(ctx, &pb.GetStripeRequest{StripeId: stripeID, RequireAgreement: true})
	if err == nil {
		view.getAgreed = func() (*stripeView, error) { return view, nil }
	}
	return view, err
}

func (s *server) requestView(ctx context.Context, request *pb.GetStripeRequest) (*stripeView, error) {
	ctx, cancel := context.WithTimeout(ctx, coreTimeout)
	defer cancel()
	if err := s.waitUntilReady(ctx); err != nil {
		return nil, err
	}
	stripeID := request.StripeId
	request.MinLogIndex = max(request.MinLogIndex, s.minLogIndex.Load())
	response, err := s.durability.GetStripe(ctx, request)
	if err != nil {
		return nil, err
	}
	usedIndex := max(response.GetLogIndex(), response.GetStripe().GetId())
	if err := s.history.followHistory(stripestate.GetRestoreLogIndex(response.GetRestores()), usedIndex); err != nil {
		return nil, err
	}
	s.raiseMinLogIndex(response.GetLogIndex())
	view := &stripeView{stripeID: stripeID, logIndex: response.GetLogIndex(), stripe: response.GetStripe(), writer: response.GetWriter(), restores: response.GetRestores()}
	view.fragmentFormat = s.getFragmentFormat()
	if len(response.SiblingStores) > 0 {
		view.refuseSiblingGroups = func(ctx context.Context, groupIndex int) error {
			return s.refuseSiblingGroups(ctx, response.SiblingStores, stripeID, groupIndex)
		}
	}
	var groupIndexes []uint32
	for groupIndex, group := range view.stripe.GetGroups() {
		if isStoreOf(s.principal, group) {
			view.current, groupIndexes = &pb.GroupPlacement{GroupIndex: uint32(groupIndex), Group: group}, append(groupIndexes, uint32(groupIndex))
		}
	}
	for _, pending := range view.stripe.GetPendingGroups() {
		if isStoreOf(s.principal, pending.GetGroup()) {
			view.pending, groupIndexes = pending, append(groupIndexes, pending.GetGroupIndex())
		}
	}
	if groupIndexes = slices.Compact(groupIndexes); len(groupIndexes) > 1 {
		return nil, errcode.New(errcode.Placement, "groups %v of stripe %d are all placed at store %s", groupIndexes, stripeID, s.principal.GetAddress())
	}
	return view, nil
}

// getCommitted returns the store's group if the stripe is committed, and otherwise nil.
func (v *stripeView) getCommitted() *pb.GroupPlacement {
	if v.stripe.GetState() != pb.StripeState_STRIPE_STATE_COMMITTED {
		return nil
	}
	return v.current
}

func hasDisk(group *pb.Group, diskID uint64) bool {
	return findFragment(group, diskID) >= 0
}

// isReferenced does not ask which store the manifest expects the disk at, so that a disk which an
// operator has moved to another store keeps its fragments.
func (v *stripeView) isReferenced(diskID uint64) bool {
	return slices.ContainsFunc(v.stripe.GetGroups(), func(group *pb.Group) bool { return hasDisk(group, diskID) }) ||
		slices.ContainsFunc(v.stripe.GetPendingGroups(), func(pending *pb.GroupPlacement) bool { return hasDisk(pending.GetGroup(), diskID) })
}

// confirmUnreferenced fails unless the cores agree that the stripe does not need the file on the disk.
func (v *stripeView) confirmUnreferenced(disks *diskSet, diskID uint64, header *erasure.Header) error {
	agreed, err := v.getAgreed()
	if err == nil && agreed != v && (agreed.isReferenced(diskID) || agreed.mustKeep(disks, header)) {
		return errcode.New(errcode.Conflict, "stripe %d has a fragment on disk %d at log index %d", v.stripeID, diskID, agreed.logIndex)
	}
	return err
}

// confirmPlacement fails unless the cores agree that location is reserved or committed at this store.
func (v *stripeView) confirmPlacement(location groupLocation) error {
	agreed, err := v.getAgreed()
	if err != nil {
		return err
	}
	for _, target := range []*pb.GroupPlacement{agreed.current, agreed.pending} {
		if target != nil && int(target.GroupIndex) == location.groupIndex && target.Group.GetGeneration() == location.group.GetGeneration() {
			return nil
		}
	}
	return errcode.New(errcode.Conflict, "generation %d of group %d of stripe %d is not placed at this store at log index %d",
		location.group.GetGeneration(), location.groupIndex, v.stripeID, agreed.logIndex)
}

// isPreserved reports whether an unreferenced file stays, because log entries that a restore of the
// metadata lost may have referenced it. header is nil if it is unreadable.
func (v *stripeView) isPreserved(header *erasure.Header) bool {
	var generation uint64
	if header != nil {
		generation = header.Generation
	}
	isRecovered := v.isQueued && stripestate.IsRecovered(v.restores, v.stripeID)
	// A later generation is of a restore that was undone, whose backups may reference it.
	return !isRecovered && stripestate.IsPreserved(v.restores, generation, v.isQueued) ||
		raftgroup.IsLaterHistory(generation, v.logIndex)
}

// getLocation returns v.current or v.pending as a location, with the manifest's hashes if it has any.
func (v *stripeView) getLocation(target *pb.GroupPlacement) (groupLocation, error) {
	groupIndex := int(target.GetGroupIndex())
	location, err := newGroupLocation(v.stripe, groupIndex, proto.CloneOf(target.GetGroup()))
	if err != nil || v.stripe.GetState() != pb.StripeState_STRIPE_STATE_COMMITTED {
		return location, err
	}
	committed := v.stripe.GetGroups()[groupIndex].GetFragments()
	for fragmentIndex, fragment := range location.group.GetFragments() {
		if fragmentIndex >= len(committed) || len(committed[fragmentIndex].GetHash()) == 0 {
			return groupLocation{}, errcode.New(errcode.Other, "the manifest of stripe %d has no hash of fragment %d of group %d", v.stripeID, fragmentIndex, groupIndex)
		}
		fragment.Hash = committed[fragmentIndex].GetHash()
	}
	return location, nil
}

func newGroupLocation(stripe *pb.Stripe, groupIndex int, group *pb.Group) (groupLocation, error) {
	geometry, err := erasure.NewGeometry(stripe.GetLayout(), stripe.GetPayloadSize())
	if err == nil {
		err = erasure.CheckFormatVersion(stripe)
	}
	if err != nil {
		return groupLocation{}, err
	}
	if groupIndex >= geometry.GetGroupCount() || len(group.GetFragments()) != geometry.GetFragmentCount() {
		return groupLocation{}, errcode.New(errcode.Other, "group %d of stripe %d has %d fragments, which does not fit its layout",
			groupIndex, stripe.GetId(), len(group.GetFragments()))
	}
	return groupLocation{stripe.GetId(), groupIndex, geometry, group}, nil
}

// removeDeadFiles removes from one disk the stripe's unfinished replacement, and its fragment unless
// view references the disk or must keep the file. The caller holds the stripe's lock, and syncs the directory.
func removeDeadFiles(disks *diskSet, view *stripeView, diskID uint64, target *disk) (hasRemoved bool, err error) {
	path := target.getFragmentPath(view.stripeID)
	deadPaths := []string{path + replacementSuffix}
	if !view.isReferenced(diskID) {
		switch header, err := readHeaderPrefix(disks.files, path); {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil && !isDamage(err):
			return false, errcode.New(errcode.Unavailable, "identify %q: %w", path, err)
		case isMediaError(err) && !view.hasAllPlacedCopies(disks):
			disks.problems.addProblem("unreadable_file_kept",
				"a file that may be the only copy of a fragment cannot be read: "+errcode.FormatLine(err))
		case err == nil && header.Generation > view.logIndex:
			return false, newFutureGenerationError(path, header, view)
		case !view.mustKeep(disks, header):
			if err := view.confirmUnreferenced(disks, diskID, header); err != nil {
				return false, err
			}
			deadPaths = append(deadPaths, path)
		}
	}
	for _, deadPath := range deadPaths {
		if _, err := disks.files.Stat(deadPath); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := disks.removeFile(view.lock, target, deadPath); errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return hasRemoved, disks.recordWriteError(target, err)
		}
		disks.logDeletion(deadPath, "unreferenced", view)
		hasRemoved = true
	}
	if err := disks.removeManifestCopy(target, view.stripeID); err != nil {
		disks.logger.Warn("cannot delete the copy of a manifest", "stripe_id", view.stripeID, "error", err)
	}
	return hasRemoved, nil
}

// logDeletion records that the file at path was removed because of view.
func (s *diskSet) logDeletion(path, reason string, view *stripeView) {
	s.logger.Info("deleted a fragment", "path", path, "reason", reason, "stripe_id", view.stripeID,
		"has_manifest", view.stripe != nil, "log_index", view.logIndex)
}

// newFutureGenerationError describes a file that only a core with a rolled-back log could not know.
func newFutureGenerationError(path string, header *erasure.Header, view *stripeView) error {
	return errcode.New(errcode.Conflict, "%q has generation %d, which is newer than the core's log index %d", path, header.Generation, view.logIndex)
}
