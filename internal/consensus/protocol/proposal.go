package protocol

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	// proposalWindowBytes bounds the commands of one group that a replica has sent without an outcome.
	proposalWindowBytes = 4 << 20
	// retransmitTicks is the time without an outcome after which commands are sent again. Known
	// losses and new terms trigger that at once. The time doubles up to maxRetransmitBackoff times.
	retransmitTicks      = 40
	maxRetransmitBackoff = 4
	// minLinkBytesPerTick, 2 Mbit/s, extends that time by the transmission of the commands.
	minLinkBytesPerTick = 12_500
	// leaderlessTimeoutTicks is how long a proposal waits for a group to have a leader.
	leaderlessTimeoutTicks = 120
	// minIndexAppendBytes is the size from which index commands do not wait for an earlier append.
	minIndexAppendBytes = 64 << 10
	// Index commands below maxSmallCommandBytes cost less than their append does. After a burst of
	// smallAppendBurst appends, they share one append per smallAppendTicks. The commands of one site
	// alone do not use up the burst: they may be sequential, so that waiting would batch nothing.
	maxSmallCommandBytes = 3 << 10
	smallAppendBurst     = 4
	smallAppendTicks     = 2 * deferralTicks
	// maxSmallResultBytes is the largest result that may travel on the control lane.
	maxSmallResultBytes = 4 << 10
)

// Proposal is a command for one group.
type Proposal struct {
	Group        uint32
	RequestID    []byte
	Body         []byte
	IsCompressed bool
	// Order, ActivatedVersion and ContinuesDigest are those of pb.RaftCommand.
	Order            *pb.CommandOrder
	ActivatedVersion uint32
	ContinuesDigest  bool
	// Handle is returned in the Completion.
	Handle any
}

func (p *Proposal) getSizeBytes() int { return len(p.Body) + proto.Size(p.Order) + entryOverheadBytes }

// proposals is a group's state as a proposer, and as the leader that appends for all proposers.
// Commands are numbered and sent until they have an outcome; the Applier drops duplicates.
type proposals struct {
	lastSequence uint64
	pending      []*pendingProposal // by ascending sequence
	// pending[:sentCount], of sentBytes in total, went to the leader of sentTerm in this attempt.
	sentCount, sentBytes int
	sentTerm, attempt    uint64
	stalledTicks         int
	backoffCount         int
	// unappended holds the commands that this replica, as leader, has yet to append.
	unappended      []*raftpb.Entry
	unappendedBytes int
	// appendTick is the tick count at the last append.
	appendTick uint64
	// hasLargeCommand states that unappended has a command above maxSmallCommandBytes.
	hasLargeCommand bool
	// lastSiteID proposed the last command. hasProposerChanged states that it changed within unappended.
	lastSiteID         uint32
	hasProposerChanged bool
	// smallAppendCount is the part of smallAppendBurst that is used.
	smallAppendCount int
}

type pendingProposal struct {
	Proposal
	sequence        uint64
	leaderlessTicks int
}

// Propose queues proposal and returns its sequence. It ends with a Completion or CancelProposal.
func (r *Replica) Propose(proposal Proposal) uint64 {
	g := r.groups[proposal.Group]
	g.proposals.lastSequence++
	g.proposals.pending = append(g.proposals.pending, &pendingProposal{Proposal: proposal, sequence: g.proposals.lastSequence})
	g.isDirty = true
	return g.proposals.lastSequence
}

// CancelProposal stops sending a proposal, which may still be applied. It returns false if the
// proposal has a Completion.
func (r *Replica) CancelProposal(group uint32, sequence uint64) bool {
	return r.groups[group].removeProposal(sequence) != nil
}

