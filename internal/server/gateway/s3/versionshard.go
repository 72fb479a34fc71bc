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
	"github.com/fedstore/fedstore/internal/base/mirrorlog"
)

const (
	digestSize = 16
	// A shard's cache is emptied at either bound. All shards of a disk take less than 8 MiB.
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
	syncedFiles map[string]fs.FileInfo
	objects     map[objectDigest]cachedObject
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
	isSynced := err == nil && isSameFileState(s.syncedFiles[path], info)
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
		isPresent, isOtherFound := searchRecord(content, record)
		if !isPresent {
			missing = append(missing, record[:]...)
		}
		if len(s.objects) == maxCachedObjectCount {
			clear(s.objects)
		}
		s.objects[objectDigest(record[:])] = cachedObject{record, isOtherFound}
		hasOtherVersion = hasOtherVersion || isOtherFound
	}
	mode := mirrorlog.OpenOrCreate
	if isSynced {
		mode = mirrorlog.OpenExisting
	}
	// A process that crashed may have appended the same records without syncing them.
	if err == nil && (!isSynced || len(missing) > 0) {
		s.syncedFiles[path], err = mirrorlog.AppendToCopy(path, mode, missing)
		if err == nil && s.syncedFiles[path].Size() != int64(len(content)+len(missing)) {
			err = errConcurrentAppend
		}
	}
	if err != nil {
		s.invalidateFile(path)
	}
	return hasOtherVersion, err
}

func (s *versionShard) getCachedObject(record versionRecord) cachedObject {
	return s.objects[objectDigest(record[:])]
}

func (s *versionShard) invalidateFile(path string) {
	if s.syncedFiles == nil || len(s.syncedFiles) == maxCachedFileCount {
		s.syncedFiles = map[string]fs.FileInfo{}
	}
	delete(s.syncedFiles, path)
	s.objects = map[objectDigest]cachedObject{}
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

// searchRecord reports whether content holds record, and whether it holds its object with anything
// other than its version.
func searchRecord(content []byte, record versionRecord) (isPresent, hasOtherVersion bool) {
	for {
		var isFound bool
		if _, content, isFound = bytes.Cut(content, record[:digestSize]); !isFound {
			return isPresent, hasOtherVersion
		}
		if bytes.HasPrefix(content, record[digestSize:]) {
			isPresent = true
		} else {
			hasOtherVersion = true
		}
	}
}
