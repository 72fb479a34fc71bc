//go:build linux || darwin

package config

import (
	"os"
	"syscall"
)

// lockFile waits for an exclusive lock, which closing file releases.
func lockFile(file *os.File) error { return syscall.Flock(int(file.Fd()), syscall.LOCK_EX) }
