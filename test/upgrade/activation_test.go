package upgrade

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// observationPeriod is how long a state must last to count as stable. Activation, and the return of a
// site, take less.
const observationPeriod = 8 * time.Second

const currentVersion = int(version.Supported)

func isActivated(s status) bool {
	return s.FederationVersion == currentVersion && len(s.UpgradeBlockers) == 0
}

// requireToldToUpgrade checks a lost site that has been started on the released binary after activation.
func (f *federation) requireToldToUpgrade(t *testing.T, previous release, lostSite, observerSite string) {
	t.Helper()
	released := previous.getExecutable(t)
	isRefused := func(s status) bool {
		require.Equal(t, "lost", s.getSite(lostSite).State)
		return s.FederationVersion == currentVersion &&
			s.getSite(lostSite).SupportedVersion == previous.federationVersion
	}
	f.waitUntilListening(t, lostSite, serverRoles...)
	f.waitForStatus(t, observerSite, isRefused)
	requireRefusal := func(profile string, arguments ...string) {
		result, err := f.WithExecutable(released).RunCommand(t.Context(), profile, arguments...)
		require.Error(t, err, "%q printed %s", arguments, result.Stdout)
		require.Contains(t, string(result.Stderr), "upgrade", arguments)
		t.Logf("%v", err)
	}
	// Each command starts from a profile that has yet to learn that its site is lost.
	profile, profileCopy := f.GetAdminProfile(lostSite), t.TempDir()
	require.NoError(t, os.CopyFS(profileCopy, os.DirFS(profile)))
	requireRefusal(profileCopy, "site", "resume", lostSite)
	// Such a profile sends status to its own core, whose released binary answers from its stale replica.
	var first struct{ Current bool }
	if f.WithExecutable(released).RunJSON(t.Context(), profile, &first, "status") == nil {
		require.False(t, first.Current)
		t.Log("the first status showed the last known state")
	}
	requireRefusal(profile, "status")
	requireThroughout(t, observationPeriod, func() error {
		_, err := f.checkStatus(t.Context(), observerSite, isRefused)
		return err
	})
}

func (f *federation) waitUntilListening(t *testing.T, site string, roles ...string) {
	for _, role := range roles {
		simtest.WaitUntil(t, func() error {
			_, err := f.getNodePage(t.Context(), site, role, "/metrics")
			return err
		})
	}
}

func (f *federation) getCoreConfigPath(site string) string {
	return filepath.Join(f.Directory, "sites", site, "config", "core.toml")
}

// The absent site is lost by the expiry of its grace period, so only the version keeps it from returning.
func TestActivationWaitsForEveryServerAndExcludesReleasedCores(t *testing.T) {
	runForEachRelease(t, compatibleReleases, checkActivation)
}

func checkActivation(t *testing.T, previous release) {
	const lateSite, absentSite = "site03", "site06"
	simtest.AcquireSlot(t)
	released, current := previous.getExecutable(t), simtest.GetExecutable()
	topology := newTopology(6, 3)
	topology.RepairGracePeriod = "15s"
	f := startFederation(t, topology, released)
	saved := f.saveJob(t, released, "data", originSite, absentSite, smallFiles)
	require.NoError(t, f.KillTarget(t.Context(), absentSite))
	f.waitForStatus(t, originSite, func(s status) bool { return s.getSite(absentSite).State == "lost" })
	for _, site := range f.listSites(lateSite, absentSite) {
		f.restartNodes(t, current, site, serverRoles...)
		f.waitUntilRecovered(t, site)
	}

	// Each role in turn is the only server on the released binary.
	for _, releasedRole := range []string{"store", "gateway", "core"} {
		f.restartNodes(t, released, lateSite, releasedRole)
		f.restartNodes(t, current, lateSite, subtractNames(serverRoles, releasedRole)...)
		isBlocked := func(s status) bool {
			require.Equal(t, previous.federationVersion, s.FederationVersion,
				"the %s of %s runs the released binary", releasedRole, lateSite)
			return len(s.UpgradeBlockers) == 1 && s.isBlocker(lateSite) &&
				strings.Contains(s.UpgradeBlockers[0], releasedRole)
		}
		f.waitForStatus(t, originSite, isBlocked)
		requireThroughout(t, observationPeriod, func() error {
			_, err := f.checkStatus(t.Context(), originSite, func(s status) bool {
				return s.FederationVersion == previous.federationVersion
			})
			return err
		})
	}
	f.restartNodes(t, current, lateSite, "core")
	f.waitForStatus(t, lateSite, isActivated)

	f.killNodes(t, lateSite, "core")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	result, err := f.WithExecutable(released).RunCommand(ctx, f.GetAdminProfile(lateSite),
		"serve", "core", "--config", f.getCoreConfigPath(lateSite))
	require.Positive(t, result.ExitCode, "the released core did not refuse its disks: %v", err)
	require.Contains(t, string(result.Stderr), "version")
	f.restartNodes(t, current, lateSite, "core")

	f.startNodes(t, released, absentSite, serverRoles...)
	f.requireToldToUpgrade(t, previous, absentSite, originSite)
	f.restartNodes(t, current, absentSite, serverRoles...)
	f.waitUntilClean(t, absentSite)
	f.requireEqualDigests(t, f.listSites())
	require.NoError(t, saved.fetchProject(f.newRunner(t.Context(), released, absentSite), "durable"))
}

func TestCutLinkDoesNotBlockTheActivation(t *testing.T) {
	runForEachRelease(t, releases[1:], func(t *testing.T, previous release) {
		simtest.AcquireSlots(t, 5)
		f := startReleasedFederation(t, newTopology(5, 2), previous.getExecutable(t))
		require.NoError(t, f.AddPartition(sim.Partition{Sites: []string{"site02"}, Others: []string{"site03"}}))
		f.upgradeStopped(t)
	})
}
