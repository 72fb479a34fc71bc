package simulation

import (
	"maps"
	"slices"
	"strings"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// store is the only store of one site.
type store struct {
	site        *pb.Site
	disks       []*disk
	isStopped   bool
	isDestroyed bool
	// deletionLogIndex is the position of the last listing of deletions. No write uses an older view.
	deletionLogIndex uint64
	delayedWrites    []func() *pb.GroupAcknowledgement
}

type disk struct {
	id uint64
	// A disk that has failed keeps its files unless it is wiped.
	hasFailed, isWiped bool
	// mayCountAsFailed is set if some report of the store, which may be applied late, omits the disk.
	mayCountAsFailed bool
	files            map[uint64]fragmentFile
}

type fragmentFile struct {
	groupIndex, fragmentIndex int
	isCorrupt                 bool
}

func (w *Workload) getStore(site string) *store {
	return w.stores[slices.IndexFunc(w.stores, func(s *store) bool { return s.site.Name == site })]
}

func (s *store) getDisk(diskID uint64) *disk {
	return s.disks[slices.IndexFunc(s.disks, func(d *disk) bool { return d.id == diskID })]
}

// countIntactFragments returns how many fragments of a group are on disks that satisfy include.
func (s *store) countIntactFragments(stripeID uint64, groupIndex int, group *pb.Group, include func(*disk) bool) int {
	count := 0
	for fragmentIndex, fragment := range group.Fragments {
		target := s.getDisk(fragment.DiskId)
		if file, found := target.files[stripeID]; found && include(target) && !file.isCorrupt && file.groupIndex == groupIndex && file.fragmentIndex == fragmentIndex {
			count++
		}
	}
	return count
}

func (w *Workload) canRead(stripe *pb.Stripe, groupIndex int) bool {
	group := stripe.Groups[groupIndex]
	holder := w.getStore(group.Site)
	return !holder.isStopped && holder.countIntactFragments(stripe.Id, groupIndex, group, func(d *disk) bool { return !d.hasFailed }) >= len(group.Fragments)-1
}

// getStoreView returns a view from which s may decide to write.
func (w *Workload) getStoreView(s *store) View {
	if view := w.log.GetStaleView(); view.LogIndex >= s.deletionLogIndex {
		return view
	}
	return w.log.GetCurrentView()
}

// writeGroup writes a group that some replica shows as reserved or pending, and returns nil if it cannot.
func (w *Workload) writeGroup(s *store, stripeID uint64, groupIndex int, group *pb.Group) *pb.GroupAcknowledgement {
	view := w.getStoreView(s)
	if view.LogIndex < group.Generation {
		view = w.log.GetCurrentView()
	}
	stripe := requireValue(stripestate.GetStripeWithoutHashes(view, stripeID))
	reserved := placement.GetPendingGroup(stripe, uint32(groupIndex)).GetGroup()
	if stripe != nil && stripe.State == pb.StripeState_STRIPE_STATE_RESERVED {
		reserved = stripe.Groups[groupIndex]
	}
	if s.isStopped || view.LogIndex < s.deletionLogIndex || reserved == nil || reserved.Generation != group.Generation || !placement.HasSameDisks(reserved, group) {
		return nil
	}
	for fragmentIndex, fragment := range group.Fragments {
		if !w.writeFragment(s, s.getDisk(fragment.DiskId), stripeID, fragmentFile{groupIndex: groupIndex, fragmentIndex: fragmentIndex}) {
			return nil
		}
	}
	return durabilitytest.NewAcknowledgement(stripeID, groupIndex, group)
}

// writeFragment checks the placement rules on the site's disks, working or not. A disk that an
// administrator has removed is no longer the site's.
func (w *Workload) writeFragment(s *store, target *disk, stripeID uint64, file fragmentFile) bool {
	if target.hasFailed {
		return false
	}
	if !slices.Contains(s.site.Regions, region) {
		w.reportViolation("stripe %d has a fragment at %s, outside its region", stripeID, s.site.Name)
	}
	for _, other := range s.disks {
		existing, found := other.files[stripeID]
		if found && (existing.groupIndex != file.groupIndex || other == target && existing.fragmentIndex != file.fragmentIndex) &&
			!placement.IsDiskRemoved(loadStore(w.log.GetCurrentView(), s), other.id) {
			w.reportViolation("%s writes %+v of stripe %d to disk %d while disk %d holds %+v", s.site.Name, file, stripeID, target.id, other.id, existing)
		}
	}
	target.files[stripeID] = file
	return true
}

func (w *Workload) stepStore(s *store) {
	known := requireValue(keyspace.LoadSiteTable(w.log.GetStaleView())).GetStore(s.site.Name, durabilitytest.StoreName)
	w.reportStore(s, known)
	if s.isStopped || known == nil {
		return
	}
	if len(s.delayedWrites) > 0 && w.random.IntN(3) == 0 {
		position := w.random.IntN(len(s.delayedWrites))
		if s.delayedWrites[position]() != nil {
			w.Counts["late write accepted"]++
		}
		s.delayedWrites = slices.Delete(s.delayedWrites, position, position+1)
	}
	w.runRepairs(s)
	// Deletion lags, so that repairs meet sites that are not yet eligible.
	if !w.hasFaults || w.random.IntN(3) == 0 {
		w.runDeletions(s)
		w.runScrub(s)
	}
}

func (w *Workload) reportStore(s *store, known *pb.StorageStore) {
	update, isChanged := &pb.StorageStore{Name: durabilitytest.StoreName, Down: s.isStopped}, known == nil || known.Down != s.isStopped
	for _, current := range s.disks {
		if placement.IsDiskRemoved(known, current.id) {
			if len(current.files) > 0 && !current.mayCountAsFailed {
				w.reportViolation("working disk %d of %s was removed with %d fragments", current.id, s.site.Name, len(current.files))
			}
			current.wipeFiles()
		}
		knownDisk := placement.GetDisk(known, current.id)
		isChanged = isChanged || !s.isStopped && current.hasFailed != (knownDisk == nil || knownDisk.Failed)
		if !current.hasFailed {
			update.Disks = append(update.Disks, &pb.StorageDisk{Id: current.id, CapacityBytes: 1 << 40})
		}
	}
	if isChanged {
		w.proposeCommand(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateStore{UpdateStore: &pb.UpdateStoreCommand{Site: s.site.Name, Store: update}}}, nil)
	}
}

