package scan

import (
	"context"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/cache"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
)

// Equal attributes before and after a read do not show that a writer has finished: it may pause between two writes. The scan of
// a protect therefore reads a file only once no writer has it open, or once it has been unchanged for a quiet period, or if it
// only grows.

const (
	// openQuietPeriod applies to a file that is open for writing, and unleasedQuietPeriod where no lease can tell.
	openQuietPeriod     = 5 * time.Second
	unleasedQuietPeriod = time.Second
)

// writerState is the result of waitForWriter.
type writerState int

const (
	// writerAbsent means that no writer was found.
	writerAbsent writerState = iota
	// writerClosed means that a writer has closed the file during the wait, and writerOpen that it has not.
	writerClosed
	writerOpen
)

// quietPeriod is the time since which an open file is known to be unchanged, if its stat and hash still are.
type quietPeriod struct {
	startTime time.Time
	// hash is nil unless a write through a mapping can keep the stat.
	hash *content.Hash
}

// maxWritebackTimeCount bounds writebackTimes to about 1 MiB.
const maxWritebackTimeCount = 4096

// writebackTimes has the time of the first writeback of each open file with a given stat, so that only one protect waits for
// a file that stays unchanged.
var writebackTimes = struct {
	sync.Mutex
	byStat *cache.Cache[dataset.Stat, quietPeriod]
}{byStat: cache.New[dataset.Stat, quietPeriod](maxWritebackTimeCount)}

// beginQuietPeriod returns the time since which every write to descriptor, a file of the entered directory, has changed stat. The
// ctime is no such time, because a write through a mapping to a dirty page keeps it. Without writeback, pages stay dirty, so only the
// hash shows such a write.
func (e *examiner) beginQuietPeriod(ctx context.Context, descriptor dataset.File, stat dataset.Stat, call *watchdog.FileCall, path string) (quietPeriod, error) {
	var hash *content.Hash
	if e.directory.LacksWriteback() {
		options := content.HashOptions{ReportProgress: func(byteCount int) { e.reportRead(ctx, path, call, byteCount) }}
		// A file that cannot be read to its length has changed, which its stat shows.
		sum, _ := content.HashFile(ctx, descriptor, stat.Size, options)
		hash = &sum
	}
	writebackTimes.Lock()
	period, isKnown := writebackTimes.byStat.Get(stat)
	writebackTimes.Unlock()
	if isKnown && (hash == nil || period.hash != nil && *hash == *period.hash) {
		return period, nil
	}
	if err := e.directory.WriteBack(descriptor); err != nil {
		return period, err
	}
	period = quietPeriod{startTime: time.Now(), hash: hash}
	writebackTimes.Lock()
	defer writebackTimes.Unlock()
	writebackTimes.byStat.Set(stat, period)
	return period, nil
}

// writeBackOpenFiles begins the quiet periods of the open files of chunk, so that they overlap. The read of each file reports
// any error.
func (s *scanner) writeBackOpenFiles(ctx context.Context, chunk []pendingPath, call *watchdog.FileCall) {
	e := examiner{scanner: s}
	defer e.closeDirectory()
	for _, pending := range chunk {
		directoryPath, name := dataset.SplitPath(pending.path)
		if pending.stat.Type != pb.EntryType_ENTRY_TYPE_FILE || e.enterDirectory(directoryPath) != nil || !e.directory.IsLocal() {
			continue
		}
		descriptor, err := e.directory.OpenFile(name)
		if err != nil {
			continue
		}
		if release, isBusy := e.directory.AcquireLease(descriptor); release != nil {
			release()
		} else if current, err := descriptor.GetStat(); isBusy && err == nil && current == pending.stat {
			_, _ = e.beginQuietPeriod(ctx, descriptor, pending.stat, call, pending.path)
		}
		descriptor.Close()
	}
}

// waitForWriter returns once descriptor, the file of pending in the entered directory, is not open for writing, once its quiet
// period has passed, or after leaseTimeout if it has changed. The caller then compares its stat, and its hash with that of period.
func (e *examiner) waitForWriter(
	ctx context.Context, pending pendingPath, descriptor dataset.File, call *watchdog.FileCall, period *quietPeriod,
) (state writerState, _ error) {
	changeTime := time.Unix(0, pending.stat.CtimeNanos)
	if changeTime.After(pending.observedTime) {
		changeTime = pending.observedTime
	}
	for range timing.Repeat(ctx, leasePollInterval, timing.FixedDelay, timing.Immediately) {
		release, isBusy := e.directory.AcquireLease(descriptor)
		switch {
		case release != nil:
			release()
			return min(state, writerClosed), nil
		case !isBusy:
			return writerAbsent, timing.Sleep(ctx, unleasedQuietPeriod-time.Since(changeTime))
		case state == writerAbsent:
			state = writerOpen
			var err error
			if *period, err = e.beginQuietPeriod(ctx, descriptor, pending.stat, call, pending.path); err != nil {
				return state, err
			}
		}
		e.reportRead(ctx, pending.path, call, 0)
		if time.Since(period.startTime) >= openQuietPeriod {
			return state, nil
		}
		if chunk := e.unwrittenChunk; chunk != nil {
			e.unwrittenChunk = nil
			e.writeBackOpenFiles(ctx, chunk, call)
		}
		if time.Since(changeTime) >= leaseTimeout {
			if current, err := descriptor.GetFreshStat(); err != nil || current != pending.stat {
				return state, err
			}
		}
	}
	return state, ctx.Err()
}
