package protect

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

// A job that ends as unavailable is repeated, whereas a failed file ends it for good. The planner reads text, and the
// encoder random bytes.
func TestFailedStatCacheFailsTheJobAsUnavailableAndNoFile(t *testing.T) {
	for _, data := range [][]byte{generateText(2 * blockSize), generateBytes(1, 2*blockSize)} {
		f := newBlobFixture(t)
		f.source = failingSource{f.memory, func(string, uint64) error { return statcache.ErrFailed }}
		f.setFile("large", data)
		final, err := f.runBlobJob()
		require.ErrorIs(t, err, statcache.ErrFailed)
		require.Equal(t, errcode.Unavailable, errcode.Get(err))
		require.Empty(t, final.Failures)

		f.source = f.memory
		f.requireBlobsSaved()
	}
}
