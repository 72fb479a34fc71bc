package system

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// checkInvariants checks the promises for names, or for all names if it is empty.
func (w *world) checkInvariants(names []string) {
	w.checkEndedAccess(w.state, names, false)
	w.checkGuests(w.state, names, true)
	w.checkCopies()
	if w.checkFragments(); w.drawChance(10) {
		w.checkAudit(chooseOne(w, w.reads...))
	}
	for _, name := range slices.Concat(collections, projects) {
		if w.state.requireOwner(w.getOwner(name), name) != mustSucceed || len(names) > 0 && !slices.Contains(names, name) {
			continue
		}
		w.checkTotals(name)
		if slices.Contains(projects, name) {
			w.checkLinkTargets(name)
			if w.checkProjectBytes(chooseOne(w, w.state.listVersions(name)...)); w.drawChance(25) {
				w.checkProjectView(name)
			}
		} else if ids := w.state.listSnapshots(name); len(ids) > 0 {
			w.checkSnapshotBytes(name, chooseOne(w, ids[len(ids)-1], chooseOne(w, ids...)))
		}
	}
}

// checkFinalState lets every release expire, and reads all saved data without two sites.
func (w *world) checkFinalState() {
	w.recordEvent("final checks")
	w.activateVersion4()
	for enable := buildUserEnable(w); enable != nil; enable = buildUserEnable(w) {
		w.runOperation(enable, "")
	}
	time.Sleep(retentionPeriod + lateEffectDelay)
	w.waitUntilHealthy()
	w.adoptState([]state{w.state})
	w.checkInvariants(nil)
	if !w.hasLostStripes() {
		w.runOperation(buildDiskReplacement(w), "") // Repair must work for whatever the run has left.
		w.repeatUntilSuccess(w.GetAdminProfile("site01"), "fsck")
	}
	w.killTarget("site04")
	w.killTarget("site05")
	time.Sleep(lateEffectDelay)
	for _, key := range w.state.listFacts(kindSnapshot) {
		w.checkSnapshotBytes(key.name, key.path)
	}
	for _, project := range w.listProjects() {
		for _, version := range w.state.listVersions(project) {
			w.checkProjectBytes(version)
		}
	}
}

// checkEndedAccess requires that no read succeeds which s forbids. Unless hasFault, a timeout is no refusal.
func (w *world) checkEndedAccess(s state, names []string, hasFault bool) {
	var probes sync.WaitGroup
	timeout := commandTimeout
	if hasFault {
		timeout = "3s"
	}
	requireRefusal := func(profile string, target []string) {
		arguments := append([]string{"cat", "--timeout", timeout, "--source", chooseOne(w, "auto", "durable")}, target...)
		probes.Go(func() {
			if result, err := w.RunCommand(w.t.Context(), profile, arguments...); err == nil || len(result.Stdout) > 0 {
				w.recordEvent("VIOLATION: %s has no access, but %q returned %d bytes", filepath.Base(profile), arguments, len(result.Stdout))
				w.t.Fail()
			} else if !hasFault && result.ExitCode != exitDenied {
				w.recordEvent("VIOLATION: %s has no access, but got no refusal: %v", filepath.Base(profile), err)
				w.t.Fail()
			}
		})
	}
	for _, name := range slices.Concat(collections, projects) {
		if len(names) > 0 && !slices.Contains(names, name) {
			continue
		}
		var targets, removedTargets [][]string
		for _, key := range w.state.listFacts(kindItem) {
			if strings.Split(key.name, "@")[0] == name && strings.HasPrefix(w.state[key], "file") {
				if targets = append(targets, formatTarget(key.name, key.path)); s[key] == "" {
					removedTargets = append(removedTargets, formatTarget(key.name, key.path))
				}
			}
		}
		if slices.Contains(collections, name) {
			targets = append(targets, formatTarget(name, chooseOne(w, filePaths...)))
		}
		if len(targets) == 0 {
			continue
		}
		for _, user := range users {
			if s.requireRole(user, name, "reader", "manager") == mustFail {
				requireRefusal(w.getProfile(user), chooseOne(w, targets...))
			} else if len(removedTargets) > 0 {
				requireRefusal(w.getProfile(user), chooseOne(w, removedTargets...))
			} else if ids := s.listSnapshots(name); len(ids) > 0 && s.requireSnapshotAccess(user, name) == mustFail {
				requireRefusal(w.getProfile(user), append(chooseOne(w, targets...), "--snapshot", chooseOne(w, ids...)))
			}
		}
		if len(w.revokedProfiles) > 0 {
			requireRefusal(chooseOne(w, w.revokedProfiles...), chooseOne(w, targets...))
		}
	}
	if probes.Wait(); w.t.Failed() {
		w.t.FailNow()
	}
	w.checkSearch(s, names)
	w.checkGuests(s, names, false)
}

