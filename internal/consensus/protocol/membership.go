package protocol

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

const (
	// caughtUpHeartbeats is the age of the commit index that a replica must hold to count as caught up.
	caughtUpHeartbeats = 4
	// transferTimeoutHeartbeats bounds the time for which a leader transfer holds commands back.
	transferTimeoutHeartbeats = 3
	// maxSubstitutionTicks is how long a leaving voter that is not needed fills in for a silent target voter.
	maxSubstitutionTicks = 60 * heartbeatTicks
	// toleratedFailureCount is the number of site losses that a durable copy survives.
	toleratedFailureCount = 2
)

// leadership is a leader's state within one term.
type leadership struct {
	heartbeatCount int
	// acceptedCommands is keyed by the site ID of the proposer.
	acceptedCommands map[uint32]acceptedCommands
	admission        admission
	// recentCommits holds the commit index at each of the last heartbeats.
	recentCommits [caughtUpHeartbeats]uint64
	// recentLastIndexes holds the last index at the same times.
	recentLastIndexes [caughtUpHeartbeats]uint64
	// lateHeartbeats counts the successive heartbeats at which detectCongestion found a backlog.
	lateHeartbeats int
	// backlogHeartbeats extends the timeout of the current leader transfer.
	backlogHeartbeats int
	// changeIndex is an index that must be applied before the next membership change.
	changeIndex uint64
	// stableHeartbeats counts the heartbeats since the last membership change or leader transfer.
	stableHeartbeats int
	// probedIDs are the replicas whose log the leader is searching, which takes heartbeats.
	probedIDs []uint64
	// distantIDs are the voters beyond the nearest majority that keeps up. Their index entries are deferrable.
	distantIDs []uint64
	// pullingIDs are the learners that last said that they pull from another replica.
	pullingIDs []uint64
}

func (g *group) tickLeader() {
	if !g.isLeader() || g.raft.BasicStatus().RaftState != raft.StateLeader {
		// The heartbeat responses of a voter leave at the heartbeat period.
		if p := g.replica.getMember(g.leaderID); p != nil && isVoter(g.getVoterSet(), g.replica.options.RaftID) {
			p.isControlDue = true
		}
		return
	}
	state := &g.leadership
	state.probedIDs = state.probedIDs[:0]
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.State == tracker.StateProbe && !g.isPulling(id) && g.replica.isMemberActive(id) {
			state.probedIDs = append(state.probedIDs, id)
		}
	})
	state.distantIDs = g.findDistantVoters()
	g.detectCongestion()
	g.tickAdmission()
	state.recentCommits[state.heartbeatCount%caughtUpHeartbeats] = g.log.commit
	state.heartbeatCount++
	state.stableHeartbeats++
	g.tickRaft()
	g.isDirty = true
	g.convergeMembership()
}

func (g *group) findDistantVoters() []uint64 {
	r, set := g.replica, g.getVoterSet()
	if GetLane(g.id) != IndexLane || len(set.GetOutgoingVoters()) > 0 || g.log.commit == g.leadership.recentCommits[g.leadership.heartbeatCount%caughtUpHeartbeats] {
		return nil
	}
	followers := slices.DeleteFunc(slices.Clone(set.GetVoters()), func(id uint64) bool {
		p := r.getMember(id)
		return p == nil || p.isLowBandwidth || p.silentTicks > heartbeatTicks+deferralTicks || !g.isCaughtUp(id)
	})
	slices.SortStableFunc(followers, func(a, b uint64) int { return cmp.Compare(r.getMember(a).roundTrip, r.getMember(b).roundTrip) })
	return followers[min(len(followers), getMajority(len(set.GetVoters()))-1):]
}

// isCaughtUp reports whether raftID is active and holds what was committed a second ago.
func (g *group) isCaughtUp(raftID uint64) bool {
	progress := g.getProgress(raftID)
	return g.replica.isMemberActive(raftID) && progress.State == tracker.StateReplicate &&
		progress.Match >= g.leadership.recentCommits[g.leadership.heartbeatCount%caughtUpHeartbeats]
}

// isCurrentMember reports whether raftID belongs to a site that is not lost and has not since
// started with an empty disk.
func (r *Replica) isCurrentMember(raftID uint64) bool {
	if GetSiteID(raftID) == r.siteID {
		return raftID == r.options.RaftID && !r.isLost
	}
	p := r.getPeer(GetSiteID(raftID))
	return p != nil && (p.boot == nil || p.boot.GetRaftId() == raftID)
}

