package projects

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
)

func TestHourlyProjectKeepsOnlyItsRecentItems(t *testing.T) {
	f, checkpoints, now := newHoldFixture(t, catalogtest.NewMachines()), pruneCheckpoints{}, time.Now()
	var itemCounts []int
	for hour := range uint64(9) {
		f.pinFiles(catalogtest.NewFile(f.collectionID, "a", hour+1))
		require.NoError(t, checkpoints.pruneChangingProjects(f.Ctx, f.Core, now.Add(time.Duration(hour)*time.Hour)))
		require.NoError(t, pruneShards(f.Ctx, f.Core, time.Now().Add(-pruneDelay)))
		itemCounts = append(itemCounts, countStoredItems(t, f.Core.Replica))
	}
	// A replica may still list the versions of the last two hours.
	require.Equal(t, []int{1, 2, 3, 4, 3, 4, 3, 4, 3}, itemCounts)
}

func TestCheckpointsKeepTheItemsOfEveryLaterVersionAndTag(t *testing.T) {
	f, checkpoints, now := newHoldFixture(t, catalogtest.NewMachines()), pruneCheckpoints{}, time.Now()
	random, pinCount := rand.New(rand.NewPCG(1, 2)), 0
	f.pinFiles(catalogtest.NewFile(f.collectionID, "first", 1))
	// These map a path to the size of its item.
	current := map[string]uint64{"data/first": 1}
	itemsByName := map[string]map[string]uint64{"study": current}
	for step := range 120 {
		path, tag := fmt.Sprint("file", random.IntN(3)), fmt.Sprint("v", step)
		switch action := random.IntN(12); {
		case action < 7:
			f.pinFiles(catalogtest.NewFile(f.collectionID, path, uint64(step)+1))
			current["data/"+path], pinCount = uint64(step)+1, pinCount+1
		case action == 7:
			f.removePaths("", "data/"+path)
			delete(current, "data/"+path) // A tag still lists it, as withdrawn.
		case action == 8 && len(itemsByName) < 4:
			f.createTag(tag)
			itemsByName["study@"+tag] = maps.Clone(current)
		default:
			now = now.Add(pruneDelay)
			require.NoError(t, checkpoints.pruneChangingProjects(f.Ctx, f.Core, now))
		}
		for name, items := range itemsByName {
			var expected []string
			for _, path := range slices.Sorted(maps.Keys(items)) {
				expected = append(expected, fmt.Sprint(path, "=", items[path]))
			}
			actual, err := f.ListEntries(catalogtest.Bob, &pb.ListRequest{Name: name, Recursive: true})
			require.NoError(t, err)
			for i := range actual {
				actual[i], _, _ = strings.Cut(actual[i], " ")
			}
			require.Equal(t, expected, actual, "step %d: %s", step, name)
		}
	}
	require.Less(t, countStoredItems(t, f.Core.Replica), pinCount/2)
}
