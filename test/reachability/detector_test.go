package reachability_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// getLeader returns the site whose core leads group.
func (f federation) getLeader(group string) (leader string) {
	simtest.WaitUntil(f.t, func() error {
		simulation, err := f.GetStatus()
		require.NoError(f.t, err)
		for _, site := range simulation.Sites {
			metrics, _ := f.GetCoreMetrics(f.t.Context(), site.Name)
			if strings.Contains(metrics, `fedstore_raft_is_leader{group="`+group+`"} 1`) {
				leader = site.Name
				return nil
			}
		}
		return fmt.Errorf("the %s group has no leader", group)
	})
	return leader
}

func TestBrokenLinkToTheLeaderChangesNothing(t *testing.T) {
	t.Parallel()
	f := startFederation(t, 6, "5s")
	leader := f.getLeader("access")
	// The hardest case is the durability leader, which then sees no change of the registry.
	sites := []string{f.getLeader("durability"), "site02", "site03", "site04"}
	sites = slices.DeleteFunc(sites, func(site string) bool { return site == leader || site == owner })
	separated := sites[0]
	stopped := slices.DeleteFunc(sites, func(site string) bool { return site == separated })[0]
	require.NoError(t, f.AddPartition(sim.Partition{Sites: []string{separated}, Others: []string{leader}, CutsRelays: true}))

	// The stopped site is silent for less time than the separated one, so its loss dates the check.
	require.NoError(t, f.KillTarget(t.Context(), stopped))
	f.waitForStatus(stopped+" lost", func(s status) bool {
		require.Equal(t, "up", s.getSite(separated).State, "one broken link changed a site's state")
		return s.getSite(stopped).State == "lost"
	})
}

func TestSiteLeavesDespiteBrokenLinksOfTheLeaders(t *testing.T) {
	t.Parallel()
	f := startFederation(t, 7, "")
	// One site may lead both groups. Its replica of another group is then the stale one.
	leaders := []string{f.getLeader("durability"), f.getLeader("access")}
	for shard := 0; leaders[0] == leaders[1]; shard++ {
		require.Less(t, shard, 600, "one site keeps leading every group")
		time.Sleep(100 * time.Millisecond)
		// The balancer may move durability, and leave both index groups at the first site.
		leaders = []string{f.getLeader("durability"), f.getLeader(fmt.Sprint("index-", shard%2))}
	}
	require.NoError(t, f.AddPartition(sim.Partition{Sites: leaders[:1], Others: leaders[1:], CutsRelays: true}))
	isLeader := func(site string) bool { return slices.Contains(leaders, site) }
	leaving := slices.DeleteFunc([]string{"site05", "site06", "site07"}, isLeader)[0]
	f.RunAsAdmin(t, leaving, "site", "leave", leaving, "--timeout", simtest.Timeout.String())
}

func TestSiteThatSeldomRunsIsLost(t *testing.T) {
	t.Parallel()
	const site, maxOutageCount = "site05", 6
	f := startFederation(t, 5, "25s")
	// An outage is noticed after 10 s and ends 3 s later, so only their sum can exceed the grace period.
	for outageCount := 1; outageCount <= maxOutageCount; outageCount++ {
		require.NoError(t, f.PauseTarget(t.Context(), site))
		f.waitForStatus(site+" down", func(s status) bool { return s.getSite(site).State != "up" })
		time.Sleep(3 * time.Second)
		if f.waitForStatus("an answer", func(status) bool { return true }).getSite(site).State == "lost" {
			t.Logf("lost in outage %d", outageCount)
			return
		}
		require.NoError(t, f.ResumeTarget(t.Context(), site))
		f.waitForState(site, "up")
		if outageCount == 1 {
			leader := f.getLeader("access") + "-core"
			require.NoError(t, f.KillTarget(t.Context(), leader))
			require.NoError(t, f.StartTarget(t.Context(), leader))
			f.RunAsAdmin(t, owner, "user", "add", "after-election", "--timeout", simtest.Timeout.String())
		}
	}
	require.Fail(t, "a site that is down most of the time is never lost")
}

func TestLostSiteThatOneVoterReachesStaysLost(t *testing.T) {
	t.Parallel()
	const separated = "site05"
	f := startFederation(t, 5, "5s")
	require.NoError(t, f.AddPartition(sim.Partition{Sites: []string{separated}, Others: []string{owner, "site02", "site03"}}))
	// The site asks each core in turn for its return, and a cut link delays that by seconds.
	var lostTime time.Time
	f.waitForStatus("a lasting loss", func(s status) bool {
		state := s.getSite(separated).State
		if lostTime.IsZero() && state == "lost" {
			lostTime = time.Now()
		}
		require.True(t, lostTime.IsZero() || state == "lost", "the site is %s again", state)
		return !lostTime.IsZero() && time.Since(lostTime) > 25*time.Second
	})
	require.NoError(t, f.HealPartitions())
	f.waitForState(separated, "up")
}
