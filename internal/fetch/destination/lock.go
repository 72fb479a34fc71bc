package destination

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fedstore/fedstore/internal/base/retry"
	"github.com/fedstore/fedstore/internal/base/timing"
)

// Locks only spare concurrent fetches a second transfer. No result depends on them.

// heartbeatInterval is the period at which the holder of a lock file shows that it makes progress.
const heartbeatInterval = 500 * time.Millisecond

var lockBackoff = retry.Backoff{MinDelay: 5 * time.Millisecond, MaxDelay: 200 * time.Millisecond, HasJitter: true}

type lockMode bool

const (
	sharedLock    lockMode = false
	exclusiveLock lockMode = true
)

type lockState int

const (
	lockAcquired lockState = iota
	lockBusy
	lockUnsupported
)

// LockFiles excludes other fetches from the run of files that starts at firstPath, until unlock is
// called. If another fetch had the lock, it returns nil once that has ended, and the caller must
// prepare the files again.
func (t *Tree) LockFiles(ctx context.Context, firstPath []byte) (unlock func()) {
	name := formatTemporaryName(0, xxhash.Sum64(firstPath), lockSuffix)
	var file *os.File
	err := t.topNode.withOpen(openExisting, func(top *openDirectory) (err error) {
		if file, err = top.root.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o666); errors.Is(err, fs.ErrExist) {
			t.isExclusive.Store(false)
			if file, err = top.openName(name, os.O_RDWR); errors.Is(err, fs.ErrPermission) {
				file, err = top.openName(name, os.O_RDONLY) // It is another user's.
			}
			if errors.Is(err, fs.ErrNotExist) {
				return ErrContended
			}
		}
		return err
	})
	if errors.Is(err, ErrContended) {
		return nil
	} else if err != nil {
		return func() {}
	}
	state := tryLock(file, exclusiveLock)
	if state == lockBusy || state == lockAcquired && !t.top.isNameOf(name, file) {
		defer file.Close()
		t.isExclusive.Store(false)
		if t.waitForUnlock(ctx, file) {
			return nil
		}
		return func() {}
	}
	stopHeartbeat := timing.RepeatInBackground(heartbeatInterval, func() {
		if t.options.Progress.GetIdleTime() < heartbeatInterval {
			_, _ = file.WriteAt([]byte{0}, 0)
		}
	})
	return func() {
		stopHeartbeat()
		// Another fetch may have made the directory read-only. The next fetch removes a file that remains.
		_ = t.topNode.withOpen(openExisting, func(top *openDirectory) error { return top.root.Remove(name) })
		_ = file.Close()
	}
}

// waitForUnlock reports whether the exclusive lock of file has been released. It gives up when ctx
// ends, or when the mtime of file has not changed for LockTimeout.
func (r *Root) waitForUnlock(ctx context.Context, file *os.File) bool {
	var modificationTime time.Time
	changeTime := time.Now()
	for retryIndex := 0; tryLock(file, sharedLock) == lockBusy; retryIndex++ {
		if info, err := file.Stat(); err == nil && !info.ModTime().Equal(modificationTime) {
			modificationTime, changeTime = info.ModTime(), time.Now()
			r.options.Progress.ReportProgress()
		} else if time.Since(changeTime) > r.options.LockTimeout {
			r.ignoresLocks.Store(true)
		}
		if r.ignoresLocks.Load() || lockBackoff.WaitBeforeRetry(ctx, retryIndex) != nil {
			return false
		}
	}
	return true
}
