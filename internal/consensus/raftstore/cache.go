package raftstore

import (
	"bytes"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/fedstore/fedstore/internal/base/kv"
)

const (
	// maxReadCacheBytes bounds the read cache of one group, at about 30,000 index entries.
	maxReadCacheBytes = 8 << 20
	// cachedValueOverheadBytes estimates the memory of a map slot.
	cachedValueOverheadBytes = 128
	// maxTrackedKeyCount is the size of a write above which emptying the cache is cheaper than updating it.
	maxTrackedKeyCount = 2048
	// keyRangeSize is the size of the prefix that most keys share with those of the same collection: a
	// table's byte and an ID.
	keyRangeSize     = 9
	maxKeyRangeCount = 1 << 16
)

// readCache holds results of point reads in one group's state machine. A read of Pebble visits
// several structures that have left the processor's caches between two lookups.
//
// Readers bypass the cache during a write, so a cached result always equals a read of Pebble.
//
// It uses plain maps, because a hit in package cache takes about 100 ns longer (journal/decisions/plumbing.md).
type readCache struct {
	mutex sync.RWMutex
	// generation is odd during a write.
	generation uint64
	values     map[string]cachedValue
	sizeBytes  int
	// isEmptyRange is true for a prefix that no key has, as the durable copies of a collection that
	// is not protected. It is false for one that has or had a key.
	isEmptyRange map[[keyRangeSize]byte]bool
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
	isCurrent := len(c.values)+len(c.isEmptyRange) == 0 || batch != nil && c.applyBatch(batch)
	c.mutex.Unlock()
	err := write()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.generation++
	if err != nil || !isCurrent {
		c.values, c.sizeBytes, c.isEmptyRange = nil, 0, nil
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
		if key[prefixSize-1] != kindMachine {
			continue
		}
		key = key[prefixSize:]
		if _, isCached := c.values[string(key)]; isCached {
			c.setValue(key, cachedValue{bytes.Clone(value), kind == pebble.InternalKeyKindSet})
		}
		if len(key) >= keyRangeSize && c.isEmptyRange[[keyRangeSize]byte(key)] {
			c.isEmptyRange[[keyRangeSize]byte(key)] = false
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
	return &cachedReader{s.GetReader(group), s.getReadCache(group)}
}

func (s *Store) getReadCache(group uint32) *readCache {
	cache, found := s.readCaches.Load(group)
	if !found {
		cache, _ = s.readCaches.LoadOrStore(group, &readCache{})
	}
	return cache.(*readCache)
}

func (r *cachedReader) Get(key []byte) (value []byte, found bool, err error) {
	c := r.cache
	var cached cachedValue
	isCached, isRangeKnown := false, true
	c.mutex.RLock()
	if len(key) >= keyRangeSize {
		isCached, isRangeKnown = c.isEmptyRange[[keyRangeSize]byte(key)]
	}
	if !isCached {
		cached, isCached = c.values[string(key)]
	}
	generation := c.generation
	c.mutex.RUnlock()
	isWriting := generation%2 == 1
	if isCached && !isWriting {
		return cached.value, cached.found, nil
	}
	if value, found, err = r.Reader.Get(key); err != nil || isWriting {
		return value, found, err
	}
	isEmpty, isRangeScanned := true, !found && !isRangeKnown
	if isRangeScanned {
		isRangeScanned = kv.ScanPrefix(r.Reader, key[:keyRangeSize], func(_, _ []byte) error {
			isEmpty = false
			return kv.ErrStopScan
		}) == nil
	}
	// A waiting writer would block all readers, so lookups that miss the cache would queue those that hit it.
	if !c.mutex.TryLock() {
		return value, found, nil
	}
	defer c.mutex.Unlock()
	if c.generation != generation {
		return value, found, nil
	}
	c.setValue(key, cachedValue{value, found})
	if isRangeScanned {
		if c.isEmptyRange == nil || len(c.isEmptyRange) == maxKeyRangeCount {
			c.isEmptyRange = map[[keyRangeSize]byte]bool{}
		}
		c.isEmptyRange[[keyRangeSize]byte(key)] = isEmpty
	}
	return value, found, nil
}
