package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

func TestPartOfAnEndedSessionYieldsToACompaction(t *testing.T) {
	f := blobFixture{newRegionFixture(t, version.V3)}
	large, kept, released := newFile("large", largeSize), newFile("m", 10), newFile("z", 10)
	items := []*pb.PackItem{
		newPartItem(large, 0), durabilitytest.NewBlobItem(kept, 10), durabilitytest.NewBlobItem(released, 10),
	}
	require.Empty(t, f.commitRecords(f.reserveRecords(sessionID, wideRegion, items...), items...))
	require.True(t, f.saveRecord(sessionID, wideRegion, newPartItem(large, 1)))
	f.deleteCopies(released)
	_, planner := f.planCompaction(newCompactionRequest(), 0)
	require.Nil(t, planner.PartSweep, "the upload is running")

	require.NoError(t, f.EndSession(sessionID))
	_, planner = f.planCompaction(newCompactionRequest(), 0)
	require.NotNil(t, planner.PartSweep)
	f.applySnapshotCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_SweepBlobs{SweepBlobs: planner.PartSweep}})
	require.Equal(t, 1, f.runCompaction(newCompactionRequest()))
	require.Equal(t, 1, f.countKeys('P'), "the part in the other stripe stays")
}

func TestOneCompactionAtATimeUsesTheRepairRoom(t *testing.T) {
	f := blobFixture{newRegionFixture(t, version.V3)}
	for _, directory := range []string{"a", "b"} {
		released := newFile(directory+"/released", 10<<20)
		require.NoError(t, f.saveInRegion(wideRegion, newFile(directory+"/kept", 1<<20), released))
		f.deleteCopies(released)
	}
	for i, site := range f.loadTable().Sites {
		f.Registry.Sites[i].PledgeBytes = site.UsedBytes + 3<<20
	}
	require.NoError(t, f.SyncSites())
	request := newCompactionRequest()
	request.MaxSourceCounts = map[string]uint32{wideRegion: 1}
	for _, expected := range []errcode.Code{errcode.Placement, errcode.OK} {
		_, err := f.RunCompaction(request)
		require.Equal(t, expected, errcode.Get(err), err)
		require.Equal(t, 1, f.countKeys('W'))
		f.deleteReplacedStripes()
	}
}

func TestCompactionLeavesOutARegionThatHasRefused(t *testing.T) {
	f := newBlobFixture(t)
	for _, region := range []string{narrowRegion, wideRegion} {
		f.saveBlobs(region, newFile(region+"/a", 10))
		f.saveBlobs(region, newFile(region+"/b", 10))
	}
	request := newCompactionRequest()
	request.MaxSourceCounts = map[string]uint32{narrowRegion: 0}
	response, _ := f.planCompaction(request, 0)
	require.Equal(t, wideRegion, response.Plan.Sources[0].Region)
}
