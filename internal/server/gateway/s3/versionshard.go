package s3

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/base/cache"
	"github.com/fedstore/fedstore/internal/base/mirrorlog"
)

const (
	digestSize = 16
	// These bound the caches of one shard. All shards of a disk take about 9 MiB.
	maxCachedObjectCount = 512
	maxCachedFileCount   = 64
)

// versionRecord is the digest of (access key ID, bucket, path), then the digest of the content hash.
type versionRecord [2 * digestSize]byte

type objectDigest [digestSize]byte

// versionShard updates the files of one shard on one disk, and caches what is durable in them. The
// cache only saves reads and syncs: a miss, or a file that has changed since its sync, is answered
// from the disk.
type versionShard struct {
	// mutex is held until a record is durable, so no call relies on another's unfinished append.
	mutex sync.Mutex
	// syncedFiles holds, by path, the state in which a file and its directory entry were synced.
	syncedFiles *cache.Cache[string, fs.FileInfo]
	objects     *cache.Cache[objectDigest, cachedObject]
}

// cachedObject is the latest result for an object. Its record is durable.
type cachedObject struct {
	record          versionRecord
	hasOtherVersion bool
}

// addRecords makes records durable in the file at path, and reports whether it has another version of
// any of their objects. That result counts even with an error: a disk that has become read-only may
// hold the only copy.
func (s *versionShard) addRecords(path string, records []versionRecord) (hasOtherVersion bool, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for {
		if hasOtherVersion, err := s.tryAddRecords(path, records); !errors.Is(err, errConcurrentAppend) {
			return hasOtherVersion, err
		}
	}
}

var errConcurrentAppend = errors.New("another process appended to the file after it was read")

// tryAddRecords requires s.mutex.
func (s *versionShard) tryAddRecords(path string, records []versionRecord) (hasOtherVersion bool, _ error) {
	info, err := os.Stat(path)
	synced, _ := s.syncedFiles.Get(path)
	isSynced := err == nil && isSameFileState(synced, info)
	if !isSynced {
		s.invalidateFile(path)
	}
	if !slices.ContainsFunc(records, func(record versionRecord) bool { return s.getCachedObject(record).record != record }) {
		return slices.ContainsFunc(records, func(record versionRecord) bool { return s.getCachedObject(record).hasOtherVersion }), nil
	}

	content, err := readPooledFile(path)
	defer bufferpool.Put(content)
	var missing []byte
	for _, record := range records {
		isLast, isOtherFound := searchRecord(content, record)
		if !isLast {
			missing = append(missing, record[:]...)
		}
		s.objects.Set(objectDigest(record[:]), cachedObject{record, isOtherFound})
		hasOtherVersion = hasOtherVersion || isOtherFound
	}
	mode := mirrorlog.OpenOrCreate
	if isSynced {
		mode = mirrorlog.OpenExisting
	}
	// A process that crashed may have appended the same records without syncing them.
	if err == nil && (!isSynced || len(missing) > 0) {
		synced, err = mirrorlog.AppendToCopy(path, mode, missing)
		s.syncedFiles.Set(path, synced)
		if err == nil && synced.Size() != int64(len(content)+len(missing)) {
			err = errConcurrentAppend
		}
	}
	if err != nil {
		s.invalidateFile(path)
	}
	return hasOtherVersion, err
}

func (s *versionShard) getCachedObject(record versionRecord) cachedObject {
	cached, _ := s.objects.Get(objectDigest(record[:]))
	return cached
}

func (s *versionShard) invalidateFile(path string) {
	if s.syncedFiles == nil {
		s.syncedFiles = cache.New[string, fs.FileInfo](maxCachedFileCount)
	}
	s.syncedFiles.Delete(path)
	s.objects = cache.New[objectDigest, cachedObject](maxCachedObjectCount)
}

// isSameFileState is false if synced is nil.
func isSameFileState(synced, current fs.FileInfo) bool {
	return synced != nil && os.SameFile(synced, current) && synced.Size() == current.Size() && synced.ModTime().Equal(current.ModTime())
}

// readPooledFile returns a buffer of package bufferpool. A file that does not exist is empty.
func readPooledFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content := bufferpool.Get(int(info.Size()))
	size, err := io.ReadFull(file, content)
	return content[:size], err
}

// searchRecord reports whether record is the last one of its object in content, and whether content holds that
// object with anything other than its version.
func searchRecord(content []byte, record versionRecord) (isLast, hasOtherVersion bool) {
	for {
		var isFound bool
		if _, content, isFound = bytes.Cut(content, record[:digestSize]); !isFound {
			return isLast, hasOtherVersion
		}
		isLast = bytes.HasPrefix(content, record[digestSize:])
		hasOtherVersion = hasOtherVersion || !isLast
	}
}
