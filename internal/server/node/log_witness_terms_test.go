package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestNodeReportsTheTermOfTheLastCommand(t *testing.T) {
	r := &Runtime{}
	receiveReply := func(commandIndex, appliedIndex, appliedTerm uint64) uint64 {
		reply := &pb.CommittedEntries{
			CommandIndexes: []uint64{commandIndex}, Entries: []*pb.CommittedEntries_Entry{{Index: appliedIndex, Term: appliedTerm}},
		}
		r.raiseCommandIndexes(reply.CommandIndexes, true)
		r.recordCommandEntries(reply)
		return r.getCommandTerms()[0]
	}
	require.EqualValues(t, 2, receiveReply(5, 5, 2))
	require.EqualValues(t, 2, receiveReply(5, 6, 3), "an election")
	require.EqualValues(t, 3, receiveReply(8, 6, 3), "the command is being applied")
	require.EqualValues(t, 4, receiveReply(8, 8, 4))
	require.EqualValues(t, 4, receiveReply(5, 5, 2), "a stale core")
	require.EqualValues(t, 9, receiveReply(1<<40, 1<<40, 9), "a restore")
	require.EqualValues(t, 4, receiveReply(8, 8, 4), "the restore is undone")
}
