package upgrade

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/restoretest"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const (
	// maxDetectionTime is the promised time from a diverging commit to its report.
	maxDetectionTime = 30 * time.Second
	// minDeletionWait exceeds the sum of the periods of the core's retention pass and a store's deletion pass.
	minDeletionWait = 12 * time.Second
	voterCount      = 7
)

// divergenceCase says which voters run the faulty build.
type divergenceCase struct {
	name           string
	faultyCount    int
	isLeaderFaulty bool
}

// divergence is the state of one case of TestDivergence.
type divergence struct {
	*federation
	divergenceCase
	correct, faulty string
	faultySites     []string
	// dissenters are the sites on the side that has fewer voters. observerSite is a voter of the other side.
	dissenters   []string
	observerSite string
	watcher      *fragmentWatcher
	// deletionWait is several times as long as a deletion took before the mismatch.
	deletionWait time.Duration
	// savedJobs have had exit code 0 from protect. The grant of the first is revoked during the mismatch.
	savedJobs []job
	// releasedJob is released during the mismatch, and releasedPaths are its fragment files.
	releasedJob   job
	releasedPaths []string
}

func TestDivergence(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("-short skips this test on real processes")
	}
	faulty := buildFaultyExecutable(t)
	// The leader of the durability group answers a commit, so it is a dissenter in two cases.
	for _, current := range []divergenceCase{
		{name: "one follower", faultyCount: 1},
		{name: "the leader", faultyCount: 1, isLeaderFaulty: true},
		{name: "minority", faultyCount: 3},
		{name: "majority", faultyCount: 4},
	} {
		t.Run(current.name, func(t *testing.T) {
			t.Parallel()
			simtest.AcquireSlot(t)
			d := &divergence{divergenceCase: current, correct: simtest.GetExecutable(), faulty: faulty}
			runPhase(t, "save data", d.saveData)
			runPhase(t, "switch cores to the other binary", d.switchCores)
			runPhase(t, "trigger the mismatch", d.triggerMismatch)
			runPhase(t, "check commands", d.checkService)
			runPhase(t, "restart cores and stores", d.restartAllNodes)
			runPhase(t, "repair a disk", d.checkRepair)
			runPhase(t, "follow the runbook", d.followRunbook)
		})
	}
}

func (d *divergence) isMajorityFaulty() bool { return d.faultyCount > voterCount/2 }

func (d *divergence) getExecutable(site string) string {
	if slices.Contains(d.faultySites, site) {
		return d.faulty
	}
	return d.correct
}

func (d *divergence) newUser(t *testing.T, site string) commandRunner {
	return d.newRunner(t.Context(), d.correct, site)
}

func (d *divergence) getDurabilityLeader(t *testing.T) string {
	groups := d.waitUntilRecovered(t, originSite).Groups
	return groups[slices.IndexFunc(groups, func(group groupStatus) bool { return group.Group == "durability" })].Leader
}

// getLeaderExecutable returns the binary on which the federation starts, and the leader stays.
func (d *divergence) getLeaderExecutable() string {
	if d.isLeaderFaulty {
		return d.faulty
	}
	return d.correct
}

// saveData starts seven voters and a learner. It also times a deletion, which shows that the watcher sees one.
func (d *divergence) saveData(t *testing.T) {
	topology := newTopology(voterCount+1, 4)
	// Equal round trips give leaders no reason to move.
	topology.RetentionPeriod, topology.RoundTripMS = "1s", new(30.0)
	d.federation = startFederation(t, topology, d.getLeaderExecutable())
	require.Equal(t, currentVersion, d.waitForStatus(t, originSite, status.isHealthy).FederationVersion)
	d.watcher = startFragmentWatcher(t, d.federation)
	saveJob := func(collection string) job {
		return d.saveJob(t, d.correct, collection, originSite, "site02", smallFiles)
	}
	controlPaths := d.watcher.listCreatedFiles(t, func() { saveJob("control") })
	start := time.Now()
	d.RunAsUser(t, originSite, "unprotect", "control:")
	d.savedJobs = append(d.savedJobs, saveJob("baseline"))
	d.releasedPaths = d.watcher.listCreatedFiles(t, func() { d.releasedJob = saveJob("released") })
	d.watcher.waitUntilDeleted(t, controlPaths)
	d.deletionWait = max(minDeletionWait, 2*time.Since(start))
	require.Error(t, d.watcher.checkNoDeletion())
	d.waitUntilClean(t, originSite)
	d.watcher.forgetFiles("")
}

