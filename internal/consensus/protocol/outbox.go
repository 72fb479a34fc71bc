package protocol

import "github.com/fedstore/fedstore/internal/base/pb"

const (
	// deferralTicks is the least time between two envelopes to one peer that carry only deferrable
	// contents of index groups, unless they reach maxDeferredBytes or the peer starts a read.
	deferralTicks    = 2
	maxDeferredBytes = 64 << 10
	// envelopeTargetBytes is the size at which an envelope is closed.
	envelopeTargetBytes = 1 << 20
)

// getOutbox returns the envelope that takes sizeBytes more on a lane to p, and that the next
// TakeEffects sends.
func (r *Replica) getOutbox(p *peer, lane Lane, sizeBytes int) *pb.RaftEnvelope {
	envelope := r.getDeferrableOutbox(p, lane, sizeBytes)
	p.isControlDue, p.isIndexDue = p.isControlDue || lane == ControlLane, p.isIndexDue || lane == IndexLane
	return envelope
}

// getDeferrableOutbox is getOutbox for contents that may wait for other traffic on the control or
// index lane. A wake-up costs the receiver more than the contents do.
func (r *Replica) getDeferrableOutbox(p *peer, lane Lane, sizeBytes int) *pb.RaftEnvelope {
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

func (r *Replica) flushEnvelopes(p *peer) {
	if p.isControlDue {
		r.getOutbox(p, ControlLane, 0)
		r.sendOutbox(p, ControlLane)
	}
	for lane := AccessLane; lane < LaneCount; lane++ {
		isDeferred := lane == IndexLane && !p.isIndexDue && r.tickCount < p.deferredUntilTick && p.outboxes[lane].SizeBytes < maxDeferredBytes
		if p.outboxes[lane].Envelope != nil && !isDeferred {
			r.sendOutbox(p, lane)
		}
	}
	p.isIndexDue = false
}

func (r *Replica) sendOutbox(p *peer, lane Lane) {
	envelope := p.outboxes[lane].Envelope
	envelope.Sender, envelope.ReceiverBoot, envelope.BootTable = r.boot, p.boot.GetNumber(), r.bootTable
	envelope.Lineage = r.getLineage()
	if lane == IndexLane && !p.isIndexDue {
		p.deferredUntilTick = (r.tickCount/deferralTicks + 1) * deferralTicks
	}
	if lane == ControlLane {
		p.isControlDue, p.unsentTicks, envelope.MirrorCount = false, 0, r.countWritableMirrors()
		envelope.SentNs, envelope.QuorumRoundTripNs = int64(r.now), int64(r.quorumRoundTrip)
		envelope.UnixNs = r.unixNanos
		envelope.EchoNs, envelope.EchoDelayNs = p.echoNanos, int64(r.now-p.echoReceivedAt)
	}
	r.effects.Sends = append(r.effects.Sends, p.outboxes[lane])
	p.outboxes[lane] = Send{}
}
