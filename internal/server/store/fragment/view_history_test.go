package fragment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/format/erasure"
)

func TestFragmentOfAnUndoneRestoreIsNoSignOfARollback(t *testing.T) {
	view := &View{LogIndex: 500}
	for generation, expected := range map[uint64]bool{500: false, 501: true, 500 + 1<<40: false} {
		require.Equal(t, expected, view.isRolledBack(&erasure.Header{Generation: generation}), "generation %d", generation)
	}
	require.True(t, view.mustKeep(nil, &erasure.Header{Generation: 500 + 1<<40}), "only a backup of that restore names the file")
}
