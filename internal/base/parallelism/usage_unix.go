//go:build unix

package parallelism

import (
	"syscall"
	"time"
)

func getCPUTime() (_ time.Duration, isKnown bool) {
	var usage syscall.Rusage
	err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), err == nil
}
