package simulation

import (
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

type route struct{ from, to uint32 }

type laneRoute struct {
	route
	lane protocol.Lane
}

type network struct {
	cuts map[route]bool
	// arrivals has the last arrival on each lane, which keeps a lane in order without faults.
	arrivals map[laneRoute]time.Duration
	// uplinks has the sites whose rate is limited.
	uplinks map[uint32]*uplink
}

// uplink carries the durability and index lanes of a site, one envelope at a time.
type uplink struct {
	bytesPerSecond int
	busyUntil      time.Duration
}

// LimitEntryRate limits what a site sends on its durability and index lanes together.
func (w *World) LimitEntryRate(siteID uint32, bytesPerSecond int) {
	w.network.uplinks[siteID] = &uplink{bytesPerSecond: bytesPerSecond}
}

// CutLink silently drops what one site sends to another.
func (w *World) CutLink(from, to uint32) { w.network.cuts[route{from, to}] = from != to }

// IsolateSites cuts the links between siteIDs and all other sites, both ways.
func (w *World) IsolateSites(siteIDs ...uint32) {
	for _, id := range siteIDs {
		for _, other := range w.sites {
			if !slices.Contains(siteIDs, other.id) {
				w.CutLink(id, other.id)
				w.CutLink(other.id, id)
			}
		}
	}
}

// HealLinks lifts every cut.
func (w *World) HealLinks() { clear(w.network.cuts) }

// SendMessage calls deliver when a message between two sites arrives: never, once or twice, and
// not necessarily in order. It is for tests that model other nodes, such as stores and writers.
func (w *World) SendMessage(from, to uint32, deliver func()) {
	w.transmitMessage(route{from, to}, w.options.GetDelay(from, to), deliver)
}

func (w *World) transmitMessage(path route, delay time.Duration, deliver func()) {
	if w.network.cuts[path] || w.drawFault("fault: message lost") {
		return
	}
	if w.drawFault("fault: message duplicated") {
		w.ScheduleEvent(delay+w.DrawDuration(5*time.Second), deliver)
	}
	if w.drawFault("fault: message delayed") {
		delay += w.DrawDuration(2 * time.Second)
	}
	w.ScheduleEvent(delay, deliver)
}

// sendEnvelope delivers to whichever boot of the receiver runs when the envelope arrives.
func (w *World) sendEnvelope(from uint32, send protocol.Send) {
	w.Counts["envelopes"]++
	w.Counts["relays"] += len(send.Envelope.GetRelays())
	if w.Filter != nil && !w.Filter(from, send) {
		return
	}
	lane := laneRoute{route{from, send.SiteID}, send.Lane}
	sentAt := w.now
	if link := w.network.uplinks[from]; link != nil && send.Lane >= protocol.DurabilityLane {
		link.busyUntil = max(link.busyUntil, w.now) + time.Duration(send.SizeBytes)*time.Second/time.Duration(link.bytesPerSecond)
		sentAt = link.busyUntil
	}
	arrival := max(w.network.arrivals[lane], sentAt+w.options.GetDelay(from, send.SiteID))
	w.network.arrivals[lane] = arrival
	w.transmitMessage(lane.route, arrival-w.now, func() {
		if c := w.getSite(send.SiteID).core; c != nil {
			c.runOrDefer(func() { c.replica.Receive(from, send.Envelope) })
		}
	})
}

// DeliverMessage passes message to the running core of site to, as if that of site from had sent it.
func (w *World) DeliverMessage(from, to uint32, message *pb.RaftMessage) {
	sender, receiver := w.getSite(from).core, w.getSite(to).core
	envelope := &pb.RaftEnvelope{Sender: sender.boot, ReceiverBoot: receiver.boot.GetNumber(), Messages: []*pb.RaftMessage{message}}
	receiver.runOrDefer(func() { receiver.replica.Receive(from, envelope) })
}

// CloseLanes tells the other running cores that the connections from siteID have closed, as when its process is killed.
func (w *World) CloseLanes(siteID uint32) {
	for _, s := range w.sites {
		if c := s.core; c != nil && s.id != siteID {
			c.scheduleEvent(w.options.GetDelay(siteID, s.id), func() { c.replica.ReportDisconnected(siteID) })
		}
	}
}
