package threadlimit

import "golang.org/x/sys/unix"

func getLimit() int {
	current := unix.Rlimit{Cur: ampleLimit}
	_ = unix.Getrlimit(unix.RLIMIT_NPROC, &current)
	return int(min(current.Cur, ampleLimit))
}
