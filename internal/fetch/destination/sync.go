package destination

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/fedstore/fedstore/internal/base/threadlimit"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/fetch/descriptors"
)

const (
	// maxFsyncCount bounds the concurrent fsync calls. A batch of that size never uses syncfs.
	maxFsyncCount = 64
	// maxSmallFetchCount is the number of files and directories up to which a fetch never uses syncfs for them, because
	// syncfs also waits for the writes of other programs.
	maxSmallFetchCount = 1000
	// fsyncEquivalentSize is the number of bytes that a disk writes in the time that one more fsync takes.
	fsyncEquivalentSize = 256 << 10
	// maxBatchDelay is how long a batch grows while nobody waits for it.
	maxBatchDelay = 100 * time.Millisecond
	// publishWorkerCount goroutines name the files of a large batch.
	publishWorkerCount = 4
)

// maxUnsyncedCount bounds the descriptors that wait for a sync in this process.
var (
	maxUnsyncedCount = min(descriptors.MaxUnsyncedCount, 16<<10)
	unsyncedSlots    = semaphore.NewWeighted(int64(maxUnsyncedCount))
)

var errFileSystemSync = errors.New("write the output file system to its disk")

// IsFatal reports whether err concerns the whole output file system, so that other files would fail too.
func IsFatal(err error) bool {
	return IsFull(err) || errors.Is(err, syscall.EROFS) || errors.Is(err, errFileSystemSync)
}

// SyncFileSystem syncs the file system of path. It returns errors.ErrUnsupported except on Linux.
func SyncFileSystem(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return syncFileSystem(file)
}

// syncItem is an open file or directory that waits to be synced and closed.
type syncItem struct {
	file        *os.File
	device      uint64
	isDirectory bool
	// isUnnamed is set if publish changes the link count of file.
	isUnnamed bool
	// publish, if set, gives the file its final name after a successful sync.
	publish func() error
	// finish receives the result after file has been closed.
	finish func(error)
}

// fileSystemTraits say which calls make a change durable.
type fileSystemTraits struct {
	// trustsSyncfs is set if syncfs is as strong as an fsync of each file.
	trustsSyncfs bool
	// hasJournal is set if the fsync of a directory covers the link counts of its entries.
	hasJournal bool
	// linksNeedSyncfs is set if the fsync of a directory may not cover its symbolic links, which cannot be opened.
	linksNeedSyncfs bool
}

// syncer syncs files in batches while the transfer continues. See journal/decisions/output-directory.md.
type syncer struct {
	top      *openDirectory
	progress *watchdog.Clock
	fileSystemTraits
	// getDirtySize returns the bytes that all programs have written and no disk has yet.
	getDirtySize func() int64
	// itemCount counts the items of all batches that have started.
	itemCount int64
	// needsFinalSync is set if an inode has changed that no later fsync covers.
	needsFinalSync atomic.Bool
	// markFinalSync precedes each change of needsFinalSync.
	markFinalSync func()
	// fileSystemErr is the first error of syncfs. It may concern files of any later batch.
	fileSystemErr error
	// added and flush signal the first item of a batch, and a caller that waits for it.
	added, flush chan struct{}
	running      sync.WaitGroup

	mutex sync.Mutex
	queue []*syncItem
}

func startSyncer(top *openDirectory, mirror *Mirror, progress *watchdog.Clock) *syncer {
	s := &syncer{
		top: top, progress: progress, fileSystemTraits: getFileSystemTraits(top), getDirtySize: getDirtySize,
		added: make(chan struct{}, 1), flush: make(chan struct{}, 1), markFinalSync: sync.OnceFunc(mirror.createSyncMarker),
	}
	s.needsFinalSync.Store(mirror.hasSyncMarker())
	s.running.Go(func() {
		for range s.added {
			select {
			case <-s.flush:
			case <-time.After(maxBatchDelay):
			}
			s.mutex.Lock()
			batch := s.queue
			s.queue = nil
			s.mutex.Unlock()
			s.syncBatch(batch)
		}
	})
	return s
}

