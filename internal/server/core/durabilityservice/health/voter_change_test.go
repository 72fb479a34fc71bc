package health

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/consensus"
)

func TestQuorumsSurviveTwoMoreLosses(t *testing.T) {
	sites := strings.Split("a b c d e f g h", " ")
	sevenVoters := []consensus.GroupStatus{{Voters: sites[:7]}}
	require.NoError(t, checkQuorums(sites[1:], sevenVoters))
	require.ErrorContains(t, checkQuorums(sites[2:], sevenVoters), "group 0 needs 6 of its 7 voters")
	require.ErrorContains(t, checkQuorums(sites[1:], append(sevenVoters, consensus.GroupStatus{Voters: sites[:5]})),
		"group 1 needs 5 of its 5")
}

func TestNoCommitWhileOutgoingVotersAreNeeded(t *testing.T) {
	sites := []string{"a", "b", "c", "d", "e"}
	require.NoError(t, checkQuorums(sites, []consensus.GroupStatus{{Voters: sites}}))
	err := checkQuorums(sites, []consensus.GroupStatus{{Voters: sites, IsChanging: true}})
	require.Equal(t, errcode.Unavailable, errcode.Get(err))
}

func TestErasedVoterDoesNotCount(t *testing.T) {
	sites := []string{"a", "b", "c", "d", "e"}
	err := checkQuorums(sites, []consensus.GroupStatus{{Voters: sites}, {Voters: sites, ErasedVoters: sites[4:]}})
	require.ErrorContains(t, err, "group 1 needs 5 of its 5 voters")
}
