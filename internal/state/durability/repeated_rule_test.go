package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/recovery"
)

func TestNoOtherRequestEndsARepeatedNarrowing(t *testing.T) {
	const beginStep, cancelStep = pb.NarrowingStep_NARROWING_STEP_BEGIN, pb.NarrowingStep_NARROWING_STEP_CANCEL
	f, paths := blobFixture{newRegionFixture(t, version.V4)}, [][]byte{[]byte("patients")}
	stripeID := f.saveBlobs(wideRegion, newFile("patients/a", 10))
	f.restoreState()
	for _, command := range []*pb.NarrowRegionCommand{
		{Step: beginStep, Region: narrowRegion, IsRepeated: true},
		{Step: cancelStep, Region: narrowRegion},
		{Step: beginStep, Region: wideRegion},
		{Step: cancelStep, Region: wideRegion},
		{Step: beginStep, Region: wideRegion},
		{Step: confirmStep, Region: wideRegion},
	} {
		command.CollectionId, command.Paths, command.LastStripeId = collectionID, paths, f.entry.Index
		f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_NarrowRegion{NarrowRegion: command}})

		header, err := keyspace.GetHeader(f.state)
		require.NoError(t, err)
		repairRegions, err := recovery.NewRestoredRegions(f.state, f.loadTable(), header).ListRegions(f.getStripe(stripeID))
		require.NoError(t, err)
		require.Equal(t, []string{narrowRegion}, repairRegions, command)
		rules, err := contentstate.LoadRegionRules(f.state, f.loadTable(), collectionID)
		require.NoError(t, err)
		saveRegion, err := rules.ResolveRegion(wideRegion, []byte("patients/b"), nil)
		require.NoError(t, err)
		require.Equal(t, narrowRegion, saveRegion, command)

		cancellation := &pb.NarrowRegionRequest{Step: cancelStep, Region: narrowRegion, Paths: paths}
		planned, _, err := rules.PlanNarrowing(cancellation, wideRegion, func(string) bool { return false })
		require.NoError(t, err)
		require.Empty(t, planned, "the cancellation must end")
	}
}
