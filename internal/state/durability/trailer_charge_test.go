package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

func TestTrailersOfEarlierStripesAreChargedOnceInBatches(t *testing.T) {
	const blockSize, fragmentCount, reservedCount = 4096, 8, contentstate.MaxStripesPerReservation
	f := newRegionFixture(t, version.V3)
	planStripes := func(count int) *pb.DurabilityCommand {
		sizes := make([]uint64, count)
		for index := range sizes {
			sizes[index] = 1000
		}
		command, err := f.PlanReservation(f.state, sessionID, collectionID, sizes...)
		require.NoError(t, err)
		for _, stripe := range command.GetReserveStripes().Stripes {
			stripe.CountsAllocatedBytes, stripe.KeyId = true, 7
		}
		return command
	}
	_, err := f.SaveFiles(newFile("old", 1000))
	require.NoError(t, err)
	f.requireApplied(planStripes(reservedCount))
	table, err := keyspace.LoadSiteTable(f.state)
	require.NoError(t, err)
	stripe, err := stripestate.GetStripe(f.state, 1)
	require.NoError(t, err)
	target := (&placement.Planner{Table: table, Random: f.Random}).ListReplacements(stripe, 0, blockSize)[0]
	target.Generation = stripe.Groups[0].Generation
	proposal := &pb.RepairProposal{StripeId: 1, Placements: []*pb.GroupPlacement{{Group: target, Method: pb.RepairMethod_REPAIR_METHOD_COPY}}}
	f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ReserveRepairs{
		ReserveRepairs: &pb.ReserveRepairsCommand{Proposals: []*pb.RepairProposal{proposal}},
	}})

	// A reservation that was planned before the activation is charged by the version of its entry.
	late, usedBytes := planStripes(1), f.getUsedBytes()
	f.entry.Version = version.V4
	_, err = durability.Apply(f.state, kv.LogEntry{Version: version.V4, IsActivation: true})
	require.NoError(t, err)
	f.requireApplied(late)
	require.Equal(t, usedBytes+fragmentCount*2*blockSize, f.getUsedBytes())

	for _, isDone := range []bool{false, true, true} {
		f.requireApplied(stripestate.NewChargeTrailersCommand())
		header, err := keyspace.GetHeader(f.state)
		require.NoError(t, err)
		require.Equal(t, isDone, header.AreTrailersCharged)
		require.Empty(t, f.listViolations())
		if isDone {
			require.EqualValues(t, ((reservedCount+2)*fragmentCount+len(target.Fragments))*2*blockSize, f.getUsedBytes())
			require.EqualValues(t, (reservedCount+2)*len(target.Fragments)*2*blockSize, header.LayoutUsages[0].GroupBytes)
		}
	}
}
