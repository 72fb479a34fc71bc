package upgrade

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/network/enrollment"
	"github.com/fedstore/fedstore/internal/network/profile"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// useClient makes executable the default for commands.
func (f *federation) useClient(executable string) {
	f.Federation.Federation = f.WithExecutable(executable)
}

// startReleasedFederation is startFederation, except that released also runs the commands until upgradeStopped.
func startReleasedFederation(t *testing.T, topology sim.Topology, released string) *federation {
	f := startFederation(t, topology, released)
	f.useClient(released)
	return f
}

func (f *federation) killAllNodes(t *testing.T) {
	for _, site := range f.listSites() {
		require.NoError(t, f.KillTarget(t.Context(), site))
	}
}

// upgradeStopped kills all nodes, starts them on the binary under test, and waits for the activation.
func (f *federation) upgradeStopped(t *testing.T) {
	f.killAllNodes(t)
	f.useClient(simtest.GetExecutable())
	for _, site := range f.listSites() {
		f.startNodes(t, simtest.GetExecutable(), site, allRoles...)
	}
	for _, site := range f.listSites() {
		f.waitForStatus(t, site, isActivated)
		f.waitUntilHealthy(t, site, allRoles...)
	}
}

func (f *federation) requireRenewal(t *testing.T, site string) {
	user, err := profile.Open(f.GetUserProfile(site))
	require.NoError(t, err)
	defer user.Close()
	previous := user.Credentials.GetCertificate()
	simtest.WaitUntil(t, func() error {
		return enrollment.RenewCertificate(t.Context(), user.Credentials, statedir.New(user.Directory), user.Trust, transport.Proxy{})
	})
	require.NotEqual(t, previous.Raw, user.Credentials.GetCertificate().Raw)
}

// noReplyPattern matches the message of a command whose timeout has preceded the first reply, as on a slow machine.
var noReplyPattern = regexp.MustCompile(`context (canceled|deadline exceeded)\n$|if the cores have moved`)

