package cache

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestCacheEqualsAListOfTheNewestEntries(t *testing.T) {
	type record struct{ key, value, weight int }
	const keyCount, maxWeight = 8, 10
	rapid.Check(t, func(t *rapid.T) {
		actual := New[int, int](maxWeight)
		var expected []record // newest first
		for value := range 40 {
			key := rapid.IntRange(0, keyCount-1).Draw(t, "key")
			weight := rapid.IntRange(0, maxWeight+2).Draw(t, "weight")
			expected = slices.DeleteFunc(expected, func(r record) bool { return r.key == key })
			if weight == 0 {
				actual.Delete(key)
			} else {
				actual.SetWeighted(key, value, weight)
				expected = slices.Insert(expected, 0, record{key, value, weight})
			}
			totalWeight := 0
			for i, r := range expected {
				totalWeight += r.weight
				if i > 0 && totalWeight > maxWeight {
					expected = expected[:i]
					break
				}
			}
			require.Equal(t, len(expected), actual.Len())
			for _, r := range expected {
				actualValue, isCached := actual.Get(r.key)
				require.Equal(t, []any{r.value, true}, []any{actualValue, isCached})
			}
		}
	})
}

func TestNilCacheIsEmpty(t *testing.T) {
	var empty *Cache[int, int]
	_, isCached := empty.Get(1)
	require.False(t, isCached)
	require.Zero(t, empty.Len())
}
