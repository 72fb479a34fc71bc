package scrub

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/fragment"
)

// upgradeLockTimeout bounds how long a repair of a stripe delays the scrub.
const upgradeLockTimeout = 10 * time.Second

// trailerRoomInterval separates the requests of mayAddTrailers.
const trailerRoomInterval = 3 * time.Second

// trailerRoom caches fragment.ViewSource.HasRoomForTrailers for all disks.
type trailerRoom struct {
	// lock has weight 1. It is held during the request, so its waiters must be able to give up.
	lock      *semaphore.Weighted
	checkTime time.Time
	hasRoom   bool
}

// mayAddTrailers reports whether earlier files may grow. While no core answers, the last answer stands.
func (s *Scrubber) mayAddTrailers(ctx context.Context) bool {
	if s.views.GetFragmentFormat() != erasure.FragmentFormatWithTrailer {
		return false
	}
	room := &s.trailerRoom
	if room.lock.Acquire(ctx, 1) != nil {
		return false
	}
	defer room.lock.Release(1)
	if time.Since(room.checkTime) >= trailerRoomInterval {
		if hasRoom, err := s.views.HasRoomForTrailers(ctx); err == nil {
			room.hasRoom = hasRoom
		}
		room.checkTime = time.Now()
	}
	return room.hasRoom
}

// upgradeFragment adds the trailer to a file that the scrub has just verified, if it lacks one. After a failure the
// file keeps its format until the next pass.
func (s *Scrubber) upgradeFragment(ctx context.Context, diskID uint64, verified *fragment.Verified, state *State) {
	if verified.Header.Format >= s.views.GetFragmentFormat() {
		return
	}
	if !s.mayAddTrailers(ctx) {
		state.AddsTrailers = false // Another pass starts once there is room.
		return
	}
	// A later holder waits for the two syncs, and revokes the lock if the disk hangs.
	lock := &disk.StripeLock{}
	release, err := s.acquireUpgradeLock(ctx, verified.Header.StripeID, lock)
	if err == nil {
		_, err = disk.AbandonIfHung(ctx, s.disks, func(context.Context) (any, error) {
			defer release()
			return nil, fragment.AppendTrailer(s.disks, lock, diskID, verified)
		})
	}
	if err != nil && ctx.Err() == nil && !errors.Is(err, fs.ErrNotExist) && errcode.Get(err) != errcode.Conflict {
		s.disks.Problems.AddProblem("fragment_upgrade_failed",
			"a fragment has no parity against a bad sector until the next scrub: "+errcode.FormatLine(err))
	}
}

// acquireUpgradeLock waits up to upgradeLockTimeout for a correction or a repair, which it does not cancel.
func (s *Scrubber) acquireUpgradeLock(ctx context.Context, stripeID uint64, lock *disk.StripeLock) (release func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, upgradeLockTimeout)
	defer cancel()
	for {
		release, err = s.disks.Locks.AcquireLock(ctx, stripeID, lock)
		if errcode.Get(err) != errcode.Conflict {
			return release, err
		}
		if holder := s.disks.Locks.GetHolder(stripeID); holder != nil {
			select {
			case <-holder.Released:
			case <-ctx.Done():
				return nil, err
			}
		}
	}
}
