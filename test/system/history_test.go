package system

import (
	"maps"
	"slices"
	"strings"
	"time"
)

// history has what earlier observations and commands imply for later ones. A restore does not revert it.
type history struct {
	// snapshotTimes has the time that was first listed for each snapshot, and snapshotEntries its entries by path.
	snapshotTimes   map[fact]string
	snapshotEntries map[fact]map[string]listedEntry
	// earliestDeletions has the time until which each copy that was listed must stay.
	earliestDeletions map[fileVersion]time.Time
	// lastReferences has the last time at which a snapshot, an item or an archive was seen to have each version.
	lastReferences map[fileVersion]time.Time
	// projectCopies has the versions that a project's protect may have saved.
	projectCopies map[fileVersion]bool
	// narrowedLeaves has, by collection, the paths that any command has tried to restrict to narrowRegion.
	narrowedLeaves map[string][]string
	// deletedLeaves has, by collection, a version without content for each deletion.
	deletedLeaves map[string][]fileVersion
	reads         []auditedRead
}

func newHistory() history {
	return history{
		snapshotTimes: map[fact]string{}, snapshotEntries: map[fact]map[string]listedEntry{}, earliestDeletions: map[fileVersion]time.Time{},
		lastReferences: map[fileVersion]time.Time{}, projectCopies: map[fileVersion]bool{}, narrowedLeaves: map[string][]string{},
		deletedLeaves: map[string][]fileVersion{},
	}
}

// observeSnapshot requires that the ID of snapshot has never named another one, and lists it once.
func (w *world) observeSnapshot(profile string, snapshot fact, creationTime string) {
	firstTime, found := w.snapshotTimes[snapshot]
	w.requireThat(!found || firstTime == creationTime, "%v is of %s, but named a snapshot of %s", snapshot, creationTime, firstTime)
	if found {
		return
	}
	w.snapshotTimes[snapshot], w.snapshotEntries[snapshot] = creationTime, map[string]listedEntry{}
	for _, entry := range w.listEntries(profile, snapshot.name+":", "--snapshot", snapshot.path) {
		w.snapshotEntries[snapshot][entry.Path] = entry
	}
}

// adoptSnapshotEntries compares each snapshot with its listing, from which it learns what a failed protect has saved.
func (w *world) adoptSnapshotEntries(collection string) {
	s, ids := w.state, w.state.listSnapshots(collection)
	for index, id := range ids {
		entries, found := w.snapshotEntries[newPathFact(kindSnapshot, collection, id)]
		if !found || s[newPathFact(kindSnapshot, collection, id)] != isSet {
			continue
		}
		saved, isLast := s.getSnapshotTree(collection, id), index == len(ids)-1 && s[newFact(kindSnapshot, collection)] == ""
		s[newPathFact(kindRecorded, collection, id)] = isSet
		for _, leaf := range leafPaths {
			entry, keys := entries[leaf], []fact{{kindSaved, collection, leaf, id}}
			version := fileVersion{collection, leaf, findContent(entry.Hash)}
			if s.setValue(keys[0], saved[leaf]); isLast {
				keys = append(keys, newPathFact(kindLatest, collection, leaf))
			}
			for _, key := range keys {
				if listed := w.copies[version]; s[key] == unknown && entry.hasKeptCopy() && !entry.Unstable && listed.hasKeptCopy() && !listed.Unstable && !w.mayBeLost(version) {
					s[key] = version.content
				}
				mayBeDeleted := s[fileVersion{collection, leaf, s[key]}.getFact(kindReleased)] != "" && !entry.hasKeptCopy()
				w.requireThat(s[key] == unknown || s[key] == version.content || mayBeDeleted,
					"snapshot %s lists %q, but %v is %q", id, version.content, key, s[key])
			}
		}
	}
}

// checkCopyLifetimes requires a retention period before each deletion, and the release of each copy without a reference.
func (w *world) checkCopyLifetimes(collection string) {
	const clockTolerance = 2 * time.Second
	now := time.Now()
	for version, earliestTime := range w.earliestDeletions {
		if _, found := w.copies[version]; !found && version.collection == collection {
			w.requireThat(now.Add(clockTolerance).After(earliestTime) || w.mayBeLost(version), "%v is gone %v early", version, earliestTime.Sub(now))
			delete(w.earliestDeletions, version)
		}
	}
	for _, snapshot := range w.state.listFacts(kindSnapshot) {
		for leaf, entry := range w.snapshotEntries[snapshot] {
			w.lastReferences[fileVersion{snapshot.name, leaf, findContent(entry.Hash)}] = now
		}
	}
	for _, item := range w.state.listFacts(kindItem) {
		w.lastReferences[w.state.getItemVersion(item)] = now
	}
	for version, listed := range w.copies {
		if version.collection != collection {
			continue
		}
		w.earliestDeletions[version] = now.Add(retentionPeriod)
		if deletionTime, err := time.Parse(time.RFC3339, listed.DeleteAfter); err == nil {
			w.earliestDeletions[version] = deletionTime
		}
		if listed.Archived || listed.DeleteAfter != "" || w.projectCopies[version] || w.state.getHold(version) != "" || w.lastReferences[version].IsZero() {
			w.lastReferences[version] = now
		}
		// A restore pins the copies of lost holds, and an episode has none.
		w.requireThat(!w.hasEpisodes() || now.Sub(w.lastReferences[version]) < retentionPeriod+lateEffectDelay, "%v has no reference, but is not released", version)
	}
}

// forgetPendingDeletions follows a failed protect of names. The released copies that its stage has claimed are no longer listed.
func (w *world) forgetPendingDeletions(names []string) {
	maps.DeleteFunc(w.earliestDeletions, func(version fileVersion, _ time.Time) bool {
		return slices.Contains(names, version.collection) && w.copies[version].DeleteAfter != ""
	})
}

// listRestrictableLeaves returns the narrowed paths, and those to which they lead through any versions of the links.
func (w *world) listRestrictableLeaves(collection string) []string {
	leaves, trees := slices.Clone(w.narrowedLeaves[collection]), listLinkTrees(slices.Concat(w.listPastVersions(collection, ""), w.deletedLeaves[collection]))
	for index := 0; index < len(leaves) && len(leaves) < len(leafPaths); index++ {
		for _, links := range trees {
			if chain, targets := links.resolveLink(leaves[index]); len(chain) > 0 {
				leaves = appendMissing(leaves, targets...)
			} else if slices.Contains(nestedPaths, leaves[index]) && !slices.Contains(w.narrowedLeaves[collection], leaves[index]) {
				leaves = appendMissing(leaves, variablePath) // A dangling link restricts the first absent path.
			}
		}
	}
	return leaves
}

func appendMissing(leaves []string, added ...string) []string {
	for _, leaf := range added {
		if !slices.Contains(leaves, leaf) {
			leaves = append(leaves, leaf)
		}
	}
	return leaves
}

// checkUnrestrictedCopies requires a reason for each regular file in narrowRegion. Equal contents move together.
func (w *world) checkUnrestrictedCopies(collection string) {
	leaves, versions := w.listRestrictableLeaves(collection), w.listPastVersions(collection, "")
	for version, listed := range w.copies {
		hasReason := strings.HasPrefix(version.content, linkPrefix) || slices.Contains(leaves, version.path) || slices.ContainsFunc(versions, func(other fileVersion) bool {
			return other.content == version.content && slices.Contains(leaves, other.path)
		})
		w.requireThat(version.collection != collection || listed.Region != narrowRegion || hasReason,
			"%v is in the region %q, which only %q may have", version, narrowRegion, leaves)
	}
}
