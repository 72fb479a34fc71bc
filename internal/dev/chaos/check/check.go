// Package check verifies a history against the promises in docs/promises.md. Its checkers are pure
// functions of the events, and share no code with the product or the simulator.
package check

import (
	"fmt"
	"iter"
	"slices"

	"github.com/fedstore/fedstore/internal/dev/chaos/history"
)

// maxViolationsPerChecker keeps a report short when one cause breaks many operations.
const maxViolationsPerChecker = 5

// Violation is one broken promise.
type Violation struct {
	Checker string `json:"checker"`
	Message string `json:"message"`
	// Excerpt has the events that show the violation.
	Excerpt []string `json:"excerpt,omitempty"`
}

var checkers = []struct {
	name  string
	check func([]history.Event) []Violation
}{
	{"grants", checkGrants},
	{"project-items", checkProjectItems},
	{"durable-copies", checkDurableCopies},
	{"publisher-order", checkPublisherOrder},
	{"read-your-writes", checkReadYourWrites},
	{"content", checkContent},
	{"grant-visibility", checkGrantVisibility},
	{"restore", checkRestore},
	{"snapshots", checkSnapshots},
	{"snapshot-reads", checkSnapshotReads},
	{"reclamation", checkReclamation},
	{"project-trees", checkProjectTrees},
	{"regions", checkRegions},
	{"holds", checkHolds},
	{"quotas", checkQuotas},
	{"access", checkAccess},
	{"jobs", checkJobs},
	{"last-command", checkLastCommand},
	{"placement", checkPlacement},
	{"manifest-forks", checkManifestForks},
	{"fragment-presence", checkFragmentPresence},
	{"foreign-disks", checkForeignDisks},
	{"replicas", checkReplicas},
	{"recovery", checkRecovery},
	{"crashes", checkCrashes},
	{"coverage", checkCoverage},
}

// RunCheckers runs every checker on events, which are ordered by Start.
func RunCheckers(events []history.Event) []Violation {
	var violations []Violation
	for _, checker := range checkers {
		found := checker.check(events)
		if omittedCount := len(found) - maxViolationsPerChecker; omittedCount > 0 {
			found = append(found[:maxViolationsPerChecker], newViolation(nil, "%d more violations", omittedCount))
		}
		for _, violation := range found {
			violation.Checker = checker.name
			violations = append(violations, violation)
		}
	}
	return violations
}

func newViolation(events []history.Event, format string, arguments ...any) Violation {
	violation := Violation{Message: fmt.Sprintf(format, arguments...)}
	for _, event := range events {
		violation.Excerpt = append(violation.Excerpt, event.String())
	}
	return violation
}

func newEventViolation(event history.Event, format string, arguments ...any) Violation {
	return newViolation([]history.Event{event}, format, arguments...)
}

func selectEvents(events []history.Event, kinds ...history.Kind) iter.Seq[history.Event] {
	return func(yield func(history.Event) bool) {
		for _, event := range events {
			if slices.Contains(kinds, event.Kind) && !yield(event) {
				return
			}
		}
	}
}
