package scan

import (
	"context"
	"errors"
	"time"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/base/pagecache"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

const (
	// maxAttemptCount is how often a scan reads a file that changes meanwhile.
	maxAttemptCount = 2
	// maxSmallFileSize is the size in bytes up to which a file is cheap enough to read again at once.
	// A larger one is also submitted without waiting for the rest of its chunk.
	maxSmallFileSize = 16 << 20
	// maxPendingPathCount bounds the files that wait for a tick: about 12 MiB, and 3 million a second with
	// fineTick. A chunk counts as at least minPendingWeight, which bounds the goroutines.
	maxPendingPathCount = 1 << 16
	minPendingWeight    = 16
)

// pendingPath is a file or link that must be read, once a tick has passed since stat was observed.
type pendingPath struct {
	knownPath
	stat dataset.Stat
	// observedTime is set by readChunk.
	observedTime time.Time
}

// startReading reads pending in the background, so that no worker waits for a tick.
func (s *scanner) startReading(ctx context.Context, pending []pendingPath) error {
	if len(pending) == 0 {
		return nil
	}
	observed, weight := time.Now(), int64(max(len(pending), minPendingWeight))
	if err := s.pendingSlots.Acquire(ctx, weight); err != nil {
		return err
	}
	s.readers.Go(func() (err error) {
		defer s.pendingSlots.Release(weight)
		for attempt := 1; len(pending) > 0 && err == nil; attempt, observed = attempt+1, time.Now() {
			pending, err = s.readChunk(s.readerContext, pending, observed, attempt)
		}
		return err
	})
	return nil
}

// readChunk returns the paths that have changed again and get another attempt.
func (s *scanner) readChunk(
	ctx context.Context, chunk []pendingPath, observed time.Time, attempt int,
) ([]pendingPath, error) {
	var delay time.Duration
	for _, pending := range chunk {
		delay = max(delay, getTick(pending.stat))
		if pending.stat.Size > maxSmallFileSize {
			delay = max(delay, s.QuietPeriod)
		}
	}
	if err := timing.Sleep(ctx, delay-time.Since(observed)); err != nil {
		return nil, err
	}
	if err := s.readerSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.readerSlots.Release(1)
	e := examiner{scanner: s}
	defer e.closeDirectory()
	e.unwrittenChunk = chunk
	for _, pending := range chunk {
		pending.observedTime = observed
		if err := e.readPath(ctx, pending, attempt); err != nil {
			return nil, err
		}
	}
	return e.pending, e.flushResults(ctx)
}

// readPath returns only errors that end the scan.
func (e *examiner) readPath(ctx context.Context, pending pendingPath, attempt int) error {
	path, old, isSmall := pending.path, pending.record, pending.stat.Size <= maxSmallFileSize
	record, err := e.readRecord(ctx, pending, attempt)
	switch err = e.explainChange(path, err); {
	case err == nil:
		e.addResult(path, old, record)
		e.countOmissions(path, record.Omissions)
		if !isSmall {
			return e.flushResults(ctx)
		}
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	case errors.Is(err, statcache.ErrFailed):
		return err
	case errors.Is(err, errCredential):
		e.Counts.SkippedCount.Add(1)
		e.skippedPaths.addPath(path)
		e.countOmissions(path, dataset.OmitsCredential)
		e.addResult(path, old, nil)
		if old == nil || e.Mode == ModeCount {
			return nil
		}
		// A project may have pinned the file. Its reader must then rebuild the tree, which finds the credential.
		return e.Cache.DeleteTrees(path, old.Size)
	case errors.Is(err, errWithheld), errors.Is(err, errOffline):
	case !errors.Is(err, errUnstable) && !dataset.IsAbsent(err):
		e.ReportFailure(path, wrapReadError("read", err))
	case attempt < maxAttemptCount && (isSmall || dataset.IsAbsent(err) || errors.Is(err, errGrown) && !e.IsBackground):
		return e.examinePath(path, old)
	case e.Commit != nil && dataset.IsAbsent(err):
		e.handleStatError(path, old, err)
		return nil
	case e.isCreatedDuringScan(path, old):
	case e.skippedPaths.addPath(path):
		e.Counts.SkippedCount.Add(1)
		e.ReportUnstable(path)
	}
	e.addResult(path, old, old)
	return nil
}

func (e *examiner) readRecord(ctx context.Context, pending pendingPath, attempt int) (*statcache.Record, error) {
	call := e.FileCalls.BeginCall(pending.path)
	defer call.End()
	directoryPath, name := dataset.SplitPath(pending.path)
	if err := errors.Join(ctx.Err(), e.enterDirectory(directoryPath)); err != nil {
		return nil, err
	}
	record := &statcache.Record{Stat: pending.stat, IsTrusted: true, IsInspected: true}
	if record.Type == pb.EntryType_ENTRY_TYPE_SYMLINK {
		target, err := e.directory.ReadLink(name)
		record.Hash, record.Size = content.Sum(target), uint64(len(target))
		if dataset.IsExternalLink(pending.path, target) {
			record.Omissions |= dataset.OmitsLinkTarget
		}
		if err == nil && e.Mode == ModeIndex {
			_ = e.Cache.StoreLinkText(target) // A failed cache also refuses the record.
		}
		return record, err
	}
	descriptor, err := e.directory.OpenFile(name)
	if err != nil {
		return nil, err
	}
	defer descriptor.Close()
	if e.shouldCapture(pending.path, pending.stat) && !descriptor.MayBeOffline() {
		if captured, err := e.captureFile(ctx, pending.path, descriptor, e.getHashOptions(ctx, pending.path, call)); captured != nil || err != nil {
			return captured, err
		}
	}
	if e.Mode == ModeVerify && seemsUnchanged(pending.record, pending.stat) && descriptor.MayBeOffline() {
		return nil, errOffline
	}
	keepsHash := e.needsOnlyInspection(pending.path, pending.record, pending.stat) && !e.mayHideWrites(pending.stat)
	// A file with its recorded stat is not recalled from tape as a precaution.
	if old := pending.record; old != nil && (old.IsInspected || old.IsPartlyInspected && !keepsHash) &&
		old.HasSameStat(pending.stat) && !e.mustHash(pending.path) && descriptor.MayBeOffline() {
		return nil, errOffline
	}
	// A greater size may come from a rewrite, so only a file that changes in every attempt counts as growing.
	allowsGrowth := !e.IsBackground && attempt == maxAttemptCount
	file := &stableFile{File: descriptor, stat: pending.stat, allowsGrowth: allowsGrowth}
	file.reportInspection = func(readByteCount int) error {
		e.reportRead(ctx, pending.path, call, readByteCount)
		return ctx.Err()
	}
	if record.Size > maxSmallFileSize {
		if err := file.checkStat(); err != nil {
			return nil, err
		}
	}
	attributes, err := file.GetAttributes()
	if err == nil && e.Rehashes { // The cached pages of a network file system are valid as long as its attributes are.
		err = pagecache.EvictPages(descriptor)
	}
	if err != nil {
		return nil, err
	}
	if keepsHash {
		record.Hash, err = pending.record.Hash, inspectFirstBlock(file)
	} else {
		record.IsTrusted = e.directory.WaitForWrites(descriptor, record.CtimeNanos) && e.writeBackIfOld(descriptor, record.Stat)
		var period quietPeriod
		if e.Captures != nil && e.Mode == ModeIndex && !record.IsTrusted {
			state, err := e.waitForWriter(ctx, pending, descriptor, call, &period)
			var captured *statcache.Record
			if err == nil && state == writerClosed {
				captured, err = e.captureFile(ctx, pending.path, descriptor, e.getHashOptions(ctx, pending.path, call))
			}
			if captured != nil || err != nil {
				return captured, err
			}
			file.allowsGrowth = allowsGrowth || state == writerOpen
		}
		record.Hash, err = file.hashContent(ctx, e.getHashOptions(ctx, pending.path, call))
		if err == nil && period.hash != nil && file.stat == pending.stat && *period.hash != record.Hash {
			err = errUnstable
		}
	}
	record.Stat = file.stat
	record.AddAttributes(attributes)
	if file.hasGrown {
		record.IsTrusted, record.Omissions = false, record.Omissions|dataset.OmitsGrowth
	}
	return record, err
}

// inspectFirstBlock looks for a credential in a file whose hash is known. It recalls nothing from tape.
func inspectFirstBlock(file *stableFile) error {
	block := bufferpool.Get(content.BlockSize)
	defer bufferpool.Put(block)
	var err error
	if !file.MayBeOffline() {
		err = content.ReadBlock(file, 0, block[:content.GetBlockSize(file.stat.Size, 0)])
	}
	if statErr := file.checkStat(); statErr != nil {
		return statErr
	}
	return err
}

func (e *examiner) reportRead(ctx context.Context, path string, call *watchdog.FileCall, byteCount int) {
	e.WorkCount.Add(1)
	waitForTokens(ctx, e.ByteLimiter, byteCount)
	call.BeginNext(path)
}

func (e *examiner) getHashOptions(ctx context.Context, path string, call *watchdog.FileCall) content.HashOptions {
	options := content.HashOptions{ReportProgress: func(byteCount int) {
		e.Counts.HashedBytes.Add(uint64(byteCount))
		e.reportRead(ctx, path, call, byteCount)
	}}
	if e.Mode != ModeCount {
		options.StorePage = func(id content.PageID, page []byte) error { return e.Cache.StorePage(path, id, page) }
	}
	return options
}
