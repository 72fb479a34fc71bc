package raftstore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpansEndAtEachBoundaryOfTheBulkKeys(t *testing.T) {
	getKey := func(suffix string) []byte { return append(makePrefix(1, kindMachine), suffix...) }
	policy := newSpanPolicy(1, "BCi")
	for start, expectedEnd := range map[string][]byte{
		"A1": getKey("B"), "B": getKey("C"), "B1": getKey("C"), "C1": getKey("D"), "D": getKey("i"), "i1": getKey("j"), "j": nil,
	} {
		_, end, err := policy(getKey(start))
		require.NoError(t, err)
		require.Equal(t, expectedEnd, end, start)
	}
}
