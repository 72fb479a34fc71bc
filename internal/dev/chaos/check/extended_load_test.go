package check

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/chaos/history"
)

func TestExtendedLoadNeedsEachFeatureAllowedAndRefused(t *testing.T) {
	round := []history.Event{{Kind: history.FinishJob}, {Kind: history.CancelJob}, {Kind: history.ListJobCopies}, {Kind: history.RefreshMirror}}
	for _, feature := range history.AccessFeatures {
		probe := history.Event{Kind: history.Probe, Name: history.GetAccessName(feature, "a")}
		round = append(round, probe, withOutcome(probe, history.Refused))
	}
	findMisses := func(round []history.Event) []Violation {
		return findMissedExtendedMinimums(newHistory(append(slices.Repeat(round, 10), history.Event{Kind: history.ExtendedLoad})...))
	}
	require.Empty(t, findMisses(round))
	for index := range round {
		require.Len(t, findMisses(slices.Delete(slices.Clone(round), index, index+1)), 1, "without %s", round[index])
	}
	require.Empty(t, findMissedExtendedMinimums(nil))
}