func (g *group) removeProposal(sequence uint64) *pendingProposal {
	state := &g.proposals
	i, found := slices.BinarySearchFunc(state.pending, sequence, func(p *pendingProposal, s uint64) int { return cmp.Compare(p.sequence, s) })
	if !found {
		return nil
	}
	removed := state.pending[i]
	if i < state.sentCount {
		state.sentCount--
		state.sentBytes -= removed.getSizeBytes()
	}
	// Proposals mostly end in order, so the shorter part to move is the one before i.
	copy(state.pending[1:], state.pending[:i])
	state.pending[0] = nil
	state.pending = state.pending[1:]
	g.isDirty = true
	return removed
}

// failProposals ends the oldest count proposals, whose outcome is unknown.
func (g *group) failProposals(count int, reason string) {
	for range count {
		err := errcode.New(errcode.Unavailable, "commit to metadata group %d: %s", g.id, reason)
		g.completeProposal(g.proposals.pending[0].sequence, &pb.RaftResult{Failure: errcode.ToFailure(err)})
	}
}

func (g *group) completeProposal(sequence uint64, result *pb.RaftResult) {
	if removed := g.removeProposal(sequence); removed != nil {
		g.proposals.stalledTicks, g.proposals.backoffCount = 0, 0
		g.replica.effects.Completions = append(g.replica.effects.Completions, Completion{Handle: removed.Handle, Result: result})
	}
}

func (g *group) retransmitProposals() {
	state := &g.proposals
	state.sentCount, state.sentBytes, state.stalledTicks = 0, 0, 0
	state.attempt++
	g.isDirty = true
}

func (p *proposals) getTimeoutTicks() int {
	return retransmitTicks<<p.backoffCount + p.sentBytes/minLinkBytesPerTick
}

func (g *group) tickProposals() {
	state := &g.proposals
	g.isDirty = g.isDirty || len(state.unappended) > 0
	if g.replica.tickCount%smallAppendTicks == 0 {
		state.smallAppendCount = max(state.smallAppendCount-1, 0)
	}
	if g.leaderID == raft.None {
		expiredCount := 0
		for i, proposal := range state.pending {
			if proposal.leaderlessTicks++; proposal.leaderlessTicks >= leaderlessTimeoutTicks {
				expiredCount = i + 1
			}
		}
		g.failProposals(expiredCount, "no majority of the voters has elected a leader")
	} else if state.sentCount == 0 {
		state.stalledTicks = 0
	} else if state.stalledTicks++; state.stalledTicks >= state.getTimeoutTicks() {
		state.backoffCount = min(state.backoffCount+1, maxRetransmitBackoff)
		g.retransmitProposals()
	}
}

// transmitProposals sends the leader as many pending proposals as the window allows.
func (g *group) transmitProposals() {
	r, state := g.replica, &g.proposals
	leader := r.getMember(g.leaderID)
	if leader == nil && !g.isLeader() {
		return
	}
	if state.sentTerm != g.log.term {
		state.sentTerm, state.backoffCount = g.log.term, 0
		g.retransmitProposals()
	}
	for ; state.sentCount < len(state.pending) && state.sentBytes < proposalWindowBytes; state.sentCount++ {
		proposal := state.pending[state.sentCount]
		command := &pb.RaftCommand{
			Group: g.id, SiteId: r.siteID, Boot: r.boot.GetNumber(), Sequence: proposal.sequence, OldestSequence: state.pending[0].sequence,
			Attempt: state.attempt, RequestId: proposal.RequestID, Compressed: proposal.IsCompressed, Body: proposal.Body,
			ActivatedVersion: proposal.ActivatedVersion, ContinuesDigest: proposal.ContinuesDigest, Order: proposal.Order,
		}
		if state.sentCount > 0 {
			command.PreviousSequence = state.pending[state.sentCount-1].sequence
		}
		sizeBytes := proposal.getSizeBytes()
		state.sentBytes += sizeBytes
		if leader == nil {
			g.receiveCommand(command)
		} else {
			envelope := r.getOutbox(leader, GetLane(g.id), sizeBytes)
			envelope.Commands = append(envelope.Commands, command)
		}
	}
}

