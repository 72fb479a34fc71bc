//go:build !linux

package simtest

import "testing"

// AcquireSlot skips the test.
func AcquireSlot(t testing.TB) { t.Skip("the simulator runs only on Linux") }
