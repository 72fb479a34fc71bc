package store

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// maxConcurrentDeletionCount stripes at a time keep every disk busy.
const maxConcurrentDeletionCount = 16

// runDeletionPass deletes and confirms one page of the fragments that the core has retired. It
// returns how many it confirmed.
func (s *server) runDeletionPass(ctx context.Context, round *deletionRound) (int, error) {
	listContext, cancel := context.WithTimeout(ctx, coreTimeout)
	defer cancel()
	listed, err := s.durability.ListDeletions(listContext, &pb.ListDeletionsRequest{AfterStripeIds: maps.Clone(round.afterStripeIDs)})
	if err != nil {
		return 0, err
	}
	// From here on no write can see a listed fragment as reserved.
	s.raiseMinLogIndex(listed.GetLogIndex())
	s.markReady()

	byStripe := map[uint64][]*pb.FragmentDeletion{}
	for _, deletion := range listed.GetDeletions() {
		if !round.skipIfRecentlyChecked(deletion) {
			byStripe[deletion.GetStripeId()] = append(byStripe[deletion.GetStripeId()], deletion)
		}
	}
	disks := s.disks.listWritable()
	var mutex sync.Mutex
	deletedByDisk := map[uint64][]*pb.FragmentDeletion{}
	var deleting errgroup.Group
	// All stripes of the page wait for the cores' agreement together, and then for the disks in turn.
	diskSlots := make(chan struct{}, maxConcurrentDeletionCount)
	for _, deletions := range byStripe {
		deleting.Go(func() error {
			deleted, err := abandonIfHung(ctx, s.disks, func(ctx context.Context) ([]*pb.FragmentDeletion, error) {
				return s.deleteFragments(ctx, disks, deletions, diskSlots, round)
			})
			mutex.Lock()
			defer mutex.Unlock()
			for _, deletion := range deleted {
				deletedByDisk[deletion.GetDiskId()] = append(deletedByDisk[deletion.GetDiskId()], deletion)
			}
			return err
		})
	}
	deletionError := deleting.Wait()

	confirmed := &pb.FragmentDeletions{}
	syncError := runConcurrently(slices.Collect(maps.Keys(deletedByDisk)), func(diskID uint64) error {
		_, err := callDisk(ctx, s.disks, diskID, func() (any, error) {
			return nil, s.syncDeletions(diskID, disks[diskID], deletedByDisk[diskID])
		})
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			confirmed.Deletions = append(confirmed.Deletions, deletedByDisk[diskID]...)
		}
		return err
	})
	if len(confirmed.Deletions) > 0 {
		confirmContext, cancel := context.WithTimeout(ctx, coreTimeout)
		defer cancel()
		_, err = s.durability.ConfirmDeletions(confirmContext, confirmed)
	}
	return len(confirmed.Deletions), errors.Join(err, deletionError, syncError)
}

// deleteFragments stops the writes of one stripe's retired placements, and returns the members of
// deletions that are done. A disk that a live placement has taken over keeps its file.
func (s *server) deleteFragments(ctx context.Context, disks map[uint64]*disk, deletions []*pb.FragmentDeletion,
	diskSlots chan struct{}, round *deletionRound,
) (deleted []*pb.FragmentDeletion, err error) {
	stripeID, lock := deletions[0].GetStripeId(), &stripeLock{logIndex: 1}
	for _, deletion := range deletions {
		// The retiring entry may also have assigned the successor, whose write must continue.
		lock.logIndex = max(lock.logIndex, max(deletion.GetLogIndex(), 1)-1)
	}
	release, err := s.locks.acquireLock(ctx, stripeID, lock)
	if errcode.Get(err) == errcode.Conflict {
		return nil, nil // a later pass follows that write
	} else if err != nil {
		return nil, err
	}
	defer release()
	view, err := s.getAgreedView(ctx, stripeID)
	if err != nil {
		return nil, err
	}
	view.lock, view.isQueued = lock, true
	select {
	case diskSlots <- struct{}{}:
		defer func() { <-diskSlots }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	var newlyPostponed []*pb.FragmentDeletion
	for _, deletion := range deletions {
		if target := disks[deletion.GetDiskId()]; target == nil {
			continue
		} else if _, removalError := removeDeadFiles(s.disks, view, deletion.GetDiskId(), target); removalError != nil {
			err = removalError
			continue
		}
		if !s.keepsRetiredFragment(view, disks[deletion.GetDiskId()], deletion) {
			deleted = append(deleted, deletion)
		} else if round.postponeDeletion(deletion, time.Now()) {
			newlyPostponed = append(newlyPostponed, deletion)
		}
	}
	s.queueAdoption(view, disks, slices.Concat(deleted, newlyPostponed))
	return deleted, err
}

// queueAdoption queues a correction if one of deleted has kept its file although view does not reference it.
func (s *server) queueAdoption(view *stripeView, disks map[uint64]*disk, deleted []*pb.FragmentDeletion) {
	if slices.ContainsFunc(deleted, func(deletion *pb.FragmentDeletion) bool {
		_, err := s.disks.files.Stat(disks[deletion.GetDiskId()].getFragmentPath(view.stripeID))
		return err == nil && !view.isReferenced(deletion.GetDiskId())
	}) {
		s.corrections.addStripe(view.stripeID)
	}
}

// syncDeletions makes the absence of one disk's deleted fragments durable.
func (s *server) syncDeletions(diskID uint64, target *disk, deletions []*pb.FragmentDeletion) error {
	directories := map[string]bool{}
	for _, deletion := range deletions {
		directories[filepath.Dir(target.getFragmentPath(deletion.GetStripeId()))] = true
	}
	// This includes files that were already absent, because a failed write removes its own without a sync.
	for directory := range directories {
		if err := s.disks.syncDirectory(target, directory); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return s.disks.recordWriteError(target, err)
		}
	}
	// The files of an unmounted disk also look absent.
	return s.disks.confirmAttached(target, diskID)
}
