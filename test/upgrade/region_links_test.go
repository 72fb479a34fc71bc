package upgrade

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// regionalSurvey is an ownedSurvey in a federation whose region valley contains north and east.
type regionalSurvey struct{ ownedSurvey }

func startRegionalSurvey(t *testing.T, previous release, paths ...string) *regionalSurvey {
	t.Parallel()
	executable, topology := previous.getExecutable(t), newTopology(5, 3)
	for i := range topology.Sites {
		topology.Sites[i].Regions = []string{"valley", "north", "east"}
	}
	topology.Sites[0].Regions, topology.Sites[4].Regions = []string{"valley", "north"}, []string{"valley", "east"}
	simtest.AcquireSlot(t)
	s := &regionalSurvey{ownedSurvey{federation: startReleasedFederation(t, topology, executable), t: t}}
	for _, path := range paths {
		s.root = s.WriteFiles(t, "survey", map[string][]byte{path: []byte(path)})
	}
	s.getOutput(0, "publish", s.root, "--name", "survey")
	s.getOutput(0, "project", "create", "study")
	return s
}

func (s *regionalSurvey) replaceLink(path, text string) {
	require.NoError(s.t, os.RemoveAll(filepath.Join(s.root, path)))
	require.NoError(s.t, os.Symlink(text, filepath.Join(s.root, path)))
}

func (s *regionalSurvey) requireRegion(expected, path string) {
	s.t.Helper()
	var entry struct{ Region string }
	require.NoError(s.t, s.RunJSON(s.t.Context(), s.GetUserProfile(originSite), &entry, "stat", "survey:"+path))
	require.Equal(s.t, expected, entry.Region, path)
}

func (s *regionalSurvey) deleteStatCache() {
	cacheCount := 0
	_ = filepath.WalkDir(filepath.Join(s.Directory, "sites", originSite), func(path string, _ fs.DirEntry, _ error) error {
		if strings.HasPrefix(filepath.Base(path), "cache-v") {
			cacheCount++
			require.NoError(s.t, os.RemoveAll(path))
			return fs.SkipDir
		}
		return nil
	})
	require.NotZero(s.t, cacheCount)
}

func (s *regionalSurvey) upgradeForWrites() {
	s.upgradeStopped(s.t)
	s.waitForStatus(s.t, originSite, func(current status) bool { return current.DurableWritesReady })
}

func TestLinkTextLostBeforeTheUpgradeLetsNoTargetLeaveItsRegion(t *testing.T) {
	s := startRegionalSurvey(t, releases[2], "n/a", "v1/object", "v2/object")
	s.getOutput(0, "protect", "survey:n", "--region", "north")
	s.replaceLink("n/link", "../current/object")
	s.replaceLink("current", "v1")
	s.WriteFiles(t, "survey", map[string][]byte{"n/new": {1}})
	s.getOutput(0, "project", "add", "study", "survey:")
	s.killAllNodes(t)
	s.replaceLink("current", "v2")
	s.deleteStatCache()
	s.upgradeForWrites()

	for _, text := range []string{"../current/object", "a"} {
		s.replaceLink("n/link", text)
		require.Contains(t, s.getOutput(5, "protect", "study:"), "may be the target")
		s.requireRegion("", "v1/object")
		s.requireRegion("north", "n/new")
	}

	s.replaceLink("n/link", "../current/object")
	s.replaceLink("current", "v1")
	s.getOutput(0, "protect", "study:")
	s.requireRegion("north", "v1/object")
}

func TestChainLinkOfVersion2PassesOnNoRegion(t *testing.T) {
	s := startRegionalSurvey(t, releases[1], "runs/r0/raw", "runs/r1/figure", "runs/r1/raw")
	s.replaceLink("latest", "runs/r0")
	s.getOutput(0, "protect", "survey:runs/r0", "--region", "east")
	s.getOutput(0, "protect", "survey:")
	s.replaceLink("latest", "runs/r1")
	s.replaceLink("figure", "latest/figure")
	s.getOutput(0, "project", "add", "study", "survey:figure", "--links", "content")
	s.killAllNodes(t)
	s.useClient(simtest.GetExecutable())
	for _, site := range s.listSites() {
		s.startNodes(t, simtest.GetExecutable(), site, subtractNames(allRoles, "agent")...)
	}
	s.waitForStatus(t, originSite, func(current status) bool { return isActivated(current) && current.DurableWritesReady })
	// Without the agent, the backfill of link targets backs off, so the narrowing precedes it.
	time.Sleep(10 * time.Second)
	s.startNodes(t, simtest.GetExecutable(), originSite, "agent")

	result := s.RequireExit(t, 3, s.GetUserProfile(originSite), "protect", "study:", "--region", "north")
	require.Contains(t, string(result.Stderr), `"survey/runs/r1/raw": it is withheld`)
	require.Contains(t, string(result.Stderr), "1 file failed")
	s.requireRegion("north", "runs/r1/figure")
	s.requireRegion("east", "runs/r0/raw")
	s.WriteFiles(t, "survey", map[string][]byte{"runs/r1/later": {1}})
	s.getOutput(0, "protect", "survey:")
	s.requireRegion("valley", "runs/r1/later")
}

// Cores of version 3 have no link targets, so the agent and the client read the texts from the copies.
func TestUpgradedAgentAndClientResolveLinksUnderVersion3(t *testing.T) {
	const managerSite = "site03"
	s := startRegionalSurvey(t, releases[2], "n/a", "first", "second", "results/notes", "runs/v1/log")
	s.replaceLink("n/link", "../first")
	s.replaceLink("current", "runs/v1")
	s.replaceLink("results/table", s.root+"/current/../table")
	s.getOutput(0, "protect", "survey:")
	s.killNodes(t, originSite, "agent")
	s.replaceLink("n/link", "../second")
	s.deleteStatCache()
	s.startNodes(t, simtest.GetExecutable(), originSite, "agent")
	s.useClient(simtest.GetExecutable())

	s.getOutput(0, "protect", "survey:n", "--region", "north")
	s.requireRegion("north", "first")
	s.requireRegion("north", "second")

	s.WriteFiles(t, "survey", map[string][]byte{"runs/table": {1}, "table": {2}})
	s.getOutput(0, "project", "add", "study", "survey:")
	s.getOutput(0, "grant", "study", sim.GetUser(managerSite), "--role", "manager")
	message := string(s.RequireExit(t, 3, s.GetUserProfile(managerSite), "protect", "study:survey/results").Stderr)
	require.Contains(t, message, "survey/runs/table")
	require.NotContains(t, message, "survey/table")
	s.getOutput(0, "protect", "study:survey/results")
	s.RequireExit(t, 0, s.GetUserProfile(managerSite), "protect", "study:survey/results")
}
