package system

import (
	"context"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/memnet"
	"github.com/fedstore/fedstore/test/virtual"
)

const (
	// minRequestSize tells the writes of requests from those of HTTP/2's settings, pings and window updates.
	minRequestSize = 70
	// replicationDelay lets a committed entry reach every replica and cached registry.
	replicationDelay = 300 * time.Millisecond
	// lateEffectDelay lets the nodes finish, after the end of a fault, what a failed command has begun.
	lateEffectDelay = 8 * time.Second
)

// operation is one command line with its specification.
type operation struct {
	site, profile string
	// user is empty for an administrator's command.
	user      string
	arguments []string
	// names are the collections and projects that the command changes or reads.
	names []string
	// apply changes a state as exit code 0 promises. It runs after the command, on each possible state. nil
	// means that the command must succeed and changes no fact.
	apply func(state) verdict
	// buildOpposite, unless nil, returns a command after whose success this one must not take effect.
	buildOpposite func() *operation
	// finish, unless nil, runs after the fault has ended. It completes a procedure of several commands.
	finish func()
	// checkResult, unless nil, runs after the observation of a step without a fault.
	checkResult func()
	// buildLaterRun, unless nil, returns the same command again, which first rewrites a file that both cover.
	buildLaterRun func() *operation
	// prepare, unless nil, runs just before the command.
	prepare func()
	// submitForm, unless nil, replaces the command line. It passes its host to setUp.
	submitForm func(ctx context.Context, setUp func(*memnet.Host)) sim.CommandResult

	// lacksOriginals means that a collection's root is absent during the command.
	lacksOriginals bool
	// changedLeaf is a file that is rewritten during the command.
	changedLeaf string
	// isFaulted means that the nodes may have executed the command several times.
	isFaulted          bool
	result             sim.CommandResult
	startTime, endTime time.Time
}

// cost tells a fault where a command's last request is likely to be.
type cost struct {
	requestCount int
	duration     time.Duration
}

func (w *world) newUserOperation(user string, names []string, arguments ...string) *operation {
	return &operation{site: getSite(user), profile: w.getProfile(user), user: user, names: names, arguments: arguments}
}

func (w *world) newAdminOperation(site string, arguments ...string) *operation {
	return &operation{site: site, profile: w.GetAdminProfile(site), arguments: arguments}
}

// newProcedure returns an administrator's command that is repeated until it succeeds, and is followed by finish.
func (w *world) newProcedure(site string, arguments []string, finish func(sim.CommandResult)) *operation {
	o := w.newAdminOperation(site, arguments...)
	o.apply = func(state) verdict { return mayFail }
	o.finish = func() {
		if o.result.ExitCode != 0 {
			o.result = w.repeatUntilSuccess(o.profile, o.arguments...)
		}
		finish(o.result)
	}
	return o
}

// getCostKey is equal for the command lines that send similar requests.
func (o *operation) getCostKey() string {
	if len(o.names) > 0 && o.arguments[0] != "project" {
		isProject := slices.Contains(projects, o.names[0])
		return fmt.Sprint(o.arguments[0], isProject, slices.Contains(o.arguments, "--undo"), slices.Contains(o.arguments, "--region"))
	}
	return strings.Join(o.arguments[:2], " ")
}

// executeOperation runs o. It calls observeRequest, unless that is nil, before each request, numbered from 1.
func (w *world) executeOperation(ctx context.Context, o *operation, observeRequest func(int, *memnet.Connection)) {
	var requestCount, lastRequestNanos atomic.Int64
	setUp := func(host *memnet.Host) {
		host.ObserveWrite = func(connection *memnet.Connection, size int) {
			// The writes of one instant are one request.
			if now := time.Now().UnixNano(); size >= minRequestSize && lastRequestNanos.Swap(now) != now {
				if number := requestCount.Add(1); observeRequest != nil {
					observeRequest(int(number), connection)
				}
			}
		}
	}
	if o.prepare != nil {
		o.prepare()
	}
	o.startTime, o.isFaulted = time.Now(), observeRequest != nil
	if o.submitForm != nil {
		o.result = o.submitForm(ctx, setUp)
	} else {
		o.result = w.runRecorded(virtual.WithHostSetup(ctx, setUp), o.profile, o.arguments...)
	}
	if o.endTime = time.Now(); observeRequest == nil && o.result.ExitCode == 0 {
		if lastRequestNanos.Load() == o.endTime.UnixNano() {
			requestCount.Add(-1) // That write has closed a connection.
		}
		w.costs[o.getCostKey()] = cost{int(requestCount.Load()), min(o.endTime.Sub(o.startTime), 2*time.Second)}
	}
}

func (w *world) runStep(next step) {
	w.random = rand.New(rand.NewPCG(uint64(next.Seed), uint64(crc32.ChecksumIEEE([]byte(next.Action)))))
	w.position = next.Position
	// Most commands do little for a disabled user or a collection that is not scanned, so those states are kept short.
	for _, name := range []string{"user enable", "publish again"} {
		if next.Action == episodeAction {
			break
		}
		if recovery := actions[name].build(w); recovery != nil && (w.drawChance(40) || w.hasEpisodes()) {
			w.runOperation(recovery, chooseOne(w, "", next.Fault))
		}
	}
	build := actions[next.Action].build
	if build == nil {
		build = unattendedActions[next.Action]
	}
	if first := build(w); first != nil {
		w.runOperation(first, next.Fault)
	}
}

