package consensus

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/retry"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
	"github.com/fedstore/fedstore/internal/network/bandwidth"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const (
	// maxLaneQueueBytes is above the append windows of 8 index groups, so a lane overflows only
	// when its peer has stopped reading. Each envelope counts at least minEnvelopeBytes.
	maxLaneQueueBytes = 64 << 20
	minEnvelopeBytes  = 4 << 10
)

var streamBackoff = retry.Backoff{MinDelay: 25 * time.Millisecond, MaxDelay: time.Second}

// connectionNames gives the TCP connection of each lane. Lanes that shared one would wait for each other's bytes
// in its send buffer.
var connectionNames = [protocol.LaneCount]string{"raft-control", "raft-access", "raft-durability", "raft-index"}

// link is the outbound side of the connection to another site's core.
type link struct {
	target transport.Target
	lanes  [protocol.LaneCount]*lane
	ctx    context.Context
	cancel context.CancelFunc
}

// lane sends envelopes in order on one stream, and reopens that when it breaks.
type lane struct {
	node        *Node
	siteID      uint32
	number      protocol.Lane
	connection  *grpc.ClientConn
	sends       *queue[protocol.Send]
	queuedBytes atomic.Int64
	// hasLost states that envelopes were dropped and the replica has not been told.
	hasLost atomic.Bool
	// needed has a value once the lane should connect. Two sites that do not vote seldom exchange entries.
	needed chan struct{}
}

// applyRegistry passes the current registry to the replica, and opens and closes links to match.
func (n *Node) applyRegistry(ctx context.Context) {
	registry := n.registry.Load()
	n.replica.SetRegistry(registry)
	isVoter := slices.ContainsFunc(registry.GetSites(), func(site *pb.Site) bool {
		return site.GetId() == n.config.SiteID && slices.Contains(registry.GetVoters(), site.GetName())
	})
	for _, site := range registry.GetSites() {
		if site.GetId() == n.config.SiteID {
			n.snapshotLimiter.SetLimit(snapshotLinkShare * rate.Limit(cmp.Or(site.GetLinkBytesPerSecond(), bandwidth.DefaultLinkBytesPerSecond)))
		}
		current, target := n.links[site.GetId()], transport.GetCoreTarget(site)
		isPeer := site.GetId() != n.config.SiteID && site.GetState() != pb.SiteState_SITE_STATE_LOST && target.Address != "" && n.config.Dialer != nil
		if current != nil && (!isPeer || current.target != target) {
			current.cancel()
			delete(n.links, site.GetId())
		}
		if isPeer && n.links[site.GetId()] == nil {
			if err := n.openLink(ctx, site.GetId(), target); err != nil {
				n.config.Logger.Warn("cannot connect to a core", "site", site.GetName(), "error", err)
			}
		}
		if opened := n.links[site.GetId()]; opened != nil {
			hasVoter := isVoter || slices.Contains(registry.GetVoters(), site.GetName())
			for _, lane := range opened.lanes {
				if hasVoter || lane.number == protocol.ControlLane {
					raiseSignal(lane.needed)
				}
			}
		}
	}
}

func (n *Node) openLink(ctx context.Context, siteID uint32, target transport.Target) error {
	l := &link{target: target}
	for number, name := range connectionNames {
		connection, err := n.config.Dialer.GetConnection(target, name)
		if err != nil {
			return err
		}
		l.lanes[number] = &lane{
			node: n, siteID: siteID, number: protocol.Lane(number), connection: connection,
			sends: newQueue[protocol.Send](), needed: make(chan struct{}, 1),
		}
	}
	l.ctx, l.cancel = context.WithCancel(ctx)
	for _, opened := range l.lanes {
		n.tasks.Go(func() { opened.runStreams(l.ctx) })
	}
	n.tasks.Go(func() { n.compareHashes(l.ctx, siteID, l.lanes[protocol.ControlLane].connection) })
	n.links[siteID] = l
	return nil
}

func getQueuedBytes(send protocol.Send) int64 { return int64(max(send.SizeBytes, minEnvelopeBytes)) }

func (l *lane) queueEnvelope(send protocol.Send) {
	if l.queuedBytes.Add(getQueuedBytes(send)) > maxLaneQueueBytes {
		l.dropEnvelopes()
	}
	l.sends.pushItems(send)
	raiseSignal(l.needed)
}

func (l *lane) dropEnvelopes() {
	for _, send := range l.sends.takeItems() {
		l.queuedBytes.Add(-getQueuedBytes(send))
		l.hasLost.Store(true)
	}
}

func (l *lane) runStreams(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-l.needed:
	}
	for retryIndex := 0; ctx.Err() == nil; retryIndex++ {
		startedAt := time.Now()
		err := l.runStream(ctx)
		l.node.config.Logger.Debug("a Raft stream ended", "site_id", l.siteID, "lane", l.number, "error", err)
		l.hasLost.Store(true)
		if time.Since(startedAt) > streamBackoff.MaxDelay {
			retryIndex = 0
		}
		_ = streamBackoff.WaitBeforeRetry(ctx, retryIndex)
	}
}

// runStream opens a stream and sends on it until it fails.
func (l *lane) runStream(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stream, err := pb.NewRaftClient(l.connection).SendEnvelopes(ctx, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	// The peer answers only to end the stream, so this notices the end of an idle one.
	l.node.tasks.Go(func() { cancel(errors.Join(io.EOF, stream.RecvMsg(&pb.Empty{}))) })
	if connectedAt := time.Now(); l.number == protocol.ControlLane {
		l.node.tasks.Go(func() { l.reportVoterSetIfSilent(ctx, connectedAt) })
	}
	l.dropEnvelopes() // they are as old as the outage
	l.reportLoss()
	var bootTable *pb.CoreBootTable
	var announcementTime time.Time
	streamContext := stream.Context()
	err = l.sends.consumeItems(ctx, func(sends []protocol.Send) (err error) {
		err = l.node.checkReceiverVersion(streamContext)
		l.reportLoss()
		for _, send := range sends {
			if send.Envelope.GetBootTable() == bootTable {
				send.Envelope.BootTable = nil
			} else {
				bootTable = send.Envelope.GetBootTable()
			}
			if l.number == protocol.ControlLane && time.Since(announcementTime) >= announcementInterval {
				send.Envelope.Hashes, announcementTime = l.node.listAnnouncedHashes(), time.Now()
			}
			if err == nil {
				l.node.traffic.sentBytes.Add(getWireSize(send.Envelope))
				err = stream.Send(send.Envelope)
			}
			l.queuedBytes.Add(-getQueuedBytes(send))
		}
		return err
	})
	return errors.Join(err, context.Cause(ctx))
}

func (l *lane) reportLoss() {
	if l.hasLost.Swap(false) {
		l.node.reportEvent(func() { l.node.replica.ReportLoss(l.siteID, l.number) })
	}
}
