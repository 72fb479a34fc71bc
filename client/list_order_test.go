package client

import (
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChildrenAreListedInPathOrderFromAnyStart(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 40 {
		entries := map[string]Entry{}
		for range 30 {
			path := "d/a"
			for range random.IntN(5) {
				path += string("-.0a"[random.IntN(4)])
			}
			entries[path] = Entry{Path: path, HasEntries: random.IntN(2) == 0}
		}
		for i := range round % 2 * 2 * maxReorderedCount {
			path := fmt.Sprint("d/a-.", i)
			entries[path] = Entry{Path: path}
		}
		paths := slices.Sorted(maps.Keys(entries))
		compareKeys := func(a, b Entry) int { return strings.Compare(a.GetKey(), b.GetKey()) }
		inKeyOrder := slices.SortedFunc(maps.Values(entries), compareKeys)
		for _, skippedCount := range []int{0, 1, 2, random.IntN(len(paths))} {
			sorter := &pathSorter{resolvedPath: append([]string{""}, paths...)[skippedCount]}
			sorter.listKeys = func(startAfter string) iter.Seq2[Entry, error] {
				return func(yield func(Entry, error) bool) {
					for _, entry := range inKeyOrder {
						if entry.GetKey() > startAfter && !yield(entry, nil) {
							return
						}
					}
				}
			}
			var actual []string
			for entry, err := range sorter.yieldEntries {
				require.NoError(t, err)
				require.Less(t, len(sorter.pending), maxReorderedCount+10)
				actual = append(actual, entry.Path)
			}
			require.Equal(t, paths[skippedCount:], actual, "round %d", round)
		}
	}
}
