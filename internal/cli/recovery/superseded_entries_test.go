package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/backup"
)

func newResetWitness(accessTerm uint64) *witness {
	w := newReplicaWitness("up")
	w.replica.resetPath, w.replica.extracts[raftgroup.Access].Term = "reset", accessTerm
	return w
}

func TestResetReplicaOfADeposedLeaderIsNotCurrent(t *testing.T) {
	for replicaTerm, expected := range map[uint64]bool{2: false, 3: true, 4: true} {
		gateway := &witness{site: "away", committedIndexes: backup.Indexes{6, 9}, committedTerms: [2]uint64{3, 0}}
		witnesses := []*witness{newResetWitness(replicaTerm), gateway}
		discountSupersededEntries(witnesses)
		require.Equal(t, expected, hasCurrentReplica(witnesses), "term %d", replicaTerm)
	}
}

func TestRunningReplicaOfALaterTermIsNewerThanALongerLog(t *testing.T) {
	deposed, running := newResetWitness(2), newReplicaWitness("away")
	running.replica.extracts[raftgroup.Access] = &backup.Extract{Index: 6, Term: 3}
	otherHistory := &witness{committedIndexes: backup.Indexes{1 << 40}, committedTerms: [2]uint64{9}}
	r := &restoration{witnesses: []*witness{running, deposed, otherHistory}}
	discountSupersededEntries(r.witnesses)
	require.Equal(t, []*replica{deposed.replica, running.replica}, r.listLaterReplicas(raftgroup.Access))
	require.EqualValues(t, 1<<41, getComparableIndex(r.witnesses, raftgroup.Access, 1<<41, 1))
}
