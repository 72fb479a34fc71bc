package reachability_test

import (
	"fmt"
	"regexp"
	"runtime/pprof"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

const relayedPeer = "site02"

var cutLink = sim.Partition{Sites: []string{owner}, Others: []string{relayedPeer}}

func runVirtual(t *testing.T, siteCount int, test func(*testing.T, federation)) {
	t.Parallel()
	topology := sim.NewTopology(siteCount)
	for i := range topology.Sites {
		topology.Sites[i].DiskCount = new(3)
	}
	virtual.Run(t, topology, func(t *testing.T, f *simtest.Federation) { test(t, federation{f, t}) })
}

// waitForRelay returns the relay from site to peer, once that is none of excludedSites.
func (f federation) waitForRelay(site, peer string, excludedSites ...string) (relaySite string) {
	f.t.Helper()
	pattern := regexp.MustCompile("that of " + peer + ` only through (\w+)`)
	f.waitForStatus(fmt.Sprintf("a relay from %s to %s other than %q", site, peer, excludedSites), func(s status) bool {
		for _, warning := range s.Warnings {
			if match := pattern.FindStringSubmatch(warning.Message); match != nil && warning.Node == "core@"+site {
				relaySite = match[1]
				return !slices.Contains(excludedSites, relaySite)
			}
		}
		return false
	})
	return relaySite
}

// countTunnels requires a federation in virtual time, whose cores run in this process. It omits tunnels that are
// not connected yet, because cores keep requesting those to a dead peer.
func countTunnels(t *testing.T) int {
	var stacks strings.Builder
	require.NoError(t, pprof.Lookup("goroutine").WriteTo(&stacks, 2))
	return strings.Count(stacks.String(), "(*Server).serveTunnel(") - strings.Count(stacks.String(), "(*Server).dialTunnelTarget(")
}

// requireRevocation shares a saved file with relayedPeer's user, and revokes it.
func (f federation) requireRevocation(name string) {
	f.t.Helper()
	project, reader := name+"-project", sim.GetUser(relayedPeer)
	f.saveFile(name)
	f.RunAsUser(f.t, owner, "project", "create", project)
	f.RunAsUser(f.t, owner, "project", "add", project, name+":")
	f.RunAsUser(f.t, owner, "grant", project, reader)
	arguments := []string{"cat", project + ":" + name + "/file", "--source", "durable"}
	require.Equal(f.t, fileContent, f.RunAsUser(f.t, relayedPeer, arguments...).Stdout)
	f.RunAsUser(f.t, owner, "revoke", project, reader)
	result, err := f.RunCommand(f.t.Context(), f.GetUserProfile(relayedPeer), arguments...)
	require.Error(f.t, err)
	require.Empty(f.t, result.Stdout)
}

func TestRouteLeavesAFailedRelay(t *testing.T) {
	runVirtual(t, 7, func(t *testing.T, f federation) {
		require.NoError(t, f.AddPartition(cutLink))
		pausedSite := f.waitForRelay(owner, relayedPeer)
		f.requireRevocation("relayed")
		require.NoError(t, f.PauseTarget(t.Context(), pausedSite+"-core"))
		killedSite := f.waitForRelay(owner, relayedPeer, pausedSite)
		require.NoError(t, f.ResumeTarget(t.Context(), pausedSite+"-core"))
		require.NoError(t, f.KillTarget(t.Context(), killedSite+"-core"))
		f.waitForRelay(owner, relayedPeer, killedSite)
		require.Positive(t, countTunnels(t))
		require.NoError(t, f.HealPartitions())
		time.Sleep(10 * time.Second)
		require.Zero(t, countTunnels(t))
	})
}

// The departure also reshares the key. The departed core keeps running.
func TestRouteLeavesADepartedRelay(t *testing.T) {
	runVirtual(t, 6, func(t *testing.T, f federation) {
		require.NoError(t, f.AddPartition(cutLink))
		departedSite := f.waitForRelay(owner, relayedPeer)
		f.RunAsAdmin(t, departedSite, "site", "leave", departedSite, "--timeout", simtest.Timeout.String())
		f.waitForState(departedSite, "lost")
		f.waitForRelay(owner, relayedPeer, departedSite)
	})
}

func TestOneWayAndFlappingCutsLeaveNoTunnel(t *testing.T) {
	runVirtual(t, 7, func(t *testing.T, f federation) {
		oneWayCut := cutLink
		oneWayCut.OneWay = true
		for _, seconds := range []time.Duration{2, 5, 7, 9} {
			require.NoError(t, f.AddPartition(cutLink))
			time.Sleep(seconds * time.Second)
			require.NoError(t, f.HealPartitions())
			time.Sleep(time.Second)
		}
		require.NoError(t, f.AddPartition(oneWayCut))
		f.waitForRelay(owner, relayedPeer)
		f.waitForRelay(relayedPeer, owner)
		f.requireRevocation("relayed")
		require.NoError(t, f.HealPartitions())
		time.Sleep(10 * time.Second)
		require.Zero(t, countTunnels(t))

		unrelayedCut := cutLink
		unrelayedCut.CutsRelays = true
		require.NoError(t, f.AddPartition(unrelayedCut))
		time.Sleep(15 * time.Second)
		require.Zero(t, countTunnels(t))
	})
}

func TestEmptyCoreCatchesUpThroughARelay(t *testing.T) {
	runVirtual(t, 5, func(t *testing.T, f federation) {
		f.RunAsUser(t, relayedPeer, "project", "create", "before")
		require.NoError(t, f.DestroyTarget(t.Context(), relayedPeer+"-core"))
		require.NoError(t, f.AddPartition(sim.Partition{Sites: []string{relayedPeer}, Others: []string{owner, "site03"}}))
		require.NoError(t, f.StartTarget(t.Context(), relayedPeer+"-core"))
		simtest.WaitUntil(t, func() error {
			groups, err := f.listGroups(relayedPeer)
			if slices.ContainsFunc(groups, func(g groupStatus) bool { return !g.Voting || g.Recovering }) ||
				!slices.ContainsFunc(groups, func(g groupStatus) bool { return g.Leader == owner || g.Leader == "site03" }) {
				return fmt.Errorf("expected a vote in each group and a relayed leader, actual %+v, error %w", groups, err)
			}
			return nil
		})
		f.RunAsUser(t, relayedPeer, "project", "show", "before")
	})
}

type groupStatus struct {
	Leader             string
	Voters             []string
	Voting, Recovering bool
}

func (f federation) listGroups(site string) ([]groupStatus, error) {
	var result struct{ Groups []groupStatus }
	err := f.RunJSON(f.t.Context(), f.GetAdminProfile(site), &result, "core", "status")
	return result.Groups, err
}

func TestShardsKeepSevenVotersAfterADepartureDuringACut(t *testing.T) {
	runVirtual(t, 8, func(t *testing.T, f federation) {
		time.Sleep(15 * time.Second) // The leaders are rebalanced after a start.
		current := f.waitForStatus("seven voters", func(s status) bool { return len(s.Voters) == 7 })
		learner := current.Sites[slices.IndexFunc(current.Sites, func(s siteStatus) bool { return !slices.Contains(current.Voters, s.Name) })].Name
		groups, err := f.listGroups(owner)
		require.NoError(t, err)
		shardLeader := groups[len(groups)-1].Leader
		departedSite := current.Voters[slices.IndexFunc(current.Voters, func(site string) bool { return site != owner && site != shardLeader })]
		require.NoError(t, f.AddPartition(sim.Partition{Sites: []string{learner}, Others: []string{shardLeader}}))
		f.RunAsAdmin(t, departedSite, "site", "leave", departedSite, "--timeout", simtest.Timeout.String())
		f.waitForState(departedSite, "lost")
		simtest.WaitUntil(t, func() error {
			groups, err := f.listGroups(owner)
			if slices.ContainsFunc(groups, func(g groupStatus) bool { return len(g.Voters) != 7 || !slices.Contains(g.Voters, learner) }) {
				return fmt.Errorf("expected seven voters including %s, actual %+v", learner, groups)
			}
			return err
		})
	})
}
