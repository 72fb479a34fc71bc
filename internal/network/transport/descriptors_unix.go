//go:build unix

package transport

import "syscall"

// getConnectionCapacity leaves half of the process's descriptors to files and outbound connections.
func getConnectionCapacity() int {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return maxConnectionCount
	}
	return int(min(limit.Cur/2, maxConnectionCount))
}
