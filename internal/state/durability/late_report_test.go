package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/placement"
)

func TestLateReportDoesNotUndoTheLossOfAStore(t *testing.T) {
	f := blobFixture{newRegionFixture(t, version.V3)}
	site := f.loadTable().Sites[0]
	store := site.Stores[0]
	store.Address = "store.invalid:7402"
	report := &pb.DurabilityCommand{
		ProposerIndex: f.entry.Index,
		Command:       &pb.DurabilityCommand_UpdateStore{UpdateStore: &pb.UpdateStoreCommand{Site: site.Name, Store: store}},
	}
	require.NoError(t, f.UpdateStore(site.Name, &pb.StorageStore{Name: store.Name, Down: true}))
	require.NoError(t, f.UpdateStore(site.Name, &pb.StorageStore{Name: store.Name}))
	f.requireRejected(report, errcode.Unavailable, "proposer_index")

	report.ProposerIndex = f.entry.Index
	f.requireApplied(report)
	require.False(t, placement.IsStoreLost(f.loadTable().GetStore(site.Name, store.Name)))
}