// checkLinkTargets requires that each item of project was added by name, or is needed by a link that was.
func (w *world) checkLinkTargets(project string) {
	for _, version := range w.state.listVersions(project) {
		for _, collection := range collections {
			items := itemSet{w.state, version, collection}
			named := items.listLeavesWithRule(ruleMirror, ruleName, rulePinned, unknown)
			closure := items.getTree().findClosure(named)
			for leaf := range items.getTree() {
				w.requireThat(slices.Contains(named, leaf) || slices.Contains(closure, leaf),
					"%s shares %s/%s, which no added link needs: %v", version, collection, leaf, items.getTree())
			}
		}
	}
}

func (w *world) checkCopies() {
	violations := w.listCopyViolations(w.state)
	for _, held := range w.state.listFacts(kindHeld) {
		version := w.state.getItemVersion(held)
		if _, found := w.copies[version]; !found && w.indexes[version.collection] != nil {
			violations = append(violations, fmt.Sprintf("%s holds %v, which has no copy", held.name, version))
		}
	}
	for collection, index := range w.indexes {
		// A restored index keeps an excluded path until the next scan, which checkIndex follows.
		isExcluded := w.state[newFact(kindExcluded, collection)] == isSet && w.state.isScanned(collection) && w.lastRestoreID == ""
		if index[excludedPath] != "" && isExcluded || len(index) > 0 && w.state[newFact(kindUnpublished, collection)] == isSet {
			violations = append(violations, fmt.Sprintf("%s lists excluded or unpublished files: %v", collection, index))
		}
	}
	w.requireThat(len(violations) == 0, "%s", strings.Join(violations, "\n"))
}

// listCopyViolations compares the listed copies with the releases and regions of s.
func (w *world) listCopyViolations(s state) (violations []string) {
	for version, listed := range w.copies {
		if release := s[version.getFact(kindReleased)]; release != "" && release != unknown && listed.DeleteAfter == "" {
			violations = append(violations, fmt.Sprintf("%v was released, but has no delete_after", version))
		}
		if s[version.getFact(kindRetained)] == isSet && listed.RetainUntil == "" && !w.mayBeLost(version) {
			violations = append(violations, fmt.Sprintf("%v is retained, but has no retain_until", version))
		}
		if region := s.getRequiredRegion(version); region != "" && listed.Region != region {
			violations = append(violations, fmt.Sprintf("%v is in the region %q, expected %q", version, listed.Region, region))
		}
	}
	for _, version := range s.listReferencedVersions() {
		listed, found := w.copies[version]
		if s.requireOwner(s.getOwner(version.collection), version.collection) == mustSucceed && (!found || listed.DeleteAfter != "") {
			violations = append(violations, fmt.Sprintf("%v was saved and not released, but its copy is %+v", version, listed))
		}
	}
	return violations
}

// checkFragments requires one group of a stripe for each site, one fragment for each disk, and only sites of its region.
func (w *world) checkFragments() {
	type listedStripe struct {
		ID        uint64
		Region    string
		Fragments []struct {
			Group      int
			Site, Disk string
		}
	}
	for _, stripe := range queryLines[listedStripe](w, w.GetAdminProfile("site01"), "stripe", "list") {
		groupsBySite, usedDisks := map[string]int{}, map[string]bool{}
		for _, fragment := range stripe.Fragments {
			group, found := groupsBySite[fragment.Site]
			isInRegion := stripe.Region == "" || slices.Contains(w.regions[fragment.Site], stripe.Region)
			w.requireThat((!found || group == fragment.Group) && !usedDisks[fragment.Disk] && isInRegion, "%+v is illegal in %+v", fragment, stripe)
			groupsBySite[fragment.Site], usedDisks[fragment.Disk] = fragment.Group, true
		}
	}
}