func (d *disk) wipeFiles() { d.hasFailed, d.isWiped, d.files = true, true, map[uint64]fragmentFile{} }

func loadStore(view View, s *store) *pb.StorageStore {
	return requireValue(keyspace.LoadSiteTable(view)).GetStore(s.site.Name, durabilitytest.StoreName)
}

func (w *Workload) runDeletions(s *store) {
	view := w.log.GetCurrentView()
	s.deletionLogIndex = max(s.deletionLogIndex, view.LogIndex)
	command := &pb.ConfirmDeletionsCommand{Site: s.site.Name, Store: durabilitytest.StoreName}
	for _, deletion := range requireValue(stripestate.ListDeletions(view, loadStore(view, s), stripestate.MaxDeletionBatchSize)) {
		target := s.getDisk(deletion.DiskId)
		if target.hasFailed {
			continue
		}
		stripe := requireValue(stripestate.GetStripeWithoutHashes(view, deletion.StripeId))
		if _, found := target.files[deletion.StripeId]; found && !isReferenced(stripe, target.id) {
			w.Counts["fragment deleted"]++
			delete(target.files, deletion.StripeId)
		}
		command.Deletions = append(command.Deletions, deletion)
	}
	if len(command.Deletions) > 0 {
		w.proposeCommand(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ConfirmDeletions{ConfirmDeletions: command}}, nil)
	}
}

func isReferenced(stripe *pb.Stripe, diskID uint64) bool {
	groups := slices.Clone(stripe.GetGroups())
	for _, pending := range stripe.GetPendingGroups() {
		groups = append(groups, pending.Group)
	}
	return slices.ContainsFunc(groups, func(group *pb.Group) bool {
		return slices.ContainsFunc(group.Fragments, func(fragment *pb.Fragment) bool { return fragment.DiskId == diskID })
	})
}