// switchCores restarts cores other than the leader on the other binary, until faultyCount voters are faulty.
func (d *divergence) switchCores(t *testing.T) {
	var switchedSites []string
	voters := d.waitForStatus(t, originSite, status.isHealthy).Voters
	require.Len(t, voters, voterCount)
	candidates, switchedCount, otherExecutable := voters, d.faultyCount, d.faulty
	if d.isLeaderFaulty {
		candidates, switchedCount, otherExecutable = d.listSites(), len(d.sites)-d.faultyCount, d.correct
	}
	simtest.WaitUntil(t, func() error {
		site, executable := d.getDurabilityLeader(t), d.getLeaderExecutable()
		switch {
		case slices.Contains(switchedSites, site):
			// Leadership has moved to the other side, so this core goes back.
			switchedSites = subtractNames(switchedSites, site)
		case len(switchedSites) < switchedCount:
			site, executable = subtractNames(subtractNames(candidates, switchedSites...), site)[0], otherExecutable
			switchedSites = append(switchedSites, site)
		default:
			return nil
		}
		d.restartNodes(t, executable, site, "core")
		d.waitUntilRecovered(t, site)
		return fmt.Errorf("%q have been switched; expected %d sites without the leader", switchedSites, switchedCount)
	})
	d.faultySites = switchedSites
	if d.isLeaderFaulty {
		d.faultySites = d.listSites(switchedSites...)
	}
	d.dissenters = d.faultySites
	if d.isMajorityFaulty() {
		d.dissenters = d.listSites(d.faultySites...)
	}
	d.observerSite = subtractNames(voters, d.dissenters...)[0]
	require.ElementsMatch(t, voters, d.waitForStatus(t, d.observerSite, status.isHealthy).Voters)
}

// publishJob publishes a collection of ownerSite with one file at path.
func (d *divergence) publishJob(t *testing.T, collection, ownerSite, path string) job {
	published, err := d.writeJob(collection, ownerSite, "", map[string]int{path: 600 << 10})
	require.NoError(t, err)
	require.NoError(t, published.publishDirectory(d.newUser(t, ownerSite)))
	return published
}

func (d *divergence) protectJob(t *testing.T, published job, flags ...string) sim.CommandResult {
	arguments := append([]string{"protect", published.collection + ":"}, flags...)
	result, _ := d.RunCommand(t.Context(), d.GetUserProfile(published.ownerSite), arguments...)
	t.Logf("protect %s: exit code %d: %s", published.collection, result.ExitCode, result.Stderr)
	return result
}

// triggerMismatch protects a file that the faulty build rejects, from a site on each side at once.
func (d *divergence) triggerMismatch(t *testing.T) {
	triggers := []job{
		d.publishJob(t, "at-dissenter", d.dissenters[0], rejectedPath),
		d.publishJob(t, "at-observer", d.observerSite, rejectedPath),
	}
	t.Logf("faulty cores %q, dissenters %q, leader %s", d.faultySites, d.dissenters, d.getDurabilityLeader(t))
	exitCodes := make([]int, len(triggers))
	var commands sync.WaitGroup
	defer commands.Wait()
	// The first diverging commit is later than start.
	start := time.Now()
	for i, trigger := range triggers {
		commands.Go(func() { exitCodes[i] = d.protectJob(t, trigger, "--timeout", "15s").ExitCode })
	}
	d.waitForReports(t)
	t.Logf("every site reported the mismatch %.1f s after protect began", time.Since(start).Seconds())
	assert.Less(t, time.Since(start), maxDetectionTime)
	commands.Wait()
	for i, trigger := range triggers {
		if exitCodes[i] == 0 {
			assert.False(t, d.isMajorityFaulty(), "%s was saved without a majority of the voters", trigger.collection)
			d.savedJobs = append(d.savedJobs, trigger)
		}
	}
}

