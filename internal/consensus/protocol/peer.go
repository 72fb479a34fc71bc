package protocol

import (
	"cmp"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/pb"
)

const (
	// activeTicks is the silence after which a peer is passed over for new duties: two missed pings.
	activeTicks = 2*pingTicks + heartbeatTicks
	// envelopeTargetBytes is the size at which an envelope is closed.
	envelopeTargetBytes = 1 << 20
)

// peer is the core of another site.
type peer struct {
	siteID uint32
	boot   *pb.CoreBoot // equals the boot table's entry; nil if there is none
	// hasSpoken states that this process has accepted an envelope from boot.
	hasSpoken   bool
	silentTicks int
	// activeTickCount is how long the peer has been active without interruption.
	activeTickCount int

	heardAt, roundTrip, quorumRoundTrip time.Duration
	echoNanos                           int64 // the peer's clock in its last control envelope
	echoReceivedAt                      time.Duration

	outboxes [LaneCount]Send
	// isControlDue states that the control outbox is sent by the next TakeEffects. Without it the
	// contents wait for the next tick that needs the lane.
	isControlDue bool
	// deferredQueries are recovery queries that wait for the boot table to become durable.
	deferredQueries []*pb.RaftQuery
}

func (p *peer) isActive() bool { return p != nil && p.hasSpoken && p.silentTicks <= activeTicks }

func (p *peer) tick(isPingTick bool) {
	p.silentTicks++
	p.activeTickCount++
	if !p.isActive() {
		p.activeTickCount = 0
	}
	p.isControlDue = p.isControlDue || isPingTick
}

// SetDirectory sets the peers and the target voters.
func (r *Replica) SetDirectory(directory *pb.Directory) {
	var peers []*peer
	r.targetVoters, r.directoryVersion = nil, directory.GetVersion()
	for _, site := range directory.GetSites() {
		isLost := site.GetState() == pb.SiteState_SITE_STATE_LOST
		if !isLost && slices.Contains(directory.GetVoters(), site.GetName()) {
			r.targetVoters = append(r.targetVoters, site.GetId())
		}
		if site.GetId() == r.siteID {
			r.isLost = isLost
		} else if !isLost {
			p := r.getPeer(site.GetId())
			if p == nil {
				p = &peer{siteID: site.GetId(), boot: findBoot(r.bootTable, site.GetId()), isControlDue: true}
			}
			peers = append(peers, p)
		}
	}
	slices.SortFunc(peers, func(a, b *peer) int { return cmp.Compare(a.siteID, b.siteID) })
	r.peers = peers
}

// GetPeers returns the status of every peer.
func (r *Replica) GetPeers() []PeerStatus {
	statuses := make([]PeerStatus, len(r.peers))
	for i, p := range r.peers {
		statuses[i] = PeerStatus{SiteID: p.siteID, HeardAt: p.heardAt, RoundTrip: p.roundTrip}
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
	// The boot table comes first: it can invalidate votes and acknowledgements that would
	// otherwise form a majority with those in this envelope.
	for _, boot := range envelope.GetBootTable().GetBoots() {
		r.learnBoot(boot)
	}
	r.learnBoot(sender)
	if sender.GetNumber() != p.boot.GetNumber() || sender.GetRaftId() != p.boot.GetRaftId() {
		return
	}
	if !p.hasSpoken {
		p.hasSpoken, p.isControlDue = true, true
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
	p.echoNanos, p.echoReceivedAt = envelope.GetSentNs(), now
	p.quorumRoundTrip = time.Duration(envelope.GetQuorumRoundTripNs())
	if envelope.GetEchoNs() == 0 {
		return
	}
	// The estimate falls at once and rises slowly, because queueing only adds to a sample.
	sample := max(now-time.Duration(envelope.GetEchoNs()+envelope.GetEchoDelayNs()), time.Microsecond)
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

// getOutbox returns the envelope that takes sizeBytes more on a lane to p.
func (r *Replica) getOutbox(p *peer, lane Lane, sizeBytes int) *pb.RaftEnvelope {
	outbox := &p.outboxes[lane]
	if outbox.SizeBytes > 0 && outbox.SizeBytes+sizeBytes > envelopeTargetBytes {
		r.sendOutbox(p, lane)
	}
	if outbox.Envelope == nil {
		*outbox = Send{SiteID: p.siteID, Lane: lane, Envelope: &pb.RaftEnvelope{}}
	}
	outbox.SizeBytes += sizeBytes
	return outbox.Envelope
}

// getControlOutbox returns the control envelope for p, which the next TakeEffects sends.
func (r *Replica) getControlOutbox(p *peer) *pb.RaftEnvelope {
	p.isControlDue = true
	return r.getOutbox(p, ControlLane, 0)
}

func (r *Replica) flushEnvelopes(p *peer) {
	if p.isControlDue {
		r.getControlOutbox(p)
		r.sendOutbox(p, ControlLane)
	}
	for lane := AccessLane; lane < LaneCount; lane++ {
		if p.outboxes[lane].Envelope != nil {
			r.sendOutbox(p, lane)
		}
	}
}

func (r *Replica) sendOutbox(p *peer, lane Lane) {
	envelope := p.outboxes[lane].Envelope
	envelope.Sender, envelope.ReceiverBoot, envelope.BootTable = r.boot, p.boot.GetNumber(), r.bootTable
	if lane == ControlLane {
		p.isControlDue = false
		envelope.SentNs, envelope.QuorumRoundTripNs = int64(r.now), int64(r.quorumRoundTrip)
		envelope.EchoNs, envelope.EchoDelayNs = p.echoNanos, int64(r.now-p.echoReceivedAt)
	}
	r.effects.Sends = append(r.effects.Sends, p.outboxes[lane])
	p.outboxes[lane] = Send{}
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
	}
}

// ReportDisconnected tells the replica that the control lane from a site was closed, which
// shortens the election timeout of the groups that the site leads.
func (r *Replica) ReportDisconnected(siteID uint32) {
	for _, g := range r.groups {
		if GetSiteID(g.leaderID) == siteID {
			g.election.silentTicks = max(g.election.silentTicks, leaderTimeoutTicks-heartbeatTicks)
		}
	}
}
