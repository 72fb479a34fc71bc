package check

import (
	"slices"

	"github.com/fedstore/fedstore/internal/dev/chaos/history"
)

// checkRegions requires that, from an acknowledged narrowing on, the manifests have the file in that
// region and in no other. checkPlacement compares each manifest's sites with its region.
func checkRegions(events []history.Event) []Violation {
	listings := slices.Collect(selectEvents(events, history.ListRegions))
	var violations []Violation
	for narrowing := range selectEvents(events, history.Narrow) {
		index := slices.IndexFunc(listings, func(listing history.Event) bool {
			isLater := listing.Outcome == history.OK && listing.Start > narrowing.End
			return isLater && listing.Files[narrowing.Name] != narrowing.Regions[0]
		})
		if narrowing.Outcome == history.OK && index >= 0 {
			violations = append(violations, newViolation([]history.Event{narrowing, listings[index]},
				"%s has stripes in regions %q, expected only %q",
				narrowing.Name, listings[index].Files[narrowing.Name], narrowing.Regions[0]))
		}
	}
	return violations
}

// checkHolds requires that no release succeeds after an acknowledged retention, freeze or archive, and that the
// file is restored after the promised failure, whatever release was concurrent.
func checkHolds(events []history.Event) []Violation {
	var violations []Violation
	for hold := range selectEvents(events, history.Retain, history.Freeze, history.Archive) {
		if hold.Outcome != history.OK {
			continue
		}
		key, restore := getPathKey(hold), history.Event{}
		for event := range selectEvents(events, history.ReleaseHeld, history.RestoreHeld) {
			switch {
			case getPathKey(event) != key:
			case event.Kind == history.RestoreHeld:
				restore = event
			case event.Outcome == history.OK && event.Start > hold.End:
				violations = append(violations, newViolation([]history.Event{hold, event},
					"%s was released after its %s", key, hold.Kind))
			}
		}
		if restore.Outcome != history.OK || restore.ActualDigest != hold.Hash {
			violations = append(violations, newViolation([]history.Event{hold, restore},
				"%s was not restored after its %s", key, hold.Kind))
		}
	}
	return violations
}

// checkQuotas requires that no new content is saved after an acknowledged quota of 0, whatever earlier command is late.
func checkQuotas(events []history.Event) []Violation {
	var violations []Violation
	for event := range selectEvents(events, history.ExceedQuota) {
		if event.Outcome == history.OK && event.Detail == "" {
			violations = append(violations, newEventViolation(event, "%s was saved with a quota of 0", getPathKey(event)))
		}
	}
	return violations
}
