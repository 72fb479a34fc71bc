package upgrade

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const (
	originSite = "site01"
	readerSite = "site14"
)

// rollingUpgrade is the state of TestRollingUpgrade.
type rollingUpgrade struct {
	*federation
	previous          release
	released, current string
	traffic           *traffic
	// archive was saved by the released binary. revokedArchive was too, for the user of lostSite.
	archive, revokedArchive job
	// lostSite and rollbackSite start as voters, and lostSite holds a fragment of archive.
	lostSite, rollbackSite string
	// releasedSites are the sites, other than lostSite, whose servers run the released binary.
	releasedSites []string
}

func TestRollingUpgrade(t *testing.T) { runForEachRelease(t, compatibleReleases, checkRollingUpgrade) }

func checkRollingUpgrade(t *testing.T, previous release) {
	simtest.AcquireSlots(t, 14)
	u := &rollingUpgrade{previous: previous, released: previous.getExecutable(t), current: simtest.GetExecutable()}
	u.federation = startFederation(t, sim.NewTopology(14), u.released)
	runPhase(t, "save data with the released binary", u.saveArchives)
	runPhase(t, "upgrade all sites but one", u.upgradeSites)
	runPhase(t, "activate the current version", u.activateVersion)
	runPhase(t, "bring the lost site back", u.returnLostSite)
	runPhase(t, "run the main job, and restore after the promised failure", u.restoreAfterFailure)
}

func listArchiveSizes() map[string]int {
	sizeByPath := map[string]int{"large": 12<<20 + 1, "empty": 0}
	for i := range 200 {
		sizeByPath[fmt.Sprintf("run-%d/file-%d", i%7, i)] = i * i
	}
	return sizeByPath
}

func (u *rollingUpgrade) saveArchives(t *testing.T) {
	u.archive = u.saveJob(t, u.released, "archive", originSite, readerSite, listArchiveSizes())
	voters := subtractNames(u.waitForStatus(t, readerSite, status.isHealthy).Voters, originSite, readerSite)
	u.lostSite = u.findFragment(t, readerSite, voters).Site
	u.rollbackSite = subtractNames(voters, u.lostSite)[0]
	u.revokedArchive = u.saveJob(t, u.released, "revoked-archive", originSite, u.lostSite, smallFiles)
	u.releasedSites = u.listSites(u.lostSite)
	u.traffic = newTraffic(t, u.federation, u.listSites(u.lostSite), [2]string{u.released, u.current})
	t.Logf("%s will be lost, and %s will go back to the released binary", u.lostSite, u.rollbackSite)
}

// upgradeSites ends with only rollbackSite on the released binary. That site goes back before the last
// other one is upgraded, so each site has by then reported that it supports currentVersion.
func (u *rollingUpgrade) upgradeSites(t *testing.T) {
	u.traffic.startTraffic()
	u.traffic.waitForJobs(1)
	order := append([]string{u.rollbackSite, readerSite}, u.listSites(u.rollbackSite, readerSite, u.lostSite)...)
	for step, site := range order {
		switch step {
		case 4:
			u.loseSite(t)
		case 7:
			u.compareReplicas(t)
		case len(order) - 1:
			u.switchSite(t, u.rollbackSite, u.released, allRoles)
		}
		// Every second agent, which includes that of originSite, stays on the released binary.
		if step%2 == 0 && site != originSite {
			u.switchSite(t, site, u.current, allRoles)
		} else {
			u.switchSite(t, site, u.current, serverRoles)
		}
	}
	u.compareReplicas(t)
}

// switchSite restarts site on executable, and checks that the activation waits for exactly the sites that lag.
func (u *rollingUpgrade) switchSite(t *testing.T, site, executable string, roles []string) {
	u.traffic.restartNodes(executable, site, roles...)
	u.releasedSites = subtractNames(u.releasedSites, site)
	if executable == u.released {
		u.releasedSites = append(u.releasedSites, site)
	}
	u.waitForStatus(t, subtractNames(u.listSites(u.lostSite), u.releasedSites...)[0], func(s status) bool {
		previousVersion := u.previous.federationVersion
		require.LessOrEqual(t, s.FederationVersion, previousVersion, "%q run the released binary", u.releasedSites)
		return s.FederationVersion == previousVersion && !slices.ContainsFunc(s.Sites, func(listed siteStatus) bool {
			switch {
			case listed.Name == u.lostSite:
				return s.isBlocker(listed.Name) == (listed.State == "lost")
			case slices.Contains(u.releasedSites, listed.Name):
				return listed.SupportedVersion != previousVersion || !s.isBlocker(listed.Name)
			}
			return listed.SupportedVersion != currentVersion || listed.Release == "" || s.isBlocker(listed.Name)
		})
	})
}

func (u *rollingUpgrade) loseSite(t *testing.T) {
	require.NoError(t, u.KillTarget(t.Context(), u.lostSite))
	u.waitForStatus(t, readerSite, func(s status) bool { return s.getSite(u.lostSite).State == "unreachable" })
	u.RunAsAdmin(t, readerSite, "site", "declare-lost", u.lostSite)
	require.NoError(t, u.revokedArchive.revokeGrant(u.newRunner(t.Context(), u.current, originSite)))
}

