package system

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/test/virtual"
)

const (
	// siteCount is the least with which durable writes continue while a site is down.
	siteCount = 7
	// The first narrowSiteCount sites are in narrowRegion, and all but the first in otherRegion.
	narrowSiteCount          = 5
	wideRegion, narrowRegion = "valley", "north"
	otherRegion              = "east"
	retentionPeriod          = 30 * time.Second
	// commandTimeout is the --timeout of each command, and commandDeadline bounds its duration.
	commandTimeout  = "20s"
	commandDeadline = 10 * time.Minute
	pollInterval    = 500 * time.Millisecond
)

var (
	// owners run an agent each. The other users only read.
	owners = []string{sim.GetUser("site01"), sim.GetUser("site02")}
	users  = []string{owners[0], owners[1], sim.GetUser("site03"), sim.GetUser("site07")}
)

// world is one run: the federation, the model and the history.
type world struct {
	*simtest.Federation
	history
	t     *testing.T
	state state
	// random is seeded by the current step.
	random *rand.Rand
	// focus is that of the plan, and position that of the current step.
	focus    string
	position int
	// trees has the files of each collection's directory, and pastVersions each version that they ever had.
	trees        map[string]tree
	pastVersions map[fileVersion]bool
	// copies has the durable and the released copies that the last observation has listed.
	copies map[fileVersion]listedEntry
	// indexes has the listed index of each collection, and hasWithdrawals each PROJECT or PROJECT@TAG with a withdrawn item.
	indexes        map[string]tree
	hasWithdrawals map[string]bool
	// completeSnapshots has the facts of the listed snapshots that miss no file.
	completeSnapshots map[fact]bool
	// regions has the regions of each site.
	regions map[string][]string
	// revokedProfiles are copies of profiles whose credentials have been revoked.
	revokedProfiles []string
	backups         []savedBackup
	// lastRestoreID changes with each restore, lastProcedureID with each procedure, and renewalIDs with each user's credentials.
	lastRestoreID   string
	lastProcedureID int
	renewalIDs      map[string]int
	// lastMoveIDs has, for each collection, a value that each attempt to move it to another agent changes.
	lastMoveIDs map[string]int
	// lastPublications has the last `publish` of each collection.
	lastPublications map[string]*operation
	// erasedDiskIDs has each disk that the model has replaced or removed, or whose store it has destroyed.
	erasedDiskIDs []string
	// guestLinks has each guest whose URL was printed, and guestIDs each that was listed.
	guestLinks map[fact]guestLink
	guestIDs   map[fact]string
	// mayHaveLostStripes is set by the restore of a backup whose stripes may have been deleted since.
	mayHaveLostStripes bool
	// restoredContents has each content that existed at such a restore. No later one can be in a lost stripe.
	restoredContents map[string]bool
	startsAtVersion3 bool
	// costs has the last run of each command that had no fault.
	costs     map[string]cost
	lastID    int
	startTime time.Time
}

func newTopology() sim.Topology {
	topology := sim.NewTopology(siteCount)
	topology.RoundTripMS, topology.IndexShardCount, topology.RetentionPeriod = new(10.0), 2, retentionPeriod.String()
	for index := range topology.Sites {
		site := &topology.Sites[index]
		if site.DiskCount, site.Regions = new(3), []string{wideRegion}; index < narrowSiteCount {
			site.Regions = append(site.Regions, narrowRegion)
		}
		if index > 0 {
			site.Regions = append(site.Regions, otherRegion)
		}
	}
	return topology
}

