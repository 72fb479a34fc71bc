package stripestate

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// AdoptGroup places a group where a store has found its fragments. It needs no free pledge, since
// the bytes are already on the disks, and it aborts the stripe's repairs. The disk of a fragment
// that the store lacks is unconfirmed until the store has rebuilt it.
func (t *Transaction) AdoptGroup(command *pb.AdoptGroupCommand) error {
	request := command.GetGroup()
	stripe, fragmentBytes, err := LoadCommittedStripe(t.Tx, request.GetStripeId())
	if err != nil {
		return err
	}
	groupIndex := int(request.GetGroupIndex())
	if groupIndex >= len(stripe.GetGroups()) || stripe.Groups[groupIndex].Generation != request.Generation {
		return errcode.New(errcode.Conflict, "stripe %d has no committed group %d of generation %d",
			request.GetStripeId(), groupIndex, request.GetGeneration())
	}
	if err := t.checkAdoptionFence(command, stripe.Groups[groupIndex]); err != nil {
		return err
	}
	adopted, err := t.newAdoptedGroup(command, stripe.Groups[groupIndex], fragmentBytes)
	if err != nil {
		return err
	}
	groups, err := t.planAdoption(stripe, groupIndex, adopted)
	if err != nil {
		return err
	}
	planned := proto.CloneOf(stripe)
	planned.Groups, planned.PendingGroups = groups, nil
	t.dropConflictingRetirements(planned)
	if err := placement.Validate(planned, t.Table); err != nil {
		return err
	}

	if err := t.AbortRepairs(stripe, fragmentBytes); err != nil {
		return err
	}
	if err := t.replaceGroups(stripe, groups, fragmentBytes); err != nil {
		return err
	}
	if missingIndex := slices.Index(request.DiskIds, 0); missingIndex >= 0 {
		disk := placement.GetDisk(t.EditStore(adopted), adopted.Fragments[missingIndex].DiskId)
		t.RequireConfirmation(disk, stripe.Id)
	}
	t.dropConflictingRetirements(stripe)
	return t.SaveStripe(stripe)
}

// dropConflictingRetirements removes the retired groups that would make a placement of this entry illegal. Their deletions
// stay queued. The others keep their sites from taking a second group. Before version.V5, it removes all at those sites.
func (t *Transaction) dropConflictingRetirements(stripe *pb.Stripe) {
	stripe.RetiredGroups = slices.DeleteFunc(stripe.RetiredGroups, func(retired *pb.GroupPlacement) bool {
		for groupIndex, group := range stripe.Groups {
			if group.Site == retired.Group.Site && group.Generation == t.Entry.Index &&
				(t.Entry.Version < version.V5 || placement.ConflictsWithRetired(t.Table, stripe, groupIndex, retired)) {
				return true
			}
		}
		return false
	})
}

// RecordReturn follows an event that may have made groups at site readable again.
func (t *Transaction) RecordReturn(site *pb.StorageSite) {
	if t.Entry.Version >= version.V3 {
		site.ReturnLogIndex = t.Entry.Index
	}
}

// checkAdoptionFence refuses a delayed command if current, at another store, may have been readable since the
// proposer verified its fragments. The proposer may then have deleted them as surplus copies.
func (t *Transaction) checkAdoptionFence(command *pb.AdoptGroupCommand, current *pb.Group) error {
	viewIndex, returnIndex := command.Group.ViewLogIndex, t.Table.GetSite(current.Site).GetReturnLogIndex()
	if viewIndex == 0 || returnIndex <= viewIndex || current.Site == command.Site && current.Store == command.Store {
		return nil
	}
	return errcode.New(errcode.Conflict, "site %q returned at log index %d, after view_log_index %d of the adoption",
		current.Site, returnIndex, viewIndex)
}

