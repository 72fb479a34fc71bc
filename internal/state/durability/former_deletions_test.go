package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// planAdoption returns the command by which a site without a group of stripe adopts the first.
func (f blobFixture) planAdoption(stripe *pb.Stripe) *pb.DurabilityCommand {
	isHolder := map[string]bool{}
	for _, group := range stripe.Groups {
		isHolder[group.Site] = true
	}
	command := &pb.AdoptGroupCommand{Group: &pb.AdoptGroupRequest{
		StripeId: stripe.Id, Generation: stripe.Groups[0].Generation, ViewLogIndex: f.entry.Index,
	}}
	for _, site := range f.loadTable().Sites {
		if store := site.Stores[0]; !isHolder[site.Name] {
			command.Site, command.Store = site.Name, store.Name
			command.Group.DiskIds = []uint64{store.Disks[0].Id, store.Disks[1].Id}
		}
	}
	return &pb.DurabilityCommand{Command: &pb.DurabilityCommand_AdoptGroup{AdoptGroup: command}}
}

func TestAdoptionIsRefusedAfterTheHolderHasReturned(t *testing.T) {
	for _, isStoreOutage := range []bool{false, true} {
		f := blobFixture{newRegionFixture(t, version.V3)}
		stripe := f.getStripe(f.saveBlobs(wideRegion, newFile("a", 10)))
		holder := stripe.Groups[0]
		setState := func(state pb.SiteState) {
			if !isStoreOutage {
				f.setSiteState(holder.Site, state)
				return
			}
			store := f.loadTable().GetStore(holder.Site, holder.Store)
			store.Down = state == pb.SiteState_SITE_STATE_UNREACHABLE
			require.NoError(t, f.UpdateStore(holder.Site, store))
		}
		setState(pb.SiteState_SITE_STATE_UNREACHABLE)
		delayed := f.planAdoption(stripe)
		setState(pb.SiteState_SITE_STATE_UP)
		setState(pb.SiteState_SITE_STATE_UNREACHABLE)
		f.requireRejected(delayed, errcode.Conflict, "returned")
		f.requireApplied(f.planAdoption(stripe))
	}
}

func TestDeletionsFollowAMovedDisk(t *testing.T) {
	for _, returnsFirst := range []bool{false, true} {
		f := blobFixture{newRegionFixture(t, version.V3)}
		stripe := f.getStripe(f.saveBlobs(wideRegion, newFile("a", 10)))
		siteName := stripe.Groups[0].Site
		first := f.loadTable().GetSite(siteName).Stores[0]
		require.NoError(t, f.UpdateStore(siteName, &pb.StorageStore{Name: first.Name, Down: true}))
		f.requireApplied(f.planAdoption(stripe))
		current := &pb.StorageStore{Name: "second", Disks: first.Disks}
		require.NoError(t, f.UpdateStore(siteName, current))
		if returnsFirst {
			require.NoError(t, f.UpdateStore(siteName, &pb.StorageStore{Name: current.Name, Down: true}))
			current = first
			require.NoError(t, f.UpdateStore(siteName, current))
		}
		require.Len(t, f.getStripe(stripe.Id).RetiredGroups, 1)

		table := f.loadTable()
		deletions, err := stripestate.ListStoreDeletions(
			f.state, table.GetSite(siteName), table.GetStore(siteName, current.Name), stripestate.MaxDeletionBatchSize)
		require.NoError(t, err)
		confirmation := newConfirmCommand(siteName, deletions)
		confirmation.GetConfirmDeletions().Store = current.Name
		f.requireApplied(confirmation)
		require.Empty(t, f.getStripe(stripe.Id).RetiredGroups)
	}
}
