package format

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

// createNarrowingLog records each step of a narrowing that overtakes a reservation.
func createNarrowingLog(t *testing.T, state *pb.RaftAppliedState) *recordedLog {
	const collectionID, sessionID = 1, 1
	log, driver := newDrivenLog(t, "narrowing", state)
	require.NoError(t, driver.AddNarrowRegion())
	items, payloadSize := durabilitytest.NewItems(
		&pb.FileVersion{CollectionId: collectionID, Path: []byte("d/file"), Hash: make([]byte, 32), Size: 1})
	stripe, err := driver.ReserveStripe(sessionID, collectionID, payloadSize)
	require.NoError(t, err)
	commands, _, err := driver.PlanNarrowing(collectionID, "d", pb.NarrowingStep_NARROWING_STEP_BEGIN, "")
	require.NoError(t, err)
	_, err = driver.Execute(commands[0])
	require.NoError(t, err)
	_, err = driver.Execute(durabilitytest.NewCommitCommand(stripe, items))
	require.ErrorContains(t, err, "is restricted to")
	_, err = driver.ReserveStripe(sessionID, collectionID, payloadSize)
	require.ErrorContains(t, err, "region version")

	runStep := func(step pb.NarrowingStep) []string {
		unconfirmedSites, err := driver.RunNarrowing(collectionID, "d", step, "")
		require.NoError(t, err)
		return unconfirmedSites
	}
	runStep(pb.NarrowingStep_NARROWING_STEP_CANCEL)
	for _, site := range runStep(pb.NarrowingStep_NARROWING_STEP_CONFIRM) {
		_, err := driver.ConfirmDeletions(site)
		require.NoError(t, err)
	}
	require.Empty(t, runStep(pb.NarrowingStep_NARROWING_STEP_CONFIRM))
	return log
}
