package projects

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

func newDuplicateCounts(itemCount int) *duplicateCounts {
	duplicates := &duplicateCounts{recorded: &pb.ItemDuplicates{}, current: map[uint64]uint32{}, currentPairs: map[uint64]bool{}}
	for i := range itemCount {
		duplicates.setCount(fmt.Append(nil, i), 2)
		duplicates.addPairs(fmt.Append(nil, i), []uint64{1, 2})
	}
	duplicates.recorded = duplicates.encodeCurrent()
	return duplicates
}

func TestPairsOfDuplicatesDisplaceNoCount(t *testing.T) {
	const itemCount = sharing.MaxDuplicatedItemCount - 1
	duplicates := newDuplicateCounts(itemCount)
	require.Len(t, duplicates.recorded.PathHashes, sharing.MaxDuplicatedItemCount)
	for i := range itemCount {
		require.EqualValues(t, 2, duplicates.getRecordedCount(fmt.Append(nil, i)))
	}
}

// An expected failure: see journal/decisions/renames-in-scheduled-updates.md.
func TestScheduleRecognizesARenameBesideManyDuplicates(t *testing.T) {
	item := &pb.FileVersion{Path: []byte("renamed"), Type: pb.EntryType_ENTRY_TYPE_FILE}
	source := &itemSource{
		itemChange: &itemChange{withheldEntries: map[renameKey]withheldEntries{getRenameKey(item): {count: 1}}},
		schedule:   &scheduledUpdate{duplicates: *newDuplicateCounts(sharing.MaxDuplicatedItemCount + 1)},
	}
	require.True(t, source.schedule.duplicates.recorded.IsOverflowed, "the expected failure is absent; update docs/known-issues.md")
	isRenamed, err := source.isRenamedWithCopy(t.Context(), item)
	require.NoError(t, err)
	require.False(t, isRenamed, "the expected failure is absent; update docs/known-issues.md")
	t.Skip("expected failure: the record of duplicates has overflowed, so any new path may be an earlier duplicate")
}
