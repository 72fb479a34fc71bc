package upgrade

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// ownedSurvey is the collection "survey" and the project "study" of the user of originSite.
type ownedSurvey struct {
	*federation
	t    *testing.T
	root string
}

func startOwnedSurvey(t *testing.T, previous release, retentionPeriod string, paths ...string) *ownedSurvey {
	t.Parallel()
	executable, topology := previous.getExecutable(t), newTopology(5, 2)
	topology.RetentionPeriod = retentionPeriod
	simtest.AcquireSlot(t)
	s := &ownedSurvey{federation: startFederation(t, topology, executable), t: t}
	s.useClient(executable)
	s.protectFiles("first", paths...)
	s.getOutput(0, "project", "create", "study")
	s.getOutput(0, "project", "add", "study", "survey:"+paths[0])
	return s
}

// getOutput returns the standard output and then the standard error of a command of the owner.
func (s *ownedSurvey) getOutput(expectedCode int, arguments ...string) string {
	s.t.Helper()
	result := s.RequireExit(s.t, expectedCode, s.GetUserProfile(originSite), arguments...)
	return string(result.Stdout) + string(result.Stderr)
}

// protectFiles gives each file prefix and its path as its content.
func (s *ownedSurvey) protectFiles(prefix string, paths ...string) {
	for _, path := range paths {
		s.root = s.WriteFiles(s.t, "survey", map[string][]byte{path: []byte(prefix + " " + path)})
	}
	s.getOutput(0, "publish", s.root, "--name", "survey")
	s.getOutput(0, "protect", "survey:")
}

func (s *ownedSurvey) waitForVersionCount(path string, expectedCount int) {
	simtest.WaitUntil(s.t, func() error {
		listing := s.RunAsUser(s.t, originSite, "ls", "survey:"+path, "--versions", "--json")
		if len(simtest.DecodeLines[struct{}](s.t, listing)) != expectedCount {
			return errors.New("the versions are " + string(listing.Stdout))
		}
		return nil
	})
}

func TestPendingPruneKeepsPinnedVersions(t *testing.T) {
	s := startOwnedSurvey(t, releases[2], "15s", "shared", "unshared")
	s.protectFiles("second", "shared", "unshared")
	s.getOutput(0, "snapshot", "prune", "survey", "--keep-last", "1")
	// The released stores keep version 3 active.
	for _, site := range s.listSites() {
		s.killNodes(t, site, "core")
	}
	for _, site := range s.listSites() {
		s.startNodes(t, simtest.GetExecutable(), site, "core")
	}
	s.waitForVersionCount("unshared", 1)
	s.waitForStatus(t, originSite, func(current status) bool { return current.FederationVersion == 3 && current.isHealthy() })
	require.Equal(t, "first shared", s.getOutput(0, "cat", "study:survey/shared"))

	s.upgradeStopped(t)
	s.getOutput(0, "compact", "survey")
	require.Equal(t, "first shared", s.getOutput(0, "cat", "study:survey/shared"))
	s.getOutput(0, "project", "update", "study")
	s.waitForVersionCount("shared", 1)
}

func TestUndoAfterVersion2KeepsWhatAProjectProtectSaved(t *testing.T) {
	s := startOwnedSurvey(t, releases[1], "1h", "results", "unreleased")
	s.getOutput(0, "protect", "study:")
	s.getOutput(0, "unprotect", "survey:results")
	s.getOutput(0, "protect", "survey:")
	s.upgradeStopped(t)
	s.getOutput(0, "unprotect", "survey:", "--undo")
	s.getOutput(0, "project", "remove", "study", "survey") // What its protect saved outlives the item.
	s.protectFiles("second", "results", "unreleased")
	s.getOutput(0, "snapshot", "prune", "survey", "--keep-last", "1")
	s.waitForVersionCount("results", 2)
	require.NotContains(t, s.getOutput(0, "ls", "survey:results", "--versions", "--json"), "delete_after")
	require.Contains(t, s.getOutput(0, "ls", "survey:unreleased", "--versions", "--json"), "delete_after")
}

