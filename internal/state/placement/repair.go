package placement

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/erasure"
)

// GetPendingGroup returns the pending group of stripe with groupIndex, or nil.
func GetPendingGroup(stripe *pb.Stripe, groupIndex uint32) *pb.GroupPlacement {
	for _, pending := range stripe.GetPendingGroups() {
		if pending.GroupIndex == groupIndex {
			return pending
		}
	}
	return nil
}

// GetOtherRegeneration returns a pending group of stripe, other than pending, that its owner is to
// regenerate, or nil.
func GetOtherRegeneration(stripe *pb.Stripe, pending *pb.GroupPlacement) *pb.GroupPlacement {
	for _, other := range stripe.GetPendingGroups() {
		if other.GroupIndex != pending.GroupIndex && other.Method == pb.RepairMethod_REPAIR_METHOD_REGENERATE {
			return other
		}
	}
	return nil
}

// SubtractGroup returns group with disk ID 0 in place of the disks that other also uses. A disk has
// one file per stripe, so two placements in one store share the fragments on their common disks.
func SubtractGroup(group, other *pb.Group) *pb.Group {
	if group.Site != other.Site || group.Store != other.Store {
		return group
	}
	difference := &pb.Group{Site: group.Site, Store: group.Store, Generation: group.Generation, Fragments: make([]*pb.Fragment, len(group.Fragments))}
	for i, fragment := range group.Fragments {
		difference.Fragments[i] = &pb.Fragment{}
		if !slices.ContainsFunc(other.Fragments, func(shared *pb.Fragment) bool { return shared.DiskId == fragment.DiskId }) {
			difference.Fragments[i].DiskId = fragment.DiskId
		}
	}
	return difference
}

// GetGroupBytes returns the size of the fragments of group that have a disk.
func GetGroupBytes(group *pb.Group, fragmentBytes uint64) (groupBytes uint64) {
	for _, fragment := range group.Fragments {
		if fragment.DiskId != 0 {
			groupBytes += fragmentBytes
		}
	}
	return groupBytes
}

// ReserveRepair adds pending to a committed stripe, and charges its space and its traffic to table.
// It returns an errcode.Placement error, and changes nothing, unless the result is legal.
func ReserveRepair(table *Table, stripe *pb.Stripe, pending *pb.GroupPlacement, fragmentBytes uint64) error {
	if int(pending.GroupIndex) >= len(stripe.Groups) || GetPendingGroup(stripe, pending.GroupIndex) != nil {
		return newRefusal("group %d of stripe %d does not exist or is already being repaired", pending.GroupIndex, stripe.Id)
	}
	current, target := stripe.Groups[pending.GroupIndex], pending.Group
	isLocal, isSameSite := pending.Method == pb.RepairMethod_REPAIR_METHOD_LOCAL, target.Site == current.Site
	isSameStore := isSameSite && target.Store == current.Store
	if isLocal != (target.Generation == current.Generation) || isLocal && (!isSameStore || HasSameDisks(current, target)) {
		return newRefusal("a repair of group %d of stripe %d must keep its generation exactly if it moves fragments inside their store", pending.GroupIndex, stripe.Id)
	}
	if isSameStore && !isLocal && table.IsReadable(current) {
		return newRefusal("group %d of stripe %d is readable at site %q, so it is not rebuilt there", pending.GroupIndex, stripe.Id, current.Site)
	}
	if pending.Method == pb.RepairMethod_REPAIR_METHOD_REGENERATE && table.GetSite(pending.OwnerSite) == nil {
		return newRefusal("the owner of stripe %d is at unknown site %q", stripe.Id, pending.OwnerSite)
	}
	stripe.PendingGroups = append(stripe.PendingGroups, pending)
	err := ValidateRepair(stripe, table)
	if err == nil && isSameSite {
		err = ReserveDisks(table, SubtractGroup(target, current), fragmentBytes)
	} else if err == nil {
		err = ReserveGroup(table, target, fragmentBytes)
	}
	if err != nil {
		stripe.PendingGroups = stripe.PendingGroups[:len(stripe.PendingGroups)-1]
		return err
	}
	AddRepairLoad(table, stripe, pending, fragmentBytes, 1)
	return nil
}

// EndRepair removes pending from stripe and its traffic from table. The caller then releases the
// space of either pending or the current group.
func EndRepair(table *Table, stripe *pb.Stripe, pending *pb.GroupPlacement, fragmentBytes uint64) {
	AddRepairLoad(table, stripe, pending, fragmentBytes, -1)
	stripe.PendingGroups = slices.DeleteFunc(stripe.PendingGroups, func(other *pb.GroupPlacement) bool { return other == pending })
}

// AddRepairLoad adds sign × the load of pending to the counters of its target and its source.
func AddRepairLoad(table *Table, stripe *pb.Stripe, pending *pb.GroupPlacement, fragmentBytes uint64, sign int64) {
	current, store := stripe.Groups[pending.GroupIndex], table.GetStore(pending.Group.Site, pending.Group.Store)
	releasedBytes := GetGroupBytes(SubtractGroup(current, pending.Group), fragmentBytes)
	table.GetSite(current.Site).ReleasingBytes += uint64(sign) * releasedBytes

	geometry, _ := erasure.NewGeometry(stripe.Layout, stripe.PayloadSize) // fragmentBytes came from it
	load, loadBytes := &store.RemoteRepairs, geometry.GetGroupSize()
	switch pending.Method {
	case pb.RepairMethod_REPAIR_METHOD_LOCAL:
		load, loadBytes = &store.LocalRepairs, releasedBytes
	case pb.RepairMethod_REPAIR_METHOD_DECODE:
		loadBytes *= uint64(stripe.Layout.DataGroupCount)
	case pb.RepairMethod_REPAIR_METHOD_REGENERATE:
		table.GetSite(pending.OwnerSite).RepairSendBytes += uint64(sign) * loadBytes
	case pb.RepairMethod_REPAIR_METHOD_COPY:
		table.GetSite(current.Site).RepairSendBytes += uint64(sign) * loadBytes
	}
	if *load == nil {
		*load = &pb.RepairLoad{}
	}
	(*load).GroupCount += uint64(sign)
	(*load).Bytes += uint64(sign) * loadBytes
}
