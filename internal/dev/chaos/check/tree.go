package check

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/fedstore/fedstore/internal/dev/chaos/history"
)

func getSnapshotKey(event history.Event) string {
	return fmt.Sprintf("%s in snapshot %d", getPathKey(event), event.SnapshotID)
}

// findDifference returns "" for equal trees.
func findDifference(expected, actual map[string]string) string {
	for _, path := range slices.Concat(slices.Sorted(maps.Keys(expected)), slices.Sorted(maps.Keys(actual))) {
		if expected[path] != actual[path] {
			return fmt.Sprintf("%s is %q, expected %q", path, actual[path], expected[path])
		}
	}
	return ""
}

// checkSnapshots requires every successful fetch of a snapshot to give the tree that was protected, and
// one such fetch of each retained snapshot after the promised failure.
func checkSnapshots(events []history.Event) []Violation {
	fetches := map[string][]history.Event{}
	for event := range selectEvents(events, history.FetchTree, history.RestoreTree) {
		fetches[getSnapshotKey(event)] = append(fetches[getSnapshotKey(event)], event)
	}
	retention := newRetentionHistory(events)
	var violations []Violation
	for protect := range selectEvents(events, history.Snapshot, history.FinishJob) {
		if protect.Outcome != history.OK {
			continue
		}
		key, restore := getSnapshotKey(protect), history.Event{}
		for _, fetch := range fetches[key] {
			if fetch.Kind == history.RestoreTree {
				restore = fetch
			}
			difference := findDifference(protect.Files, fetch.Files)
			if fetch.Outcome == history.OK && difference != "" {
				violations = append(violations, newViolation([]history.Event{protect, fetch}, "%s: %s", key, difference))
			}
		}
		if restore.Outcome != history.OK && retention.isRetained(protect.Name, protect.SnapshotID, math.MaxInt64) {
			violations = append(violations, newViolation([]history.Event{protect, restore}, "%s was not restored", key))
		}
	}
	return violations
}

// checkProjectTrees treats each mirroring project as one register that holds a whole tree, which must be
// restored after the promised failure.
func checkProjectTrees(events []history.Event) []Violation {
	projects, registers := findNames(events, history.Mirror), registerSet{}
	var violations []Violation
	for event := range selectEvents(events, history.Mirror, history.FetchTree, history.RefreshMirror, history.RestoreTree) {
		switch digest := fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q", event.Files))); {
		case !projects[event.Name]:
		case event.Kind == history.Mirror:
			registers.addWrite(event.Name, digest, event)
		case event.Outcome == history.OK:
			registers.addRead(event.Name, digest, event)
		case event.Kind == history.RestoreTree:
			violations = append(violations, newEventViolation(event, "project %s was not restored", event.Name))
		}
	}
	return append(violations, registers.checkLinearizability(unordered)...)
}
