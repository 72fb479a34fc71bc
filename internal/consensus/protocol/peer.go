package protocol

import (
	"cmp"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

const (
	// activeTicks is the silence after which a peer is passed over for new duties.
	activeTicks = learnerPingTicks + 2*heartbeatTicks
)

// peer is the core of another site.
type peer struct {
	siteID uint32
	boot   *pb.CoreBoot // equals the boot table's entry; nil if there is none
	// hasSentEnvelope states that this process has accepted an envelope from boot.
	hasSentEnvelope bool
	silentTicks     int
	// activeTickCount is how long the peer has been active without interruption.
	activeTickCount int

	heardAt, roundTrip, quorumRoundTrip time.Duration
	echoNanos                           int64 // the peer's clock in its last control envelope
	echoReceivedAt                      time.Duration
	clock                               peerClock
	delay                               pathDelay
	// answeredAt is when the peer last echoed a new reading of this clock, which was lastEchoNanos.
	answeredAt    time.Duration
	lastEchoNanos int64

	outboxes [LaneCount]Send
	// isControlDue states that the control outbox is sent by the next TakeEffects. Without it the
	// contents wait for the next tick that needs the lane.
	isControlDue bool
	// isIndexDue is the same for the index lane, whose contents otherwise wait for deferredUntilTick.
	isIndexDue        bool
	deferredUntilTick uint64
	// unsentTicks is the time since the last control envelope to the peer.
	unsentTicks int
	mirrorCount uint32
	// stallDuration adds up the intervals between successive reports of a mirrorCount of 0.
	stallDuration time.Duration
	// isLowBandwidth states that the registry declares its link far slower than most.
	isLowBandwidth  bool
	hasOtherLineage bool
	// hasLaterLineage states that the other lineage is above this replica's.
	hasLaterLineage bool
	// deferredQueries are recovery queries that wait for the boot table to become durable.
	deferredQueries []*pb.RaftQuery
}

func (p *peer) isActive() bool { return p != nil && p.hasSentEnvelope && p.silentTicks <= activeTicks }

func (r *Replica) tickPeer(p *peer) {
	p.silentTicks++
	p.unsentTicks++
	p.activeTickCount++
	if !p.isActive() {
		p.activeTickCount = 0
	}
	if r.tickCount%heartbeatTicks != 0 {
		return
	}
	// A learner's periodic read and the answers to it already serve as pings.
	set, period := r.groups[0].getVoterSet(), learnerPingTicks
	if isOwnVoter, isPeerVoter := isVoter(set, r.options.RaftID), isVoter(set, p.boot.GetRaftId()); isOwnVoter && isPeerVoter {
		period = 0
	} else if isOwnVoter || !p.hasSentEnvelope {
		period = pingTicks + heartbeatTicks
	}
	p.isControlDue = p.isControlDue || p.unsentTicks >= period
}

// SetRegistry sets the peers and the target voters.
func (r *Replica) SetRegistry(registry *pb.SiteRegistry) {
	var peers []*peer
	r.targetVoters, r.leavingSiteIDs, r.registryVersion = nil, nil, registry.GetVersion()
	r.federationVersion = version.Decode(registry.GetFederationVersion())
	lowBandwidthRate := getLowBandwidthRate(registry)
	for _, site := range registry.GetSites() {
		isLowBandwidth := site.GetLinkBytesPerSecond() != 0 && site.GetLinkBytesPerSecond() < lowBandwidthRate
		isLost := site.GetState() == pb.SiteState_SITE_STATE_LOST
		if !isLost && slices.Contains(registry.GetVoters(), site.GetName()) {
			r.targetVoters = append(r.targetVoters, site.GetId())
		}
		if site.GetLeaving() {
			r.leavingSiteIDs = append(r.leavingSiteIDs, site.GetId())
		}
		if site.GetId() == r.siteID {
			r.isLost, r.isLowBandwidth, r.linkBytesPerSecond = isLost, isLowBandwidth, site.GetLinkBytesPerSecond()
		} else if !isLost {
			p := r.getPeer(site.GetId())
			if p == nil {
				p = &peer{siteID: site.GetId(), boot: findBoot(r.bootTable, site.GetId()), isControlDue: true}
			}
			p.isLowBandwidth = isLowBandwidth
			peers = append(peers, p)
		}
	}
	slices.SortFunc(peers, func(a, b *peer) int { return cmp.Compare(a.siteID, b.siteID) })
	r.peers, r.hasDirectory = peers, true
	for _, g := range r.groups {
		g.updateRecoveryFloors()
	}
}

// getLowBandwidthRate returns a quarter of the median of the declared link rates.
func getLowBandwidthRate(registry *pb.SiteRegistry) uint64 {
	var rates []uint64
	for _, site := range registry.GetSites() {
		if rate := site.GetLinkBytesPerSecond(); rate != 0 && site.GetState() != pb.SiteState_SITE_STATE_LOST {
			rates = append(rates, rate)
		}
	}
	slices.Sort(rates)
	if len(rates) == 0 {
		return 0
	}
	return rates[len(rates)/2] / 4
}

// GetPeers returns the status of every peer.
func (r *Replica) GetPeers() []PeerStatus {
	statuses := make([]PeerStatus, len(r.peers))
	for i, p := range r.peers {
		statuses[i] = PeerStatus{SiteID: p.siteID, HeardAt: p.heardAt, RoundTrip: p.roundTrip, MirrorCount: int(p.mirrorCount)}
		statuses[i].ExcessDelay = p.delay.excess
		statuses[i].AnsweredAt, statuses[i].RaftID, statuses[i].StallDuration = p.answeredAt, p.boot.GetRaftId(), p.stallDuration
		statuses[i].HasOtherLineage, statuses[i].HasLaterLineage = p.hasOtherLineage, p.hasLaterLineage
	}
	return statuses
}

func (r *Replica) getPeer(siteID uint32) *peer {
	i, found := slices.BinarySearchFunc(r.peers, siteID, func(p *peer, id uint32) int { return cmp.Compare(p.siteID, id) })
	if !found {
		return nil
	}
	return r.peers[i]
}

// getMember returns the peer that currently runs as raftID, or nil.
func (r *Replica) getMember(raftID uint64) *peer {
	if p := r.getPeer(GetSiteID(raftID)); p != nil && p.boot.GetRaftId() == raftID {
		return p
	}
	return nil
}

// isMemberActive reports whether raftID is this replica or an active peer.
func (r *Replica) isMemberActive(raftID uint64) bool {
	return raftID == r.options.RaftID || r.getMember(raftID).isActive()
}

// Receive handles an envelope that the core of siteID sent.
func (r *Replica) Receive(siteID uint32, envelope *pb.RaftEnvelope) {
	p, sender := r.getPeer(siteID), envelope.GetSender()
	if p == nil || GetSiteID(sender.GetRaftId()) != siteID {
		return
	}
	if !r.sharesLineage(p, envelope.GetLineage()) {
		return
	}
	// The boot table comes first: it can invalidate votes and acknowledgements that would
	// otherwise form a majority with those in this envelope.
	for _, boot := range envelope.GetBootTable().GetBoots() {
		r.learnBoot(boot)
	}
	r.learnBoot(sender)
	if sender.GetNumber() != p.boot.GetNumber() || sender.GetRaftId() != p.boot.GetRaftId() {
		return
	}
	if !p.hasSentEnvelope {
		p.hasSentEnvelope, p.isControlDue = true, true
		for _, g := range r.groups {
			g.sendRecoveryQuery(p)
		}
	}
	p.silentTicks, p.heardAt = 0, r.now
	if envelope.GetReceiverBoot() != r.boot.GetNumber() {
		return
	}
	if envelope.GetSentNs() != 0 {
		p.recordPing(envelope, r.now)
	}
	r.dispatchContents(p, envelope)
}

func (p *peer) recordPing(envelope *pb.RaftEnvelope, now time.Duration) {
	if envelope.GetMirrorCount() > 0 {
		p.stallDuration = 0
	} else if p.mirrorCount == 0 && p.echoReceivedAt != 0 {
		p.stallDuration += now - p.echoReceivedAt
	}
	p.echoNanos, p.echoReceivedAt = envelope.GetSentNs(), now
	p.clock = readPeerClock(envelope, now)
	p.quorumRoundTrip, p.mirrorCount = time.Duration(envelope.GetQuorumRoundTripNs()), envelope.GetMirrorCount()
	if envelope.GetEchoNs() == 0 {
		return
	}
	if envelope.GetEchoNs() != p.lastEchoNanos {
		p.answeredAt, p.lastEchoNanos = now, envelope.GetEchoNs()
	}
	// The estimate falls at once and rises slowly, because queueing only adds to a sample.
	sample := max(now-time.Duration(envelope.GetEchoNs()+envelope.GetEchoDelayNs()), time.Microsecond)
	p.delay.addSample(sample, now)
	if p.roundTrip == 0 || sample < p.roundTrip {
		p.roundTrip = sample
	} else {
		p.roundTrip += min(sample-p.roundTrip, p.roundTrip) / 32
	}
}

func (r *Replica) dispatchContents(p *peer, envelope *pb.RaftEnvelope) {
	for _, message := range envelope.GetMessages() {
		if g := r.getGroup(message.GetGroup()); g != nil {
			g.receiveMessage(p, message)
		}
	}
	for _, relay := range envelope.GetRelays() {
		if g := r.getGroup(relay.GetGroup()); g != nil {
			g.receiveRelay(p, relay)
		}
	}
	for _, pull := range envelope.GetPulls() {
		if g := r.getGroup(pull.GetGroup()); g != nil {
			g.receivePull(p, pull)
		}
	}
	for _, command := range envelope.GetCommands() {
		if g := r.getGroup(command.GetGroup()); g != nil && command.GetSiteId() == p.siteID {
			g.receiveCommand(command)
		}
	}
	for _, outcome := range envelope.GetOutcomes() {
		if g := r.getGroup(outcome.GetGroup()); g != nil {
			g.receiveOutcome(outcome)
		}
	}
	for _, query := range envelope.GetQueries() {
		if g := r.getGroup(query.GetGroup()); g != nil {
			g.receiveQuery(p, query)
		}
	}
	for _, answer := range envelope.GetAnswers() {
		if g := r.getGroup(answer.GetGroup()); g != nil && answer.GetRound() == recoveryRound {
			g.receiveRecoveryAnswer(p, answer)
		} else if g != nil {
			g.receiveReadAnswer(p, answer)
		}
	}
}

// ReportLoss tells the replica that envelopes on a lane to a site were lost and that the lane
// works again.
func (r *Replica) ReportLoss(siteID uint32, lane Lane) {
	p := r.getPeer(siteID)
	if p == nil {
		return
	}
	p.isControlDue = true
	for _, g := range r.groups {
		if lane == ControlLane {
			g.sendRecoveryQuery(p)
		} else if lane == GetLane(g.id) && g.isLeader() {
			g.raft.ReportUnreachable(p.boot.GetRaftId())
		} else if lane == GetLane(g.id) && GetSiteID(g.leaderID) == siteID {
			g.retransmitProposals()
		}
		if lane == GetLane(g.id) {
			g.rewindFeed(siteID)
		}
	}
}

// ReportDisconnected tells the replica that the control lane from a site was closed, which
// shortens the election timeout of the groups that the site leads, and ends the pulls from it.
func (r *Replica) ReportDisconnected(siteID uint32) {
	for _, g := range r.groups {
		g.replaceSource(siteID)
		if GetSiteID(g.leaderID) == siteID {
			g.election.silentTicks = max(g.election.silentTicks, leaderTimeoutTicks-heartbeatTicks-1)
		}
	}
}