// receiveCommand stamps a command with the time and queues it. A replica that does not
// lead drops it: its proposer will learn of a new term.
func (g *group) receiveCommand(command *pb.RaftCommand) {
	if !g.isLeader() || !g.stampCommand(command) || !g.leadership.acceptCommand(command) {
		return
	}
	if g.omitAppliedBody(command); !g.holdCommand(command) {
		g.queueCommand(command)
	}
}

// queueCommand adds a stamped command to the next append.
func (g *group) queueCommand(command *pb.RaftCommand) {
	data := encodeCommand(command)
	state := &g.proposals
	state.unappended, g.isDirty = append(state.unappended, &raftpb.Entry{Data: data}), true
	state.unappendedBytes += len(data)
	state.hasProposerChanged, state.lastSiteID = state.hasProposerChanged || command.GetSiteId() != state.lastSiteID, command.GetSiteId()
	state.hasLargeCommand = state.hasLargeCommand || len(data) > maxSmallCommandBytes
}

// isAppendDeferred reports whether the queued commands wait for the next multiple of smallAppendTicks.
func (g *group) isAppendDeferred() bool {
	state := &g.proposals
	return state.smallAppendCount >= smallAppendBurst && !state.hasLargeCommand && state.unappendedBytes < minIndexAppendBytes
}

// appendCommands appends the queued commands as one batch. They wait during a leader transfer. A
// few index commands also wait, for at most a tick, until the previous append commits: every append
// costs each voter a wake-up, an fsync and an acknowledgement.
func (g *group) appendCommands() {
	state := &g.proposals
	if len(state.unappended) == 0 {
		return
	}
	status := g.raft.BasicStatus()
	isBatching := GetLane(g.id) == IndexLane && status.GetCommit() < g.log.lastIndex && state.appendTick == g.replica.tickCount && state.unappendedBytes < minIndexAppendBytes
	if g.isLeader() && (isBatching || g.isAppendDeferred() || status.LeadTransferee != raft.None) {
		return
	}
	if GetLane(g.id) == IndexLane && state.hasProposerChanged && !state.hasLargeCommand && state.unappendedBytes < minIndexAppendBytes {
		state.smallAppendCount++
	}
	entries := state.unappended
	state.hasLargeCommand, state.hasProposerChanged = false, false
	state.unappended, state.unappendedBytes, state.appendTick = nil, 0, g.replica.tickCount
	g.isDirty = true
	err := g.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &g.replica.options.RaftID, Entries: entries})
	if err != nil {
		clear(g.leadership.acceptedCommands) // raft has dropped the entries, so their retransmissions are needed.
	}
}

// routeOutcome completes a local proposal. The leader also sends outcomes to other proposers,
// whose own state may lag.
func (g *group) routeOutcome(outcome *pb.RaftOutcome) {
	r := g.replica
	g.leadership.recordOutcome(outcome)
	if outcome.GetSiteId() == r.siteID {
		g.receiveOutcome(outcome)
		return
	}
	p := r.getPeer(outcome.GetSiteId())
	if !g.isLeader() || r.isDiverged || p == nil || p.boot.GetNumber() != outcome.GetBoot() {
		return
	}
	lane, sizeBytes := ControlLane, len(outcome.GetResult().GetValue())
	if sizeBytes > maxSmallResultBytes {
		lane = GetLane(g.id)
	}
	envelope := r.getOutbox(p, lane, sizeBytes)
	envelope.Outcomes = append(envelope.Outcomes, outcome)
}

func (g *group) receiveOutcome(outcome *pb.RaftOutcome) {
	if outcome.GetBoot() != g.replica.boot.GetNumber() {
		return
	}
	if outcome.GetResult() != nil {
		g.completeProposal(outcome.GetSequence(), outcome.GetResult())
	} else if outcome.GetAttempt() == g.proposals.attempt {
		g.retransmitProposals()
	}
}
