// Package cache provides a map of bounded size.
package cache

import (
	"math"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// Cache evicts the entries that were set longest ago while their total weight exceeds its maximum.
// It keeps the newest entry even if that alone exceeds the maximum.
//
// Its concurrency rules are those of a map: Get changes nothing, so readers can share a lock. A nil
// Cache is empty, and supports only Get and Len.
type Cache[K comparable, V any] struct {
	entries           *simplelru.LRU[K, entry[V]]
	weight, maxWeight int
}

type entry[V any] struct {
	value  V
	weight int
}

// New returns an empty cache. If only Set fills it, maxWeight is a number of entries.
func New[K comparable, V any](maxWeight int) *Cache[K, V] {
	c := &Cache[K, V]{maxWeight: maxWeight}
	// NewLRU fails only for a size that is not positive.
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ K, evicted entry[V]) { c.weight -= evicted.weight })
	return c
}

// Get returns the value of key, or the zero value. It does not retain key.
func (c *Cache[K, V]) Get(key K) (value V, isCached bool) {
	if c == nil {
		return value, false
	}
	cached, isCached := c.entries.Peek(key)
	return cached.value, isCached
}

// Set adds or replaces an entry of weight 1.
func (c *Cache[K, V]) Set(key K, value V) { c.SetWeighted(key, value, 1) }

// SetWeighted adds or replaces an entry. weight must be positive.
func (c *Cache[K, V]) SetWeighted(key K, value V, weight int) {
	previous, _ := c.entries.Peek(key)
	c.entries.Add(key, entry[V]{value, weight})
	c.weight += weight - previous.weight
	for c.weight > c.maxWeight && c.entries.Len() > 1 {
		c.entries.RemoveOldest()
	}
}

// Delete removes the entry of key, if there is one.
func (c *Cache[K, V]) Delete(key K) { c.entries.Remove(key) }

// Len returns the number of entries.
func (c *Cache[K, V]) Len() int {
	if c == nil {
		return 0
	}
	return c.entries.Len()
}