// convergeMembership proposes the next step towards the registry: the target voters, and a
// learner at every other site.
func (g *group) convergeMembership() {
	status := g.raft.BasicStatus()
	// An applied entry of this term shows that no change of an earlier leader is pending.
	if status.RaftState != raft.StateLeader || status.LeadTransferee != raft.None || g.applied.GetTerm() != status.GetTerm() ||
		g.applied.GetIndex() < g.leadership.changeIndex || !g.isRegistryCurrent() {
		return
	}
	if len(g.getVoterSet().GetOutgoingVoters()) > 0 {
		g.leaveJointMembership()
	} else if voters := g.chooseVoters(); !slices.Equal(voters, g.getVoterSet().GetVoters()) {
		g.enterJointMembership(voters)
	} else {
		g.changeLearner()
	}
}

// isRegistryCurrent reports whether the registry is as new as the one behind the last change.
// Following an older one would undo that change, and one of a later history would block all further changes.
func (g *group) isRegistryCurrent() bool {
	return len(g.replica.targetVoters) > 0 && g.replica.registryVersion >= g.applied.GetMembership().GetRegistryVersion() &&
		!raftgroup.IsLaterHistory(g.replica.registryVersion, g.applied.GetIndex())
}

// chooseVoters returns the target voters that are ready. Other current voters fill in for those
// that are not. It returns the current voters if the choice would have no active majority.
func (g *group) chooseVoters() []uint64 {
	r, membership := g.replica, g.applied.GetMembership()
	current := membership.GetVoterSet().GetVoters()
	var voters, substitutes []uint64
	for _, id := range slices.Concat(current, membership.GetLearners()) {
		isTarget, isCurrentVoter := slices.Contains(r.targetVoters, GetSiteID(id)), slices.Contains(current, id)
		if !r.isCurrentMember(id) {
			continue
		}
		if isTarget && (isCurrentVoter || g.isCaughtUp(id)) {
			voters = append(voters, id)
		} else if isCurrentVoter && r.isMemberActive(id) {
			substitutes = slices.Insert(substitutes, 0, id)
		} else if isCurrentVoter {
			substitutes = append(substitutes, id)
		}
	}
	voters = append(voters, substitutes[:min(len(substitutes), g.countNeededSubstitutes(voters, substitutes))]...)
	if r.countActiveMembers(voters) < getMajority(len(voters)) {
		return current
	}
	slices.Sort(voters)
	return voters
}

func (r *Replica) countActiveMembers(raftIDs []uint64) (activeCount int) {
	for _, id := range raftIDs {
		if r.isMemberActive(id) {
			activeCount++
		}
	}
	return activeCount
}

// countNeededSubstitutes returns the number of target voters that are not among readyVoters. If readyVoters tolerate
// toleratedFailureCount more failures and one of substitutes is leaving, it omits those that have long been silent,
// since a substitute cannot leave the federation, and only this leader may lack the link.
func (g *group) countNeededSubstitutes(readyVoters, substitutes []uint64) int {
	r := g.replica
	isSubstituteLeaving := slices.ContainsFunc(substitutes, func(id uint64) bool { return slices.Contains(r.leavingSiteIDs, GetSiteID(id)) })
	mayShrink := isSubstituteLeaving && g.leadership.stableHeartbeats*heartbeatTicks >= maxSubstitutionTicks &&
		r.countActiveMembers(readyVoters) >= getMajority(len(readyVoters))+toleratedFailureCount
	neededCount := 0
	for _, siteID := range r.targetVoters {
		isReady := slices.ContainsFunc(readyVoters, func(id uint64) bool { return GetSiteID(id) == siteID })
		p := r.getPeer(siteID)
		if isOmitted := mayShrink && p != nil && p.silentTicks >= maxSubstitutionTicks; !isReady && !isOmitted {
			neededCount++
		}
	}
	return neededCount
}

func makeChange(changeType raftpb.ConfChangeType, raftID uint64) *raftpb.ConfChangeSingle {
	return &raftpb.ConfChangeSingle{Type: &changeType, NodeId: &raftID}
}

