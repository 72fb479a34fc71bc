package system

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

func init() {
	registerAction("unprotect", 5, func(w *world) *operation {
		collection := w.chooseCollection()
		return w.newUnprotect(w.chooseActor(collection), collection, w.choosePath())
	}, "unprotect")
	registerAction("unprotect --undo", 2, func(w *world) *operation {
		collection := w.chooseCollection()
		return w.newUndo(w.chooseActor(collection), collection, chooseOne(w, "", w.choosePath()))
	})
	registerAction("snapshot prune", 5, func(w *world) *operation {
		collection := w.chooseCollection()
		return w.newPrune(w.chooseActor(collection), collection, chooseOne(w, 1, 1, 2))
	}, "snapshot prune")
}

func (w *world) listPastVersions(collection, subtree string) (versions []fileVersion) {
	for version := range w.pastVersions {
		if version.collection == collection && isWithin(version.path, subtree) {
			versions = append(versions, version)
		}
	}
	return versions
}

// getHold returns isSet if a retention, an archive, a tag or a frozen project has version, and unknown if one may.
func (s state) getHold(version fileVersion) (hold string) {
	retention, archive := s[version.getFact(kindRetained)], s[version.getFact(kindArchived)]
	if retention == isSet || archive == isSet {
		return isSet
	}
	hold = cmp.Or(retention, archive)
	for _, item := range s.listFacts(kindItem) {
		if item.path != version.collection+"/"+version.path || !s.isImmutable(item.name) {
			continue
		}
		if s[item] == version.content && s[newFact(kindFrozen, item.name)] != unknown {
			return isSet
		} else if s[item] == version.content || s[item] == unknown {
			hold = unknown
		}
	}
	return hold
}

func (w *world) newUnprotect(user, collection, subtree string) *operation {
	o := w.newUserOperation(user, []string{collection}, "unprotect", collection+":"+subtree)
	o.apply = func(s state) verdict {
		hasCopy, hasHold := false, false
		referenced := s.listReferencedVersions()
		for _, version := range w.listPastVersions(collection, subtree) {
			release, hold := version.getFact(kindReleased), s.getHold(version)
			hasCopy, hasHold = hasCopy || slices.Contains(referenced, version) && !w.mayBeLost(version), hasHold || hold != ""
			if hold == isSet {
				continue
			}
			delete(s, version.getFact(kindKept))
			switch {
			case hold == unknown:
				s[release] = unknown
			case s[release] == "":
				s[release] = o.startTime.Add(retentionPeriod - time.Second).Format(time.RFC3339)
			case s[release] == unknown:
				s[release] = w.startTime.Format(time.RFC3339)
			}
		}
		return max(mayFailIf(!hasCopy || hasHold), s.requireOwner(user, collection))
	}
	o.checkResult = func() {
		for version, listed := range w.copies {
			isNamed := version.collection == collection && isWithin(version.path, subtree)
			w.requireThat(o.result.ExitCode != 0 || !isNamed || !listed.hasKeptCopy(), "unprotect has succeeded, but %v is %+v", version, listed)
		}
	}
	o.buildOpposite = func() *operation {
		if w.drawChance(50) {
			return w.newUndo(user, collection, subtree)
		}
		return w.newProtect(user, collection, w.chooseOverlappingPath(subtree))
	}
	return o
}

func (w *world) newUndo(user, collection, subtree string) *operation {
	o := w.newUserOperation(user, []string{collection}, "unprotect", collection+":"+subtree, "--undo")
	o.apply = func(s state) verdict {
		hasRelease, mayLackCopy := false, false
		for _, version := range w.listPastVersions(collection, subtree) {
			mayBeDeleted := s.mayBeDeleted(version, o.endTime)
			hasRelease = hasRelease || s[version.getFact(kindReleased)] != "" && w.copies[version].DeleteAfter != ""
			mayLackCopy = mayLackCopy || mayBeDeleted || w.mayBeLost(version)
			s.cancelRelease(version, !mayBeDeleted)
			s.allowRearchiving(version)
		}
		return max(mayFailIf(!hasRelease || mayLackCopy), s.requireOwner(user, collection))
	}
	o.buildOpposite = func() *operation { return w.newUnprotect(user, collection, subtree) }
	return o
}

func (w *world) newPrune(user, collection string, keptCount int) *operation {
	o := w.newUserOperation(user, []string{collection}, "snapshot", "prune", collection, "--keep-last", fmt.Sprint(keptCount))
	o.apply = func(s state) verdict {
		// The rule selects among all snapshots, and among the complete ones.
		var laterCount, laterCompleteCount int
		for _, id := range slices.Backward(s.listSnapshots(collection)) {
			snapshot := newPathFact(kindSnapshot, collection, id)
			isComplete := s[snapshot] == isSet && w.completeSnapshots[snapshot]
			switch {
			case s[newPathFact(kindRetained, collection, id)] == isSet:
			case laterCompleteCount >= keptCount && s[newFact(kindRetained, collection)] == "":
				delete(s, snapshot)
			case laterCount >= keptCount || s[newFact(kindSnapshot, collection)] == unknown:
				s[snapshot] = unknown
			}
			if laterCount++; isComplete {
				laterCompleteCount++
			}
		}
		return s.requireOwner(user, collection)
	}
	return o
}