// compareReplicas pauses the traffic, since digests are comparable only at one log index.
func (u *rollingUpgrade) compareReplicas(t *testing.T) {
	u.traffic.stopTraffic()
	u.requireEqualDigests(t, u.listSites(u.lostSite))
	u.traffic.startTraffic()
}

func (u *rollingUpgrade) activateVersion(t *testing.T) {
	u.traffic.waitForJobs(1)
	u.waitForStatus(t, readerSite, func(s status) bool {
		require.LessOrEqual(t, s.FederationVersion, u.previous.federationVersion,
			"%s runs the released binary", u.rollbackSite)
		return s.FederationVersion == u.previous.federationVersion
	})
	start := time.Now()
	u.traffic.restartNodes(u.current, u.rollbackSite, serverRoles...)
	for _, site := range u.listSites(u.lostSite) {
		u.waitForStatus(t, site, isActivated)
	}
	t.Logf("every site reported the activation within %.1f s of the last restart", time.Since(start).Seconds())
	// Four consecutive jobs have every pair of released and current clients.
	u.traffic.waitForJobs(u.traffic.jobCount + 4)
}

func (u *rollingUpgrade) returnLostSite(t *testing.T) {
	u.startNodes(t, u.released, u.lostSite, allRoles...)
	u.requireToldToUpgrade(t, u.previous, u.lostSite, readerSite)
	result, _ := u.newRunner(t.Context(), u.released, u.lostSite)(0,
		"cat", "revoked-archive-project:revoked-archive/large", "--timeout", "5s")
	require.Contains(t, []int{exitDenied, exitUnavailable}, result.ExitCode, "%s", result.Stderr)
	require.Empty(t, result.Stdout)

	u.killNodes(t, u.lostSite, serverRoles...)
	u.startNodes(t, u.current, u.lostSite, serverRoles...)
	u.RunAsAdmin(t, u.lostSite, "site", "resume", u.lostSite)
	u.waitUntilHealthy(t, u.lostSite, allRoles...)
	require.NoError(t, u.revokedArchive.checkDenied(u.newRunner(t.Context(), u.current, u.lostSite)))
	returned := u.saveJob(t, u.released, "returned", u.lostSite, readerSite, smallFiles)
	require.NoError(t, returned.fetchProject(u.newRunner(t.Context(), u.current, readerSite), "origin"))

	u.traffic.restartNodes(u.current, originSite, "agent")
	u.traffic.stopTraffic()
	u.waitUntilClean(t, u.lostSite)
	u.requireEqualDigests(t, u.listSites())
	require.NoError(t, u.traffic.load.VerifyChanges(t.Context()))
}

func (u *rollingUpgrade) restoreAfterFailure(t *testing.T) {
	goRoot, err := exec.Command("go", "env", "GOROOT").Output()
	require.NoError(t, err)
	goSource := job{"go-source", filepath.Join(u.PublishRoot, "go-source"), originSite, readerSite}
	require.NoError(t, os.CopyFS(goSource.directory, os.DirFS(filepath.Join(strings.TrimSpace(string(goRoot)), "src"))))
	counts, err := goSource.countFiles()
	require.NoError(t, err)
	t.Logf("the Go source tree has %d files and %d bytes", counts.FileCount, counts.TotalBytes)
	reader := u.newRunner(t.Context(), u.current, readerSite)
	owner := u.newRunner(t.Context(), u.current, originSite)
	require.NoError(t, goSource.publishDirectory(owner))
	result, err := owner(0, "protect", goSource.collection+":", "--json")
	require.NoError(t, err)
	var savedCounts fileCounts
	require.NoError(t, result.DecodeJSON(&savedCounts))
	require.Equal(t, counts, savedCounts)
	require.NoError(t, goSource.shareDirectory(owner))
	require.NoError(t, goSource.fetchProject(reader, "origin"))

	u.applyPromisedFailure(t)
	require.NoError(t, goSource.fetchProject(reader, "auto"))
	require.NoError(t, u.archive.fetchProject(reader, "auto"))
	require.NoError(t, u.archive.fetchProject(u.newRunner(t.Context(), u.released, readerSite), "auto"))

	var restores errgroup.Group
	restores.SetLimit(min(runtime.GOMAXPROCS(0), 8))
	for _, finished := range u.traffic.getFinishedJobs() {
		restores.Go(func() error {
			return errors.Join(finished.restoreCollection(u.newRunner(t.Context(), u.current, finished.ownerSite)),
				finished.checkDenied(u.newRunner(t.Context(), u.current, finished.readerSite)))
		})
	}
	require.NoError(t, restores.Wait())
}

// applyPromisedFailure destroys originSite, and a voter with fragments of the oldest stripes. Each other site
// loses one disk, which is a metadata disk at some.
func (f *federation) applyPromisedFailure(t *testing.T) {
	voters := subtractNames(f.waitForStatus(t, readerSite, status.isHealthy).Voters, originSite, readerSite)
	destroyedSites := []string{originSite, f.findFragment(t, readerSite, voters).Site}
	for i, site := range f.listSites(destroyedSites...) {
		disks := f.getSite(site).Disks
		require.NoError(t, f.WipeDisk(site, disks[i%len(disks)].ID))
	}
	for _, site := range destroyedSites {
		require.NoError(t, f.DestroyTarget(t.Context(), site))
	}
}
