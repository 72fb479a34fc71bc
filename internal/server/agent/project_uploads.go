package agent

import (
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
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
}

// beginListing must precede the listing. The caller runs end after the last commit.
func (u *projectUploads) beginListing() (listing *uploadListing, end func()) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	listing = &uploadListing{u, map[uint64]struct{}{}}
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

// hasEarlierUpload reports whether a listing that began before l has added path.
func (l *uploadListing) hasEarlierUpload(path []byte) bool {
	l.uploads.mutex.Lock()
	defer l.uploads.mutex.Unlock()
	earlierListings := l.uploads.listings[:max(slices.Index(l.uploads.listings, l), 0)]
	return slices.ContainsFunc(earlierListings, func(earlier *uploadListing) bool {
		_, isFound := earlier.pathHashes[xxhash.Sum64(path)]
		return isFound
	})
}
