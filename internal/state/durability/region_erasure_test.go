package durability_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// outsideSite is not in narrowRegion.
const outsideSite = "site06"

func TestRepeatedNarrowingFindsAMovedFile(t *testing.T) {
	f := newBlobFixture(t)
	require.Empty(t, f.requireStep("m", confirmStep))
	original, neighbour := newFile("a", 10), newFile("b", 10)
	f.saveBlobs(wideRegion, original, neighbour)
	require.Empty(t, f.requireStep("m", confirmStep))

	f.saveBlobs(narrowRegion, renameFile(original, "m/a"))
	for _, path := range []string{"m", "m/a"} {
		f.requireRefusal(path, durabilitytest.ErrNeedsCompaction.Error())
	}
	f.deleteCopies(neighbour)
	f.requireConfirmationAfterDeletions("m")
}

// abortWideStripe queues the deletion of a stripe of path, and returns its group at outsideSite.
func (f blobFixture) abortWideStripe(path string) *pb.Group {
	for {
		stripe := f.requireApplied(f.planUpload(wideRegion, newFile(path, 1))).Stripes[0]
		f.requireApplied(newAbortCommand(stripe))
		if i := slices.IndexFunc(stripe.Groups, func(group *pb.Group) bool { return group.Site == outsideSite }); i >= 0 {
			return stripe.Groups[i]
		}
	}
}

func TestNarrowingWaitsForTheErasureOfARemovedDisk(t *testing.T) {
	f := blobFixture{newRegionFixture(t, version.V3)}
	diskID := f.abortWideStripe("m").Fragments[0].DiskId
	f.setDiskFailed(outsideSite, diskID, true)
	planErasure := func() (*pb.DurabilityCommand, error) {
		return stripestate.PlanErasureConfirmation(f.state, f.loadTable().GetSite(outsideSite), diskID)
	}
	for _, action := range []pb.DiskAction{pb.DiskAction_DISK_ACTION_EVACUATE, pb.DiskAction_DISK_ACTION_REMOVE} {
		_, err := planErasure()
		require.Equal(t, errcode.Conflict, errcode.Get(err))
		f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ChangeDisk{
			ChangeDisk: &pb.ChangeDiskCommand{Site: outsideSite, DiskId: diskID, Action: action},
		}})
	}
	f.confirmAllDeletions()
	require.Empty(t, f.requireStep("other", confirmStep))
	f.requireRefusal("m", fmt.Sprintf("disk remove %d --erased", diskID))

	command, err := planErasure()
	require.NoError(t, err)
	f.requireApplied(command)
	require.Empty(t, f.requireStep("m", confirmStep))
	require.Zero(t, f.countKeys('T')+f.countKeys('x'))
}

func TestNarrowingWaitsForTheDeletionsOfVersion1(t *testing.T) {
	f := blobFixture{newRegionFixture(t, version.V1)}
	f.abortWideStripe("m")
	f.entry.Version = version.V3
	_, err := durability.Apply(f.state, kv.LogEntry{Version: version.V3, IsActivation: true})
	require.NoError(t, err)
	f.requireApplied(contentstate.NewSummarizeCommand())

	require.Contains(t, f.requireStep("m", confirmStep), outsideSite)
	for _, site := range f.Registry.Sites[4:] {
		_, err := f.ConfirmDeletions(site.Name)
		require.NoError(t, err)
	}
	require.Empty(t, f.requireStep("m", confirmStep))
}

func TestErasureEmptiesAnEvacuatedDiskOnlyWhileItsStoreIsOffline(t *testing.T) {
	f := blobFixture{newRegionFixture(t, version.V3)}
	diskID := f.abortWideStripe("m").Fragments[0].DiskId
	f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ChangeDisk{
		ChangeDisk: &pb.ChangeDiskCommand{Site: outsideSite, DiskId: diskID, Action: pb.DiskAction_DISK_ACTION_EVACUATE},
	}})
	site := f.loadTable().GetSite(outsideSite)
	_, err := stripestate.PlanErasureConfirmation(f.state, site, diskID)
	require.Equal(t, errcode.Conflict, errcode.Get(err))

	store := site.Stores[0]
	store.Down = true
	command, err := stripestate.PlanErasureConfirmation(f.state, site, diskID)
	require.NoError(t, err)
	require.Len(t, command.GetConfirmDeletions().GetDeletions(), 1)
	f.requireApplied(command)
	isEmpty, err := stripestate.IsDiskEmpty(f.state, store, &pb.StorageDisk{Id: diskID})
	require.NoError(t, err)
	require.True(t, isEmpty)
}
