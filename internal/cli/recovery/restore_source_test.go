package recovery

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// newSource returns a source whose groups have indexes in term, and hashes that depend only on those.
func newSource(description string, term uint64, indexes ...uint64) *source {
	s := &source{description: description}
	for _, index := range indexes {
		s.states = append(s.states, &pb.RaftAppliedState{Index: index, Term: term, RunningHash: index})
	}
	return s
}

func listSelected(chosen *source, others ...*source) (descriptions []string) {
	for _, selected := range selectSources(chosen, others) {
		descriptions = append(descriptions, selected.description)
	}
	return descriptions
}

func TestEachGroupComesFromItsLatestSource(t *testing.T) {
	chosen, a, b := newSource("chosen", 2, 5, 5, 5, 5), newSource("a", 2, 7, 6, 5, 4), newSource("b", 2, 6, 8, 9, 5)
	require.Equal(t, []string{"a", "b", "b", "chosen"}, listSelected(chosen, a, b))
	b.states[2] = &pb.RaftAppliedState{}
	require.Equal(t, []string{"a", "b", "chosen", "chosen"}, listSelected(chosen, a, b), "b lacks one group")
	b.failure = io.ErrUnexpectedEOF
	require.Equal(t, []string{"a", "a", "chosen", "chosen"}, listSelected(chosen, a, b))
}

func TestReplicaOfALaterTermIsNewerThanALongerLog(t *testing.T) {
	chosen, deposed, running := newSource("chosen", 2, 5, 5), newSource("deposed", 2, 9, 9), newSource("running", 3, 6, 6)
	require.Equal(t, []string{"running", "running"}, listSelected(chosen, deposed, running))
	require.Equal(t, []string{"running", "running"}, listSelected(chosen, running, deposed))
}

func TestSourceThatDisagreesWithTheChosenOneSuppliesNoGroup(t *testing.T) {
	chosen, expected := newSource("chosen", 3, 5, 5), []string{"chosen", "chosen"}
	otherHash, forked := newSource("other hash", 3, 5, 9), newSource("forked", 3, 9, 9)
	otherHash.states[0].RunningHash++
	forked.states[0].Term = 2
	for _, other := range []*source{otherHash, forked, newSource("later restore", 1<<52, 1<<40, 1<<40)} {
		require.Equal(t, expected, listSelected(chosen, other), other.description)
	}

	// A backup of the wrong side has no record of the mismatch.
	dissenter, later := newSource("dissenter", 3, 6, 6), newSource("later", 3, 9, 9)
	dissenter.hasMismatch = true
	require.Equal(t, expected, listSelected(chosen, later, dissenter))
	resolved := newSource("reset before the backup", 2, 4, 4)
	resolved.hasMismatch = true
	require.Equal(t, []string{"later", "later"}, listSelected(chosen, later, resolved))
}
