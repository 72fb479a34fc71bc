//go:build unix

package descriptors

import "golang.org/x/sys/unix"

func getLimit() int {
	current := unix.Rlimit{Cur: 256}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &current)
	return int(min(current.Cur, 1<<20))
}
