package stripestate

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// A disk is unconfirmed from an event after which it may lack fragments that the manifests place on it: its
// return, a restore of the metadata, or the adoption of a partial group. Its store confirms it with a
// reconciliation that starts after that event. Until then its groups give no margin, but they are read, are not
// repaired, and the disk takes new fragments. See journal/decisions/disk-confirmation.md.

// RequireConfirmation makes the fragments on disk of the stripes up to lastStripeID unconfirmed.
func (t *Transaction) RequireConfirmation(disk *pb.StorageDisk, lastStripeID uint64) {
	if t.Entry.Version >= version.V2 && disk.UsedBytes > 0 {
		disk.UnconfirmedLogIndex, disk.UnconfirmedStripeId = t.Entry.Index, max(disk.UnconfirmedStripeId, lastStripeID)
	}
}

// updateConfirmation applies the report of a working disk. wasAbsent tells whether it had failed, or its store
// was down.
func (t *Transaction) updateConfirmation(disk, update *pb.StorageDisk, wasAbsent bool) {
	switch {
	case update.AttachmentId == 0:
	case update.AttachmentId != disk.AttachmentId || wasAbsent:
		disk.AttachmentId = update.AttachmentId
		if disk.UsedBytes > 0 {
			disk.ReturnLogIndex = t.Entry.Index
		}
		t.RequireConfirmation(disk, t.Header.LastStripeId)
	case update.UnconfirmedLogIndex == disk.UnconfirmedLogIndex:
		disk.UnconfirmedLogIndex, disk.UnconfirmedStripeId = 0, 0
	}
}

// HasReturnedSince reports whether the store of group has had a new instance, or one of its disks has returned,
// after logIndex. An acknowledgement of what was reserved at logIndex may then be of files that are gone.
func (t *Transaction) HasReturnedSince(group *pb.Group, logIndex uint64) bool {
	store := t.Table.GetStore(group.Site, group.Store)
	return logIndex < store.GetInstanceLogIndex() || slices.ContainsFunc(group.Fragments, func(f *pb.Fragment) bool {
		return logIndex < placement.GetDisk(store, f.DiskId).GetReturnLogIndex()
	})
}

// HasUnconfirmedDisk reports whether a working disk of store holds fragments and is unconfirmed.
func HasUnconfirmedDisk(store *pb.StorageStore) bool {
	return slices.ContainsFunc(store.Disks, func(disk *pb.StorageDisk) bool {
		return disk.UsedBytes > 0 && placement.IsUnconfirmed(disk, 0)
	})
}

// isConfirmed is placement.Table.IsConfirmed for an entry of the index.
func (g IndexedGroup) isConfirmed(stripeID uint64) bool {
	return g.CountDisks(func(disk *pb.StorageDisk) bool { return placement.IsUnconfirmed(disk, stripeID) }) == 0
}
