package protect

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/pack"
)

func TestSeedRequestsShareACallOnlyAfterARecentOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batcher := &seedBatcher{interval: time.Second, nextBatches: map[string]*seedBatch{}}
		batcher.unwrapSeeds = func(_ context.Context, _ string, stripeIDs []uint64) (unwrappedSeeds, error) {
			result := unwrappedSeeds{seeds: map[uint64]pack.Seed{}}
			for _, stripeID := range stripeIDs {
				result.seeds[stripeID] = pack.Seed{}
			}
			return result, nil
		}
		requestSeed := func(collectionName string, stripeID uint64, expectedBatchSize int, expectedDelay time.Duration) {
			start := time.Now()
			result, err := batcher.getSeeds(t.Context(), collectionName, stripeID)
			assert.NoError(t, err)
			assert.Contains(t, result.seeds, stripeID)
			assert.Len(t, result.seeds, expectedBatchSize)
			assert.Equal(t, expectedDelay, time.Since(start))
		}
		requestSeed("a", 1, 1, 0)
		requestSeed("b", 2, 1, 0)
		var requests sync.WaitGroup
		for stripeID := range uint64(3) {
			requests.Go(func() { requestSeed("a", 3+stripeID, 3, time.Second) })
		}
		requests.Wait()
		time.Sleep(2 * time.Second)
		synctest.Wait()
		require.Empty(t, batcher.nextBatches)
	})
}
