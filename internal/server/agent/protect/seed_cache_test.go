package protect

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/format/pack"
)

// newRecordingSeedCache fails for the collection "unavailable" and refuses "denied". takeCalls returns the
// stripes of each call to the key holders since its last use.
func newRecordingSeedCache() (cache *seedCache, takeCalls func() [][]uint64) {
	calls := make(chan []uint64, 10)
	cache = newSeedCache(func(_ context.Context, scope seedScope, stripeIDs []uint64) (unwrappedSeeds, error) {
		calls <- stripeIDs
		switch scope.collectionName {
		case "unavailable":
			return unwrappedSeeds{}, errors.New("no key holder answered")
		case "denied":
			return unwrappedSeeds{}, nil
		}
		result := unwrappedSeeds{seeds: map[uint64]pack.Seed{}}
		for _, stripeID := range stripeIDs {
			result.seeds[stripeID] = pack.Seed{}
		}
		return result, nil
	})
	return cache, func() (taken [][]uint64) {
		for synctest.Wait(); len(calls) > 0; {
			taken = append(taken, <-calls)
		}
		return taken
	}
}

func TestSeedBatchWaitsOnlyWhileMoreSeedsAreUnused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, takeCalls := newRecordingSeedCache()
		cache.requestSeeds(seedScope{collectionName: "a"}, 1, 2, 3)
		require.Equal(t, [][]uint64{{1, 2, 3}}, takeCalls())
		cache.requestSeeds(seedScope{collectionName: "a"}, 3, 4)
		cache.requestSeeds(seedScope{collectionName: "a"}, 5)
		require.Empty(t, takeCalls())

		result, err := cache.getSeeds(t.Context(), seedScope{collectionName: "a"}, 1)
		require.NoError(t, err)
		require.Contains(t, result.seeds, uint64(1))
		require.Equal(t, [][]uint64{{4, 5}}, takeCalls())

		cache.requestSeeds(seedScope{collectionName: "a"}, 6)
		require.Empty(t, takeCalls())
		time.Sleep(maxSeedBatchDelay)
		require.Equal(t, [][]uint64{{6}}, takeCalls())

		time.Sleep(seedLifetime)
		synctest.Wait()
		require.Empty(t, cache.batchByStripe)
		require.Empty(t, cache.unusedStripes)
	})
}

func TestSeedFailuresAndRefusalsAreNotCached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, takeCalls := newRecordingSeedCache()
		_, err := cache.getSeeds(t.Context(), seedScope{collectionName: "unavailable"}, 1)
		require.Error(t, err)
		for range 2 {
			result, err := cache.getSeeds(t.Context(), seedScope{collectionName: "denied"}, 1)
			require.NoError(t, err)
			require.Empty(t, result.seeds)
		}
		require.Len(t, takeCalls(), 3)
	})
}