// fetchDurable returns the output directory, which the caller removes, and the error of the fetch.
func (w *world) fetchDurable(user string, target ...string) (string, error) {
	outputDirectory := w.allocatePath("output")
	if w.mayHaveLostStripes {
		target = append(target, "--timeout", "4s") // A fetch retries an unreadable stripe until then.
	}
	_, err := w.runQuery(w.getProfile(user), append([]string{"fetch", target[0], outputDirectory, "--source", "durable"}, target[1:]...)...)
	return outputDirectory, err
}

func (w *world) checkSnapshotBytes(collection, id string) {
	reader, startTime := w.chooseSnapshotReader(collection), time.Now()
	outputDirectory, err := w.fetchDurable(reader, collection+":", "--snapshot", id)
	defer os.RemoveAll(outputDirectory)
	actual := readTree(outputDirectory)
	w.recordRead(reader, collection, collection, actual, startTime)
	mayFail := false
	for leaf, expected := range w.state.getSnapshotTree(collection, id) {
		mayBeDeleted := w.state.mayBeDeleted(fileVersion{collection, leaf, expected}, time.Now())
		mayFail = mayFail || actual[leaf] != expected || w.snapshotEntries[newPathFact(kindSnapshot, collection, id)][leaf].Unstable
		w.requireThat(actual[leaf] == expected || expected == unknown || mayBeDeleted && actual[leaf] == "",
			"snapshot %s of %s has %q at %s, expected %q: %v", id, collection, actual[leaf], leaf, expected, err)
	}
	if w.requireThat(err == nil || mayFail, "the fetch of snapshot %s of %s has every file, but has failed: %v", id, collection, err); err != nil {
		return
	}
	// A release may expire between the two commands, which only shortens the listing.
	for _, entry := range w.listEntries(w.getProfile(reader), collection+":", "--snapshot", id) {
		w.requireThat(actual[entry.Path] == findContent(entry.Hash),
			"the fetch of snapshot %s of %s has succeeded with %q for %+v", id, collection, actual[entry.Path], entry)
	}
}

// checkProjectBytes fetches PROJECT or PROJECT@TAG as one of the users who have access.
func (w *world) checkProjectBytes(version string) {
	readers := slices.DeleteFunc(slices.Clone(users), func(user string) bool {
		return w.state.requireRole(user, strings.Split(version, "@")[0], "reader", "manager") != mustSucceed
	})
	reader, startTime := chooseOne(w, readers...), time.Now()
	outputDirectory, err := w.fetchDurable(reader, formatTarget(version, "")...)
	defer os.RemoveAll(outputDirectory)
	isComplete, mayFail := true, w.hasWithdrawals[version]
	for _, collection := range collections {
		items, actual := itemSet{w.state, version, collection}, readTree(filepath.Join(outputDirectory, collection))
		w.recordRead(reader, strings.Split(version, "@")[0], collection, actual, startTime)
		for _, leaf := range leafPaths {
			expected := items.getValue(kindItem, leaf)
			w.requireThat(actual[leaf] == expected || actual[leaf] == "" && items.getValue(kindHeld, leaf) != expected,
				"%s reads %q at %s/%s of %s, expected %q: %v", reader, actual[leaf], collection, leaf, version, expected, err)
			isComplete = isComplete && actual[leaf] == expected
			mayFail = mayFail || w.copies[fileVersion{collection, leaf, expected}].Unstable
		}
	}
	w.requireThat(isComplete || err != nil, "the fetch of %s has succeeded without some files", version)
	w.requireThat(!isComplete || mayFail || err == nil, "the fetch of %s has every file, but has failed: %v", version, err)
}
