package durabilityservice

import (
	"cmp"
	"context"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/access/keyepoch"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
	"github.com/fedstore/fedstore/internal/state/repair"
)

// completeLeaves retires a leaving site that holds no fragment, vote or key share. The table
// shows it as draining or lost, so no later entry places a group there.
func (c *controller) completeLeaves(ctx context.Context, state local.Snapshot) error {
	registry := c.trust.GetRegistry()
	for _, site := range registry.GetSites() {
		// checkLeave is last because it calls other cores. `status` gives its error to the site's administrator.
		if site.Leaving && !membership.HasLeft(site) && isDrained(state.Table.GetSite(site.Name)) &&
			c.checkKeyHolders(registry, site.Name) == nil && c.checkLeave(ctx, state, site.Name) == nil {
			return c.completeLeave(ctx, state, site.Name) // state is outdated for any other site.
		}
	}
	return nil
}

func isDrained(site *pb.StorageSite) bool {
	return site.GetUsedBytes() == 0 &&
		(site.GetState() == pb.SiteState_SITE_STATE_DRAINING || site.GetState() == pb.SiteState_SITE_STATE_LOST)
}

// completeLeave has no effect if the registry has changed since state. It waits for the local replica, so that
// the next pass sees the site as lost.
func (c *controller) completeLeave(ctx context.Context, state local.Snapshot, site string) error {
	header, err := keyspace.GetHeader(state)
	if err != nil {
		return err
	}
	command := &pb.MembershipCommand{
		ActorSite: c.site, Command: &pb.MembershipCommand_CompleteLeave{CompleteLeave: &pb.SiteRequest{Site: site}},
	}
	command.CheckedRegistryVersion = header.RegistryVersion
	proposal := consensus.Proposal{Group: raftgroup.Access, Message: membership.WrapCommand(command)}
	outcome, err := c.replica.Propose(ctx, proposal)
	if err != nil {
		return err
	}
	return c.replica.WaitApplied(ctx, raftgroup.Access, outcome.Index)
}

// checkLeave returns an error while the disks of leavingSite, which is drained, must be kept.
func (s *service) checkLeave(ctx context.Context, state local.Snapshot, leavingSite string) error {
	registry, err := membership.GetRegistry(s.replica.GetReader(raftgroup.Access))
	if err != nil {
		return err
	}
	keys, evidence, err := s.keyMonitor.GetKeys()
	err = cmp.Or(err, membership.CheckRemainingSites(registry, leavingSite), stripestate.CheckRestoreReleased(state))
	if err != nil {
		return err
	}
	// No narrowing waits for an expelled site, which must not be able to delay its expulsion.
	if membership.FindSite(registry, leavingSite).GetExpulsionIndex() == 0 {
		if err := checkDeletionsConfirmed(state, state.Table.GetSite(leavingSite)); err != nil {
			return err
		}
	}
	exemptStores, err := s.listExemptStores(state, state.Table.GetSite(leavingSite))
	if err != nil {
		return err
	}
	err = s.health.CheckMovedGroupsWereRead(ctx, state.Table, leavingSite, exemptStores)
	if hasCheckedDeparture(s.trust.GetRegistry(), leavingSite) {
		// This core may have no link to a group's leader or to a key holder.
		return cmp.Or(err, s.checkKeyHolders(registry, leavingSite))
	}
	err = cmp.Or(err, s.checkKeyHolders(registry, leavingSite),
		checkRemainingVoters(registry, s.replica.GetGroupStatuses(), leavingSite), s.checkVoteHandedOver(leavingSite))
	for _, key := range keys {
		if err == nil && !evidence.PermitsErasure(key, registry) {
			err = errcode.New(errcode.Unavailable, "only %q of the holders of federation key %d prove their shares",
				evidence.ListHolders(key), key.KeyId)
		}
	}
	return err
}

// listExemptStores returns the stores for which the departure of site does not wait. An overdue store may keep a group
// that has no target indefinitely, which the disks of site can replace only while they have fragments.
func (s *service) listExemptStores(state local.Snapshot, site *pb.StorageSite) ([]*pb.StorageStore, error) {
	for _, store := range site.GetStores() {
		if deletions, err := stripestate.ListStoreDeletions(state, site, store, 1); len(deletions) > 0 || err != nil {
			return nil, err
		}
	}
	return repair.ListOverdueStores(state, state.Table, s.replica.GetUnixNanos())
}

// hasCheckedDeparture reports whether a core has passed checkLeave for siteName and recorded its departure. In
// an expulsion, a lost site counts as departed without that.
func hasCheckedDeparture(registry *pb.SiteRegistry, siteName string) bool {
	site := membership.FindSite(registry, siteName)
	return membership.HasLeft(site) && site.ExpulsionIndex == 0
}

// checkKeyHolders returns the error with which the access group would reject the departure of site.
func (s *service) checkKeyHolders(registry *pb.SiteRegistry, site string) error {
	view := s.replica.OpenView(raftgroup.Access)
	defer view.Close()
	keyState, err := keyepoch.GetState(view)
	if err != nil {
		return err
	}
	return keyepoch.CheckDeparture(keyState, registry, site)
}

