package protocol

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// EncodeEntry returns the wire and disk form of entry, which shares its data.
func EncodeEntry(entry *raftpb.Entry) *pb.RaftEntry {
	return &pb.RaftEntry{Term: entry.GetTerm(), ChangesMembership: entry.GetType() == raftpb.EntryConfChangeV2, Data: entry.GetData()}
}

// DecodeEntry is the inverse of EncodeEntry.
func DecodeEntry(index uint64, encoded *pb.RaftEntry) *raftpb.Entry {
	entry := &raftpb.Entry{Index: &index, Term: &encoded.Term, Data: encoded.GetData()}
	if encoded.GetChangesMembership() {
		entry.Type = raftpb.EntryConfChangeV2.Enum()
	}
	return entry
}

// sendMessage queues a message of raft for a peer. Messages that only show liveness wait for the
// next envelope, so that an idle pair of cores exchanges few envelopes, whatever the group count.
func (g *group) sendMessage(message *raftpb.Message) {
	r := g.replica
	p := r.getMember(message.GetTo())
	if p == nil {
		return
	}
	encoded := &pb.RaftMessage{
		Group: g.id, Type: int32(message.GetType()), Term: message.GetTerm(), LogTerm: message.GetLogTerm(), Index: message.GetIndex(),
		Commit: message.GetCommit(), Reject: message.GetReject(), RejectHint: message.GetRejectHint(), Context: message.GetContext(),
	}
	lane, sizeBytes, isDue := ControlLane, 0, true
	switch message.GetType() {
	case raftpb.MsgApp:
		encoded.Entries, sizeBytes = encodeEntries(message.GetEntries())
		lane, isDue = GetLane(g.id), sizeBytes > 0 && !slices.Contains(g.leadership.distantIDs, message.GetTo())
		// Raft repeats a probe at each heartbeat until it is answered, which would queue more than a slow link carries.
		if sizeBytes >= minBulkCommandBytes && g.getProgress(message.GetTo()).State == tracker.StateProbe {
			encoded.Entries, sizeBytes = nil, 0
		}
	case raftpb.MsgHeartbeat:
		isDue = isVoter(g.getVoterSet(), message.GetTo()) || slices.Contains(g.leadership.probedIDs, message.GetTo())
		if !isDue && r.tickCount%pingTicks >= heartbeatTicks {
			return
		}
	case raftpb.MsgHeartbeatResp:
		// A follower that has acknowledged nothing in this term waits for the probe that this triggers.
		isDue = g.acknowledged.term != message.GetTerm()
		if g.pulling.sourceID != 0 {
			encoded.Type, isDue = int32(raftpb.MsgUnreachable), false
		}
	case raftpb.MsgAppResp:
		if acknowledged := (position{message.GetTerm(), message.GetIndex()}); !message.GetReject() {
			isDue, g.acknowledged = acknowledged != g.acknowledged, acknowledged
		}
	case raftpb.MsgVoteResp, raftpb.MsgPreVoteResp:
		g.postponeCampaign(message)
	default:
	}
	getOutbox := r.getDeferrableOutbox
	if isDue {
		getOutbox = r.getOutbox
	}
	envelope := getOutbox(p, lane, sizeBytes)
	envelope.Messages = append(envelope.Messages, encoded)
}

func encodeEntries(entries []*raftpb.Entry) (encoded []*pb.RaftEntry, sizeBytes int) {
	for _, entry := range entries {
		encoded = append(encoded, EncodeEntry(entry))
		sizeBytes += getEntrySize(entry)
	}
	return encoded, sizeBytes
}

func (g *group) decodeMessage(senderID uint64, encoded *pb.RaftMessage) *raftpb.Message {
	message := &raftpb.Message{
		Type: raftpb.MessageType(encoded.GetType()).Enum(), From: &senderID, To: &g.replica.options.RaftID,
		Term: &encoded.Term, LogTerm: &encoded.LogTerm, Index: &encoded.Index, Commit: &encoded.Commit,
		Reject: &encoded.Reject, RejectHint: &encoded.RejectHint,
	}
	for i, entry := range encoded.GetEntries() {
		message.Entries = append(message.Entries, DecodeEntry(encoded.GetIndex()+1+uint64(i), entry))
	}
	return message
}

// receiveMessage passes a peer's message to raft unless the restart rule forbids it.
func (g *group) receiveMessage(p *peer, encoded *pb.RaftMessage) {
	if !g.recovery.canAcknowledge() || encoded.GetTerm() == 0 {
		return
	}
	message := g.decodeMessage(p.boot.GetRaftId(), encoded)
	switch message.GetType() {
	case raftpb.MsgApp:
		g.recordLeaderContact(encoded.GetTerm())
		if !g.checkAppend(p, message) {
			return
		}
	case raftpb.MsgHeartbeat:
		// The leader bounds Commit by what this replica once acknowledged, which an old disk may
		// lack. A log that ends in the leader's term is a prefix of the leader's log.
		message.Commit = nil
		if last := g.log.getLastPosition(); last.term == encoded.GetTerm() {
			message.Commit = new(min(encoded.GetCommit(), last.index))
		}
		g.recordLeaderContact(encoded.GetTerm())
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if !g.recovery.canVote(encoded.GetTerm(), position{encoded.GetLogTerm(), encoded.GetIndex()}) {
			g.rejectCandidate(message)
			return
		}
		message.Context = encoded.GetContext()
	case raftpb.MsgTimeoutNow:
		if g.recovery.isActive {
			return
		}
	case raftpb.MsgAppResp:
		if g.hasLostEntries(message) {
			g.restartTerm("a replica lost entries that it had acknowledged")
			return
		}
	case raftpb.MsgUnreachable:
		g.recordPullingLearner(message)
		return
	case raftpb.MsgHeartbeatResp:
		g.leadership.pullingIDs = slices.DeleteFunc(g.leadership.pullingIDs, func(id uint64) bool { return id == message.GetFrom() })
	case raftpb.MsgVoteResp, raftpb.MsgPreVoteResp:
	default:
		return
	}
	g.stepRaft(message)
}

// rejectCandidate refuses a vote or pre-vote and reports this replica's term. A candidate whose term
// is below the recovery's floor may be the only voter that can campaign, and has no other source for it.
func (g *group) rejectCandidate(request *raftpb.Message) {
	responseType := raftpb.MsgVoteResp
	if request.GetType() == raftpb.MsgPreVote {
		responseType = raftpb.MsgPreVoteResp
	}
	g.sendMessage(&raftpb.Message{Type: &responseType, To: request.From, Term: new(g.raft.BasicStatus().GetTerm()), Reject: new(true)})
}

// hasLostEntries reports whether response rejects the index that its sender had acknowledged.
// Raft never lowers that index within a term, so the sender could not catch up.
func (g *group) hasLostEntries(response *raftpb.Message) bool {
	if !response.GetReject() || !g.isLeader() || response.GetTerm() != g.raft.BasicStatus().GetTerm() {
		return false
	}
	progress := g.getProgress(response.GetFrom())
	return progress.State == tracker.StateProbe && progress.Match > 0 && response.GetIndex() == progress.Match
}