// runWorld calls test with a new federation, and then checks all data.
func runWorld(t *testing.T, startsAtVersion3 bool, test func(*world)) {
	topology, runFederation := newTopology(), virtual.Run
	if startsAtVersion3 {
		runFederation = virtual.RunAtVersion3
	}
	runFederation(t, topology, func(t *testing.T, federation *simtest.Federation) {
		w := &world{
			Federation: federation, history: newHistory(), t: t, state: state{}, random: rand.New(rand.NewPCG(0, 0)), startTime: time.Now(),
			trees: map[string]tree{}, pastVersions: map[fileVersion]bool{}, regions: map[string][]string{},
			costs: map[string]cost{}, lastMoveIDs: map[string]int{}, renewalIDs: map[string]int{}, guestLinks: map[fact]guestLink{}, guestIDs: map[fact]string{},
			restoredContents: map[string]bool{}, lastPublications: map[string]*operation{}, startsAtVersion3: startsAtVersion3,
		}
		for index, site := range topology.Sites {
			if w.regions[site.Name] = site.Regions; index >= len(owners) {
				w.killTarget(site.Name + "-agent")
			}
		}
		w.state = w.observeState().values
		test(w)
		w.checkFinalState()
	})
}

func (w *world) createInitialData() {
	for index, collection := range collections {
		owner, project := owners[index], projects[index]
		w.createTree(collection)
		w.runOperation(w.newPublish(owner, collection), "")
		w.runOperation(w.newProjectCreate(owner, project), "")
		w.runOperation(w.newProjectAdd(owner, project, collection, "a", "content", ""), "")
		w.runOperation(w.newProtect(owner, collection, ""), "")
		w.runOperation(w.newGrant(owner, project, users[2+index], "reader"), "")
	}
	w.runOperation(w.newGrant(owners[0], projects[0], owners[1], "manager"), "")
	w.runOperation(w.newProtect(owners[0], collections[0], otherRegionDirectory, "--region", otherRegion), "")
	w.takeBackup(approvingSites[0])
}

func runPlan(t *testing.T, current plan) {
	runWorld(t, current.StartsAtVersion3, func(w *world) {
		if w.focus = current.Focus; !w.hasEpisodes() {
			w.createInitialData()
		}
		executed := plan{StartsAtVersion3: current.StartsAtVersion3, Focus: current.Focus}
		w.t.Cleanup(func() {
			if w.t.Failed() {
				w.recordEvent("replay: %s='%s' go test ./test/system -run TestReplayPlan", planVariable, executed.encodeJSON())
			}
		})
		for index, next := range current.Steps {
			executed.Steps = append(executed.Steps, next)
			w.recordEvent("step %d: %+v", index, next)
			w.runStep(next)
		}
	})
}

// recordEvent prints a line of the history at once, so that it survives a crash of the process.
func (w *world) recordEvent(format string, arguments ...any) {
	text := strings.ReplaceAll(fmt.Sprintf(format, arguments...), filepath.Dir(w.Directory), "")
	fmt.Printf("%8.3f %s\n", time.Since(w.startTime).Seconds(), text)
}

// runRecorded runs a command and adds it to the history.
func (w *world) runRecorded(ctx context.Context, profile string, arguments ...string) sim.CommandResult {
	ctx, cancel := context.WithTimeout(ctx, commandDeadline)
	defer cancel()
	startTime, line := time.Now(), strings.Join(arguments, " ")
	result, _ := w.RunCommand(ctx, profile, append([]string{"--json", "--timeout", commandTimeout}, arguments...)...)
	w.recordEvent("  %s: %s => %d after %v %.300s", filepath.Base(profile), line, result.ExitCode,
		time.Since(startTime).Round(time.Millisecond), strings.Join(strings.Fields(string(result.Stderr)), " "))
	if time.Since(startTime) >= commandDeadline {
		w.t.Errorf("VIOLATION: %q has not ended within %v", line, commandDeadline)
	}
	return result
}

// runQuery runs a read-only command, which the history omits.
func (w *world) runQuery(profile string, arguments ...string) (sim.CommandResult, error) {
	return w.RunCommand(w.t.Context(), profile, append([]string{"--json", "--timeout", commandTimeout}, arguments...)...)
}