// checkVoteHandedOver fails while site may be a voter of any group. A restarted voter could wait for its answer.
func (s *service) checkVoteHandedOver(site string) error {
	for _, group := range s.replica.GetGroupStatuses() {
		if group.IsChanging || slices.Contains(group.Voters, site) {
			return errcode.New(errcode.Unavailable, "%s is handing over its vote", site)
		}
	}
	return nil
}

// checkRemainingVoters fails if the target voters, or those of any group, are too few without leavingSite to keep a
// majority after two site losses. A site can be up without a vote, if a leader cannot reach it.
func checkRemainingVoters(registry *pb.SiteRegistry, groups []consensus.GroupStatus, leavingSite string) error {
	voterSets := [][]string{registry.Voters}
	for _, group := range groups {
		voterSets = append(voterSets, group.Voters)
	}
	requiredCount := membership.GetMinRemainingCount(registry)
	for _, voters := range voterSets {
		if remaining := keyepoch.RemoveSites(voters, []string{leavingSite}); len(remaining) < requiredCount {
			return errcode.New(errcode.Unavailable, "only %q would vote without %s, and the metadata needs %d voters to survive "+
				"two site losses; another site gets a vote once the leaders reach its core", remaining, leavingSite, requiredCount)
		}
	}
	return nil
}

// getLeaveBlocker returns pb.FederationStatus.LeaveBlocker for an administrator of siteName.
func (s *service) getLeaveBlocker(ctx context.Context, state local.Snapshot, siteName string) string {
	if !isDrained(state.Table.GetSite(siteName)) && s.trust.GetSite(siteName).GetState() != pb.SiteState_SITE_STATE_LOST {
		return ""
	}
	if err := s.checkLeave(ctx, state, siteName); err != nil {
		return err.Error()
	}
	if site := s.trust.GetSite(siteName); !site.GetRetired() || site.GetIsLeavePending() {
		return "the departure of " + siteName + " is not recorded yet"
	}
	if err := checkDisksErased(state, state.Table.GetSite(siteName)); err != nil && s.trust.GetSite(siteName).ExpulsionIndex == 0 {
		return err.Error()
	}
	return ""
}

// listUnerasedDisks returns the IDs of those of disks that have a queued deletion at site.
func listUnerasedDisks(state local.Snapshot, site *pb.StorageSite, disks []*pb.StorageDisk) (diskIDs []uint64, _ error) {
	for _, store := range site.GetStores() { // The deletions of a disk that has moved stay in the queue of its former store.
		for _, disk := range disks {
			hasDeletions, err := keyspace.HasKeyWithPrefix(state, keyspace.EncodeKey(keyspace.PrefixDeletion, uint64(store.Id), disk.Id))
			if err != nil {
				return nil, err
			}
			if hasDeletions && !slices.Contains(diskIDs, disk.Id) {
				diskIDs = append(diskIDs, disk.Id)
			}
		}
	}
	return diskIDs, nil
}

// checkDisksErased fails while a disk of site has a queued deletion. The departure does not wait for a removed disk, nor
// for a store that is lost or at a lost site, but every narrowing of its stripes does.
func checkDisksErased(state local.Snapshot, site *pb.StorageSite) error {
	var disks []*pb.StorageDisk
	for _, store := range site.GetStores() {
		disks = slices.Concat(disks, store.Disks, store.RemovedDisks)
	}
	diskIDs, err := listUnerasedDisks(state, site, disks)
	if len(diskIDs) == 0 {
		return err
	}
	return errcode.New(errcode.Unavailable, "%s has left, but its disks %d have not confirmed the deletion of their fragments, "+
		"for which narrowings wait; erase each, and run 'fedstore disk remove DISK_ID --erased'", site.Name, diskIDs)
}

var errQueuedDeletions = errcode.New(errcode.Unavailable, "the site's stores are still deleting its fragments")

// checkDeletionsConfirmed fails while a disk of site has a queued deletion, unless the site is offline, the store is lost
// or the disk is removed. No store could confirm it after the departure, and narrowings would wait for it.
func checkDeletionsConfirmed(state local.Snapshot, site *pb.StorageSite) error {
	if !placement.IsOnline(site.GetState()) {
		return nil
	}
	var disks []*pb.StorageDisk
	for _, store := range site.GetStores() {
		switch deletions, err := stripestate.ListStoreDeletions(state, site, store, 1); {
		case len(deletions) > 0 && store.Down:
			return errcode.New(errcode.Unavailable, "store %s is down, and has fragments to delete; start it, or run "+
				"'fedstore node declare-lost %s'", store.Name, store.Name)
		case len(deletions) > 0 || err != nil:
			return cmp.Or(err, errQueuedDeletions)
		}
		if !placement.IsStoreLost(store) {
			disks = append(disks, store.Disks...)
		}
	}
	failedDiskIDs, err := listUnerasedDisks(state, site, disks)
	if len(failedDiskIDs) == 0 {
		return err
	}
	return errcode.New(errcode.Unavailable, "the failed disks %d have not confirmed the deletion of their fragments; attach "+
		"each again, or erase it and run 'fedstore disk remove DISK_ID --erased'", failedDiskIDs)
}
