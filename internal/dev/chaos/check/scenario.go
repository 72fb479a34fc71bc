package check

import (
	"github.com/fedstore/fedstore/internal/dev/chaos/history"
)

// scenarioMinimums replace minSuccessCounts in the history of a scenario. An Observe counts if the
// last Command before it succeeded.
var scenarioMinimums = map[string]map[history.Kind]int{
	history.OppositeCommandsScenario: {history.Fault: 6, history.Observe: 72},
	history.DeparturesScenario:       {history.Leave: 5, history.Observe: 5},
	history.RebalancingScenario:      {history.Fault: 10, history.Observe: 200},
}

// minMoveCount is the number of fragments that the rebalancing scenario must move between sites, and also between disks.
const minMoveCount = 20

// observation is an Observe event with the last Command on its object, which was acknowledged.
type observation struct{ command, event history.Event }

func listObservations(events []history.Event) (observations []observation) {
	lastCommands := map[string]history.Event{}
	for event := range selectEvents(events, history.Command, history.Observe) {
		if event.Kind == history.Command {
			lastCommands[event.Name] = event
		} else if command := lastCommands[event.Name]; command.Outcome == history.OK {
			observations = append(observations, observation{command, event})
		}
	}
	return observations
}

// checkLastCommand requires an object to be as its last command left it, whatever became of earlier ones.
func checkLastCommand(events []history.Event) []Violation {
	var violations []Violation
	for _, observed := range listObservations(events) {
		if command, event := observed.command, observed.event; event.Hash != command.Hash {
			violations = append(violations, newViolation([]history.Event{command, event},
				"%s gave hash %q, expected %q from its last command", event.Name, event.Hash, command.Hash))
		}
	}
	return violations
}

func checkScenarioCoverage(events []history.Event, scenario string) []Violation {
	counts := CountOutcomes(events)
	counts[history.Observe] = map[history.Outcome]int{history.OK: len(listObservations(events))}
	violations := compareMinimums(counts, scenarioMinimums[scenario])
	if siteMoveCount, diskMoveCount := countMoves(events); scenario == history.RebalancingScenario && min(siteMoveCount, diskMoveCount) < minMoveCount {
		violations = append(violations, newViolation(nil, "%d fragments moved between sites and %d between disks, expected at least %d each",
			siteMoveCount, diskMoveCount, minMoveCount))
	}
	return violations
}
