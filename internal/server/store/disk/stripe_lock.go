package disk

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/principal"
)

// StripeLocks gives one operation at a time the right to change a stripe's files. Reads take no lock.
type StripeLocks struct {
	mutex   sync.Mutex
	holders map[uint64]*StripeLock // by stripe ID
	disks   *Set
}

// StripeLock is held by an upload, a repair, a deletion or a local correction.
type StripeLock struct {
	// LogIndex orders the holders: it is the index of the entry that assigned the placement being
	// written. It is 0 for a correction, which yields to everything.
	LogIndex uint64
	// Uploader is zero except for an upload.
	Uploader     principal.Principal
	WrittenBytes atomic.Uint64
	// Cancel asks the holder to stop. It is nil for a holder that finishes without waiting for a peer.
	Cancel context.CancelCauseFunc
	// Released is closed when the holder releases or loses the lock.
	Released chan struct{}
	// isRevoked and changingDisks require Set.mutex. changingDisks has an element for each running change.
	isRevoked     bool
	changingDisks []*Disk
}

// AcquireLock installs lock. It cancels and waits for a holder of the same or an older placement, which is
// dead or being retried, and returns Conflict if the holder writes a newer one. It revokes the lock of a holder
// that may never return.
func (l *StripeLocks) AcquireLock(ctx context.Context, stripeID uint64, lock *StripeLock) (release func(), err error) {
	lock.Released = make(chan struct{})
	var awaited *StripeLock
	var waitStart time.Time
	for {
		l.mutex.Lock()
		holder := l.holders[stripeID]
		if holder == nil {
			l.holders[stripeID] = lock
		}
		l.mutex.Unlock()
		if holder == nil {
			return func() { l.removeHolder(stripeID, lock) }, nil
		}
		if holder != awaited {
			awaited, waitStart = holder, time.Now()
		}
		if holder.Cancel != nil {
			if holder.LogIndex > lock.LogIndex || lock.LogIndex == 0 {
				return nil, errcode.New(errcode.Conflict, "stripe %d is being written for log index %d, which supersedes %d", stripeID, holder.LogIndex, lock.LogIndex)
			}
			holder.Cancel(errcode.New(errcode.Conflict, "the write for log index %d was superseded or aborted", holder.LogIndex))
		}
		select {
		case <-holder.Released:
		case <-time.After(diskCheckInterval):
			if l.disks.revokeIfBlocked(holder, time.Since(waitStart)) {
				l.removeHolder(stripeID, holder)
			}
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// removeHolder does nothing unless lock holds the stripe.
func (l *StripeLocks) removeHolder(stripeID uint64, lock *StripeLock) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.holders[stripeID] == lock {
		delete(l.holders, stripeID)
		close(lock.Released)
	}
}

func (l *StripeLocks) GetHolder(stripeID uint64) *StripeLock {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.holders[stripeID]
}
