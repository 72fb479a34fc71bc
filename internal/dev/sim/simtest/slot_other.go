//go:build !linux

package simtest

import "testing"

// AcquireSlots skips the test.
func AcquireSlots(t testing.TB, _ int) { t.Skip("the simulator runs only on Linux") }
