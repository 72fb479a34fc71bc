package durabilityservice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/consensus"
)

func TestNoCommitWhileOutgoingVotersAreNeeded(t *testing.T) {
	sites := []string{"a", "b", "c", "d", "e"}
	require.NoError(t, checkQuorums(sites, []consensus.GroupStatus{{Voters: sites}}))
	err := checkQuorums(sites, []consensus.GroupStatus{{Voters: sites, IsChanging: true}})
	require.Equal(t, errcode.Unavailable, errcode.Get(err))
}