// queryLines decodes the output of a read-only command that must succeed.
func queryLines[T any](w *world, profile string, arguments ...string) []T {
	result, err := w.runQuery(profile, arguments...)
	w.requireThat(err == nil, "%s: %v", filepath.Base(profile), err)
	return simtest.DecodeLines[T](w.t, result)
}

// repeatUntilSuccess runs a command until it exits with code 0.
func (w *world) repeatUntilSuccess(profile string, arguments ...string) (result sim.CommandResult) {
	const maxAttemptCount = 12
	for attempt := range maxAttemptCount {
		time.Sleep(time.Duration(attempt) * time.Second)
		if result = w.runRecorded(w.t.Context(), profile, arguments...); result.ExitCode == 0 {
			break
		}
		w.attestErasedDisks(profile, result)
	}
	w.requireThat(result.ExitCode == 0, "%q has failed %d times: %s", arguments, maxAttemptCount, result.Stderr)
	return result
}

func (w *world) waitUntil(check func() error) {
	deadline := time.Now().Add(simtest.Timeout)
	for err := check(); err != nil; err = check() {
		w.requireThat(time.Now().Before(deadline), "after %v: %v", simtest.Timeout, err)
		time.Sleep(pollInterval)
	}
}

func (w *world) requireThat(condition bool, format string, arguments ...any) {
	if !condition {
		w.recordEvent("VIOLATION: "+format, arguments...)
		for _, command := range [][]string{{"status"}, {"stripe", "list"}} {
			result, _ := w.RunCommand(w.t.Context(), w.GetAdminProfile("site01"), append(command, "--timeout", "3s")...)
			w.recordEvent("%s:\n%s", strings.Join(command, " "), result.Stdout)
		}
		w.t.FailNow()
	}
}

func (w *world) killTarget(name string)  { require.NoError(w.t, w.KillTarget(w.t.Context(), name)) }
func (w *world) startTarget(name string) { require.NoError(w.t, w.StartTarget(w.t.Context(), name)) }

// startSite starts the nodes that site has in the model.
func (w *world) startSite(site string) {
	for _, node := range listNodes(site) {
		w.startTarget(node)
	}
}

func listNodes(site string) []string {
	nodes := []string{site + "-core", site + "-gateway", site + "-store"}
	if slices.Contains(owners, sim.GetUser(site)) {
		nodes = append(nodes, site+"-agent")
	}
	return nodes
}

func (w *world) allocateID() int {
	w.lastID++
	return w.lastID
}

// allocatePath returns a path that does not exist. Its name begins with prefix, so a profile can name its site.
func (w *world) allocatePath(prefix string) string {
	return filepath.Join(w.Directory, fmt.Sprint(prefix, "-", w.allocateID()))
}

func (w *world) getConfigPath(site, role string) string {
	return filepath.Join(w.Directory, "sites", site, "config", role+".toml")
}

// deleteStateFiles deletes what matches pattern in the state directories of a stopped node.
func (w *world) deleteStateFiles(site, role, pattern string) {
	w.recordEvent("  %s of %s-%s is deleted", pattern, site, role)
	node, err := config.LoadNode(w.getConfigPath(site, role))
	require.NoError(w.t, err)
	for _, directory := range node.StateDirectories {
		paths, err := filepath.Glob(filepath.Join(directory, pattern))
		require.NoError(w.t, err)
		for _, path := range paths {
			require.NoError(w.t, os.RemoveAll(path))
		}
	}
}

func getSite(user string) string { return user[strings.IndexByte(user, '@')+1:] }

func (w *world) getProfile(user string) string { return w.GetUserProfile(getSite(user)) }

// chooseOne returns one of choices, or the zero value if there is none.
func chooseOne[T any](w *world, choices ...T) (chosen T) {
	if len(choices) > 0 {
		chosen = choices[w.random.IntN(len(choices))]
	}
	return chosen
}

func (w *world) drawChance(percent int) bool { return w.random.IntN(100) < percent }
