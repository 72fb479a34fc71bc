//go:build !linux

package pagecache

// EvictPages does nothing on this platform.
func EvictPages(File) error { return nil }

// DisableReadAhead does nothing on this platform.
func DisableReadAhead(File) {}

// PrefetchRange does nothing on this platform.
func PrefetchRange(File, int64, int64) {}
