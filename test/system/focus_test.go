package system

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// focus restricts a plan to the actions of one area, so that rare conditions of that area coincide.
type focus struct {
	// weights replace those of the actions.
	weights map[string]int
	// episodeLength is the number of steps on one new collection and project, or 0 to keep the initial names. Regions,
	// removals and holds accumulate, so a short episode reaches states that a long plan has left for good.
	episodeLength int
	stepCount     int
	faultPercent  int
}

const (
	orderFocus, restoreFocus = "order", "restore"
	// episodeAction replaces all collections and projects.
	episodeAction = "new episode"
	// positionCount is the number of requests, or of parts of its duration, at which a fault can hit a command.
	positionCount = 3
)

var focuses = map[string]focus{
	"project-links": {episodeLength: 20, stepCount: 200, weights: map[string]int{
		"project add": 14, "project update": 8, "project update --no-scan": 3, "project remove": 8, "project tag": 2,
		"project tag --delete": 1, "protect": 2, "protect project": 1, "edit": 3,
	}},
	"region-links": {episodeLength: 8, stepCount: 96, weights: map[string]int{
		"protect": 6, "protect --region": 5, "protect project": 4, "protect project --region": 2, "project add": 4, "project update": 2,
		"protect project without originals": 1, "unprotect": 1, "edit": 3, "project remove": 1, "restart the agent": 1,
		"protect a project's path": 2, "protect in the other region": 1,
	}},
	"lifetime": {episodeLength: 20, stepCount: 80, faultPercent: 5, weights: map[string]int{
		"protect": 8, "protect --retain-until": 1, "protect project": 5, "protect project without originals": 1, "unprotect": 6,
		"unprotect --undo": 3, "snapshot prune": 5, "snapshot prune --undo": 1, "project add": 4, "project update": 3, "project remove": 2,
		"project tag": 3, "project tag --delete": 2, "project freeze": 1, "archive": 1, "unprotect --archived": 1, "compact": 2, "expire releases": 2,
		"protect a changing file": 1, "protect project --retain-until": 1, "protect a project's path": 1,
	}},
	restoreFocus: {stepCount: 1 + 3*len(restoreCycle), faultPercent: 10, weights: map[string]int{
		"stripe approve-release": 1, "protect": 3, "protect --region": 3, "protect in the other region": 2, "repeat a narrowing": 2, "protect project": 1,
		"publish": 2, "unpublish": 1, "unprotect": 3, "snapshot prune": 2, "expire releases": 2, "compact": 2, "archive": 1, "unprotect --archived": 1,
		"project create and add": 2, "project add": 1, "project update": 1, "project remove": 2, "project tag": 1, "project tag --delete": 1, "project freeze": 1,
		"project delete": 1, "grant": 1, "revoke": 2, "group remove": 1, "guest revoke": 1, "transfer": 3, "user disable": 1, "user revoke-credentials": 2,
		"procedure": 2, "site join": 2, "erase a path": 1,
	}},
	// Its actions have an opposite. listOrderSteps enumerates them, each as often as its weight.
	orderFocus: {episodeLength: 10, stepCount: 30, weights: map[string]int{
		"protect": 2, "protect project": 2, "unprotect": 2, "unprotect --undo": 1, "project add": 1, "project update": 1, "project remove": 1,
		"project tag": 1, "project tag --delete": 1, "grant": 1, "revoke": 1, "publish": 1, "unpublish": 1, "user disable": 1, "console form": 1,
	}},
}

// shortOrderActions also have an opposite, and are enumerated only at the last position.
var shortOrderActions = []string{
	"archive", "unprotect --archived", "snapshot prune --undo", "protect --retain-until", "protect --region", "transfer", "group add", "group remove",
	"guest policy", "project describe", "site set", "site away", "quota set",
}

// restoreCycle repeats in a plan of restoreFocus. An empty action is drawn.
var restoreCycle = []string{"", "core backup", "", "", "", "", "core restore", "protect everything"}

// freezeActions end every second episode of project-links.
var freezeActions = []string{"project freeze", "project remove", "project tag", "project remove", "project tag"}

// orderFaults deliver a command, or a part of it, after its opposite.
var orderFaults = []string{"lost reply", "late request", "overtaken", "stalled node", "late proposal", "stale replica"}

func init() {
	registerAction(episodeAction, 0, startEpisode)
	registerAction("restart the agent", 0, func(w *world) *operation {
		agent := getSite(owners[0]) + "-agent"
		if w.killTarget(agent); w.drawChance(50) {
			w.deleteStateFiles(getSite(owners[0]), "agent", "cache-v1-*")
		}
		w.startTarget(agent)
		time.Sleep(agentStartDelay)
		return nil
	})
}

