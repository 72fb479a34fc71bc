package durabilityservice

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// abortStripe queues the deletions of one stripe.
func (f *fixture) abortStripe(t *testing.T) (*durabilitytest.Driver, *pb.Stripe) {
	driver := durabilitytest.NewDriver(f.replica.GetReader(raftgroup.Durability), func(command []byte) ([]byte, error) {
		result, err := f.replica.Propose(t.Context(), consensus.Proposal{Group: raftgroup.Durability, Command: command})
		require.NoError(t, err)
		return result.Value, f.replica.WaitApplied(t.Context(), raftgroup.Durability, result.Index)
	})
	stripe, err := driver.ReserveStripe(1, f.CollectionID, 100)
	require.NoError(t, err)
	require.NoError(t, driver.EndSession(1))
	return driver, stripe
}

// A store that starts without a disk reports it as failed, and accepts its unbound label only by this listing.
func TestDeletionsOfFailedDiskAreListedByItsID(t *testing.T) {
	f := newFixture(t)
	_, stripe := f.abortStripe(t)
	site, diskID := stripe.Groups[0].Site, stripe.Groups[0].Fragments[0].DiskId
	report := f.NewReport(site)
	report.Disks = slices.DeleteFunc(report.Disks, func(disk *pb.DiskReport) bool { return disk.Id == diskID })
	store, _ := f.sendReport(site, report)
	require.True(t, placement.GetDisk(store, diskID).GetFailed())
	listDiskIDs := func(site string, requestedID uint64) (diskIDs []uint64) {
		reply, err := f.newClient(site, principal.RoleStore, "store").ListDeletions(f.GetContext(), &pb.ListDeletionsRequest{DiskId: requestedID})
		require.NoError(t, err)
		for _, deletion := range reply.Deletions {
			diskIDs = append(diskIDs, deletion.DiskId)
		}
		return diskIDs
	}
	require.NotContains(t, listDiskIDs(site, 0), diskID)
	require.Equal(t, []uint64{diskID}, listDiskIDs(site, diskID))
	require.Empty(t, listDiskIDs(site, math.MaxUint32))
}

func TestLeaveWaitsForQueuedDeletions(t *testing.T) {
	f := newFixture(t)
	driver, stripe := f.abortStripe(t)
	site := stripe.Groups[0].Site
	checkLeave := func() error {
		state, err := f.replica.OpenCurrentSnapshot(f.GetContext())
		require.NoError(t, err)
		defer state.Close()
		return f.checkLeave(f.GetContext(), state, site)
	}
	require.ErrorIs(t, checkLeave(), errQueuedDeletions)
	_, err := driver.ConfirmDeletions(site)
	require.NoError(t, err)
	require.NotErrorIs(t, checkLeave(), errQueuedDeletions)
}
