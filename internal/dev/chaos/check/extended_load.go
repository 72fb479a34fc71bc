package check

import (
	"strings"

	"github.com/fedstore/fedstore/internal/dev/chaos/history"
)

// checkAccess treats each access of a group, a guest or a search as a register. A probe that succeeds, or that returns any
// byte, reads it as allowed, and a refusal as denied.
func checkAccess(events []history.Event) []Violation {
	registers := registerSet{}
	for event := range selectEvents(events, history.Allow, history.Deny, history.Probe) {
		switch {
		case event.Kind == history.Allow:
			registers.addWrite(event.Name, grantedValue, event)
		case event.Kind == history.Deny:
			registers.addWrite(event.Name, "", event)
		case event.Outcome == history.OK || event.ActualDigest != "":
			registers.addRead(event.Name, grantedValue, event)
		case event.Outcome == history.Refused:
			registers.addRead(event.Name, "", event)
		}
	}
	return registers.checkLinearizability(fencedByWrite)
}

// checkJobs requires that no acknowledged job fails or disappears, and that a cancelled one saves no later file.
// checkSnapshots verifies what a job has saved.
func checkJobs(events []history.Event) []Violation {
	var violations []Violation
	for event := range selectEvents(events, history.FinishJob) {
		if event.Outcome != history.OK {
			violations = append(violations, newEventViolation(event, "a job of %s did not succeed", event.Name))
		}
	}
	for listing := range selectEvents(events, history.ListJobCopies) {
		for cancellation := range selectEvents(events, history.CancelJob) {
			if cancellation.Outcome == history.OK && cancellation.Name == listing.Name && listing.Files[cancellation.Path] != "" {
				violations = append(violations, newViolation([]history.Event{cancellation, listing},
					"%s was saved after the cancellation of its schedule", getPathKey(cancellation)))
			}
		}
	}
	return violations
}

// minAccessCount is the least number of probes of each feature that succeed, and also that are refused.
const minAccessCount = 5

// findMissedExtendedMinimums applies to a history with an ExtendedLoad event.
func findMissedExtendedMinimums(events []history.Event, skippedKinds ...history.Kind) []Violation {
	counts := CountOutcomes(events)
	if len(counts[history.ExtendedLoad]) == 0 {
		return nil
	}
	violations := compareMinimums(counts, map[history.Kind]int{
		history.FinishJob: 3, history.CancelJob: 3, history.ListJobCopies: 1, history.RefreshMirror: 10,
	}, skippedKinds...)
	for _, feature := range history.AccessFeatures {
		probeCounts := map[history.Outcome]int{}
		for event := range selectEvents(events, history.Probe) {
			if strings.HasPrefix(event.Name, history.GetAccessName(feature, "")) {
				probeCounts[event.Outcome]++
			}
		}
		if min(probeCounts[history.OK], probeCounts[history.Refused]) < minAccessCount {
			violations = append(violations, newViolation(nil, "%d successful and %d refused probes of feature %s, expected at least %d each",
				probeCounts[history.OK], probeCounts[history.Refused], feature, minAccessCount))
		}
	}
	return violations
}
