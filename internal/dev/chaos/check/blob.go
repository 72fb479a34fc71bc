package check

import (
	"maps"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/dev/chaos/history"
)

// retentionHistory has the events that commit, prune and release snapshots, by collection.
type retentionHistory map[string][]history.Event

func newRetentionHistory(events []history.Event) retentionHistory {
	byCollection := retentionHistory{}
	for event := range selectEvents(events, history.Snapshot, history.Prune, history.ReleaseTree) {
		byCollection[event.Name] = append(byCollection[event.Name], event)
	}
	return byCollection
}

// isRetained reports whether no request that began before end can have pruned or released the snapshot.
// The protects of a pruned collection are sequential, and those of an unchanged tree share one snapshot.
func (h retentionHistory) isRetained(collection string, snapshotID uint64, end time.Duration) bool {
	events := h[collection]
	// countLaterTrees returns the most snapshots after snapshotID that can exist at limit.
	countLaterTrees := func(limit time.Duration) (treeCount int) {
		var lastTree map[string]string
		for event := range selectEvents(events, history.Snapshot) {
			if event.Outcome == history.OK && event.SnapshotID == snapshotID {
				lastTree = event.Files
			} else if lastTree != nil && event.Start < limit && !maps.Equal(lastTree, event.Files) {
				lastTree, treeCount = event.Files, treeCount+1
			}
		}
		return treeCount
	}
	return !slices.ContainsFunc(events, func(event history.Event) bool {
		switch {
		case event.Kind == history.Snapshot || event.Start >= end:
			return false
		case event.Kind == history.ReleaseTree:
			return true
		case event.Outcome != history.OK: // The prune may take effect at any later time.
			return countLaterTrees(end) >= event.Count
		}
		return countLaterTrees(min(end, event.End)) >= event.Count
	})
}

// checkSnapshotReads requires that a read of a snapshot returns only the bytes that were protected, and that it
// fails only as unavailable while the snapshot is retained, whatever has been reused, pruned or compacted.
func checkSnapshotReads(events []history.Event) []Violation {
	retention := newRetentionHistory(events)
	var violations []Violation
	for event := range selectEvents(events, history.ReadSnapshot, history.FetchTree) {
		isPermitted := event.Outcome == history.OK || event.Outcome == history.Unavailable
		switch {
		case event.ActualDigest != event.ExpectedDigest:
			violations = append(violations, newEventViolation(event,
				"%s returned bytes that are not those of version %s", getSnapshotKey(event), event.Hash))
		case !isPermitted && event.SnapshotID != 0 && retention.isRetained(event.Name, event.SnapshotID, event.End):
			violations = append(violations, newEventViolation(event,
				"%s is retained, but a read had the outcome %q: %.200s",
				getSnapshotKey(event), event.Outcome, event.Error))
		}
	}
	return violations
}

// checkReclamation requires that pruned and released data has left the manifests, the disks and the pledges.
func checkReclamation(events []history.Event) []Violation {
	var violations []Violation
	for event := range selectEvents(events, history.Reclaim) {
		if event.Outcome != history.OK || event.End-event.Start > RedundancyRecoveryLimit {
			violations = append(violations, newEventViolation(event,
				"data of %s is left behind %s after the last fault: %.200s",
				event.Name, RedundancyRecoveryLimit, event.Error))
		}
	}
	return violations
}