// runOperation runs first under a fault, or without one if faultName is empty, and checks the outcome.
func (w *world) runOperation(first *operation, faultName string) {
	outcome := execution{orders: [][]*operation{{first}}}
	if !w.state.hasVersion4() && first.apply != nil && first.submitForm == nil && first.apply(maps.Clone(w.state)) == mustFail {
		first.arguments = append(first.arguments, "--timeout", "4s") // A command that needs version 4 retries until then.
	}
	if faultName != "" {
		outcome = faults[faultName].execute(w, first)
	} else if w.executeOperation(w.t.Context(), first, nil); first.result.ExitCode != 0 {
		w.requireThat(first.apply != nil && first.apply(maps.Clone(w.state)) != mustSucceed, "the command has failed without a fault")
	}
	if outcome.endFault != nil {
		w.checkEndedAccess(mergeStates(w.listCandidates(outcome)), first.names, true)
		outcome.endFault()
		w.recordEvent("  the fault has ended")
		time.Sleep(time.Second)
		if slices.ContainsFunc(outcome.orders[0], func(o *operation) bool { return o.result.ExitCode != 0 }) {
			time.Sleep(lateEffectDelay)
		}
	}
	if first.finish != nil {
		first.finish()
	}
	// checkFiles uses the profile that has run the command, which must see its own changes at once.
	checksOnlyFiles := w.hasEpisodes() && faultName == "" && first.user == w.getOwner(collections[0]) && first.user == w.getOwner(projects[0]) &&
		first.arguments[0] != "transfer" && first.result.ExitCode == 0 && w.drawChance(85)
	if !checksOnlyFiles {
		time.Sleep(replicationDelay)
	}
	if faultName != "" || first.finish != nil {
		w.waitUntilHealthy()
	}
	for _, o := range outcome.orders[0] {
		w.requireThat(o.result.ExitCode != exitUsage, "%q is a usage error", o.arguments)
		if (o.result.ExitCode != 0 || o.isFaulted) && slices.Contains([]string{"protect", "archive"}, o.arguments[0]) {
			w.forgetPendingDeletions(o.names)
		}
	}
	if checksOnlyFiles {
		w.checkFiles(outcome)
	} else {
		w.checkOutcome(outcome)
	}
	if faultName == "" && first.checkResult != nil {
		first.checkResult()
	}
}

// checkFiles checks only the items, snapshots and copies of an episode.
func (w *world) checkFiles(outcome execution) {
	w.adoptObservation(w.listCandidates(outcome), w.observeFiles())
	w.checkCopies()
	for _, project := range w.listProjects() {
		if w.checkLinkTargets(project); w.drawChance(15) {
			w.checkProjectView(project)
		}
	}
	if ids := w.state.listSnapshots(collections[0]); len(ids) > 0 && outcome.orders[0][0].arguments[0] == "protect" && w.drawChance(40) {
		w.checkSnapshotBytes(collections[0], ids[len(ids)-1])
	}
}

func (w *world) checkOutcome(outcome execution) {
	candidates, observed := w.listCandidates(outcome), w.observeState()
	if len(outcome.orders) > 1 && !slices.ContainsFunc(outcome.orders[0], func(o *operation) bool { return o.result.ExitCode != 0 }) {
		candidates = w.selectSerialOutcomes(candidates, observed)
	}
	w.adoptObservation(candidates, observed)
	var names []string
	for _, executed := range outcome.orders[0] {
		names = append(names, executed.names...)
	}
	w.checkInvariants(names)
}

func (w *world) listCandidates(outcome execution) (candidates []state) {
	for _, order := range outcome.orders {
		candidates = append(candidates, applyOrder(w.state, order)...)
	}
	w.requireThat(len(candidates) > 0, "a command has succeeded that must be refused")
	return candidates
}

// selectSerialOutcomes returns the candidates that explain all facts and copies at once. Concurrent commands that both
// succeed must take effect in one order.
func (w *world) selectSerialOutcomes(candidates []state, observed observation) []state {
	var reasons []string
	candidates = slices.DeleteFunc(candidates, func(candidate state) bool {
		next, violations := reconcileStates([]state{candidate}, observed)
		violations = append(violations, w.listCopyViolations(next)...)
		reasons = append(reasons, strings.Join(violations, "; "))
		return len(violations) > 0
	})
	w.requireThat(len(candidates) > 0, "no order of the commands explains the state:\n%s", strings.Join(reasons, "\n"))
	return candidates
}

// adoptState requires that the federation's state is among candidates, and continues from it.
func (w *world) adoptState(candidates []state) { w.adoptObservation(candidates, w.observeState()) }

func (w *world) adoptObservation(candidates []state, observed observation) {
	var violations []string
	w.state, violations = reconcileStates(candidates, observed)
	w.requireThat(len(violations) == 0, "%s", strings.Join(violations, "\n"))
	if w.renewRevokedUsers() {
		w.adoptState([]state{w.state})
	}
	w.updateObligations()
	for collection := range w.indexes {
		w.adoptSnapshotEntries(collection)
		w.checkCopyLifetimes(collection)
		w.checkUnrestrictedCopies(collection)
	}
}
