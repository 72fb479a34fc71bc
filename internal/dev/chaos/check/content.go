package check

import (
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/dev/chaos/history"
)

// checkContent requires every byte that a read returned, also before an error, to be the byte that
// was written. It also rejects "content changed" for a file that never changed.
func checkContent(events []history.Event) []Violation {
	replacedHashes, currentHashes := map[string]bool{}, map[string]string{}
	for event := range selectEvents(events, history.Edit) {
		for path, hash := range event.Files {
			replacedHashes[currentHashes[event.Name+":"+path]] = true
			currentHashes[event.Name+":"+path] = hash
		}
	}
	var violations []Violation
	for event := range selectEvents(events, history.Read, history.Restore, history.Probe) {
		if event.ActualDigest != event.ExpectedDigest {
			violations = append(violations, newEventViolation(event, "%s returned bytes that are not those of version %s", getPathKey(event), event.Hash))
		} else if event.Outcome == history.Corrupt && !replacedHashes[event.Hash] {
			violations = append(violations, newEventViolation(event, "%s never changed, but was reported as changed or corrupt", getPathKey(event)))
		}
	}
	return violations
}

// checkReadYourWrites requires a listing or lookup at any replica to show, for each path, the version of the
// owner's last acknowledged rescan or a later one.
func checkReadYourWrites(events []history.Event) []Violation {
	var violations []Violation
	changes := slices.Collect(selectEvents(events, history.Edit, history.Publish))
	for listing := range selectEvents(events, history.LocalList, history.Lookup) {
		if listing.Outcome != history.OK {
			continue
		}
		var lastPublish history.Event
		legalHashes := map[string][]string{}
		for _, change := range changes {
			if change.Name != listing.Name || change.Start > listing.End {
				continue
			}
			if change.Kind == history.Publish {
				if change.Outcome == history.OK && change.End < listing.Start {
					lastPublish, legalHashes = change, map[string][]string{}
				}
				continue
			}
			for path, hash := range change.Files {
				legalHashes[path] = append(legalHashes[path], hash)
			}
		}
		for _, path := range slices.Concat(slices.Sorted(maps.Keys(lastPublish.Files)), slices.Sorted(maps.Keys(listing.Files))) {
			if listing.Kind == history.Lookup && path != listing.Path {
				continue
			}
			if hash := listing.Files[path]; hash != lastPublish.Files[path] && !slices.Contains(legalHashes[path], hash) {
				violations = append(violations, newViolation([]history.Event{lastPublish, listing},
					"%s:%s was listed as %q after the acknowledgement of %q", listing.Name, path, hash, lastPublish.Files[path]))
				break
			}
		}
	}
	return violations
}

// Version is one version of a file of a collection.
type Version struct{ Collection, Path, Hash string }

// FindSavedVersions returns the versions that must be restorable, each with its acknowledgement: those
// that were protected and whose release was neither requested since nor is still pending.
func FindSavedVersions(events []history.Event) map[Version]history.Event {
	saved, pendingReleases := map[Version]history.Event{}, map[Version]bool{}
	for event := range selectEvents(events, history.Protect, history.Release) {
		for path, hash := range event.Files {
			version := Version{event.Name, path, hash}
			if event.Kind == history.Release {
				delete(saved, version)
				pendingReleases[version] = pendingReleases[version] || event.Outcome != history.OK
			} else if _, exists := saved[version]; !exists && event.Outcome == history.OK && !pendingReleases[version] {
				saved[version] = event
			}
		}
	}
	return saved
}

// checkRestore requires a complete read of every saved version after the promised failure.
func checkRestore(events []history.Event) []Violation {
	restores := map[Version]history.Event{}
	for event := range selectEvents(events, history.Restore) {
		restores[Version{event.Name, event.Path, event.Hash}] = event
	}
	var violations []Violation
	for version, protect := range FindSavedVersions(events) {
		if restore := restores[version]; restore.Outcome != history.OK || restore.ActualDigest != version.Hash {
			violations = append(violations, newViolation([]history.Event{protect, restore},
				"saved version %s of %s:%s was not restored", version.Hash, version.Collection, version.Path))
		} else if !slices.Equal(restore.Regions, protect.Regions) {
			violations = append(violations, newViolation([]history.Event{protect, restore},
				"%s:%s was saved in region %q, expected %q", version.Collection, version.Path, restore.Regions, protect.Regions))
		}
	}
	return violations
}
