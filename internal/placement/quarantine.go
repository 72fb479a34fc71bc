package placement

import (
	"slices"

	"github.com/fedstore/fedstore/internal/pb"
)

// A failed disk may never confirm its deletions. Repair may therefore abandon them, and give the site
// another group of the stripe. The disk is then quarantined: its deletions stay queued, and it
// counts as failed, whatever its store reports, until it has confirmed them all.

// ListBlockingDisks returns the disks that have yet to confirm the deletion of retired, or nil if
// one of them works.
func ListBlockingDisks(table *Table, retired *pb.GroupPlacement) (disks []*pb.StorageDisk) {
	store := table.GetStore(retired.Group.Site, retired.Group.Store)
	for _, fragment := range retired.Group.Fragments {
		if disk := GetDisk(store, fragment.DiskId); disk.GetFailed() {
			disks = append(disks, disk)
		} else if disk != nil {
			return nil
		}
	}
	return disks
}

// AbandonDeletions removes from stripe the retired groups that keep pending from its site and wait
// only for failed disks. It returns those disks, which the caller must quarantine.
func AbandonDeletions(table *Table, stripe *pb.Stripe, pending *pb.GroupPlacement) (disks []*pb.StorageDisk) {
	stripe.RetiredGroups = slices.DeleteFunc(stripe.RetiredGroups, func(retired *pb.GroupPlacement) bool {
		if retired.Group.Site != pending.Group.Site || retired.GroupIndex == pending.GroupIndex {
			return false
		}
		blockingDisks := ListBlockingDisks(table, retired)
		disks = append(disks, blockingDisks...)
		return len(blockingDisks) > 0
	})
	return disks
}
