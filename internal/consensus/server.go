package consensus

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// server implements pb.RaftServer.
type server struct {
	pb.UnimplementedRaftServer
	node *Node
}

// authorizeCore returns the site ID of the caller if that is the core of another site that is not lost.
func (n *Node) authorizeCore(ctx context.Context) (uint32, error) {
	caller, err := transport.RequirePeer(ctx, principal.RoleCore)
	if err != nil {
		return 0, err
	}
	for _, site := range n.registry.Load().GetSites() {
		if site.GetName() != caller.Site || site.GetId() == n.config.SiteID {
			continue
		}
		if site.GetState() == pb.SiteState_SITE_STATE_LOST {
			return 0, errcode.New(errcode.Denied, "site %q is lost and cannot take part in consensus", caller.Site)
		}
		return site.GetId(), nil
	}
	return 0, errcode.New(errcode.Denied, "site %q is not a peer in the site registry of site %q", caller.Site, n.config.Site)
}

// SendEnvelopes passes a peer's envelopes to the replica.
func (s server) SendEnvelopes(stream pb.Raft_SendEnvelopesServer) error {
	n, ctx, registry := s.node, stream.Context(), s.node.registry.Load()
	siteID, err := n.authorizeCore(ctx)
	if err != nil {
		return err
	}
	for isControlLane := false; ; {
		envelope, err := stream.Recv()
		if err != nil {
			if isControlLane {
				n.reportEvent(func() { n.replica.ReportDisconnected(siteID) })
			}
			return err
		}
		if current := n.registry.Load(); current != registry {
			if _, err := n.authorizeCore(ctx); err != nil {
				return err
			}
			registry = current
		}
		n.traffic.receivedBytes.Add(getWireSize(envelope))
		isControlLane = envelope.GetSentNs() != 0
		if len(envelope.GetHashes()) > 0 {
			n.compareAnnouncedHashes(n.getSiteName(siteID), envelope.GetHashes())
		}
		if err := n.submitEvent(ctx, func() { n.replica.Receive(siteID, envelope) }); err != nil {
			return err
		}
	}
}
