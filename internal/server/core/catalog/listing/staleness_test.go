package listing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/server/core/catalog/listing"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

func TestStalenessCoversAChangeThatIsAppliedAfterTheRead(t *testing.T) {
	t.Parallel()
	f := catalogtest.NewLearnerFixture(t)
	id := f.Voter.RegisterCollection("data")
	shard := f.Voter.PublishFiles(catalogtest.NewFile(id, "a", 1)).Group
	f.WaitUntilCurrent()
	request, pageCount := &view.Request{Core: f.Core, Caller: catalogtest.Alice}, 0
	err := listing.ScanPages(f.Ctx, request, "data", nil, &listing.Query{}, func(_ *view.Resolution, confirmedTime time.Time, page *listing.Page) error {
		pageCount++
		require.Equal(t, "a=1", catalogtest.DescribeEntry(page.Entries[0]))
		f.Voter.PublishFiles(catalogtest.NewFile(id, "a", 2))
		commitTime := time.Now()
		require.Eventually(t, func() bool {
			return f.Core.GetConfirmedTime(0, 1, shard).After(commitTime)
		}, catalogtest.TestTimeout, 10*time.Millisecond)
		require.True(t, confirmedTime.Before(commitTime))
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, 1, pageCount)
}
