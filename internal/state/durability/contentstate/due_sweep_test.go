package contentstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

func TestSweepIsDueBehindThatOfAnotherCollection(t *testing.T) {
	state := kv.NewMemory()
	for collectionID := range uint64(3) {
		require.NoError(t, state.Set(keyspace.EncodeKey(keyspace.PrefixSweep, 10*collectionID, collectionID), nil))
	}
	for collectionID, expected := range []bool{true, true, false} {
		isDue, err := IsSweepDue(state, uint64(collectionID), 15)
		require.NoError(t, err)
		require.Equal(t, expected, isDue)
	}
}
