package model

import (
	"fmt"
	"math"
	"reflect"
	"strings"
	"sync"

	"github.com/anishathalye/porcupine"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// projectStep returns the state after a command, or the reasons why its result is impossible in state.
type projectStep func(state projectState) (next projectState, differences []string)

type projectOperation struct {
	attempt
	step projectStep
	// isPending is set for a failed command, which may take effect until the end of its round.
	isPending bool
	// isExplained and fewestDifferences are set by the search, for its report.
	isExplained       bool
	fewestDifferences []string
}

// projectHistory has every command and fetch of the project. It is safe for concurrent use.
type projectHistory struct {
	mutex      sync.Mutex
	operations []*projectOperation
}

func (h *projectHistory) addOperation(operation projectOperation) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if operation.isPending {
		operation.end = math.MaxInt64
	}
	h.operations = append(h.operations, &operation)
}

func (h *projectHistory) endPendingCommands(now int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, operation := range h.operations {
		operation.end = min(operation.end, now)
	}
}

func applyOperation(state, input, _ any) (nextStates []any) {
	operation := input.(*projectOperation)
	if operation.isPending {
		nextStates = []any{state}
	}
	next, differences := operation.step(state.(projectState))
	if len(differences) == 0 {
		nextStates = append(nextStates, next)
	} else if operation.fewestDifferences == nil || len(differences) < len(operation.fewestDifferences) {
		operation.fewestDifferences = differences
	}
	operation.isExplained = operation.isExplained || len(nextStates) > 0
	return nextStates
}

// checkLinearizability requires a serial order of the commands in which every fetch saw one version.
func (h *projectHistory) checkLinearizability() error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{projectState{}} }, Step: applyOperation, Equal: reflect.DeepEqual,
	}
	var operations []porcupine.Operation
	for _, operation := range h.operations {
		operations = append(operations, porcupine.Operation{
			Input: operation, Call: operation.start, Return: operation.end,
		})
	}
	result := porcupine.CheckOperationsTimeout(model.ToModel(), operations, simtest.Timeout)
	if result == porcupine.Ok {
		return nil
	}
	for _, operation := range h.operations {
		if !operation.isExplained && operation.fewestDifferences != nil {
			return fmt.Errorf("no project version explains %s\nthe nearest has these differences:\n%s",
				operation.attempt, strings.Join(operation.fewestDifferences, "\n"))
		}
	}
	return fmt.Errorf("the search for a serial order of %d project operations ended with %q", len(operations), result)
}
