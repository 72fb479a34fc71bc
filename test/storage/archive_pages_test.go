package storage

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

// The pages of each step run concurrently, and share a stripe.
func TestArchiveOfSeveralPagesReportsEachFileInOrder(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		for i := range 2*contentstate.MaxCopyBatchSize + 1 {
			f.writeFile(fmt.Sprintf("many/%02d/%04d", i/100, i), fmt.Append(nil, i))
		}
		printed := string(f.runAsOwner("archive", "lab:", "-0").Stdout)
		require.Equal(t, slices.Sorted(maps.Keys(f.files)), strings.Split(strings.TrimSuffix(printed, "\x00"), "\x00"))
		require.EqualValues(t, len(f.files), f.queryLines("du", "lab:")[0].ArchivedFileCount)
	})
}
