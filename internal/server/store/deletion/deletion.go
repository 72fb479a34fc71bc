// Package deletion removes the fragments that the durability log has retired.
package deletion

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/state/durability/stripestate"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/store/correction"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/fragment"
)

// maxConcurrentDeletionCount stripes at a time keep every disk busy.
const maxConcurrentDeletionCount = 16

// Deleter removes the fragments that the core has retired.
type Deleter struct {
	disks     *disk.Set
	views     *fragment.ViewSource
	corrector *correction.Corrector
	logger    *slog.Logger
	// deletionsPending receives a value when the core may have fragments to delete.
	deletionsPending chan struct{}
}

// NewDeleter returns a deleter that waits for RequestPass.
func NewDeleter(disks *disk.Set, views *fragment.ViewSource, corrector *correction.Corrector, logger *slog.Logger) *Deleter {
	return &Deleter{disks, views, corrector, logger, make(chan struct{}, 1)}
}

// RequestPass tells the deleter that the core may have fragments to delete.
func (d *Deleter) RequestPass() { disk.NotifyChannel(d.deletionsPending) }

// runDeletionPass deletes and confirms one page of the fragments that the core has retired. It
// returns how many it confirmed.
func (d *Deleter) runDeletionPass(ctx context.Context, round *deletionRound) (int, error) {
	listContext, cancel := context.WithTimeout(ctx, fragment.CoreTimeout)
	defer cancel()
	listed, err := d.views.Durability.ListDeletions(listContext, &pb.ListDeletionsRequest{AfterStripeIds: maps.Clone(round.afterStripeIDs)})
	if err != nil {
		return 0, err
	}
	// From here on no write can see a listed fragment as reserved.
	d.views.RaiseMinLogIndex(listed.GetLogIndex())
	d.views.MarkReady()

	byStripe := map[uint64][]*pb.FragmentDeletion{}
	for _, deletion := range listed.GetDeletions() {
		if !round.skipIfRecentlyChecked(deletion) {
			byStripe[deletion.GetStripeId()] = append(byStripe[deletion.GetStripeId()], deletion)
		}
	}
	disks := d.disks.ListWritable()
	var mutex sync.Mutex
	deletedByDisk := map[uint64][]*pb.FragmentDeletion{}
	var deleting errgroup.Group
	// All stripes of the page wait for the cores' agreement together, and then for the disks in turn.
	diskSlots := make(chan struct{}, maxConcurrentDeletionCount)
	for _, deletions := range byStripe {
		deleting.Go(func() error {
			deleted, err := disk.AbandonIfHung(ctx, d.disks, func(ctx context.Context) ([]*pb.FragmentDeletion, error) {
				return d.deleteFragments(ctx, disks, deletions, diskSlots, round)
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
	syncError := disk.RunConcurrently(slices.Collect(maps.Keys(deletedByDisk)), func(diskID uint64) error {
		_, err := disk.Call(ctx, d.disks, diskID, func() (any, error) {
			return nil, d.syncDeletions(diskID, disks[diskID], deletedByDisk[diskID])
		})
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			confirmed.Deletions = append(confirmed.Deletions, deletedByDisk[diskID]...)
		}
		return err
	})
	if len(confirmed.Deletions) > 0 {
		confirmContext, cancel := context.WithTimeout(ctx, fragment.CoreTimeout)
		defer cancel()
		_, err = d.views.Durability.ConfirmDeletions(confirmContext, confirmed)
	}
	return len(confirmed.Deletions), errors.Join(err, deletionError, syncError)
}

// deleteFragments stops the writes of one stripe's retired placements, and returns the members of
// deletions that are done. A disk that a live placement has taken over keeps its file.
func (d *Deleter) deleteFragments(ctx context.Context, disks map[uint64]*disk.Disk, deletions []*pb.FragmentDeletion,
	diskSlots chan struct{}, round *deletionRound,
) (deleted []*pb.FragmentDeletion, err error) {
	stripeID, lock := deletions[0].GetStripeId(), &disk.StripeLock{LogIndex: 1}
	for _, deletion := range deletions {
		// The retiring entry may also have assigned the successor, whose write must continue.
		lock.LogIndex = max(lock.LogIndex, max(deletion.GetLogIndex(), 1)-1)
	}
	release, err := d.disks.Locks.AcquireLock(ctx, stripeID, lock)
	if errcode.Get(err) == errcode.Conflict {
		return nil, nil // a later pass follows that write
	} else if err != nil {
		return nil, err
	}
	defer release()
	view, err := d.views.GetAgreedView(ctx, stripeID)
	if err != nil {
		return nil, err
	}
	view.Lock, view.IsQueued = lock, true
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
		} else if _, removalError := fragment.RemoveDeadFiles(d.disks, view, deletion.GetDiskId(), target); removalError != nil {
			err = removalError
			continue
		}
		if !d.keepsRetiredFragment(view, disks[deletion.GetDiskId()], deletion) {
			deleted = append(deleted, deletion)
		} else if round.postponeDeletion(deletion, time.Now()) {
			newlyPostponed = append(newlyPostponed, deletion)
		}
	}
	d.queueAdoption(view, disks, slices.Concat(deleted, newlyPostponed))
	return deleted, err
}

// queueAdoption queues a correction if one of deleted has kept its file although view does not reference it.
func (d *Deleter) queueAdoption(view *fragment.View, disks map[uint64]*disk.Disk, deleted []*pb.FragmentDeletion) {
	if slices.ContainsFunc(deleted, func(deletion *pb.FragmentDeletion) bool {
		_, err := d.disks.Files.Stat(disks[deletion.GetDiskId()].GetFragmentPath(view.StripeID))
		return err == nil && !view.IsReferenced(deletion.GetDiskId())
	}) {
		d.corrector.AddStripe(view.StripeID)
	}
}

// syncDeletions makes the absence of one disk's deleted fragments durable.
func (d *Deleter) syncDeletions(diskID uint64, target *disk.Disk, deletions []*pb.FragmentDeletion) error {
	directories := map[string]bool{}
	for _, deletion := range deletions {
		directories[filepath.Dir(target.GetFragmentPath(deletion.GetStripeId()))] = true
	}
	// This includes files that were already absent, because a failed write removes its own without a sync.
	for directory := range directories {
		if err := d.disks.SyncDirectory(target, directory); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return d.disks.RecordWriteError(target, err)
		}
	}
	// The files of an unmounted disk also look absent.
	return d.disks.ConfirmAttached(target, diskID)
}

func (d *Deleter) RunDeletions(ctx context.Context) {
	for round := newDeletionRound(nil); ; round = newDeletionRound(round.checkTimes) {
		select {
		case <-ctx.Done():
			return
		case <-d.deletionsPending:
		}
		for {
			postponedCount := len(round.checkTimes)
			deletedCount, err := d.runDeletionPass(ctx, round)
			if err != nil && ctx.Err() == nil {
				d.logger.Warn("deleting retired fragments failed", "error", err)
			}
			if err != nil || deletedCount == 0 && len(round.checkTimes) == postponedCount {
				break
			}
		}
	}
}

// FinishQueuedDeletions removes the fragments that the core has retired, so that they do not count as
// orphans. It ignores a failure: the fragments that remain are then reported.
func (d *Deleter) FinishQueuedDeletions(ctx context.Context, mutex *sync.Mutex) {
	mutex.Lock()
	defer mutex.Unlock()
	for round := newDeletionRound(nil); ; {
		if deletedCount, _ := d.runDeletionPass(ctx, round); deletedCount < stripestate.MaxDeletionBatchSize {
			return
		}
	}
}
