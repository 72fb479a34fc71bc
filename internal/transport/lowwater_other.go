//go:build !linux

package transport

import "syscall"

func waitForBytes(syscall.RawConn, int) {}
