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

func TestOutgoingVotersLimitTheMargin(t *testing.T) {
	t.Parallel()
	sites := []*pb.SiteStatus{{Name: "lost", State: pb.SiteState_SITE_STATE_LOST}}
	voters := []string{"a", "b", "c", "d", "e"}
	for _, name := range voters {
		sites = append(sites, &pb.SiteStatus{Name: name, State: pb.SiteState_SITE_STATE_UP})
	}
	for name, test := range map[string]struct {
		outgoingVoters, erasedOutgoingVoters []string
		expectedMargin                       int
	}{
		"replacement of a lost voter":    {[]string{"a", "b", "c", "d", "lost"}, nil, 1},
		"replacement of an erased voter": {voters, []string{"e"}, 1},
		"growth from one voter":          {[]string{"a"}, nil, 0},
		"removal of a lost voter":        {[]string{"a", "b", "c", "d", "e", "lost"}, nil, 1},
		"working outgoing voters":        {voters, nil, 2},
	} {
		group := consensus.GroupStatus{
			Voters: voters, IsChanging: true, OutgoingVoters: test.outgoingVoters, ErasedOutgoingVoters: test.erasedOutgoingVoters,
		}
		require.Equal(t, test.expectedMargin, getVoterMargin(group, sites, nil), name)
	}
}
