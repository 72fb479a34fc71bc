package protectjob

import (
	"context"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// projectUploads holds the paths of one collection that the running protects of projects have begun to upload. Such
// an upload becomes the latest version of its path when it commits, unless a later protect has pinned another. It is
// safe for concurrent use.
type projectUploads struct {
	mutex sync.Mutex
	// listings are in the order in which they began.
	listings []*uploadListing
}

// uploadListing is one listing of a project. A collision in pathHashes only costs a pin.
type uploadListing struct {
	uploads    *projectUploads
	pathHashes map[uint64]struct{}
	// laterVersions has, by the hash of a path, that of the current version which a later listing has found there.
	laterVersions map[uint64]uint64
	// calls are the running ones.
	calls []*pinCall
	// repinnedPaths has the hashes of the paths of the earlier listings' calls that have ended since this one began.
	repinnedPaths map[uint64]struct{}
}

// pinCall is a call that links or pins files. It may be repeated, so they can become the latest versions until it ends.
type pinCall struct {
	// versions has the hash of a version by that of its path.
	versions map[uint64]uint64
	ended    chan struct{}
}

// beginListing must precede the listing. The caller runs end after the last commit.
func (u *projectUploads) beginListing() (listing *uploadListing, end func()) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	listing = &uploadListing{u, map[uint64]struct{}{}, map[uint64]uint64{}, nil, map[uint64]struct{}{}}
	u.listings = append(u.listings, listing)
	return listing, func() {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		u.listings = slices.DeleteFunc(u.listings, func(other *uploadListing) bool { return other == listing })
	}
}

// addPath must precede the read of the file.
func (l *uploadListing) addPath(path []byte) {
	l.uploads.mutex.Lock()
	defer l.uploads.mutex.Unlock()
	l.pathHashes[xxhash.Sum64(path)] = struct{}{}
}

// hasEarlierUpload reports whether a listing that began before l has added path, or has pinned it since l began.
func (l *uploadListing) hasEarlierUpload(path []byte) bool {
	l.uploads.mutex.Lock()
	defer l.uploads.mutex.Unlock()
	_, isRepinned := l.repinnedPaths[xxhash.Sum64(path)]
	return isRepinned || slices.ContainsFunc(l.listEarlierListings(), func(earlier *uploadListing) bool {
		_, isFound := earlier.pathHashes[xxhash.Sum64(path)]
		return isFound
	})
}

// listEarlierListings requires l.uploads.mutex.
func (l *uploadListing) listEarlierListings() []*uploadListing {
	return l.uploads.listings[:max(slices.Index(l.uploads.listings, l), 0)]
}

// addCurrentVersion tells the earlier listings that l has found file to be the indexed version of its path.
func (l *uploadListing) addCurrentVersion(file *pb.FileVersion) {
	l.uploads.mutex.Lock()
	defer l.uploads.mutex.Unlock()
	for _, earlier := range l.listEarlierListings() {
		earlier.laterVersions[xxhash.Sum64(file.Path)] = xxhash.Sum64(file.Hash)
	}
}

// beginPinCall must precede isSuperseded for files. The caller runs end once the call has returned.
func (l *uploadListing) beginPinCall(files []*pb.FileVersion) (end func()) {
	call := &pinCall{map[uint64]uint64{}, make(chan struct{})}
	for _, file := range files {
		call.versions[xxhash.Sum64(file.Path)] = xxhash.Sum64(file.Hash)
	}
	l.uploads.mutex.Lock()
	defer l.uploads.mutex.Unlock()
	l.calls = append(l.calls, call)
	return func() {
		l.uploads.mutex.Lock()
		defer l.uploads.mutex.Unlock()
		l.calls = slices.DeleteFunc(l.calls, func(other *pinCall) bool { return other == call })
		for _, later := range l.uploads.listings[slices.Index(l.uploads.listings, l)+1:] {
			for pathHash := range call.versions {
				later.repinnedPaths[pathHash] = struct{}{}
			}
		}
		close(call.ended)
	}
}

// waitForEarlierPins follows addCurrentVersion. It waits for the earlier listings' calls with another version of file.
func (l *uploadListing) waitForEarlierPins(ctx context.Context, file *pb.FileVersion) error {
	var calls []*pinCall
	l.uploads.mutex.Lock()
	for _, earlier := range l.listEarlierListings() {
		calls = append(calls, earlier.calls...)
	}
	l.uploads.mutex.Unlock()
	for _, call := range calls {
		if version, isFound := call.versions[xxhash.Sum64(file.Path)]; isFound && version != xxhash.Sum64(file.Hash) {
			select {
			case <-call.ended:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
	}
	return nil
}

// isSuperseded reports whether a later listing has found another version than file.
func (l *uploadListing) isSuperseded(file *pb.FileVersion) bool {
	l.uploads.mutex.Lock()
	defer l.uploads.mutex.Unlock()
	laterVersion, isFound := l.laterVersions[xxhash.Sum64(file.Path)]
	return isFound && laterVersion != xxhash.Sum64(file.Hash)
}

// redirectOvertakenPins makes the batch of current pins send its overtaken files as superseded.
func (l *uploadListing) redirectOvertakenPins(batchesByKind []*fileBatch) {
	current := batchesByKind[pb.PinKind_PIN_KIND_CURRENT]
	sendCurrent := current.send
	current.send = func(files []*pb.FileVersion) error {
		defer l.beginPinCall(files)()
		kept, overtaken := &fileBatch{send: sendCurrent}, &fileBatch{send: batchesByKind[pb.PinKind_PIN_KIND_SUPERSEDED].send}
		for _, file := range files {
			if l.isSuperseded(file) {
				overtaken.files = append(overtaken.files, file)
			} else {
				kept.files = append(kept.files, file)
			}
		}
		return flushBatches([]*fileBatch{kept, overtaken})
	}
}
