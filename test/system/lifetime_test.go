package system

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"
)

// The kinds of the facts that say which copies must exist, and where. The invariants check them.
const (
	kindLatest     = "latest"     // COLLECTION, PATH: the content in the last snapshot
	kindRecorded   = "recorded"   // COLLECTION, ID: the model knows the snapshot's tree
	kindSaved      = "saved"      // COLLECTION, PATH, ID: the content in that snapshot
	kindKept       = "kept"       // a fileVersion that a project's protect has saved
	kindReleased   = "released"   // a fileVersion: the earliest time at which it may be deleted
	kindHeld       = "held"       // as kindItem: the content, if it must have a copy
	kindRestricted = "restricted" // COLLECTION, PATH, or a fileVersion: its copies are in narrowRegion, or in the region of the value
	kindRetained   = "retained"   // COLLECTION, ID, or a fileVersion: it is under --retain-until
)

// isExempt, as the kindRestricted of a fileVersion, overrides that of its path.
const isExempt = "exempt"

func init() {
	registerAction("expire releases", 3, func(w *world) *operation {
		if !slices.ContainsFunc(slices.Collect(maps.Values(w.copies)), func(listed listedEntry) bool { return listed.DeleteAfter != "" }) {
			return nil
		}
		time.Sleep(retentionPeriod + lateEffectDelay)
		w.adoptState([]state{w.state})
		w.checkInvariants(nil)
		for version, listed := range w.copies {
			deletionTime, err := time.Parse(time.RFC3339, listed.DeleteAfter)
			w.requireThat(err != nil || time.Since(deletionTime) < retentionPeriod, "%v is still listed, with delete_after %s", version, listed.DeleteAfter)
		}
		return nil
	})
}

func (v fileVersion) getFact(kind string) fact { return fact{kind, v.collection, v.path, v.content} }

func (s state) getItemVersion(item fact) fileVersion {
	collection, leaf, _ := strings.Cut(item.path, "/")
	return fileVersion{collection, leaf, s[item]}
}

// listSnapshots returns the IDs of the snapshots that are not pruned, oldest first.
func (s state) listSnapshots(collection string) (ids []string) {
	for _, key := range s.listFacts(kindSnapshot) {
		if key.name == collection && key.path != "" {
			ids = append(ids, key.path)
		}
	}
	slices.SortStableFunc(ids, func(a, b string) int { return cmp.Compare(len(a), len(b)) })
	return ids
}

// getSnapshotTree has a value for every leaf.
func (s state) getSnapshotTree(collection, id string) tree {
	saved := tree{}
	for _, leaf := range leafPaths {
		if saved[leaf] = s[fact{kindSaved, collection, leaf, id}]; s[newPathFact(kindRecorded, collection, id)] != isSet {
			saved[leaf] = unknown
		}
	}
	return saved
}

// listReferencedVersions returns the versions that a snapshot or a project's protect keeps, and that are not released.
func (s state) listReferencedVersions() (versions []fileVersion) {
	for key, value := range s {
		if key.kind == kindKept && value == isSet {
			versions = append(versions, fileVersion{key.name, key.path, key.detail})
		} else if key.kind == kindSaved && value != unknown && s[newPathFact(kindSnapshot, key.name, key.detail)] == isSet {
			versions = append(versions, fileVersion{key.name, key.path, value})
		}
	}
	return slices.DeleteFunc(versions, func(version fileVersion) bool { return s[version.getFact(kindReleased)] != "" })
}

// mayBeDeleted reports whether a release of version may have expired at instant.
func (s state) mayBeDeleted(version fileVersion, instant time.Time) bool {
	release := s[version.getFact(kindReleased)]
	deletionTime, err := time.Parse(time.RFC3339, release)
	return release != "" && (err != nil || !instant.Before(deletionTime))
}

// getRequiredRegion returns the region that the copy of version must have, or "".
func (s state) getRequiredRegion(version fileVersion) string {
	switch own := s[version.getFact(kindRestricted)]; {
	case own == isSet || own == "" && s[newPathFact(kindRestricted, version.collection, version.path)] == isSet:
		return narrowRegion
	case own == "" && isWithin(version.path, otherRegionDirectory) && s[newPathFact(kindRestricted, version.collection, otherRegionDirectory)] == otherRegion:
		return otherRegion
	}
	return ""
}

// isImmutable reports whether version may be a tag or a frozen project.
func (s state) isImmutable(version string) bool {
	return strings.Contains(version, "@") || s[newFact(kindFrozen, version)] != ""
}

// updateObligations forgets the copies whose release may have expired, and records the saved versions that projects pin.
func (w *world) updateObligations() {
	s := w.state
	for version, listed := range w.copies {
		// A release that was unknown has not happened, so the copy must stay.
		if release := version.getFact(kindReleased); s[release] == unknown && listed.DeleteAfter == "" && !w.mayBeLost(version) {
			delete(s, release)
		}
	}
	for key, value := range s {
		switch key.kind {
		case kindSaved, kindLatest:
			if s.mayBeDeleted(fileVersion{key.name, key.path, value}, time.Now()) {
				s[key] = unknown
			}
		case kindHeld:
			if s[newPathFact(kindItem, key.name, key.path)] != value || s[s.getItemVersion(key).getFact(kindReleased)] != "" {
				delete(s, key)
			}
		}
	}
	referenced := s.listReferencedVersions()
	for index, backup := range w.backups {
		w.backups[index].retained = slices.DeleteFunc(backup.retained, func(version fileVersion) bool { return !slices.Contains(referenced, version) })
	}
	for _, item := range s.listFacts(kindItem) {
		// From version 4 on, a prune also keeps what a project's current version pins.
		if (s.isImmutable(item.name) || s.hasVersion4()) && slices.Contains(referenced, s.getItemVersion(item)) {
			s[newPathFact(kindHeld, item.name, item.path)] = s[item]
		}
	}
}
