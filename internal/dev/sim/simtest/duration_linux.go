package simtest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// recordDuration appends one line to the file in FEDSTORE_TEST_DURATIONS, if that is set, when the test ends: the seconds
// for which it held its slots and waited for them, siteCount, and its name.
func recordDuration(t testing.TB, siteCount int, requestTime time.Time) {
	path, startTime := os.Getenv("FEDSTORE_TEST_DURATIONS"), time.Now()
	if path == "" {
		return
	}
	t.Cleanup(func() {
		file, err := os.OpenFile(path, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
		require.NoError(t, err)
		_, err = fmt.Fprintf(file, "%4.0f s, after %4.0f s in the queue, %2d sites: %s %s\n", time.Since(startTime).Seconds(),
			startTime.Sub(requestTime).Seconds(), siteCount, strings.TrimSuffix(filepath.Base(os.Args[0]), ".test"), t.Name())
		require.NoError(t, errors.Join(err, file.Close()))
	})
}
