package fetch

import (
	"sync"

	"github.com/fedstore/fedstore/internal/base/cache"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
)

const (
	// maxCachedNodeCount bounds the cached page entries, at about 1.7 MiB.
	maxCachedNodeCount = 4 * pageReadAheadBlockCount
	// maxCachedLocationWeight bounds the cached locations, at about 2 MiB. A range has weight 1.
	maxCachedLocationWeight = 16 << 10
	manifestWeight          = 64
)

// tableCache holds verified pages, which never change, and the locations of ranges, which do. It bypasses no
// revocation, because each read of a block is authorized by its store. Its zero value is an empty cache.
type tableCache struct {
	mutex     sync.Mutex
	pages     *cache.Cache[pageKey, []blob.Node]
	locations *cache.Cache[locationKey, *locatedRanges]
}

type pageKey struct {
	blob.Position
	blob.Address
	chainingValue content.Hash
}

func getPageKey(page blob.Node) pageKey {
	return pageKey{page.Position, page.Address, page.ChainingValue}
}

// getChildren returns nil unless page is cached.
func (c *tableCache) getChildren(page blob.Node) []blob.Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	children, _ := c.pages.Get(getPageKey(page))
	return children
}

func (c *tableCache) putChildren(page blob.Node, children []blob.Node) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pages == nil {
		c.pages = cache.New[pageKey, []blob.Node](maxCachedNodeCount)
	}
	c.pages.SetWeighted(getPageKey(page), children, len(children))
}

func (c *tableCache) getLocation(key locationKey) *locatedRanges {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	located, _ := c.locations.Get(key)
	return located
}

// putLocation stores the answer to a request for keys.
func (c *tableCache) putLocation(keys []locationKey, located *locatedRanges) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.locations == nil {
		c.locations = cache.New[locationKey, *locatedRanges](maxCachedLocationWeight)
	}
	for _, key := range keys {
		c.locations.SetWeighted(key, located, 1+(len(located.ranges)+manifestWeight*len(located.manifests))/len(keys))
	}
}

func (c *tableCache) clearLocations() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.locations = nil
}
