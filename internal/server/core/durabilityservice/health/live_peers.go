package health

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// SiteNode is a site's core, or the gateway that holds its key shares.
type SiteNode struct {
	site string
	role principal.Role
}

// WaitForLivePeers is WaitUntilReady for a check that counts a node only if it has been heard since this call
// began. An earlier heartbeat or proof may be that of a node which was destroyed before the save. The nodes are asked,
// so that the call need not wait for their next ones.
func (m *Monitor) WaitForLivePeers(ctx context.Context, check func(isLive func(SiteNode) bool) error) error {
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	sites := m.trust.GetRegistry().GetSites()
	answers, hasAnswered := make(chan SiteNode, 2*len(sites)), map[SiteNode]bool{}
	for _, site := range sites {
		go func() {
			if m.wasRecentlyHeard(site.Name) && m.isHeardReplicaLive(ctx, site) {
				answers <- SiteNode{site.Name, principal.RoleCore}
			}
		}()
		go func() {
			if m.pingKeyHolder(ctx, site) == nil {
				answers <- SiteNode{site.Name, principal.RoleGateway}
			}
		}()
	}
	for {
		peers := m.replica.GetPeers()
		err := check(func(peer SiteNode) bool {
			if peer.role == principal.RoleGateway {
				return hasAnswered[peer]
			}
			lastHeard := peers[peer.site].LastHeard
			return time.Since(lastHeard) < peerIdleTimeout && (hasAnswered[peer] || lastHeard.After(startTime))
		})
		if errcode.Get(err) != errcode.Unavailable {
			return err
		}
		select {
		case peer := <-answers:
			for hasAnswered[peer] = true; len(answers) > 0; {
				hasAnswered[<-answers] = true
			}
		case <-time.After(getPollInterval(startTime)):
		case <-ctx.Done():
			return err
		}
	}
}

func (m *Monitor) pingCore(ctx context.Context, site *pb.Site) error {
	_, err := m.readClock(ctx, site)
	return err
}

// isHeardReplicaLive reports whether the replica that sent site's last heartbeat answers, and not one with an empty disk.
func (m *Monitor) isHeardReplicaLive(ctx context.Context, site *pb.Site) bool {
	reading, err := m.readClock(ctx, site)
	return err == nil && (reading.RaftId == 0 || reading.RaftId == m.replica.GetPeers()[site.Name].RaftID)
}

// readClock is a call that a core answers from memory.
func (m *Monitor) readClock(ctx context.Context, site *pb.Site) (*pb.ClockReading, error) {
	connection, err := m.dialer.GetConnection(transport.GetCoreTarget(site), "")
	if err != nil {
		return nil, err
	}
	return pb.NewClockClient(connection).GetVoterTime(ctx, &pb.Empty{})
}

// pingKeyHolder returns nil if the first gateway of site answers.
func (m *Monitor) pingKeyHolder(ctx context.Context, site *pb.Site) error {
	targets := transport.GetGatewayTargets(site)
	if len(targets) == 0 {
		return errcode.New(errcode.Unavailable, "the site registry lists no gateway for site %q", site.Name)
	}
	return m.pingNode(ctx, targets[0])
}

// pingNode returns nil if a gateway or a store answers.
func (m *Monitor) pingNode(ctx context.Context, target transport.Target) error {
	connection, err := m.dialer.GetConnection(target, "")
	if err == nil {
		_, err = pb.NewInstanceReporterClient(connection).GetInstance(ctx, &pb.Empty{}, grpc.WaitForReady(true))
	}
	return err
}
