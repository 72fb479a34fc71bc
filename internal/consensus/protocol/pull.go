package protocol

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// A learner of an index group pulls committed entries from a nearby follower, so that a rescan
// leaves the leader's site once per voter and not once per site. It stays a Raft learner: it hears
// heartbeats, and answers them with MsgUnreachable, which pauses the leader's appends. To be
// promoted, or when no source has the entries that it needs, it answers normally again.
// A learner of the durability group pulls only while its leader is backlogged or loaded, since a relay delays each entry.
const (
	// nearbySourceCount is the number of nearest voters over which a learner spreads its groups.
	nearbySourceCount = 3
	// maxLaggingPings is how long a learner that falls behind stays with one source.
	maxLaggingPings = 8
	// feedExpiryPings is how long a source serves a learner without a new pull.
	feedExpiryPings = 4
)

// pulling is a learner's side.
type pulling struct {
	sourceID uint32 // the site; 0 while the leader feeds this replica
	attempt  uint64
	// unacknowledgedBytes have been received since the last pull.
	unacknowledgedBytes int
	// hasRestarted states that a gap has started a new attempt since the last ping tick.
	hasRestarted bool
	// readIndex is the result of the last read. dueIndex and lastCommit are it and the commit
	// index at the previous ping tick.
	readIndex, dueIndex, lastCommit uint64
	laggingPings                    int
	// rotation changes the choice among equally good sources.
	rotation int
	// sourceCommits has the commit index in each voter's last answer, by site.
	sourceCommits map[uint32]uint64
	// isLeaderBacklogged is from the leader's last answer.
	isLeaderBacklogged bool
}

// feed is a source's side.
type feed struct {
	siteID                                uint32
	attempt, acknowledgedIndex, sentIndex uint64
	// inflight has the last index and size of each unacknowledged relay.
	inflight      []inflightRelay
	inflightBytes int
	idlePings     int
}

type inflightRelay struct {
	index     uint64
	sizeBytes int
}

func (g *group) isPulling(raftID uint64) bool {
	return slices.Contains(g.leadership.pullingIDs, raftID)
}

func (g *group) recordPullingLearner(notice *raftpb.Message) {
	g.raiseTerm(notice.GetTerm())
	if g.isLeader() && !g.isPulling(notice.GetFrom()) {
		g.leadership.pullingIDs = append(g.leadership.pullingIDs, notice.GetFrom())
	}
	g.raft.ReportUnreachable(notice.GetFrom())
}

func (g *group) recordSourceAnswer(p *peer, answer *pb.RaftAnswer) {
	if p.boot.GetRaftId() == g.leaderID {
		g.pulling.isLeaderBacklogged = answer.GetIsBacklogged()
	}
	if g.pulling.sourceCommits == nil {
		g.pulling.sourceCommits = map[uint32]uint64{}
	}
	g.pulling.sourceCommits[p.siteID] = answer.GetCommit()
}

// maintainPulls expires feeds, and chooses and renews this replica's source.
func (g *group) maintainPulls() {
	g.feeds = slices.DeleteFunc(g.feeds, func(f *feed) bool { f.idlePings++; return f.idlePings > feedExpiryPings })
	r, state := g.replica, &g.pulling
	isLagging, isStalled := g.log.commit < state.dueIndex, g.log.commit == state.lastCommit
	state.laggingPings++
	if !isLagging {
		state.laggingPings = 0
	} else if state.laggingPings%maxLaggingPings == 0 {
		state.rotation++ // the source's link may be the bottleneck
	}
	sourceID := uint32(0)
	// A replica that has to catch up starts with the leader, which can send a snapshot.
	if (GetLane(g.id) == IndexLane || state.isLeaderBacklogged) && slices.Contains(g.applied.GetMembership().GetLearners(), r.options.RaftID) && !slices.Contains(r.targetVoters, r.siteID) &&
		!g.recovery.isActive && g.snapshots.installingIndex == 0 && (state.sourceID != 0 || !isLagging && state.dueIndex != 0) {
		sourceID = g.chooseSource()
	}
	if sourceID != state.sourceID {
		g.stopPulling()
	}
	if sourceID != state.sourceID || isLagging && isStalled {
		state.attempt++
	}
	state.sourceID, state.hasRestarted, state.dueIndex, state.lastCommit = sourceID, false, state.readIndex, g.log.commit
	g.sendPull()
}

