package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/principal"
)

// stripeLocks gives one operation at a time the right to change a stripe's files. Reads take no lock.
type stripeLocks struct {
	mutex   sync.Mutex
	holders map[uint64]*stripeLock // by stripe ID
	disks   *diskSet
}

// stripeLock is held by an upload, a repair, a deletion or a local correction.
type stripeLock struct {
	// logIndex orders the holders: it is the index of the entry that assigned the placement being
	// written. It is 0 for a correction, which yields to everything.
	logIndex uint64
	// uploader is zero except for an upload.
	uploader     principal.Principal
	writtenBytes atomic.Uint64
	// cancel asks the holder to stop. It is nil for a holder that finishes without waiting for a peer.
	cancel context.CancelCauseFunc
	// released is closed when the holder releases or loses the lock.
	released chan struct{}
	// isRevoked and changingDisks require diskSet.mutex. changingDisks has an element for each running change.
	isRevoked     bool
	changingDisks []*disk
}

// acquireLock installs lock. It cancels and waits for a holder of the same or an older placement, which is
// dead or being retried, and returns Conflict if the holder writes a newer one. It revokes the lock of a holder
// that may never return.
func (l *stripeLocks) acquireLock(ctx context.Context, stripeID uint64, lock *stripeLock) (release func(), err error) {
	lock.released = make(chan struct{})
	var awaited *stripeLock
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
		if holder.cancel != nil {
			if holder.logIndex > lock.logIndex || lock.logIndex == 0 {
				return nil, errcode.New(errcode.Conflict, "stripe %d is being written for log index %d, which supersedes %d", stripeID, holder.logIndex, lock.logIndex)
			}
			holder.cancel(errcode.New(errcode.Conflict, "the write for log index %d was superseded or aborted", holder.logIndex))
		}
		select {
		case <-holder.released:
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
func (l *stripeLocks) removeHolder(stripeID uint64, lock *stripeLock) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.holders[stripeID] == lock {
		delete(l.holders, stripeID)
		close(lock.released)
	}
}

func (l *stripeLocks) getHolder(stripeID uint64) *stripeLock {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.holders[stripeID]
}
