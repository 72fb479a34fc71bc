package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

func TestReleaseDropsThePartsOfEndedSessionsWithinItsPath(t *testing.T) {
	f := blobFixture{newRegionFixture(t, version.V3)}
	stripeIDByPath := map[string]uint64{}
	for i, path := range []string{"raw/interrupted", "rawer", "raw/running"} {
		sessionID, item := uint64(i+1), newPartItem(newFile(path, 1<<31+uint64(i)), 0)
		require.True(t, f.saveRecord(sessionID, wideRegion, item))
		stripeIDByPath[path] = item.Extent.StripeId
		if path != "raw/running" {
			require.NoError(t, f.EndSession(sessionID))
		}
	}
	sweeps, err := contentstate.PlanPartRelease(f.state, collectionID, []byte("raw"))
	require.NoError(t, err)
	require.Len(t, sweeps, 1)
	f.applySnapshotCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_SweepBlobs{SweepBlobs: sweeps[0]}})
	for path, stripeID := range stripeIDByPath {
		require.Equal(t, path == "raw/interrupted", f.getStripe(stripeID) == nil, path)
	}
}