func (g *group) enterJointMembership(voters []uint64) {
	membership := g.applied.GetMembership()
	outgoing := membership.GetVoterSet().GetVoters()
	next := &pb.RaftMembership{
		VoterSet: &pb.RaftVoterSet{Voters: voters, OutgoingVoters: outgoing},
		Learners: slices.DeleteFunc(slices.Clone(membership.GetLearners()), func(id uint64) bool { return slices.Contains(voters, id) }),
	}
	change := &raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum()}
	for _, id := range voters {
		if !slices.Contains(outgoing, id) {
			change.Changes = append(change.Changes, makeChange(raftpb.ConfChangeAddNode, id))
		}
	}
	for _, id := range outgoing {
		if !slices.Contains(voters, id) {
			change.Changes = append(change.Changes, makeChange(raftpb.ConfChangeAddLearnerNode, id))
			next.NextLearners = append(next.NextLearners, id)
		}
	}
	g.proposeMembership(change, next)
}

// leaveJointMembership ends the joint configuration, or first hands over to an incoming voter.
func (g *group) leaveJointMembership() {
	membership := g.applied.GetMembership()
	voters := membership.GetVoterSet().GetVoters()
	if !slices.Contains(voters, g.replica.options.RaftID) {
		// The successor must have applied the joint configuration, which takes a heartbeat or two.
		ready := slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return !g.isCaughtUp(id) })
		if len(ready) > 0 && g.leadership.stableHeartbeats >= 2 {
			g.transferLeadership(ready[g.replica.options.Random.IntN(len(ready))])
		}
		return
	}
	g.proposeMembership(&raftpb.ConfChangeV2{}, &pb.RaftMembership{
		VoterSet: &pb.RaftVoterSet{Voters: voters},
		Learners: slices.Sorted(slices.Values(slices.Concat(membership.GetLearners(), membership.GetNextLearners()))),
	})
}

// changeLearner adds one active peer that is not a member, or removes one obsolete learner.
func (g *group) changeLearner() {
	r, set, learners := g.replica, g.getVoterSet(), g.applied.GetMembership().GetLearners()
	propose := func(changeType raftpb.ConfChangeType, raftID uint64, nextLearners []uint64) {
		change := &raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{makeChange(changeType, raftID)}}
		g.proposeMembership(change, &pb.RaftMembership{VoterSet: set, Learners: nextLearners})
	}
	for _, p := range r.peers {
		id := p.boot.GetRaftId()
		if i, isLearner := slices.BinarySearch(learners, id); p.isActive() && !isLearner && !isVoter(set, id) {
			propose(raftpb.ConfChangeAddLearnerNode, id, slices.Insert(slices.Clone(learners), i, id))
			return
		}
	}
	for i, id := range learners {
		if !r.isCurrentMember(id) {
			propose(raftpb.ConfChangeRemoveNode, id, slices.Delete(slices.Clone(learners), i, i+1))
			return
		}
	}
}

// proposeMembership appends change, whose result is next.
func (g *group) proposeMembership(change *raftpb.ConfChangeV2, next *pb.RaftMembership) {
	next.RegistryVersion = g.replica.registryVersion
	var err error
	if change.Context, err = proto.Marshal(next); err != nil {
		panic(err) // the message has no field that can be invalid
	}
	g.processReady()
	if g.raft.ProposeConfChange(change) == nil {
		g.leadership.changeIndex, g.leadership.stableHeartbeats = g.log.lastIndex+1, 0
	}
	g.isDirty = true
}

// decodeMembershipChange returns the change in entry and the membership that results from it.
func decodeMembershipChange(entry *raftpb.Entry) (*raftpb.ConfChangeV2, *pb.RaftMembership, error) {
	change, membership := &raftpb.ConfChangeV2{}, &pb.RaftMembership{}
	err := proto.Unmarshal(entry.GetData(), change)
	if err == nil {
		err = proto.Unmarshal(change.GetContext(), membership)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("decode membership change at index %d: %w", entry.GetIndex(), err)
	}
	if set := membership.GetVoterSet(); set != nil && set.GetIndex() == 0 {
		set.Index, set.Term = entry.GetIndex(), entry.GetTerm()
	}
	return change, membership, nil
}

// applyMembershipChanges passes the changes among applied entries to raft, and reports whether
// there were any. A snapshot that raft has restored meanwhile already includes them.
func (g *group) applyMembershipChanges(entries []*raftpb.Entry) (hasChanged bool) {
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryConfChangeV2 || entry.GetIndex() <= g.snapshots.installingIndex {
			continue
		}
		change, membership, err := decodeMembershipChange(entry)
		if err == nil {
			err = g.raft.ApplyConfChange(change).Equivalent(toConfState(membership))
		}
		if err != nil {
			panic(fmt.Errorf("group %d, index %d: %w", g.id, entry.GetIndex(), err))
		}
		hasChanged = true
	}
	return hasChanged
}
