package disk

import (
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

// A holder that is blocked on a disk loses its stripe's lock. For its successor that is like a crash of the store:
// the holder creates, renames, removes and acknowledges nothing more. A system call that it has already started cannot
// be cancelled, so that call's disk counts as hung until it returns.

var errLockRevoked = errcode.New(errcode.Unavailable, "the operation was blocked, and has lost the lock of its stripe")

// revokeIfBlocked reports whether holder, for which a successor has waited for waitDuration, has lost its lock.
func (s *Set) revokeIfBlocked(holder *StripeLock, waitDuration time.Duration) bool {
	hasHungDisk := len(s.listHung()) > 0
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isResponsive := func(target *Disk) bool { return target.checkResponsive() == nil }
	isBlocked := waitDuration > diskCheckTimeout || hasHungDisk && !slices.ContainsFunc(holder.changingDisks, isResponsive)
	if isBlocked && !holder.isRevoked {
		holder.isRevoked = true
		for _, target := range holder.changingDisks {
			target.revokedChangeCount++
			s.announceChange(target)
		}
	}
	return holder.isRevoked
}

// ConfirmHeld returns errLockRevoked if lock has been revoked.
func (s *Set) ConfirmHeld(lock *StripeLock) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if lock.isRevoked {
		return errLockRevoked
	}
	return nil
}

// ChangeName runs change, which creates, renames or removes a file of lock's stripe on target, unless lock has
// been revoked.
func (s *Set) ChangeName(lock *StripeLock, target *Disk, change func() error) error {
	s.mutex.Lock()
	if lock.isRevoked {
		s.mutex.Unlock()
		return errLockRevoked
	}
	lock.changingDisks = append(lock.changingDisks, target)
	s.mutex.Unlock()
	err := change()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.Index(lock.changingDisks, target)
	lock.changingDisks = slices.Delete(lock.changingDisks, index, index+1)
	if lock.isRevoked {
		target.revokedChangeCount--
		s.announceChange(target)
	}
	return err
}

// RemoveFile is ChangeName for a removal.
func (s *Set) RemoveFile(lock *StripeLock, target *Disk, path string) error {
	return s.ChangeName(lock, target, func() error { return s.Files.Remove(path) })
}
