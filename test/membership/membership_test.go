// Package membership_test checks site states and voter replacement on real processes.
package membership_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestMain(m *testing.M) { simtest.RunTests(m) }

// waitForHealth polls the status at observer until isReached accepts it.
func waitForHealth(t *testing.T, federation *simtest.Federation, observer, description string, isReached func(sim.Health) bool) (health sim.Health) {
	t.Helper()
	start := time.Now()
	simtest.WaitUntil(t, func() (err error) {
		if health, err = federation.GetHealth(t.Context(), observer); err == nil && !isReached(health) {
			err = fmt.Errorf("expected %s, actual %+v", description, health)
		}
		return err
	})
	t.Logf("%s after %s", description, time.Since(start).Round(100*time.Millisecond))
	return health
}

func waitForState(t *testing.T, federation *simtest.Federation, observer, site, state string) {
	t.Helper()
	waitForHealth(t, federation, observer, site+" "+state, func(health sim.Health) bool {
		for _, candidate := range health.Sites {
			if candidate.Name == site {
				return candidate.State == state
			}
		}
		return false
	})
}

func waitForVoters(t *testing.T, federation *simtest.Federation, observer string, voterCount int, excluded ...string) []string {
	t.Helper()
	return waitForHealth(t, federation, observer, fmt.Sprintf("%d voters without %v", voterCount, excluded), func(health sim.Health) bool {
		return len(health.Voters) == voterCount && !slices.ContainsFunc(excluded, func(site string) bool { return slices.Contains(health.Voters, site) })
	}).Voters
}

func TestSilentVotersAreReplaced(t *testing.T) {
	t.Parallel()
	federation := simtest.Start(t, sim.NewTopology(9))
	voters := waitForVoters(t, federation, "site01", 7)
	killed, partitioned, observer := voters[0], voters[1], voters[2]
	require.NoError(t, federation.KillTarget(t.Context(), killed))
	require.NoError(t, federation.AddPartition(sim.Partition{Sites: []string{partitioned}}))
	waitForState(t, federation, observer, killed, "unreachable")
	waitForState(t, federation, observer, partitioned, "unreachable")
	voters = waitForVoters(t, federation, observer, 7, killed, partitioned)

	// The new voters count: three more can fail.
	for _, site := range slices.DeleteFunc(voters, func(site string) bool { return site == observer })[:3] {
		require.NoError(t, federation.KillTarget(t.Context(), site))
	}
	federation.RunAsAdmin(t, observer, "user", "add", "after-failures")

	require.NoError(t, federation.HealPartitions())
	require.NoError(t, federation.StartTarget(t.Context(), killed))
	waitForState(t, federation, observer, killed, "up")
	waitForState(t, federation, observer, partitioned, "up")
}

func TestLostSiteReturnsUnlessDeclaredLost(t *testing.T) {
	t.Parallel()
	topology := sim.NewTopology(5)
	topology.RepairGracePeriod = "5s"
	federation := simtest.Start(t, topology)
	require.NoError(t, federation.KillTarget(t.Context(), "site04"))
	require.NoError(t, federation.KillTarget(t.Context(), "site05"))
	federation.RunAsAdmin(t, "site02", "site", "declare-lost", "site05")
	waitForState(t, federation, "site01", "site04", "lost")
	waitForVoters(t, federation, "site01", 3, "site04", "site05")
	// The users of a lost site are served by other sites.
	federation.RunAsUser(t, "site05", "project", "create", "from-lost-site")

	// This site is not in the registries that the two have cached.
	require.NoError(t, federation.AddSite(t.Context(), sim.SiteTopology{Name: "site06"}))
	require.NoError(t, federation.StartTarget(t.Context(), "site05"))
	require.NoError(t, federation.StartTarget(t.Context(), "site04"))
	waitForState(t, federation, "site01", "site04", "up")
	waitForVoters(t, federation, "site01", 5, "site05")
	waitForState(t, federation, "site05", "site05", "lost")

	federation.RunAsAdmin(t, "site05", "site", "resume", "site05")
	waitForState(t, federation, "site01", "site05", "up")
	waitForVoters(t, federation, "site05", 6)
	_, err := federation.AddUser(t.Context(), "site05", "after-return")
	require.NoError(t, err)
}

func TestAnnouncedAbsenceOutlastsGracePeriod(t *testing.T) {
	t.Parallel()
	topology := sim.NewTopology(5)
	topology.RepairGracePeriod = "1s"
	federation := simtest.Start(t, topology)
	federation.RunAsAdmin(t, "site04", "site", "away", "site04", "--for", "1h")
	federation.RunAsAdmin(t, "site05", "site", "away", "site05", "--for", "1h")
	require.Contains(t, string(federation.RequireExit(t, 1, federation.GetAdminProfile("site03"), "site", "away", "site03", "--for", "1h").Stderr), "[site0")
	federation.RunAsAdmin(t, "site05", "site", "resume", "site05")

	require.NoError(t, federation.KillTarget(t.Context(), "site04"))
	require.NoError(t, federation.KillTarget(t.Context(), "site05"))
	waitForState(t, federation, "site01", "site05", "lost")
	waitForState(t, federation, "site01", "site04", "away")
	require.NoError(t, federation.StartTarget(t.Context(), "site04"))
	federation.RunAsAdmin(t, "site04", "site", "resume", "site04")
	waitForState(t, federation, "site01", "site04", "up")
}

// The core refuses a lost site's store and gateway. A reader must not take that for a revocation.
func TestRefusalOfLostSiteIsNotPassedToReader(t *testing.T) {
	t.Parallel()
	federation := simtest.Start(t, sim.NewTopology(5))
	files := shareDataset(t, federation)
	read := []string{"--timeout", "5s", "cat", "data:large", "--source", "durable"}
	// Without the owner's store, the lost group has no other site.
	require.NoError(t, federation.KillTarget(t.Context(), "site01-store"))
	require.NoError(t, federation.KillTarget(t.Context(), "site05-core"))
	federation.RunAsAdmin(t, "site01", "site", "declare-lost", "site05")
	require.Equal(t, files["large"], federation.RunAsUser(t, "site01", read[2:]...).Stdout)

	require.NoError(t, federation.KillTarget(t.Context(), "site02-store"))
	require.NoError(t, federation.KillTarget(t.Context(), "site03-store"))
	federation.RequireExit(t, 4, federation.GetUserProfile("site01"), read...)
}
