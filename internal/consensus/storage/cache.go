package storage

import (
	"bytes"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/fedstore/fedstore/internal/kv"
)

const (
	// maxReadCacheBytes bounds the read cache of one group, at about 30,000 index entries.
	maxReadCacheBytes = 8 << 20
	// cachedValueOverheadBytes estimates the memory of a map slot.
	cachedValueOverheadBytes = 128
	// maxTrackedKeyCount is the size of a write above which emptying the cache is cheaper than updating it.
	maxTrackedKeyCount = 2048
)

// readCache holds results of point reads in one group's state machine. A read of Pebble visits
// several structures that have left the processor's caches between two lookups.
//
// Readers bypass the cache during a write, so a cached result always equals a read of Pebble.
type readCache struct {
	mutex sync.RWMutex
	// generation is odd during a write.
	generation uint64
	values     map[string]cachedValue
	sizeBytes  int
}

type cachedValue struct {
	value []byte
	found bool
}

// setValue requires c.mutex. It evicts at random.
func (c *readCache) setValue(key []byte, cached cachedValue) {
	if previous, isCached := c.values[string(key)]; isCached {
		c.sizeBytes -= len(key) + len(previous.value) + cachedValueOverheadBytes
	} else if c.values == nil {
		c.values = map[string]cachedValue{}
	}
	c.values[string(key)] = cached
	if c.sizeBytes += len(key) + len(cached.value) + cachedValueOverheadBytes; c.sizeBytes <= maxReadCacheBytes {
		return
	}
	for evictedKey, evicted := range c.values {
		delete(c.values, evictedKey)
		if c.sizeBytes -= len(evictedKey) + len(evicted.value) + cachedValueOverheadBytes; c.sizeBytes <= maxReadCacheBytes {
			return
		}
	}
}

// runWrite calls write, which commits batch, or changes any keys if batch is nil.
func (c *readCache) runWrite(batch *pebble.Batch, write func() error) error {
	c.mutex.Lock()
	c.generation++
	isCurrent := len(c.values) == 0 || batch != nil && c.applyBatch(batch)
	c.mutex.Unlock()
	err := write()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.generation++; err != nil || !isCurrent {
		c.values, c.sizeBytes = nil, 0
	}
	return err
}

// applyBatch updates the cached keys that batch writes, or returns false. It requires c.mutex.
func (c *readCache) applyBatch(batch *pebble.Batch) bool {
	if batch.Count() > maxTrackedKeyCount {
		return false
	}
	for reader := batch.Reader(); ; {
		kind, key, value, hasRecord, err := reader.Next()
		if !hasRecord || kind != pebble.InternalKeyKindSet && kind != pebble.InternalKeyKindDelete {
			return !hasRecord && err == nil
		}
		if _, isCached := c.values[string(key[prefixSize:])]; isCached && key[prefixSize-1] == kindMachine {
			c.setValue(key[prefixSize:], cachedValue{bytes.Clone(value), kind == pebble.InternalKeyKindSet})
		}
	}
}

// cachedReader is a live reader whose Get uses a readCache.
type cachedReader struct {
	kv.Reader
	cache *readCache
}

// GetCachedReader is GetReader for callers that read the same keys often.
func (s *Store) GetCachedReader(group uint32) kv.Reader {
	return cachedReader{s.GetReader(group), s.getReadCache(group)}
}

func (s *Store) getReadCache(group uint32) *readCache {
	cache, found := s.readCaches.Load(group)
	if !found {
		cache, _ = s.readCaches.LoadOrStore(group, &readCache{})
	}
	return cache.(*readCache)
}

func (r cachedReader) Get(key []byte) (value []byte, found bool, err error) {
	c := r.cache
	c.mutex.RLock()
	cached, isCached := c.values[string(key)]
	generation := c.generation
	c.mutex.RUnlock()
	isWriting := generation%2 == 1
	if isCached && !isWriting {
		return cached.value, cached.found, nil
	}
	if value, found, err = r.Reader.Get(key); err == nil && !isWriting {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.generation == generation {
			c.setValue(key, cachedValue{value, found})
		}
	}
	return value, found, err
}
