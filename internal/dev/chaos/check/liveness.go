package check

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/fedstore/fedstore/internal/dev/chaos/history"
)

// The time limits of docs/promises.md.
const (
	// GrantVisibilityLimit runs from a grant's acknowledgement until its user sees the project.
	GrantVisibilityLimit = 30 * time.Second
	// ServiceRecoveryLimit runs from the end of the faults until every operation succeeds again.
	ServiceRecoveryLimit = 60 * time.Second
	// RedundancyRecoveryLimit runs from the same instant until repair and clean-up are complete.
	RedundancyRecoveryLimit = 180 * time.Second
)

// ServiceCondition is the Detail of the AwaitRecovery events that ServiceRecoveryLimit applies to.
const ServiceCondition = "service"

// minSuccessCounts are the least successful operations of a run, so that a federation that refuses
// everything does not pass. The set-up alone reaches none of them.
var minSuccessCounts = map[history.Kind]int{
	history.Publish: 32, history.List: 32, history.LocalList: 25, history.Grant: 88, history.Revoke: 25,
	history.AddItem: 60, history.RemoveItem: 3, history.Resolve: 250, history.Read: 250, history.Fetch: 7,
	history.Protect: 25, history.Release: 2, history.ListCopies: 75, history.AwaitGrant: 7, history.Restore: 75,
	history.Fault: 13, history.Manifest: 19, history.DiskSample: 125, history.ReplicaDigest: 250,
	history.AwaitRecovery: 5, history.Lookup: 1000,
	history.Snapshot: 6, history.Mirror: 5, history.FetchTree: 6, history.Narrow: 1, history.ListRegions: 3,
	history.Retain: 1, history.Freeze: 1, history.Archive: 1, history.ExceedQuota: 1,
	blobSnapshot: 10, history.Prune: 8, history.ReadSnapshot: 20, stripeReplacement: 1,
}

// The coverage has kinds of its own, so that the owners of blobs do not fill the minimums of the trees.
const (
	blobSnapshot history.Kind = "blob-snapshot"
	// stripeReplacement is a compaction that replaced a stripe, whether or not the stores confirmed its deletion.
	stripeReplacement history.Kind = "stripe-replacement"
)

// classifyBlobEvents returns a copy of events with the kinds that minSuccessCounts has for blobs.
func classifyBlobEvents(events []history.Event) []history.Event {
	collections := findNames(events, history.Prune)
	events = slices.Clone(events)
	for index := range events {
		switch event := &events[index]; {
		case event.Kind == history.Compact && event.Count > 0:
			event.Kind, event.Outcome = stripeReplacement, history.OK
		case event.Kind == history.Snapshot && collections[event.Name]:
			event.Kind = blobSnapshot
		case event.Kind == history.FetchTree && collections[event.Name]:
			event.Kind = history.ReadSnapshot
		}
	}
	return events
}

// minRefusalCount is the least number of refused fetches, without which no revocation was tested.
const minRefusalCount = 25

// checkGrantVisibility requires each grant to be seen within GrantVisibilityLimit. No time is
// deducted for faults, because none lasts that long.
func checkGrantVisibility(events []history.Event) []Violation {
	var violations []Violation
	for event := range selectEvents(events, history.AwaitGrant) {
		if event.Outcome != history.OK || event.End-event.Start > GrantVisibilityLimit {
			violations = append(violations, newEventViolation(event, "%s did not see the grant of %s within %s", event.User, event.Name, GrantVisibilityLimit))
		}
	}
	return violations
}

func checkRecovery(events []history.Event) []Violation {
	var violations []Violation
	for event := range selectEvents(events, history.AwaitRecovery) {
		limit := RedundancyRecoveryLimit
		if event.Detail == ServiceCondition {
			limit = ServiceRecoveryLimit
		}
		if event.Outcome != history.OK || event.End-event.Start > limit {
			violations = append(violations, newEventViolation(event, "%s was not reached within %s of the last fault", strings.TrimSpace(event.Detail+" "+event.Name), limit))
		}
	}
	return violations
}

// checkCrashes permits no crash.
func checkCrashes(events []history.Event) []Violation {
	var violations []Violation
	for event := range selectEvents(events, history.Crash) {
		violations = append(violations, newEventViolation(event, "process %s crashed: %q", event.Name, event.Error))
	}
	return violations
}

// CountOutcomes returns the number of events by kind and outcome.
func CountOutcomes(events []history.Event) map[history.Kind]map[history.Outcome]int {
	counts := map[history.Kind]map[history.Outcome]int{}
	for _, event := range events {
		if counts[event.Kind] == nil {
			counts[event.Kind] = map[history.Outcome]int{}
		}
		counts[event.Kind][event.Outcome]++
	}
	return counts
}

// HasLoadCoverage reports whether events reach every minimum but those of the phases after the load.
func HasLoadCoverage(events []history.Event) bool {
	return len(findMissedMinimums(events, history.Restore, history.AwaitRecovery, history.ListJobCopies)) == 0
}

func checkCoverage(events []history.Event) []Violation {
	for event := range selectEvents(events, history.Scenario) {
		return checkScenarioCoverage(events, event.Name)
	}
	return findMissedMinimums(events)
}

func compareMinimums(
	counts map[history.Kind]map[history.Outcome]int, minimums map[history.Kind]int, skippedKinds ...history.Kind,
) []Violation {
	var violations []Violation
	for _, kind := range slices.Sorted(maps.Keys(minimums)) {
		if count := counts[kind][history.OK]; count < minimums[kind] && !slices.Contains(skippedKinds, kind) {
			violations = append(violations, newViolation(nil, "%d successful %s events, expected at least %d", count, kind, minimums[kind]))
		}
	}
	return violations
}

func findMissedMinimums(events []history.Event, skippedKinds ...history.Kind) []Violation {
	counts := CountOutcomes(classifyBlobEvents(events))
	violations := compareMinimums(counts, minSuccessCounts, skippedKinds...)
	if count := counts[history.Resolve][history.Refused] + counts[history.Read][history.Refused]; count < minRefusalCount {
		violations = append(violations, newViolation(nil, "%d refused fetches, expected at least %d", count, minRefusalCount))
	}
	return append(violations, findMissedExtendedMinimums(events, skippedKinds...)...)
}
