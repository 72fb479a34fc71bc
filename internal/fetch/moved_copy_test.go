package fetch

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// A distant reader makes no progress while compactions move the copy between each listing and its read.
func TestReadOutlastsMovesOfItsCopy(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const moveCount = 2 * maxDenialRetryCount
		f, listingCount := newFakeFederation(), 0
		f.addFile(1, "results", 1000)
		f.protectBlobs(1 << 20)
		f.authorize = func(call string, file *pb.FileVersion) error {
			if call == "resolve" {
				listingCount++
			} else if file != nil && listingCount <= moveCount {
				return errcode.New(errcode.Conflict, "the copy of %q is not in that stripe now", file.Path)
			}
			return nil
		}
		f.requireFetched(t, t.TempDir(), SourceDurable)
		require.Greater(t, listingCount, moveCount)
	})
}