// isReported reports whether s names exactly the cores on the other side from the answering one.
func (d *divergence) isReported(s status) bool {
	expectedSites := d.dissenters
	if slices.Contains(d.dissenters, s.AnsweredBy) {
		expectedSites = d.listSites(d.dissenters...)
	}
	var actualSites []string
	for _, listed := range s.Mismatches {
		if listed.Group != "durability" || listed.Index == 0 {
			return false
		}
		actualSites = append(actualSites, listed.Site)
	}
	return slices.Equal(slices.Sorted(slices.Values(expectedSites)), slices.Sorted(slices.Values(actualSites)))
}

// waitForReports waits until the administrator of every site sees the mismatch.
func (d *divergence) waitForReports(t *testing.T) {
	t.Helper()
	simtest.WaitUntil(t, func() error {
		var requests errgroup.Group
		for _, site := range d.listSites() {
			requests.Go(func() error {
				_, err := d.checkStatus(t.Context(), site, d.isReported)
				return err
			})
		}
		return requests.Wait()
	})
}

// checkService checks what must work during the mismatch, and what must be refused.
func (d *divergence) checkService(t *testing.T) {
	d.RunAsUser(t, originSite, "unprotect", d.releasedJob.collection+":")
	metrics, err := d.getNodePage(t.Context(), d.observerSite, "core", "/metrics")
	require.NoError(t, err)
	assert.Regexp(t, `(?m)^fedstore_replica_mismatches(\{.*\})? [1-9]`, metrics)

	for _, site := range []string{d.observerSite, d.dissenters[0]} {
		result, err := d.RunCommand(t.Context(), d.GetAdminProfile(site), "fsck")
		assert.Error(t, err, "fsck at %s printed %s", site, result.Stdout)
		assert.Contains(t, string(result.Stdout)+string(result.Stderr), "differ")
		published := d.publishJob(t, "later-"+site, site, "accepted")
		if len(d.dissenters) > 1 {
			d.checkRefusal(t, published)
		} else if assert.Zero(t, d.protectJob(t, published).ExitCode) {
			d.savedJobs = append(d.savedJobs, published)
		}
	}

	shared := &d.savedJobs[0]
	shared.readerSite = subtractNames(append(slices.Clone(d.dissenters), d.observerSite), shared.ownerSite)[0]
	d.RunAsUser(t, shared.ownerSite, "grant", shared.getProject(), sim.GetUser(shared.readerSite))
	reader := d.newUser(t, shared.readerSite)
	require.NoError(t, shared.fetchProject(reader, "durable"))
	require.NoError(t, shared.revokeGrant(d.newUser(t, shared.ownerSite)))
	require.NoError(t, shared.checkDenied(reader))
	requireThroughout(t, d.deletionWait, d.watcher.checkNoDeletion)
	d.requireSavedData(t)
}

// checkRefusal checks that a save is refused before it uploads fragments, which could not be deleted.
func (d *divergence) checkRefusal(t *testing.T, published job) {
	expectedPaths, _ := d.watcher.scanDisks()
	assert.Equal(t, exitUnavailable, d.protectJob(t, published, "--timeout", "5s").ExitCode)
	actualPaths, _ := d.watcher.scanDisks()
	assert.Empty(t, subtractNames(actualPaths, expectedPaths...), "the refused protect wrote fragments")
	_, err := d.checkStatus(t.Context(), published.ownerSite, func(s status) bool {
		return !s.DurableWritesReady && strings.Contains(s.DurableWriteRefusal, "differs")
	})
	assert.NoError(t, err)
}

func (d *divergence) requireSavedData(t *testing.T) {
	t.Helper()
	for _, saved := range d.savedJobs {
		require.NoError(t, saved.restoreCollection(d.newUser(t, saved.ownerSite)))
	}
}

