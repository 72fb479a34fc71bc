package system

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/stretchr/testify/require"
)

const (
	kindArchived    = "archived"     // a fileVersion that an archive holds
	kindWasArchived = "was archived" // a fileVersion that an undo may archive again
	kindQuota       = "quota"        // USER: bytes
)

// archivedPaths have only files that no edit deletes, so that the model's trees need no archived versions.
var archivedPaths = []string{"a/f1", "b/f1", "c/f1", otherRegionDirectory}

func init() {
	registerAction("archive", 3, func(w *world) *operation {
		collection := w.chooseCollection()
		w.editTreeRandomly(collection)
		return w.newArchive(w.chooseActor(collection), collection, chooseOne(w, archivedPaths...))
	}, "archive")
	registerAction("unprotect --archived", 2, func(w *world) *operation {
		collection := w.chooseCollection()
		return w.newArchiveRelease(w.chooseActor(collection), collection, chooseOne(w, "", chooseOne(w, archivedPaths...)))
	})
	registerAction("delete archived original", 2, checkArchivedFileWithoutOriginal)
	registerAction("snapshot prune --undo", 1, func(w *world) *operation {
		collection := w.chooseCollection()
		return w.newPruneUndo(w.chooseActor(collection), collection)
	})
	registerAction("quota set", 1, func(w *world) *operation { return w.newQuotaChange(chooseOne(w, owners...)) }, "quota set")
}

func (w *world) newArchive(user, collection, subtree string) *operation {
	o := w.newProtect(user, collection, subtree)
	applyProtect, leaf := o.apply, listLeaves(subtree)[0]
	o.arguments[0], o.buildLaterRun = "archive", nil
	o.apply = func(s state) verdict {
		if !s.hasVersion4() && s[newFact(kindVersion, "")] != unknown {
			return mustFail
		}
		result, version := applyProtect(s), fileVersion{collection, leaf, w.trees[collection][leaf]}
		if s[version.getFact(kindArchived)] = isSet; o.result.ExitCode == 0 {
			s[version.getFact(kindKept)] = isSet
		}
		isAway := slices.ContainsFunc(s.listFacts(kindSite), func(key fact) bool { return s[key] == "away" })
		return max(result, mayFailIf(isAway || w.mayHaveLostStripes))
	}
	o.buildOpposite = func() *operation { return w.newArchiveRelease(user, collection, w.chooseOverlappingPath(subtree)) }
	return o
}

func (w *world) newArchiveRelease(user, collection, subtree string) *operation {
	o := w.newUnprotect(user, collection, subtree)
	applyRelease := o.apply
	o.arguments = append(o.arguments, "--archived")
	o.apply = func(s state) verdict {
		stillArchived := state{}
		for _, version := range w.listPastVersions(collection, subtree) {
			archived := version.getFact(kindArchived)
			previous := s[archived]
			if delete(s, archived); previous == "" {
				continue
			}
			switch s[version.getFact(kindWasArchived)] = isSet; s.getHold(version) {
			case isSet:
				stillArchived[archived] = previous
			case unknown:
				stillArchived[archived] = unknown
			}
		}
		result := applyRelease(s)
		maps.Copy(s, stillArchived)
		return result
	}
	o.buildOpposite = func() *operation {
		return chooseOne(w, w.newUndo(user, collection, subtree), w.newArchive(user, collection, chooseOne(w, archivedPaths...)))
	}
	return o
}

// allowRearchiving follows an undo or a restore, either of which may cancel the release that ended the hold of version.
func (s state) allowRearchiving(version fileVersion) {
	if archived := version.getFact(kindArchived); s[archived] == "" && s[version.getFact(kindWasArchived)] != "" {
		s[archived] = unknown
	}
}

// checkArchivedFileWithoutOriginal deletes an original that has just been archived, and fetches it back after a scan.
func checkArchivedFileWithoutOriginal(w *world) *operation {
	collection, leaf := w.chooseCollection(), chooseOne(w, archivedPaths[:3]...)
	owner, root := w.getOwner(collection), w.getRoot(collection)
	archive := w.newArchive(owner, collection, leaf)
	if w.runOperation(archive, ""); archive.result.ExitCode != 0 {
		return nil
	}
	w.recordEvent("  the original of %s:%s is deleted", collection, leaf)
	require.NoError(w.t, os.Remove(filepath.Join(root, leaf)))
	w.runOperation(w.newProtect(owner, collection, leaf), "")
	w.repeatUntilSuccess(w.getProfile(owner), "fetch", collection+":"+leaf, root)
	actual := readTree(root)[leaf]
	w.requireThat(actual == w.trees[collection][leaf], "the archive has %q at %s, expected %q", actual, leaf, w.trees[collection][leaf])
	return w.newPublish(owner, collection)
}

func (w *world) newPruneUndo(user, collection string) *operation {
	o := w.newUserOperation(user, []string{collection}, "snapshot", "prune", collection, "--undo")
	o.apply = func(s state) verdict {
		if !s.hasVersion4() && s[newFact(kindVersion, "")] != unknown {
			return mustFail
		}
		// Each pruned snapshot may be within its retention period, and those that the command names certainly return.
		s[newFact(kindSnapshot, collection)] = unknown
		if o.result.ExitCode == 0 {
			for _, kept := range simtest.DecodeLines[struct{ ID uint64 }](w.t, o.result) {
				s[newPathFact(kindSnapshot, collection, fmt.Sprint(kept.ID))] = isSet
			}
		}
		return s.requireOwner(user, collection)
	}
	o.buildOpposite = func() *operation { return w.newPrune(user, collection, 1) }
	return o
}

// newQuotaChange sets a quota that no run reaches.
func (w *world) newQuotaChange(user string) *operation {
	size := chooseOne(w, "none", fmt.Sprint((1+w.random.Int64N(20))<<30), fmt.Sprint(30<<30))
	o := w.newAdminOperation(getSite(user), "quota", "set", user, size)
	o.apply = func(s state) verdict {
		if !s.hasVersion4() && s[newFact(kindVersion, "")] != unknown {
			return mustFail
		}
		s.setValue(newFact(kindQuota, user), strings.TrimPrefix(size, "none"))
		return mustSucceed
	}
	o.buildOpposite = func() *operation { return w.newQuotaChange(user) }
	return o
}

func (w *world) observeQuotas(observed observation) {
	if !observed.values.hasVersion4() {
		return
	}
	type listedUsage struct {
		Name       string
		QuotaBytes json.Number `json:"quota_bytes"`
	}
	for _, user := range owners {
		observed.addScope(kindQuota, user)
	}
	for _, listed := range queryLines[listedUsage](w, w.GetAdminProfile("site01"), "usage") {
		observed.addValue(newFact(kindQuota, listed.Name), listed.QuotaBytes.String())
	}
}
