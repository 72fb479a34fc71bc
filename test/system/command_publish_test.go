package system

import (
	"maps"
	"slices"
	"strings"
)

const (
	kindPublisher   = "publisher"   // COLLECTION: the user whose agent indexes it
	kindTransferred = "transferred" // COLLECTION or PROJECT: it has had another owner
	kindExcluded    = "excluded"    // COLLECTION: it excludes excludedPath
	excludedPath    = "c/f2"
)

func init() {
	registerAction("publish", 3, func(w *world) *operation {
		collection := w.chooseCollection()
		w.editTreeRandomly(collection)
		return w.newPublish(w.chooseActor(collection), collection, strings.Fields(chooseOne(w, "", "--rehash", "--region "+narrowRegion,
			"--exclude "+excludedPath, "--exclude "+excludedPath, "--remove-exclude "+excludedPath))...)
	}, "publish")
	registerAction("publish again", 0, func(w *world) *operation {
		for _, collection := range collections {
			if owner := w.getOwner(collection); w.state[newFact(kindPublisher, collection)] != owner {
				return chooseOne(w, w.newTransfer(owner, collection), w.newPublish(owner, collection, "--move", "--confirm-deletions"))
			} else if w.state[newFact(kindExcluded, collection)] == unknown {
				return w.newPublish(owner, collection, "--exclude", excludedPath)
			} else if !w.state.isScanned(collection) {
				return w.newPublish(owner, collection)
			}
		}
		return nil
	})
	registerAction("unpublish", 1, func(w *world) *operation {
		collection := w.chooseCollection()
		return w.newUnpublish(w.chooseActor(collection), collection)
	}, "unpublish")
}

// isScanned reports whether a command certainly finds the collection's present files.
func (s state) isScanned(collection string) bool {
	publisher := s[newFact(kindPublisher, collection)]
	return s[newFact(kindUnpublished, collection)] == "" && publisher != unknown && publisher == s[newFact(kindOwner, collection)]
}

// getIndexedTree returns what a scan of collection finds in s.
func (w *world) getIndexedTree(s state, collection string) tree {
	files := maps.Clone(w.trees[collection])
	if exclusion := s[newFact(kindExcluded, collection)]; exclusion == isSet {
		delete(files, excludedPath)
	} else if exclusion == unknown {
		files[excludedPath] = unknown
	}
	return files
}

func (w *world) newPublish(user, collection string, flags ...string) *operation {
	o := w.newUserOperation(user, []string{collection}, append([]string{"publish", w.getRoot(collection), "--name", collection}, flags...)...)
	o.apply = func(s state) verdict {
		w.lastPublications[collection] = o
		owner, publisher := newFact(kindOwner, collection), newFact(kindPublisher, collection)
		if s[owner] == "" {
			s[owner], s[publisher] = user, user
		}
		isNarrowing := slices.Contains(flags, "--region")
		result := max(s.requireOwner(user, collection), mayFailIf(isNarrowing || s[publisher] != user))
		if slices.Contains(flags, "--move") && s[publisher] != user && s[publisher] != unknown && !s.hasVersion4() {
			return mustFail
		}
		if slices.Contains(flags, "--exclude") {
			s[newFact(kindExcluded, collection)] = isSet
		} else if slices.Contains(flags, "--remove-exclude") {
			result = max(result, mayFailIf(s[newFact(kindExcluded, collection)] != isSet))
			delete(s, newFact(kindExcluded, collection))
		}
		if slices.Contains(flags, "--move") && s[publisher] != user {
			w.lastMoveIDs[collection] = w.allocateID()
		}
		s[publisher] = user
		delete(s, newFact(kindUnpublished, collection))
		if isNarrowing {
			w.narrowedLeaves[collection] = leafPaths
			s.restrictLeaves(collection, leafPaths)
		}
		return result
	}
	o.checkResult = func() {
		if o.result.ExitCode == 0 {
			w.checkIndex(collection, leafPaths)
		}
	}
	o.buildOpposite = func() *operation {
		switch {
		case slices.Contains(flags, "--exclude"):
			return w.newPublish(user, collection, "--remove-exclude", excludedPath)
		case slices.Contains(flags, "--remove-exclude"):
			return w.newPublish(user, collection, "--exclude", excludedPath)
		}
		return w.newUnpublish(user, collection)
	}
	return o
}

func (w *world) newUnpublish(user, collection string) *operation {
	o := w.newUserOperation(user, []string{collection}, "unpublish", collection)
	o.apply = func(s state) verdict {
		s[newFact(kindUnpublished, collection)], s[newPathFact(kindFormer, collection, kindUnpublished)] = isSet, isSet
		return s.requireOwner(user, collection)
	}
	o.buildOpposite = func() *operation { return w.newPublish(user, collection) }
	return o
}