// restartAllNodes restarts every core, and every store, which then reconciles its disks. The dissenters
// start last, so the other cores cannot at first learn of the mismatch from them.
func (d *divergence) restartAllNodes(t *testing.T) {
	for _, site := range d.listSites() {
		d.killNodes(t, site, "core", "store")
	}
	for _, sites := range [][]string{d.listSites(d.dissenters...), d.dissenters} {
		for _, site := range sites {
			d.startNodes(t, d.getExecutable(site), site, "core", "store")
		}
		for _, site := range sites {
			d.waitUntilListening(t, site, "core", "store")
		}
		requireThroughout(t, d.deletionWait, d.watcher.checkNoDeletion)
	}
	d.waitForReports(t)
	d.requireSavedData(t)
}

// checkRepair wipes a disk that holds a fragment, and waits until no manifest names it.
func (d *divergence) checkRepair(t *testing.T) {
	lost := d.findFragment(t, d.observerSite, d.listSites(d.dissenters...))
	disks := d.getSite(lost.Site).Disks
	diskPath := disks[slices.IndexFunc(disks, func(disk sim.Disk) bool { return disk.ID == lost.Disk })].Path
	require.NoError(t, d.WipeDisk(lost.Site, lost.Disk))
	d.watcher.forgetFiles(diskPath + string(filepath.Separator))
	simtest.WaitUntil(t, func() error {
		if slices.Contains(d.listFragments(t, d.observerSite), lost) {
			return fmt.Errorf("a manifest still names the wiped disk %+v", lost)
		}
		return nil
	})
}

func (d *divergence) runOffline(t *testing.T, site string, arguments ...string) {
	t.Helper()
	d.RunAsAdmin(t, site, append(arguments, "--config", d.getCoreConfigPath(site))...)
}

// followRunbook keeps the state of the correct cores, and checks that the federation is healthy afterwards.
func (d *divergence) followRunbook(t *testing.T) {
	if d.isMajorityFaulty() {
		d.restoreFromDissenter(t)
	} else {
		d.resetDissenters(t)
	}
	d.watcher.waitUntilDeleted(t, d.releasedPaths)
	for _, site := range d.listSites() {
		d.waitForStatus(t, site, status.isHealthy)
	}
	final := d.publishJob(t, "final", d.dissenters[0], rejectedPath)
	require.Zero(t, d.protectJob(t, final).ExitCode)
	d.savedJobs = append(d.savedJobs, final)
	d.waitUntilClean(t, d.observerSite)
	d.requireEqualDigests(t, d.listSites())
	d.requireSavedData(t)
	require.NoError(t, d.savedJobs[0].checkDenied(d.newUser(t, d.savedJobs[0].readerSite)))
}

func (d *divergence) resetDissenters(t *testing.T) {
	for _, site := range d.dissenters {
		require.NoError(t, d.watcher.checkNoDeletion())
		d.killNodes(t, site, "core")
		d.runOffline(t, site, "core", "reset")
		d.restartNodes(t, d.correct, site, "core")
		d.waitForStatus(t, d.observerSite, func(s status) bool {
			return !slices.ContainsFunc(s.Mismatches, func(listed mismatch) bool { return listed.Site == site })
		})
	}
}

func (d *divergence) restoreFromDissenter(t *testing.T) {
	backupPath := filepath.Join(t.TempDir(), "backup")
	d.RunAsAdmin(t, d.dissenters[0], "core", "backup", backupPath, "--allow-stale")
	for _, site := range d.listSites() {
		d.killNodes(t, site, "core")
	}
	for _, site := range d.listSites() {
		d.runOffline(t, site, "core", "reset")
	}
	restoretest.RestoreBackup(t, d.Federation, restoretest.Request{
		Site: d.dissenters[0], BackupPath: backupPath, IsDiverged: true,
	})
	require.NoError(t, d.watcher.checkNoDeletion())
	for _, site := range d.listSites() {
		d.startNodes(t, d.correct, site, "core")
	}
	restoretest.ConfirmEverything(t, d.Federation)
}
