package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheOwnCoreGivesTheFirstCommandIndex(t *testing.T) {
	var r Runtime
	r.raiseCommandIndexes([]uint64{5, 5}, false)
	require.Zero(t, r.commandIndexes[0].Load())
	r.raiseCommandIndexes([]uint64{4, 0}, true)
	r.raiseCommandIndexes([]uint64{5, 5}, false)
	require.EqualValues(t, 5, r.commandIndexes[0].Load())
	require.Zero(t, r.commandIndexes[1].Load())
}

func TestPausedNodeMarksItsCommandIndexes(t *testing.T) {
	r := &Runtime{}
	r.raiseCommandIndexes([]uint64{4, 5}, true)
	require.Equal(t, []uint64{4, 5}, r.getCommandIndexes())
	r.pauses.lastCheck = r.pauses.lastCheck.Add(-minPauseDuration)
	require.Equal(t, []uint64{0, 0, 4, 5}, r.getCommandIndexes())
}