func TestStoppedUpgradeOffersOnlyWhatTheActivationNeeds(t *testing.T) {
	runForEachRelease(t, obsoleteReleases, func(t *testing.T, previous release) {
		const reader, lateSite, storeSite, absentSite = "site02", "site03", "site04", "site07"
		simtest.AcquireSlots(t, 7)
		released, current := previous.getExecutable(t), simtest.GetExecutable()
		f := startFederation(t, newTopology(7, 3), released)
		saved := f.saveJob(t, released, "data", originSite, reader, smallFiles)
		requireRefusal := func(executable, site, cause string, arguments ...string) {
			t.Helper()
			simtest.WaitUntil(t, func() error {
				result, err := f.newRunner(t.Context(), executable, site)(exitUnavailable, append(arguments, "--timeout", "3s")...)
				require.NoError(t, err)
				if !bytes.Contains(result.Stderr, []byte(cause)) && noReplyPattern.Match(result.Stderr) {
					return fmt.Errorf("fedstore %q printed %q, expected %q", arguments, result.Stderr, cause)
				}
				require.Contains(t, string(result.Stderr), cause, arguments)
				return nil
			})
		}
		requireRefusal(current, reader, "upgrade its fedstore binary", "ls")

		// The absent site blocks the activation, so all can go back.
		startSites := func(executable string) {
			f.killAllNodes(t)
			for _, site := range f.listSites(absentSite) {
				f.startNodes(t, executable, site, allRoles...)
			}
		}
		waitForBlockers := func(sites ...string) {
			t.Helper()
			f.waitForStatus(t, originSite, func(s status) bool {
				require.Equal(t, previous.federationVersion, s.FederationVersion)
				return slices.Equal(sites, slices.DeleteFunc(f.listSites(), func(site string) bool { return !s.isBlocker(site) }))
			})
		}
		startSites(current)
		waitForBlockers(absentSite)
		requireRefusal(current, reader, "is being upgraded", "cat", "data-project:data/large")
		requireRefusal(current, originSite, "is being upgraded", "revoke", "data-project", sim.GetUser(reader))
		requireRefusal(current, originSite, "is being upgraded", "protect", "data:")
		f.requireRenewal(t, reader)
		f.RunAsAdmin(t, reader, "site", "set", reader, "--repair-mbit", "500")
		startSites(released)
		simtest.WaitUntil(t, func() error { return saved.fetchProject(f.newRunner(t.Context(), released, reader), "durable") })

		startSites(current)
		f.killNodes(t, storeSite, "store")
		f.killNodes(t, lateSite, "core")
		f.startNodes(t, released, lateSite, "core")
		waitForBlockers(lateSite, storeSite, absentSite)
		f.restartNodes(t, current, lateSite, "core")
		f.waitForStatus(t, originSite, func(s status) bool { return s.getSite(absentSite).State == "unreachable" })
		f.RunAsAdmin(t, originSite, "site", "declare-lost", absentSite)
		waitForBlockers(storeSite)
		f.RunAsAdmin(t, storeSite, "node", "declare-lost", "store", "--timeout", simtest.Timeout.String())
		f.waitForStatus(t, reader, isActivated)
		require.NoError(t, saved.fetchProject(f.newRunner(t.Context(), current, reader), "durable"))
		require.NoError(t, saved.fetchProject(f.newRunner(t.Context(), current, reader), "origin"))

		// Neither an obsolete client nor an obsolete agent can accept a region without setting its rule.
		f.killNodes(t, originSite, "agent")
		f.startNodes(t, released, originSite, "agent")
		requireRefusal(released, reader, "upgrade its fedstore binary", "ls")
		requireRefusal(released, originSite, "upgrade its fedstore binary", "protect", "data:", "--region", "valley")
		simtest.WaitUntil(t, func() error {
			result := f.RequireExit(t, exitUnavailable, f.GetUserProfile(originSite), "protect", "data:", "--timeout", "3s")
			message := result.Stderr
			if previous.federationVersion > 1 { // That agent waits for its instance epoch, and logs the refusal.
				message, _ = os.ReadFile(filepath.Join(f.Directory, "logs", originSite+"-agent.log"))
			}
			if !bytes.Contains(message, []byte("upgrade its fedstore binary")) {
				return fmt.Errorf("nothing says to upgrade the agent: %s", message)
			}
			return nil
		})
	})
}

func TestStoppedUpgradeKeepsCopiesThroughThePromisedFailure(t *testing.T) {
	runForEachRelease(t, obsoleteReleases, func(t *testing.T, previous release) {
		simtest.AcquireSlots(t, 14)
		released, current := previous.getExecutable(t), simtest.GetExecutable()
		f := startReleasedFederation(t, sim.NewTopology(14), released)
		archive := f.saveJob(t, released, "archive", originSite, readerSite, listArchiveSizes())
		revoked := f.saveJob(t, released, "revoked", originSite, readerSite, smallFiles)
		require.NoError(t, revoked.revokeGrant(f.newRunner(t.Context(), released, originSite)))
		f.saveJob(t, released, "extended", originSite, readerSite, smallFiles)
		f.upgradeStopped(t)
		f.waitUntilClean(t, readerSite)
		f.requireEqualDigests(t, f.listSites())

		// The activation that ends version 1 generates a second key, and one fetch then needs both.
		sizeByPath := maps.Clone(smallFiles)
		sizeByPath["later"] = 1000
		extended := f.saveJob(t, current, "extended", originSite, readerSite, sizeByPath)
		f.applyPromisedFailure(t)
		reader := f.newRunner(t.Context(), current, readerSite)
		require.NoError(t, archive.fetchProject(reader, "auto"))
		require.NoError(t, extended.fetchProject(reader, "auto"))
		require.NoError(t, revoked.checkDenied(reader))
	})
}