// replaceSource makes a learner that pulls from siteID choose another source at once. The source's silence would
// show its failure only after two or three pings. siteID can be a source again after its next answer.
func (g *group) replaceSource(siteID uint32) {
	state := &g.pulling
	delete(state.sourceCommits, siteID)
	if state.sourceID == siteID {
		g.stopPulling()
		state.sourceID = g.chooseSource()
		state.attempt++
		g.sendPull()
	}
}

// chooseSource returns one of the nearest followers that keep up, or 0. It prefers the current one.
func (g *group) chooseSource() uint32 {
	r, state := g.replica, &g.pulling
	var sources []*peer
	for _, id := range g.getVoterSet().GetVoters() {
		if p := r.getMember(id); p.isActive() && p.silentTicks <= pingTicks+heartbeatTicks && id != g.leaderID && !p.isLowBandwidth && p.quorumRoundTrip < lowBandwidthPenalty && state.sourceCommits[p.siteID] >= state.dueIndex {
			sources = append(sources, p)
		}
	}
	if len(sources) == 0 {
		return 0
	}
	isRotating := state.laggingPings > 0 && state.laggingPings%maxLaggingPings == 0
	if !isRotating && slices.ContainsFunc(sources, func(p *peer) bool { return p.siteID == state.sourceID }) {
		return state.sourceID
	}
	slices.SortStableFunc(sources, func(a, b *peer) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
	return sources[(int(r.siteID)+int(g.id)+state.rotation)%min(len(sources), nearbySourceCount)].siteID
}

func (g *group) queuePull(pull *pb.RaftPull) {
	if p := g.replica.getPeer(g.pulling.sourceID); p != nil {
		pull.Group, pull.Attempt = g.id, g.pulling.attempt
		envelope := g.replica.getOutbox(p, ControlLane, 0)
		envelope.Pulls = append(envelope.Pulls, pull)
	}
}

// sendPull renews the subscription and acknowledges what has arrived.
func (g *group) sendPull() {
	g.pulling.unacknowledgedBytes = 0
	g.queuePull(&pb.RaftPull{Index: g.raft.BasicStatus().GetCommit()})
}

func (g *group) stopPulling() {
	if g.pulling.sourceID != 0 {
		g.queuePull(&pb.RaftPull{IsCancelled: true})
		g.pulling.sourceID, g.acknowledged = 0, position{}
	}
}

// receiveRelay appends committed entries. The source's term is at most this replica's, so they are
// in the log of this replica's leader, and the message is one that the leader could have sent.
func (g *group) receiveRelay(p *peer, relay *pb.RaftMessage) {
	state, status := &g.pulling, g.raft.BasicStatus()
	if p.siteID != state.sourceID || raftpb.MessageType(relay.GetType()) != raftpb.MsgApp {
		return
	}
	if relay.GetReject() {
		g.stopPulling()
		return
	}
	if relay.GetIndex() > status.GetCommit() || relay.GetTerm() > status.GetTerm() || status.Lead == raft.None {
		if !state.hasRestarted {
			state.hasRestarted = true
			state.attempt++
			g.sendPull()
		}
		return
	}
	// Raft ignores an append that starts below its commit index.
	message := g.decodeMessage(status.Lead, relay)
	if knownCount := min(status.GetCommit()-relay.GetIndex(), uint64(len(message.Entries))); knownCount > 0 {
		known := message.Entries[knownCount-1]
		message.Index, message.LogTerm, message.Entries = known.Index, known.Term, message.Entries[knownCount:]
	}
	message.Term = new(status.GetTerm())
	if !g.checkAppend(p, message) {
		return
	}
	g.stepRaft(message)
	for _, entry := range relay.GetEntries() {
		state.unacknowledgedBytes += len(entry.GetData()) + entryOverheadBytes
	}
	if state.unacknowledgedBytes >= maxInflightBytes/8 {
		g.sendPull()
	}
}

func (g *group) receivePull(p *peer, pull *pb.RaftPull) {
	i := slices.IndexFunc(g.feeds, func(f *feed) bool { return f.siteID == p.siteID })
	if i < 0 {
		i, g.feeds = len(g.feeds), append(g.feeds, &feed{siteID: p.siteID})
	}
	f := g.feeds[i]
	if pull.GetAttempt() < f.attempt {
		return
	} else if pull.GetIsCancelled() {
		g.feeds = slices.Delete(g.feeds, i, i+1)
		return
	} else if pull.GetAttempt() > f.attempt {
		*f = feed{siteID: p.siteID, attempt: pull.GetAttempt()}
	}
	f.acknowledgedIndex, f.sentIndex, f.idlePings = max(f.acknowledgedIndex, pull.GetIndex()), max(f.sentIndex, pull.GetIndex()), 0
	for ; len(f.inflight) > 0 && f.inflight[0].index <= f.acknowledgedIndex; f.inflight = f.inflight[1:] {
		f.inflightBytes -= f.inflight[0].sizeBytes
	}
	g.isDirty = true
}

// rewindFeed sends again what a site has not acknowledged.
func (g *group) rewindFeed(siteID uint32) {
	for _, f := range g.feeds {
		if f.siteID == siteID {
			f.sentIndex, f.inflight, f.inflightBytes, g.isDirty = f.acknowledgedIndex, nil, 0, true
		}
	}
}

// feedLearners relays newly committed entries, within each feed's window.
func (g *group) feedLearners() {
	// Entries that have left the cache are readable only once they are durable, which applied ones are.
	lastIndex := g.log.commit
	if firstCached := g.log.lastIndex + 1 - uint64(len(g.log.cache)); firstCached > g.applied.GetIndex()+1 {
		lastIndex = min(lastIndex, g.applied.GetIndex())
	}
	g.feeds = slices.DeleteFunc(g.feeds, func(f *feed) bool {
		p := g.replica.getPeer(f.siteID)
		for p != nil && f.sentIndex < lastIndex && f.inflightBytes < maxInflightBytes {
			relay, sizeBytes := g.makeRelay(f.sentIndex, lastIndex)
			envelope := g.replica.getDeferrableOutbox(p, GetLane(g.id), sizeBytes)
			envelope.Relays = append(envelope.Relays, relay)
			if relay.GetReject() {
				return true
			}
			f.sentIndex, f.inflightBytes = relay.GetCommit(), f.inflightBytes+sizeBytes
			f.inflight = append(f.inflight, inflightRelay{f.sentIndex, sizeBytes})
		}
		return p == nil
	})
}

// makeRelay returns some of the entries in (previousIndex, lastIndex], or a refusal if the log lacks them.
func (g *group) makeRelay(previousIndex, lastIndex uint64) (relay *pb.RaftMessage, sizeBytes int) {
	relay = &pb.RaftMessage{Group: g.id, Type: int32(raftpb.MsgApp), Term: g.log.term, Index: previousIndex}
	entries, err := g.log.Entries(previousIndex+1, lastIndex+1, maxAppendBytes)
	relay.Reject = err != nil
	if err == nil {
		relay.LogTerm, _ = g.log.Term(previousIndex)
		relay.Commit = previousIndex + uint64(len(entries))
		relay.Entries, sizeBytes = encodeEntries(entries)
	}
	return relay, sizeBytes
}