func listByWeight(weights map[string]int) (names []string) {
	for _, name := range slices.Sorted(maps.Keys(weights)) {
		names = append(names, slices.Repeat([]string{name}, weights[name])...)
	}
	return names
}

// listOrderSteps returns each combination of an action, a fault and a position, in a fixed random order.
func listOrderSteps() (steps []step) {
	for _, name := range listByWeight(focuses[orderFocus].weights) {
		for _, faultName := range orderFaults {
			for position := range positionCount {
				steps = append(steps, step{Action: name, Fault: faultName, Position: position + 1})
			}
		}
	}
	for _, name := range shortOrderActions {
		for _, faultName := range orderFaults {
			steps = append(steps, step{Action: name, Fault: faultName, Position: positionCount})
		}
	}
	rand.New(rand.NewPCG(0, 0)).Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	return steps
}

// newFocusedPlan draws the steps of a focus. For orderFocus, consecutive seeds take consecutive parts of listOrderSteps.
func newFocusedPlan(name string, seed int) plan {
	selected, drawn, random := focuses[name], plan{Focus: name}, rand.New(rand.NewPCG(uint64(seed), 0))
	names, orderSteps := listByWeight(selected.weights), listOrderSteps()
	for index := range selected.stepCount {
		if selected.episodeLength > 0 && index%selected.episodeLength == 0 {
			drawn.Steps = append(drawn.Steps, step{Action: episodeAction, Seed: random.IntN(1 << 20)})
		}
		next := step{Action: names[random.IntN(len(names))]}
		// The freeze is late, since it refuses every later addition.
		if remainingCount := 2*selected.episodeLength - index%max(1, 2*selected.episodeLength); name == "project-links" && remainingCount <= len(freezeActions) {
			next.Action = freezeActions[len(freezeActions)-remainingCount]
		} else if name == restoreFocus && index == 0 {
			next.Action = "share widely"
		} else if name == orderFocus {
			next = orderSteps[(seed*selected.stepCount+index)%len(orderSteps)]
		} else if random.IntN(100) < selected.faultPercent {
			next.Fault = orderFaults[random.IntN(len(orderFaults))]
		}
		if name == restoreFocus && index > 0 {
			next.Action = cmp.Or(restoreCycle[(index-1)%len(restoreCycle)], next.Action)
		}
		next.Seed = random.IntN(1 << 20)
		drawn.Steps = append(drawn.Steps, next)
	}
	return drawn
}

func (w *world) hasEpisodes() bool { return focuses[w.focus].episodeLength > 0 }

// startEpisode forgets all collections and projects, and creates one of each with a random tree. Each federation has its
// own process, so it can replace the package's lists of names.
func startEpisode(w *world) *operation {
	for enable := buildUserEnable(w); enable != nil; enable = buildUserEnable(w) {
		w.runOperation(enable, "")
	}
	if len(w.trees) > 0 {
		w.adoptState([]state{w.state})
		w.checkInvariants(nil)
	}
	maps.DeleteFunc(w.state, func(key fact, _ string) bool {
		return slices.Contains(slices.Concat(collections, projects), strings.Split(key.name, "@")[0])
	})
	clear(w.pastVersions)
	w.history = newHistory()
	id := w.allocateID()
	collections, projects = []string{fmt.Sprint("survey", id)}, []string{fmt.Sprint("paper", id)}
	owner, collection, project := owners[0], collections[0], projects[0]
	w.createTree(collection)
	for _, link := range linkPaths {
		w.writeLeaf(collection, link, linkPrefix+chooseOne(w, linkTexts[link]...))
	}
	w.editTreeRandomly(collection)
	w.runOperation(w.newPublish(owner, collection), "")
	w.runOperation(w.newProjectCreate(owner, project), "")
	w.runOperation(w.newProjectAdd(owner, project, collection, chooseOne(w, "a", "a", w.choosePath()), chooseOne(w, "content", "content", "keep"), ""), "")
	switch {
	case w.focus == "region-links" && w.drawChance(50):
		w.runOperation(w.newProtect(owner, collection, otherRegionDirectory, "--region", otherRegion), "")
	case w.focus == orderFocus:
		w.runOperation(w.newGrant(owner, project, users[2], "reader"), "")
	}
	if w.focus != "project-links" && w.drawChance(60) {
		return w.newProtect(owner, collection, "")
	}
	return nil
}

// observeFiles reads only the items, snapshots and copies of an episode, which takes a tenth of the commands of observeState.
func (w *world) observeFiles() observation {
	observed := w.startObservation()
	if collection := collections[0]; w.state[newFact(kindOwner, collection)] != "" {
		w.observeCopies(observed, w.getProfile(w.getOwner(collection)), collection)
	}
	for _, project := range w.listProjects() {
		w.observeItems(observed, w.getProfile(w.getOwner(project)), project)
	}
	return observed
}
