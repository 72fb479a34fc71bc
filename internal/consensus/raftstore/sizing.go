package raftstore

import (
	"runtime"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// maxTableBytes keeps the filter of a table, which is one block, well below a shard of the cache. A larger one is
	// read again for every lookup.
	maxTableBytes = 32 << 20
	// maxOpenTableCount tables of one database hold 256 GiB.
	maxOpenTableCount = 8192
	// The cache grows by 1/stateCacheDivisor of the states' size, which holds their filters and indexes.
	stateCacheDivisor = 32
	// Pebble makes four shards of the cache for each processor, and each needs 4 MiB.
	cacheBytesPerProcessor = 16 << 20
	// A group retains log of 1/stateLogDivisor of its state, and at most 1/freeLogDivisor of the free space. A log is compacted
	// at twice that size, beyond which a snapshot is cheaper.
	stateLogDivisor = 2
	freeLogDivisor  = 32
)

func setTableLimits(options *pebble.Options) {
	options.MaxOpenFiles = maxOpenTableCount
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = min(int64(8<<20)<<level, maxTableBytes)
	}
}

// createCache returns a cache of the greatest size, of which the part for growth is reserved.
func (s *Store) createCache() *pebble.Cache {
	baseBytes := s.options.CacheBytes
	if s.options.MaxCacheGrowthBytes > 0 {
		baseBytes = max(baseBytes, int64(runtime.GOMAXPROCS(0))*cacheBytesPerProcessor)
	}
	s.cache = pebble.NewCache(baseBytes + s.options.MaxCacheGrowthBytes)
	s.releaseCache = s.cache.Reserve(int(s.options.MaxCacheGrowthBytes))
	return s.cache
}

// ResizeCache fits the block cache to the size of the states, and returns its growth in bytes. It is not safe for
// concurrent use.
func (s *Store) ResizeCache() int64 {
	var stateBytes int64
	for _, database := range s.states {
		stateBytes += int64(database.Metrics().Table.Local.LiveSize)
	}
	growthBytes := min(stateBytes/stateCacheDivisor, s.options.MaxCacheGrowthBytes)
	s.releaseCache() // Reserving first would evict every block.
	s.releaseCache = s.cache.Reserve(int(s.options.MaxCacheGrowthBytes - growthBytes))
	return growthBytes
}

// GetRetainedLogBytes returns how much of the log of group is worth keeping, given its flushed state. It is 0 if that is
// unknown.
func (s *Store) GetRetainedLogBytes(group uint32) uint64 {
	if s.Mirror == nil {
		return 0 // ReadMovedGroup opens one copy, without a mirror.
	}
	stateBytes, err := s.getState(group).EstimateDiskUsage(makePrefix(group, 0), makePrefix(group, 0xff))
	if err != nil {
		return 0
	}
	usage, err := s.Mirror.GetDiskUsage(logDirectory)
	if err != nil {
		return 0
	}
	return min(stateBytes/stateLogDivisor, usage.AvailBytes/freeLogDivisor)
}