// newAdoptedGroup returns the placement that command describes. A fragment that the store lacks gets
// a disk on which it can be rebuilt from local parity, or else a failed one.
func (t *Transaction) newAdoptedGroup(
	command *pb.AdoptGroupCommand, current *pb.Group, fragmentBytes uint64,
) (*pb.Group, error) {
	store, diskIDs := t.Table.GetStore(command.Site, command.Store), slices.Clone(command.Group.DiskIds)
	isUnusable := func(diskID uint64) bool {
		disk := placement.GetDisk(store, diskID)
		return diskID != 0 && (disk == nil || disk.Failed)
	}
	if !placement.IsStoreOnline(t.Table.GetSite(command.Site), store) || slices.ContainsFunc(diskIDs, isUnusable) {
		return nil, errcode.New(errcode.Unavailable, "store %q of site %q, or one of its disks %d, is not up",
			command.Store, command.Site, diskIDs)
	}
	if missingIndex := slices.Index(diskIDs, 0); missingIndex >= 0 {
		for _, disk := range store.Disks {
			if t.Table.IsFenced && placement.HasRoom(store, diskIDs[missingIndex], fragmentBytes) &&
				!placement.HasRoom(store, disk.Id, fragmentBytes) {
				continue
			}
			if !slices.Contains(diskIDs, disk.Id) && (diskIDs[missingIndex] == 0 || !disk.Failed && !disk.Evacuating) {
				diskIDs[missingIndex] = disk.Id
			}
		}
	}
	if len(diskIDs) != len(current.Fragments) || slices.Contains(diskIDs, 0) {
		return nil, errcode.New(errcode.Placement, "disk_ids is %d; expected %d disks of the store, at most one of them 0",
			command.Group.DiskIds, len(current.Fragments))
	}
	adopted := &pb.Group{Site: command.Site, Store: command.Store, Generation: t.Entry.Index}
	for _, diskID := range diskIDs {
		adopted.Fragments = append(adopted.Fragments, &pb.Fragment{DiskId: diskID})
	}
	return adopted, nil
}

// planAdoption returns the groups of stripe with adopted at groupIndex. A damaged group at the same
// site takes the vacated placement, so that sites which have exchanged their groups can all adopt.
func (t *Transaction) planAdoption(stripe *pb.Stripe, groupIndex int, adopted *pb.Group) ([]*pb.Group, error) {
	current, groups := stripe.Groups[groupIndex], slices.Clone(stripe.Groups)
	if (current.Site != adopted.Site || current.Store != adopted.Store) && t.Table.IsReadable(current) {
		return nil, errcode.New(errcode.Conflict, "group %d of stripe %d is readable at store %q of site %q",
			groupIndex, stripe.Id, current.Store, current.Site)
	}
	for i, group := range groups {
		if i != groupIndex && group.Site == adopted.Site && t.Table.IsDamaged(group) {
			groups[i] = NewPlacement(current, t.Entry.Index)
			groups[i].Damaged = true
		}
	}
	groups[groupIndex] = adopted
	return groups, nil
}

// replaceGroups gives a committed stripe without repairs new groups, and retires the fragments of
// the disks that it no longer uses.
func (t *Transaction) replaceGroups(stripe *pb.Stripe, groups []*pb.Group, fragmentBytes uint64) error {
	if err := t.UnindexStripe(stripe); err != nil {
		return err
	}
	firstRetired := len(stripe.RetiredGroups)
	for groupIndex, previous := range stripe.Groups {
		vacated, occupied := previous, groups[groupIndex]
		for i := range groups {
			vacated = placement.SubtractGroup(vacated, groups[i])
			occupied = placement.SubtractGroup(occupied, stripe.Groups[i])
		}
		t.RetireGroup(stripe, uint32(groupIndex), vacated, fragmentBytes)
		t.Table.AddUsage(occupied, int64(fragmentBytes))
		if groups[groupIndex] != previous && groups[groupIndex].Damaged {
			t.EditStore(groups[groupIndex]).DamageLogIndex = t.Entry.Index
		}
	}
	stripe.Groups = groups
	if err := t.IndexStripe(stripe); err != nil {
		return err
	}
	return t.QueueDeletions(stripe.Id, stripe.RetiredGroups[firstRetired:])
}
