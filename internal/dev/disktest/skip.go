package disktest

import (
	"os"
	"testing"
)

// SkipOutsideCI skips a test whose mount, FUSE device or lease is unavailable. If CI is set it fails the test instead, so
// that CI cannot pass without it.
func SkipOutsideCI(t testing.TB, format string, arguments ...any) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatalf(format, arguments...)
	}
	t.Skipf(format, arguments...)
}