// runScrub reports the groups that have a corrupt fragment. A missing one is a violation, which
// CheckSafety finds.
func (w *Workload) runScrub(s *store) {
	command := &pb.ReportDamageCommand{Site: s.site.Name, Store: durabilitytest.StoreName}
	for _, current := range s.disks {
		for _, stripeID := range slices.Sorted(maps.Keys(current.files)) {
			file := current.files[stripeID]
			if !file.isCorrupt || current.hasFailed {
				continue
			}
			stripe := requireValue(stripestate.GetStripeWithoutHashes(w.log.GetCurrentView(), stripeID))
			if stripe != nil && !stripe.Groups[file.groupIndex].Damaged && stripe.Groups[file.groupIndex].Site == s.site.Name {
				command.Groups = append(command.Groups, &pb.DamagedGroup{StripeId: stripeID, GroupIndex: uint32(file.groupIndex), Generation: stripe.Groups[file.groupIndex].Generation})
			}
		}
	}
	if len(command.Groups) > 0 {
		w.proposeCommand(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ReportDamage{ReportDamage: command}}, nil)
	}
}

func (w *Workload) runRepairs(s *store) {
	view, request := w.log.GetStaleView(), &pb.FinishRepairsCommand{}
	var methods []pb.RepairMethod
	requireValue(stripestate.ScanRepairs(view, loadStore(view, s), nil, func(stripe *pb.Stripe, pending *pb.GroupPlacement) error {
		if pending.Method == pb.RepairMethod_REPAIR_METHOD_SUPPLIED || w.hasFaults && w.random.IntN(4) == 0 {
			return nil
		}
		if pending.Method == pb.RepairMethod_REPAIR_METHOD_REGENERATE && !w.hasOriginals && placement.GetOtherRegeneration(stripe, pending) != nil {
			w.Counts["shared decode requested"]++
			request.Outcomes = append(request.Outcomes, &pb.RepairResult{StripeId: stripe.Id, GroupIndex: pending.GroupIndex, LogIndex: pending.LogIndex, RequestsSharedDecode: true})
			return nil
		}
		hasSource := w.hasSource(stripe, pending)
		for _, placed := range requireValue(stripestate.NewRepairTask(view, stripe, pending)).Placements {
			var acknowledgement *pb.GroupAcknowledgement
			outcome, target := &pb.RepairResult{StripeId: stripe.Id, GroupIndex: placed.GroupIndex, LogIndex: placed.LogIndex}, w.getStore(placed.Group.Site)
			write := func() *pb.GroupAcknowledgement {
				return w.writeGroup(target, stripe.Id, int(placed.GroupIndex), placed.Group)
			}
			if hasSource && w.hasFaults && w.random.IntN(6) == 0 {
				target.delayedWrites = append(target.delayedWrites, write)
			} else if hasSource {
				acknowledgement = write()
			}
			request.Outcomes = append(request.Outcomes, outcome)
			if acknowledgement != nil {
				outcome.AcknowledgementDigest = stripestate.DigestAcknowledgement(acknowledgement)
				methods = append(methods, placed.Method)
				if w.blobs != nil {
					w.blobs.countRepair(stripe)
				}
			}
		}
		return nil
	}))
	for _, method := range methods {
		w.Counts["repair written: "+strings.ToLower(strings.TrimPrefix(method.String(), "REPAIR_METHOD_"))]++
	}
	if len(request.Outcomes) > 0 {
		w.proposeCommand(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_FinishRepairs{FinishRepairs: request}}, w.countAccepted("repair committed"))
	}
}

// hasSource reports whether the method of pending, or decoding in its place, would yield the group.
func (w *Workload) hasSource(stripe *pb.Stripe, pending *pb.GroupPlacement) bool {
	switch pending.Method {
	case pb.RepairMethod_REPAIR_METHOD_LOCAL:
		return w.canRead(stripe, int(pending.GroupIndex))
	case pb.RepairMethod_REPAIR_METHOD_REGENERATE:
		if w.hasOriginals && !w.getStore(ownerSite).isStopped {
			return true
		}
	}
	readableCount := 0
	for groupIndex := range stripe.Groups {
		if w.canRead(stripe, groupIndex) {
			readableCount++
		}
	}
	return w.canRead(stripe, int(pending.GroupIndex)) || readableCount >= int(stripe.Layout.DataGroupCount)
}
