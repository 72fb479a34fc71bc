package scan

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

const (
	// maxCapturedSize is the size in bytes up to which a file can be captured.
	maxCapturedSize = 64 << 20
	// maxReadingBytes bounds the files of one Captures that are being read and hashed.
	maxReadingBytes = 2 * maxCapturedSize
	// maxCaptureAge is the time after its last change from which a file is read like any other.
	maxCaptureAge = time.Hour
	// A capture waits for up to leaseTimeout until the file's writer has closed it.
	leaseTimeout      = 2 * time.Second
	leasePollInterval = time.Millisecond
	// leasedReadSize is the size in bytes of each of the concurrent reads under a lease.
	leasedReadSize = 4 << 20
	// maxUnleasedReadCount bounds the reads without a lease that look for one with equal attributes before and after it.
	maxUnleasedReadCount = 8
)

// Captures keeps the content of files that keep changing, so that a protect saves the bytes that its scan has hashed. A read
// under a lease proves that no writer had the file open. Any other is unstable. It is safe for concurrent use.
type Captures struct {
	// paths and unleasedPaths are immutable.
	paths, unleasedPaths map[string]bool
	reading              *semaphore.Weighted
	store                captureStore

	mutex         sync.Mutex
	contentByHash map[content.Hash]io.ReaderAt
	// unstablePaths has the files that have been read without a lease.
	unstablePaths map[string]bool
}

// NewCaptures returns Captures for the files at paths. Those of unleasedPaths are also captured if they get no lease. The
// caller must not change either afterwards, and must call ReleaseContent.
func NewCaptures(budget *CaptureBudget, paths, unleasedPaths map[string]bool) *Captures {
	return &Captures{
		paths: paths, unleasedPaths: unleasedPaths, contentByHash: map[content.Hash]io.ReaderAt{}, unstablePaths: map[string]bool{},
		reading: semaphore.NewWeighted(maxReadingBytes), store: captureStore{budget: budget},
	}
}

// ListUnstablePaths returns the files that have been captured without a lease, in ascending order.
func (c *Captures) ListUnstablePaths() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Sorted(maps.Keys(c.unstablePaths))
}

// IsUnstable reports whether ListUnstablePaths has path.
func (c *Captures) IsUnstable(path []byte) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.unstablePaths[string(path)]
}

// HasPath reports whether the file at path is captured if possible. c may be nil.
func (c *Captures) HasPath(path string) bool {
	return c != nil && (c.paths[path] || c.unleasedPaths[path])
}

// FindContent returns the captured bytes with hash.
func (c *Captures) FindContent(hash content.Hash) (data io.ReaderAt, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	data, isFound = c.contentByHash[hash]
	return data, isFound
}

// ReleaseContent follows the last read of a result of FindContent.
func (c *Captures) ReleaseContent() {
	c.store.closeStore()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clear(c.contentByHash)
}

// readReservation is the part of maxReadingBytes that one capture holds.
type readReservation struct {
	reading *semaphore.Weighted
	size    int64
}

// reserveBytes waits for room for the present size of the file.
func (r *readReservation) reserveBytes(ctx context.Context, descriptor dataset.File) error {
	r.releaseBytes()
	stat, err := descriptor.GetFreshStat()
	if err != nil || !CanCapture(stat) {
		return err
	}
	if err = r.reading.Acquire(ctx, int64(stat.Size)); err == nil {
		r.size = int64(stat.Size)
	}
	return err
}

// blocksOtherCapture reports whether a call of reserveBytes waits, which makes the semaphore refuse even 0 bytes.
func (r *readReservation) blocksOtherCapture() bool { return !r.reading.TryAcquire(0) }

func (r *readReservation) releaseBytes() {
	r.reading.Release(r.size)
	r.size = 0
}

func (s *scanner) shouldCapture(path string, stat dataset.Stat) bool {
	return s.Captures.HasPath(path) && s.Mode == ModeIndex && CanCapture(stat) &&
		(s.Captures.unleasedPaths[path] || time.Since(time.Unix(0, stat.CtimeNanos)) < maxCaptureAge)
}

// CanCapture reports whether stat is that of a file that is small enough.
func CanCapture(stat dataset.Stat) bool {
	return stat.Type == pb.EntryType_ENTRY_TYPE_FILE && stat.Size <= maxCapturedSize
}

// captureFile returns nil and no error if the file cannot be captured. descriptor is a file of the entered directory.
func (e *examiner) captureFile(
	ctx context.Context, path string, descriptor dataset.File, options content.HashOptions,
) (*statcache.Record, error) {
	reservation := &readReservation{reading: e.Captures.reading}
	defer reservation.releaseBytes()
	stat, data, err := e.readUnderLease(ctx, descriptor, descriptor, reservation)
	isUnstable := data == nil && err == nil && e.Captures.unleasedPaths[path]
	if isUnstable {
		if err := reservation.reserveBytes(ctx, descriptor); err != nil {
			return nil, err
		}
		stat, data, err = e.readWithoutLease(ctx, descriptor)
	}
	if data == nil || err != nil {
		return nil, err
	}
	// The record is not trusted, because a write within the same tick would leave its attributes as they are.
	record := &statcache.Record{Stat: stat, IsInspected: true}
	attributes, err := descriptor.GetAttributes()
	if err != nil {
		return nil, err
	}
	record.AddAttributes(attributes)
	if record.Hash, err = content.HashFile(ctx, bytes.NewReader(data), stat.Size, options); err != nil {
		return nil, err
	}
	stored := e.Captures.store.addContent(data)
	if stored == nil {
		return nil, nil
	}
	e.Captures.mutex.Lock()
	defer e.Captures.mutex.Unlock()
	if e.Captures.contentByHash[record.Hash] = stored; isUnstable {
		e.Captures.unstablePaths[path] = true
	}
	return record, nil
}

