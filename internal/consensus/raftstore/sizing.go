package raftstore

import "github.com/cockroachdb/pebble/v2"

const (
	// maxTableBytes keeps the filter of a table, which is one block, well below a shard of the cache. A larger one is
	// read again for every lookup.
	maxTableBytes = 32 << 20
	// maxOpenTableCount tables of one database hold 256 GiB.
	maxOpenTableCount = 8192
	// The cache has at least 1/stateCacheDivisor of the states' size, up to maxCacheBytes. That holds their filters and indexes.
	stateCacheDivisor = 32
	maxCacheBytes     = 8 << 30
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

// getCacheBytes returns Options.CacheBytes, or more for large states. It skips the files that it cannot examine.
func (s *Store) getCacheBytes() int64 {
	var stateBytes int64
	for _, database := range stateDatabases {
		names, _ := s.Mirror.List(database.name)
		for _, name := range names {
			if info, err := s.Mirror.Stat(s.Mirror.PathJoin(database.name, name)); err == nil {
				stateBytes += info.Size()
			}
		}
	}
	return max(s.options.CacheBytes, min(stateBytes/stateCacheDivisor, maxCacheBytes))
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
