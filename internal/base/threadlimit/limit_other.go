//go:build !linux

package threadlimit

// getLimit ignores RLIMIT_NPROC, which counts threads only on Linux.
func getLimit() int { return ampleLimit }
