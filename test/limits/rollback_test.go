package limits

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const revokedSite, sharedFile = "site05", "study:survey/a"

// revokeAndRevert commits a revocation at sites 1 to 4 of 7. It then restarts every node of sites 3 to 7, and those of
// revertedSites from images that lack the revocation.
func (f *federation) revokeAndRevert(revertedSites ...string) {
	const owner = "site06"
	f.shareFiles(owner, "a")
	f.RunAsUser(f.t, owner, "grant", "study", sim.GetUser(revokedSite))
	var reversions []func()
	for _, site := range revertedSites {
		reversions = append(reversions, f.saveImage(site))
	}
	time.Sleep(15 * time.Second) // The restarted cores vote again.
	f.killTargets("site05", "site06", "site07")
	f.RunAsUser(f.t, owner, "revoke", "study", sim.GetUser(revokedSite))
	f.killTargets("site01", "site02", "site03", "site04")
	for _, revertToImage := range reversions {
		revertToImage()
	}
	f.startTargets("site03", "site04", "site05", "site06", "site07")
}

func TestLimitRevocationNeedsOneReachableHolder(t *testing.T) {
	t.Parallel()
	t.Run("one holder keeps it", func(t *testing.T) {
		runFederation(t, newTopology(7), func(t *testing.T, f *federation) {
			f.revokeAndRevert("site03")
			require.Equal(t, exitDenied, f.waitUntilAvailable(revokedSite, "cat", sharedFile).ExitCode)
		})
	})
	t.Run("without a holder it must be repeated", func(t *testing.T) {
		runFederation(t, newTopology(7), func(t *testing.T, f *federation) {
			f.revokeAndRevert("site03", "site04")
			require.Equal(t, "a", string(f.waitUntilAvailable(revokedSite, "cat", sharedFile).Stdout))
			f.RunAsUser(t, "site06", "revoke", "study", sim.GetUser(revokedSite))
			f.requireRefusal(exitDenied, revokedSite, "cat", sharedFile)
		})
	})
}

func TestLimitFounderOnItsFirstImageNeedsAWitness(t *testing.T) {
	const founder = "site01"
	t.Parallel()
	// A core that exits by itself cannot lock its metadata again in the same process, so this needs real processes.
	f := &federation{simtest.Start(t, newTopology(1)), t}
	waitForFiveVoters := func() {
		simtest.WaitUntil(t, func() error {
			f.startTargets(founder) // Its core exits when it detects the rollback.
			health, err := f.GetHealth(t.Context(), founder)
			if err == nil && len(health.Voters) != 5 {
				return fmt.Errorf("the voters are %q, expected 5", health.Voters)
			}
			return err
		})
	}
	f.shareFiles(founder, "a", "b")
	revertToImage := f.saveImage(founder)
	for number := 2; number <= 5; number++ {
		require.NoError(t, f.AddSite(t.Context(), sim.SiteTopology{Name: fmt.Sprintf("site%02d", number)}))
	}
	waitForFiveVoters()
	f.RunAsUser(t, founder, "project", "remove", "study", "survey/a")
	f.killTargets(founder)
	revertToImage()
	require.NoError(t, f.AddPartition(sim.Partition{Sites: []string{founder}}))
	f.startTargets(founder)

	// The profile has the log position of the removal.
	f.requireRefusal(exitUnavailable, founder, "cat", sharedFile)
	f.requireRefusal(exitUnavailable, founder, "project", "remove", "study", "survey/b")

	require.NoError(t, os.RemoveAll(filepath.Join(f.GetUserProfile(founder), "positions-v1")))
	require.Equal(t, "a", string(f.RunAsUser(t, founder, "cat", sharedFile).Stdout))
	f.RunAsUser(t, founder, "project", "remove", "study", "survey/b")

	// The history of the majority replaces that of the founder.
	require.NoError(t, f.HealPartitions())
	waitForFiveVoters()
	simtest.WaitUntil(t, func() error {
		f.startTargets(founder) // Another site may have reported the voters before that exit.
		result, err := f.RunCommand(t.Context(), f.GetUserProfile(founder), "cat", "study:survey/b", "--timeout", "10s")
		if result.ExitCode == exitUnavailable {
			return err
		}
		require.Equal(t, "b", string(result.Stdout), err)
		return nil
	})
	f.requireRefusal(exitDenied, founder, "cat", sharedFile)
}

func TestLimitAuditDetectsAnOldImageOnlyWithAnotherSite(t *testing.T) {
	t.Parallel()
	const site = "site01"
	for name, siteCount := range map[string]int{"one site": 1, "two sites": 2} {
		t.Run(name, func(t *testing.T) {
			runFederation(t, newTopology(siteCount), func(t *testing.T, f *federation) {
				f.shareFiles(site, "before-image", "after-image", "after-rollback")
				f.RunAsUser(t, site, "cat", "survey:before-image")
				revertToImage := f.saveImage(site)
				f.RunAsUser(t, site, "cat", "survey:after-image")
				time.Sleep(2 * time.Second)
				f.killTargets(site)
				revertToImage()
				f.startTargets(site)
				f.RunAsUser(t, site, "cat", "survey:after-rollback")

				audit, _ := f.RunCommand(t.Context(), f.GetUserProfile(site), "audit", "survey", "--json")
				require.Contains(t, string(audit.Stdout), "before-image")
				require.Contains(t, string(audit.Stdout), "after-rollback")
				require.NotContains(t, string(audit.Stdout), "after-image")
				require.Equal(t, siteCount == 1, audit.ExitCode == 0, "%s", audit.Stderr)
			})
		})
	}
}