// readUnderLease returns nil data if it gets no lease, or if the file is too large. file reads descriptor. It uses the first
// lease that it gets, since the writer may not close the file again before leaseTimeout.
func (e *examiner) readUnderLease(
	ctx context.Context, descriptor dataset.File, file io.ReaderAt, reservation *readReservation,
) (stat dataset.Stat, data []byte, err error) {
	if err := reservation.reserveBytes(ctx, descriptor); err != nil {
		return stat, nil, err
	}
	var buffer []byte
	if reservation.size > leasedReadSize && e.directory.IsLocal() {
		// This read takes the page faults and the disk's time out of the lease.
		buffer = make([]byte, reservation.size, reservation.size+leasedReadSize)
		_ = readConcurrently(file, buffer) // The file may have shrunk, and the next read reports any other error.
	}
	deadline := time.Now().Add(leaseTimeout)
	for range timing.Repeat(ctx, leasePollInterval, timing.FixedDelay, timing.Immediately) {
		// The wait for memory precedes the lease, which blocks the writer.
		if current, err := descriptor.GetFreshStat(); err != nil || current.Size > max(uint64(cap(buffer)), uint64(reservation.size)) {
			waitStart := time.Now()
			buffer = nil
			if err := reservation.reserveBytes(ctx, descriptor); err != nil {
				return stat, nil, err
			}
			deadline = deadline.Add(time.Since(waitStart))
		}
		release, isBusy := e.directory.AcquireLease(descriptor)
		if release == nil && isBusy && time.Now().Before(deadline) {
			if buffer == nil || reservation.blocksOtherCapture() {
				buffer = nil
				reservation.releaseBytes()
			}
			continue
		} else if release == nil {
			return stat, nil, nil
		}
		if stat, err = descriptor.GetFreshStat(); err == nil && CanCapture(stat) {
			if uint64(cap(buffer)) < stat.Size || buffer == nil {
				buffer = make([]byte, stat.Size)
			}
			data = buffer[:stat.Size]
			err = readConcurrently(file, data)
		}
		isAtomic := data == nil || err != nil || !e.directory.LeaseMissesMappings() || e.isStillCurrent(descriptor, stat, data)
		if wasHeld := release(); !wasHeld || !isAtomic {
			return stat, nil, nil
		}
		if err == nil {
			err = readInspecting(ctx, bytes.NewReader(data), data)
		}
		return stat, data, err
	}
	return stat, nil, ctx.Err()
}

// readConcurrently fills data from the start of the file.
func readConcurrently(file io.ReaderAt, data []byte) error {
	var readers errgroup.Group
	for offset := 0; offset < len(data); offset += leasedReadSize {
		readers.Go(func() error {
			_, err := file.ReadAt(data[offset:min(len(data), offset+leasedReadSize)], int64(offset))
			return err
		})
	}
	return readers.Wait()
}

// readInspecting fills data from file, which may read data itself, and returns errCredential if it has one.
func readInspecting(ctx context.Context, file io.ReaderAt, data []byte) (err error) {
	reader := dataset.InspectingReader{File: file, Size: uint64(len(data)), ReportProgress: func(int) error { return ctx.Err() }}
	for offset := 0; offset < len(data) && err == nil; offset += content.BlockSize {
		_, err = reader.ReadAt(data[offset:min(len(data), offset+content.BlockSize)], int64(offset))
	}
	return err
}

// isStillCurrent reports whether the file has stat and data during a second read, in which any write through a mapping would set
// the ctime.
func (e *examiner) isStillCurrent(descriptor dataset.File, stat dataset.Stat, data []byte) bool {
	time.Sleep(getTick(stat))
	if e.directory.WriteBack(descriptor) != nil {
		return false
	}
	block := bufferpool.Get(content.BlockSize)
	defer bufferpool.Put(block)
	for offset := 0; offset < len(data); offset += content.BlockSize {
		expected := data[offset:min(len(data), offset+content.BlockSize)]
		if _, err := descriptor.ReadAt(block[:len(expected)], int64(offset)); err != nil || !bytes.Equal(block[:len(expected)], expected) {
			return false
		}
	}
	current, err := descriptor.GetFreshStat()
	return err == nil && current == stat
}

// readWithoutLease prefers a read during which the attributes did not change, although that proves nothing. It returns nil
// data if the file is too large, or has shrunk during every read.
func (e *examiner) readWithoutLease(ctx context.Context, descriptor dataset.File) (stat dataset.Stat, data []byte, _ error) {
	for range maxUnleasedReadCount {
		var err error
		if stat, data, err = e.readWholeFile(ctx, descriptor); errors.Is(err, io.EOF) {
			data = nil
			continue
		} else if data == nil || err != nil {
			return stat, nil, err
		}
		if current, err := descriptor.GetFreshStat(); err != nil || current == stat {
			return stat, data, err
		}
	}
	return stat, data, nil
}

// readWholeFile returns nil data if the file is too large.
func (e *examiner) readWholeFile(ctx context.Context, descriptor dataset.File) (stat dataset.Stat, data []byte, err error) {
	stat, err = descriptor.GetFreshStat()
	if err != nil || !CanCapture(stat) {
		return stat, nil, err
	}
	data = make([]byte, stat.Size)
	return stat, data, readInspecting(ctx, descriptor, data)
}
