package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/format/erasure"
)

// Adding a trailer leaves 1/upgradeReserveDivisor of the disk free, up to maxUpgradeReserveBytes, for the
// replacement of a damaged fragment.
const (
	upgradeReserveDivisor  = 1000
	maxUpgradeReserveBytes = 1 << 30
)

// upgradeLockTimeout bounds how long a repair of a stripe delays the scrub.
const upgradeLockTimeout = 10 * time.Second

// getFragmentFormat returns the format of new fragment files.
func (s *server) getFragmentFormat() erasure.FragmentFormat {
	if version.Decode(s.trust.GetDirectory().GetFederationVersion()) >= version.V4 {
		return erasure.FragmentFormatWithTrailer
	}
	return erasure.FragmentFormatWithoutTrailer
}

// upgradeFragment adds the trailer to a file that the scrub has just verified, if it lacks one. After a failure the
// file keeps its format until the next pass.
func (s *server) upgradeFragment(ctx context.Context, diskID uint64, fragment *verifiedFragment) {
	if fragment.header.Format >= s.getFragmentFormat() {
		return
	}
	// A later holder waits for the two syncs, and revokes the lock if the disk hangs.
	lock := &stripeLock{}
	release, err := s.acquireUpgradeLock(ctx, fragment.header.StripeID, lock)
	if err == nil {
		_, err = abandonIfHung(ctx, s.disks, func(context.Context) (any, error) {
			defer release()
			return nil, s.disks.appendTrailer(lock, diskID, fragment)
		})
	}
	if err != nil && ctx.Err() == nil && !errors.Is(err, fs.ErrNotExist) && errcode.Get(err) != errcode.Conflict {
		s.disks.problems.addProblem("fragment_upgrade_failed",
			"a fragment has no parity against a bad sector until the next scrub: "+errcode.FormatLine(err))
	}
}

// acquireUpgradeLock waits up to upgradeLockTimeout for a correction or a repair, which it does not cancel.
func (s *server) acquireUpgradeLock(ctx context.Context, stripeID uint64, lock *stripeLock) (release func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, upgradeLockTimeout)
	defer cancel()
	for {
		release, err = s.locks.acquireLock(ctx, stripeID, lock)
		if errcode.Get(err) != errcode.Conflict {
			return release, err
		}
		if holder := s.locks.getHolder(stripeID); holder != nil {
			select {
			case <-holder.released:
			case <-ctx.Done():
				return nil, err
			}
		}
	}
}

// appendTrailer upgrades a file in place, so it needs only the space of the trailer. The header names the new format
// once the trailer is durable. Until then, readers ignore what follows the cells. From then on, the trailer
// corrects a torn write of the header.
func (s *diskSet) appendTrailer(lock *stripeLock, diskID uint64, fragment *verifiedFragment) error {
	target, err := s.getWritable(diskID)
	if err != nil {
		return err
	}
	path, upgraded := target.getFragmentPath(fragment.header.StripeID), *fragment.header
	upgraded.Format = erasure.FragmentFormatWithTrailer
	trailer := upgraded.EncodeTrailer(fragment.cellParity)
	usage, err := s.files.GetUsage(target.path)
	if err != nil {
		return err
	}
	if usage.freeBytes < uint64(len(trailer))+min(usage.capacityBytes/upgradeReserveDivisor, maxUpgradeReserveBytes) {
		return fmt.Errorf("disk %q has %d bytes free: %w", target.path, usage.freeBytes, syscall.ENOSPC)
	}
	opened, err := s.files.OpenForUpdate(path)
	if err != nil {
		return err
	}
	defer opened.Close()
	// The file may have been replaced since its verification.
	actual := make([]byte, upgraded.Geometry.GetHeaderSize())
	if err := readFull(opened, actual, 0); err != nil || !bytes.Equal(actual, fragment.header.Encode()) {
		return err
	}
	writeDurably := func(data []byte, offset int64) error {
		err := s.confirmHeld(lock)
		if err == nil {
			_, err = opened.WriteAt(data, offset)
		}
		if err == nil {
			err = opened.Sync()
		}
		if err != nil {
			return s.recordWriteError(target, err)
		}
		return nil
	}
	if err := writeDurably(trailer, int64(upgraded.Geometry.GetBodySize())); err != nil {
		return err
	}
	return writeDurably(upgraded.Encode()[:erasure.HeaderPrefixSize], 0)
}
