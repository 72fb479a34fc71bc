package format

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// The sites of the scenario. The fixtures depend on these values, and on the files below.
const (
	ownerSite   = "site01"
	readerSite  = "site02" // its user has a grant for 90 years, and manages the frozen project
	revokedSite = "site03" // its user's grant was revoked
	expiredSite = "site04" // its user's grant has expired
	lostSite    = "site05"
	addedSite   = "site06"

	holdDate = "2120-01-01T00:00:00Z"
)

var (
	// fileVersions are the successive contents of data:changing.
	fileVersions = [][]byte{
		simtest.GenerateBytes(3, 5000), simtest.GenerateBytes(4, 5000), simtest.GenerateBytes(5, 70),
	}
	deletedContent = simtest.GenerateBytes(6, 900)
	heldFiles      = map[string][]byte{"file": simtest.GenerateBytes(7, 2000)}
	releasedFiles  = map[string][]byte{"file": simtest.GenerateBytes(8, 2000)}
	frozenFiles    = map[string][]byte{"a": simtest.GenerateBytes(9, 100), "b/c": simtest.GenerateBytes(10, 2000)}
	// cachedFiles have no durable copies.
	cachedFiles = map[string][]byte{
		"large": simtest.GenerateBytes(11, 600<<10), "unread": simtest.GenerateBytes(12, 4000),
	}
)

// status is the part of the output of 'fedstore status' that these tests read.
type status struct {
	sim.Health
	KeyEpoch uint64 `json:"key_epoch"`
	// FederationVersion is 0 in the output of the first release.
	FederationVersion uint32 `json:"federation_version"`
	Repair            struct {
		PendingGroupCount int `json:"pending_group_count"`
	} `json:"repair"`
}

func (s status) getSiteState(name string) string {
	for _, site := range s.Sites {
		if site.Name == name {
			return site.State
		}
	}
	return ""
}

func (s status) isActivated() bool { return s.FederationVersion == version.Supported }

func (s status) isHealthy() bool {
	return s.DurableWritesReady && s.Stripes.Degraded+s.Stripes.Unreadable+s.Repair.PendingGroupCount == 0
}

// waitForStatus returns the first status that satisfies condition.
func waitForStatus(t *testing.T, federation *simtest.Federation, condition func(status) bool) (current status) {
	t.Helper()
	simtest.WaitUntil(t, func() error {
		current = status{}
		err := federation.RunJSON(t.Context(), federation.GetAdminProfile(ownerSite), &current, "status")
		if err == nil && !condition(current) {
			err = fmt.Errorf("the status is %+v", current)
		}
		return err
	})
	return current
}

func waitForKeyShare(t *testing.T, federation *simtest.Federation, site string) {
	t.Helper()
	waitForStatus(t, federation, func(s status) bool { return slices.Contains(s.KeyHolders, site) && s.isHealthy() })
}

// waitForExit repeats a command until it has the expected exit code.
func waitForExit(t *testing.T, federation *simtest.Federation, expectedCode int, profile string, arguments ...string) {
	t.Helper()
	simtest.WaitUntil(t, func() error {
		if result, err := federation.RunCommand(t.Context(), profile, arguments...); result.ExitCode != expectedCode {
			return fmt.Errorf("%q: exit code %d, expected %d: %w", arguments, result.ExitCode, expectedCode, err)
		}
		return nil
	})
}

func newSiteTopology(name string) sim.SiteTopology {
	return sim.SiteTopology{Name: name, DiskCount: new(4)}
}

// newScenarioTopology has the longest retention period, so that released copies outlive the fixture.
func newScenarioTopology() sim.Topology {
	topology := sim.Topology{RoundTripMS: new(1.0), RetentionPeriod: (100 * 365 * 24 * time.Hour).String()}
	for _, name := range []string{ownerSite, readerSite, revokedSite, expiredSite, lostSite} {
		topology.Sites = append(topology.Sites, newSiteTopology(name))
	}
	return topology
}

func publishFiles(t *testing.T, federation *simtest.Federation, name string, files map[string][]byte) {
	t.Helper()
	federation.RunAsUser(t, ownerSite, "publish", federation.WriteFiles(t, name, files), "--name", name)
}

