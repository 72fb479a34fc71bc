package reachability_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestLearnerBehindACutLinkGetsAVote(t *testing.T) {
	t.Parallel()
	f := startFederation(t, 8, "")
	var sites []string
	current := f.waitForStatus("seven voters", func(s status) bool { return len(s.Voters) == 7 })
	for _, site := range current.Sites {
		sites = append(sites, site.Name)
	}
	learner := sites[slices.IndexFunc(sites, func(site string) bool { return !slices.Contains(current.Voters, site) })]
	leader := f.getLeader("access")
	require.NoError(t, f.AddPartition(sim.Partition{Sites: []string{learner}, Others: []string{leader}}))
	f.waitForStatus("both ends relayed", func(s status) bool { return len(s.listWarnedNodes("link_relayed")) == 2 })

	// Some of the destroyed sites are likely to be the relays.
	others := slices.DeleteFunc(sites, func(site string) bool { return site == owner || site == learner || site == leader })
	for _, site := range others[:3] {
		require.NoError(t, f.DestroyTarget(t.Context(), site))
		f.RunAsAdmin(t, owner, "site", "declare-lost", site, "--timeout", simtest.Timeout.String())
		f.waitForStatus(site+" without a vote", func(s status) bool { return !slices.Contains(s.Voters, site) })
	}
	f.waitForStatus("five voters", func(s status) bool { return len(s.Voters) == 5 && slices.Contains(s.Voters, learner) })
	// status lists the sites that vote in every group, so one group may still have a sixth voter, or a joint configuration.
	simtest.WaitUntil(t, func() error {
		var replica struct {
			Groups []struct {
				Group  string
				Voters []string
				Voting bool
			}
		}
		err := f.RunJSON(t.Context(), f.GetAdminProfile(learner), &replica, "core", "status")
		for _, group := range replica.Groups {
			if len(group.Voters) != 5 || !group.Voting {
				return fmt.Errorf("expected five voters and no change in progress, actual %+v", group)
			}
		}
		return err
	})
	for _, site := range others[3:5] {
		require.NoError(t, f.DestroyTarget(t.Context(), site))
	}
	f.RunAsUser(t, learner, "project", "create", "study", "--timeout", simtest.Timeout.String())

	require.NoError(t, f.HealPartitions())
	f.waitForStatus("direct routes", func(s status) bool { return len(s.listWarnedNodes("link_relayed")) == 0 })
}

func TestSiteThatOnlyARelayReachesIsDownButCurrent(t *testing.T) {
	t.Parallel()
	const separated = "site05"
	f := startFederation(t, 5, "")
	f.RunAsUser(t, owner, "project", "create", "study")
	require.NoError(t, f.AddPartition(sim.Partition{Sites: []string{separated}, Others: []string{owner, "site02", "site03"}}))
	f.waitForState(separated, "unreachable")
	f.RunAsUser(t, owner, "grant", "study", sim.GetUser(separated))
	simtest.WaitUntil(t, func() error {
		_, err := f.RunCommand(t.Context(), f.GetUserProfile(separated), "project", "show", "study")
		return err
	})
	require.Equal(t, "unreachable", f.waitForStatus("an answer", func(status) bool { return true }).getSite(separated).State)
	require.NoError(t, f.HealPartitions())
	f.waitForState(separated, "up")
}