func TestSnapshotRefusesABaseVersionWhoseSuccessorVersion2Deleted(t *testing.T) {
	s := startOwnedSurvey(t, releases[0], "3s", "table", "notes", "unreleased")
	s.getOutput(0, "project", "freeze", "study")
	s.protectFiles("second", "table")
	s.killAllNodes(t)
	s.useClient(releases[1].getExecutable(t))
	for _, site := range s.listSites() {
		s.startNodes(t, releases[1].getExecutable(t), site, allRoles...)
	}
	s.waitForStatus(t, originSite, func(current status) bool { return current.FederationVersion == 2 && current.isHealthy() })
	s.getOutput(0, "protect", "survey:notes")
	require.Contains(t, s.getOutput(0, "cat", "survey:table", "--snapshot", "1"), "second table")
	require.NoError(t, os.Remove(filepath.Join(s.root, "table")))
	s.getOutput(0, "publish", s.root, "--name", "survey")
	s.getOutput(3, "unprotect", "survey:table") // The frozen project holds the first version.
	s.waitForVersionCount("table", 1)
	require.Contains(t, s.getOutput(0, "cat", "survey:table", "--snapshot", "1"), "first table", "the defect of version 2")

	s.upgradeStopped(t)
	require.Contains(t, s.getOutput(5, "cat", "survey:table", "--snapshot", "1"), "--snapshot 0")
	output := t.TempDir()
	s.getOutput(5, "fetch", "survey:", output, "--snapshot", "1")
	require.NoFileExists(t, filepath.Join(output, "table"))
	require.FileExists(t, filepath.Join(output, "unreleased"))
	require.Contains(t, s.getOutput(0, "cat", "survey:table", "--snapshot", "0"), "first table")
}

func TestCompactionSaltsTheLabelsOfVersion1(t *testing.T) {
	const readerSite = "site02"
	s := startOwnedSurvey(t, releases[0], "1h", "shared", "neighbour")
	s.getOutput(0, "grant", "study", "researcher@"+readerSite)
	s.upgradeStopped(t)
	s.waitForStatus(t, originSite, status.isHealthy)
	readAsGrantee := func(executable string, expectedCode int) string {
		result, err := s.newRunner(t.Context(), executable, readerSite)(expectedCode, "cat", "study:survey/shared", "--source", "durable")
		require.NoError(t, err)
		return string(result.Stdout) + string(result.Stderr)
	}
	released := releases[2].getExecutable(t)
	require.Equal(t, "first shared", readAsGrantee(released, 0))
	for _, expected := range []string{`"replaced_stripe_count":1`, `"replaced_stripe_count":0`} {
		require.Contains(t, s.getOutput(0, "compact", "survey", "--json"), expected)
	}
	require.Equal(t, "first shared", readAsGrantee(simtest.GetExecutable(), 0))
	// That client presents the label without a salt, as the reader of a neighbour would have to.
	require.Contains(t, readAsGrantee(released, 2), "upgrade fedstore")
	s.waitUntilClean(t, originSite)
}

func TestSaltedStripeIsRegeneratedAndCompactedAgain(t *testing.T) {
	const readerSite = "site02"
	s := startOwnedSurvey(t, releases[0], "1s", "shared", "neighbour", "released")
	s.getOutput(0, "grant", "study", "researcher@"+readerSite)
	s.upgradeStopped(t)
	s.waitForStatus(t, originSite, status.isHealthy)
	require.Contains(t, s.getOutput(0, "compact", "survey", "--json"), `"replaced_stripe_count":1`)

	// The remaining group is too little to decode, so only the originals can yield the others.
	paths, err := filepath.Glob(filepath.Join(s.Directory, "sites", "*", "*", "fragments", "*", "*"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		if !strings.Contains(path, readerSite) {
			require.NoError(t, os.RemoveAll(path))
		}
	}
	simtest.WaitUntil(t, func() error { return s.RunJSON(t.Context(), s.GetAdminProfile(originSite), &struct{}{}, "fsck") })
	s.waitUntilClean(t, originSite)

	s.getOutput(0, "unprotect", "survey:released")
	require.NoError(t, os.Remove(filepath.Join(s.root, "released")))
	s.getOutput(0, "publish", s.root, "--name", "survey")
	simtest.WaitUntil(t, func() error {
		if listing := s.getOutput(0, "ls", "survey:", "--versions"); strings.Contains(listing, "released") {
			return errors.New("the versions are " + listing)
		}
		return nil
	})
	require.NoError(t, os.RemoveAll(s.root))
	require.Contains(t, s.getOutput(0, "compact", "survey", "--json"), `"replaced_stripe_count":1`)
	require.Equal(t, "first neighbour", s.getOutput(0, "cat", "survey:neighbour", "--source", "durable"))
	require.Equal(t, "first shared", string(s.RunAsUser(t, readerSite, "cat", "study:survey/shared", "--source", "durable").Stdout))
}