func protectFiles(t *testing.T, federation *simtest.Federation, name string, files map[string][]byte, flags ...string) {
	t.Helper()
	publishFiles(t, federation, name, files)
	federation.RunAsUser(t, ownerSite, append([]string{"protect", name + ":"}, flags...)...)
}

// createCollections calls visitVersion after each version of data:changing has been saved.
func createCollections(t *testing.T, federation *simtest.Federation, visitVersion func(versionIndex int)) {
	directory := federation.WriteFiles(t, "data", savedFiles)
	federation.WriteFiles(t, "data", map[string][]byte{"deleted": deletedContent})
	require.NoError(t, os.Symlink("notes/small", filepath.Join(directory, "link")))
	require.NoError(t, os.Mkdir(filepath.Join(directory, "directory"), 0o750))
	for versionIndex, content := range fileVersions {
		protectFiles(t, federation, "data", map[string][]byte{"changing": content})
		visitVersion(versionIndex)
		require.NoError(t, os.RemoveAll(filepath.Join(directory, "deleted")))
	}
	protectFiles(t, federation, "held", heldFiles, "--retain-until", holdDate)
	protectFiles(t, federation, "released", releasedFiles)
	federation.RunAsUser(t, ownerSite, "unprotect", "released:")
	protectFiles(t, federation, "cited", frozenFiles)
	publishFiles(t, federation, "cached", cachedFiles)
}

// getNamedProfile returns the profile of a user that sim.Federation.AddUser created at readerSite.
func getNamedProfile(federation *simtest.Federation, name string) string {
	return federation.GetUserProfile(readerSite) + "-" + name
}

func createProjects(t *testing.T, federation *simtest.Federation) {
	runAsOwner := func(arguments ...string) { federation.RunAsUser(t, ownerSite, arguments...) }
	runAsOwner("project", "create", "study")
	runAsOwner("project", "add", "study", "data:", "held:")
	runAsOwner("project", "remove", "study", "held/file")
	runAsOwner("grant", "study", sim.GetUser(readerSite), "--expires", "32850d")
	runAsOwner("grant", "study", sim.GetUser(revokedSite))
	for _, site := range []string{readerSite, revokedSite} {
		federation.RunAsUser(t, site, "cat", "study:data/notes/small")
	}
	runAsOwner("revoke", "study", sim.GetUser(revokedSite))
	runAsOwner("grant", "study", sim.GetUser(expiredSite), "--expires", "2s")
	waitForExit(t, federation, 3, federation.GetUserProfile(expiredSite), "cat", "study:data/notes/small")

	for name, action := range map[string]string{"disabled": "disable", "revoked": "revoke-credentials"} {
		profile, err := federation.AddUser(t.Context(), readerSite, name)
		require.NoError(t, err)
		runAsOwner("grant", "study", name+"@"+readerSite)
		federation.RequireExit(t, 0, profile, "cat", "study:data/notes/small")
		federation.RunAsAdmin(t, readerSite, "user", action, name)
	}

	runAsOwner("project", "create", "paper")
	runAsOwner("project", "add", "paper", "cited:")
	runAsOwner("project", "freeze", "paper")
	runAsOwner("grant", "paper", sim.GetUser(readerSite), "--role", "manager")
}

// replaceSite has the groups of lostSite rebuilt, and the key reshared with addedSite.
func replaceSite(t *testing.T, federation *simtest.Federation) {
	require.NoError(t, federation.AddSite(t.Context(), newSiteTopology(addedSite)))
	waitForKeyShare(t, federation, addedSite)
	require.NoError(t, federation.DestroyTarget(t.Context(), lostSite))
	waitForStatus(t, federation, func(s status) bool { return s.getSiteState(lostSite) == "unreachable" })
	federation.RunAsAdmin(t, ownerSite, "site", "declare-lost", lostSite)
	waitForStatus(t, federation, func(s status) bool {
		return s.getSiteState(lostSite) == "lost" && !slices.Contains(s.KeyHolders, lostSite) && s.isHealthy()
	})
	waitForExit(t, federation, 0, federation.GetAdminProfile(ownerSite), "fsck")
}
