package durabilityservice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus"
)

func TestStalledVoterGivesNoMargin(t *testing.T) {
	t.Parallel()
	group := consensus.GroupStatus{Voters: []string{"a", "b", "c", "d", "e"}}
	sites := []*pb.SiteStatus{{Name: "learner", State: pb.SiteState_SITE_STATE_UP}}
	for _, name := range group.Voters {
		sites = append(sites, &pb.SiteStatus{Name: name, State: pb.SiteState_SITE_STATE_UP})
	}
	require.Equal(t, 2, getVoterMargin(group, sites, []string{"learner"}))
	require.Equal(t, 1, getVoterMargin(group, sites, []string{"e"}))
	group.ErasedVoters = []string{"e"}
	require.Equal(t, 1, getVoterMargin(group, sites, []string{"e"}))
}
