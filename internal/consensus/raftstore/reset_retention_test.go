package raftstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestOnlyACommitInALaterTermCutsAMovedLog(t *testing.T) {
	log := &pb.RaftLogState{Term: 4, Commit: 7, LastIndex: 9, TermStarts: []*pb.RaftTermStart{{Index: 1, Term: 2}, {Index: 5, Term: 3}}}
	const termAfterRestore = 1 << 52
	for committedTerm, expected := range map[uint64]uint64{0: 9, 3: 9, 4: 7, termAfterRestore: 9} {
		require.Equal(t, expected, getLastRetainedIndex(log, []uint64{2, committedTerm}), "term %d", committedTerm)
	}
}