// stopSyncer requires that every item has finished.
func (s *syncer) stopSyncer() error {
	close(s.added)
	s.running.Wait()
	if !s.needsFinalSync.Load() {
		return nil
	}
	if err := s.syncFileSystem(); err != nil {
		return err
	}
	// Without a journal, ext4 writes inodes after the cache flush of syncfs.
	return syncDescriptor(s.top.handle, true)
}

func (s *syncer) requireFinalSync() {
	s.markFinalSync()
	s.needsFinalSync.Store(true)
}

func sendSignal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// requestFlush starts the next batch without delay.
func (s *syncer) requestFlush() { sendSignal(s.flush) }

// addItem takes ownership of item.file. It blocks while too many descriptors wait.
func (s *syncer) addItem(item *syncItem) {
	if !unsyncedSlots.TryAcquire(1) {
		s.requestFlush()
		// A wait for the local disk is no failure of the source.
		stop := timing.RepeatInBackground(heartbeatInterval, s.progress.ReportProgress)
		_ = unsyncedSlots.Acquire(context.Background(), 1)
		stop()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue = append(s.queue, item)
	if len(s.queue) == 1 {
		sendSignal(s.added)
	}
	if len(s.queue) == maxUnsyncedCount/2 {
		s.requestFlush()
	}
}

func (s *syncer) syncFileSystem() error {
	if s.fileSystemErr == nil {
		if err := ignoreError(syncFileSystem(s.top.handle), errors.ErrUnsupported); err != nil {
			s.fileSystemErr = fmt.Errorf("%w: %w", errFileSystemSync, err)
		}
	}
	return s.fileSystemErr
}

// addSymlink makes a link that has been created or changed in parent durable with parent's fsync, or else at the end.
func (s *syncer) addSymlink(parent *openDirectory) {
	// This changes only the ctime. A journal commits that after the link's own change.
	if parent.handle.Chown(-1, -1) != nil && s.hasJournal || s.linksNeedSyncfs {
		s.requireFinalSync()
	}
}

// prefersSyncfs reports whether syncfs writes less for other programs than it would have saved the fetch so far.
func (s *syncer) prefersSyncfs(batchSize int) bool {
	return batchSize > maxFsyncCount && s.itemCount > maxSmallFetchCount && s.getDirtySize() <= s.itemCount*fsyncEquivalentSize
}

// syncBatch writes a large batch with one syncfs. Where that proves too little, the fsync of each file
// that follows finds it clean.
func (s *syncer) syncBatch(batch []*syncItem) {
	s.itemCount += int64(len(batch))
	isLarge := s.prefersSyncfs(len(batch))
	var batchErr error
	if isLarge {
		s.requireFinalSync()
		batchErr = s.syncFileSystem()
	}
	var covered []*syncItem
	var fsyncs errgroup.Group
	fsyncs.SetLimit(min(maxFsyncCount, descriptors.MaxDirectoryCount, threadlimit.GetBlockingCount()))
	for _, item := range batch {
		if isLarge && s.trustsSyncfs && item.device == getDevice(s.top.info) || batchErr != nil {
			covered = append(covered, item)
			continue
		}
		fsyncs.Go(func() error {
			err := item.publishFile(syncDescriptor(item.file, item.isDirectory))
			// Not every file system syncs a file's link count with its directory. The final syncfs does.
			if err == nil && item.isUnnamed && (!isLarge && !s.hasJournal || item.device != getDevice(s.top.info)) {
				err = syncDescriptor(item.file, false)
			}
			s.finishItem(item, err)
			return nil
		})
	}
	_ = fsyncs.Wait()
	for items := range slices.Chunk(covered, len(covered)/publishWorkerCount+1) {
		s.running.Go(func() {
			for _, item := range items {
				s.finishItem(item, item.publishFile(batchErr))
			}
		})
	}
}

func (i *syncItem) publishFile(syncErr error) error {
	if syncErr != nil || i.publish == nil {
		return syncErr
	}
	return i.publish()
}

func (s *syncer) finishItem(item *syncItem, err error) {
	if closeErr := item.file.Close(); err == nil {
		err = closeErr
	}
	unsyncedSlots.Release(1)
	s.progress.ReportProgress()
	item.finish(err)
}
