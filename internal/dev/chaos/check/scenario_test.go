package check

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/chaos/history"
)

func TestObjectFollowsItsLastAcknowledgedCommand(t *testing.T) {
	enable, disable := newProjectEvent(history.Command, "hash"), newProjectEvent(history.Command, "")
	read, refusal := newProjectEvent(history.Observe, "hash"), withOutcome(newProjectEvent(history.Observe, ""), history.Refused)
	require.Empty(t, checkLastCommand(newHistory(enable, read, disable, refusal)))
	require.Empty(t, checkLastCommand(newHistory(disable, withOutcome(enable, history.Unavailable), read)))
	require.NotEmpty(t, checkLastCommand(newHistory(withOutcome(enable, history.Unavailable), disable, read)))
	require.NotEmpty(t, checkLastCommand(newHistory(withOutcome(disable, history.Unavailable), enable, refusal)))
}

func TestScenarioWithoutAcknowledgedCommandsDoesNotPass(t *testing.T) {
	newScenario := func(outcome history.Outcome) []history.Event {
		events := []history.Event{{Kind: history.Command, Outcome: outcome}, {Kind: history.Leave}, {Kind: history.Observe}}
		return newHistory(append(slices.Repeat(events, 5), history.Event{Kind: history.Scenario, Name: history.DeparturesScenario})...)
	}
	require.Empty(t, checkCoverage(newScenario(history.OK)))
	require.NotEmpty(t, checkCoverage(newScenario(history.Unavailable)))
}
