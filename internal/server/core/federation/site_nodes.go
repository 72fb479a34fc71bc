package federation

import (
	"context"
	"fmt"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// nodeReport is the result of probing one gateway or store of this site.
type nodeReport struct {
	target transport.Target
	// supportedVersion is 0 if the node did not answer.
	supportedVersion uint32
	warnings         []*pb.Warning
	maintenance      *pb.MaintenanceTimes
}

// runNodeProbes keeps s.nodeReports current.
func (s *service) runNodeProbes(ctx context.Context) {
	for range timing.Repeat(ctx, upgradeInterval) {
		if reports, err := s.probeOwnNodes(ctx); err == nil {
			s.nodeReports.Store(&reports)
		}
	}
}

func (s *service) getNodeReports() []nodeReport {
	if reports := s.nodeReports.Load(); reports != nil {
		return *reports
	}
	return nil
}

// listNodeWarnings names the nodes that do not work, and the cores that delay deletions.
func (s *service) listNodeWarnings() (warnings []*pb.Warning) {
	for _, site := range s.replica.ListLaggingSites() {
		message := fmt.Sprintf("deletions wait for the core of %s, which is reachable and does not catch up", site)
		warnings = append(warnings, &pb.Warning{Kind: "deletions_blocked", Message: message})
	}
	for _, report := range s.getNodeReports() {
		if report.supportedVersion == 0 {
			message := fmt.Sprintf("%s does not answer its site's core", report.target)
			warnings = append(warnings, &pb.Warning{Kind: "node_down", Message: message})
		} else if report.supportedVersion < s.replica.GetVersion(raftgroup.Access) {
			message := describeBlocker(report.target, report.supportedVersion) + ", so other nodes refuse it; upgrade it"
			warnings = append(warnings, &pb.Warning{Kind: "node_outdated", Message: message})
		}
	}
	return warnings
}

func (s *service) probeOwnNodes(ctx context.Context) ([]nodeReport, error) {
	targets, err := s.listOwnNodes()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, nodeProbeTimeout)
	defer cancel()
	reports := make([]nodeReport, len(targets))
	var probes sync.WaitGroup
	for i, target := range targets {
		probes.Go(func() {
			reports[i].target = target
			connection, err := s.runtime.Dialer.GetConnection(target, "")
			if err != nil {
				return
			}
			// The handshake declares the version, even if an older node then refuses the call.
			var remote peer.Peer
			report, err := pb.NewNodeReporterClient(connection).GetNodeReport(ctx, &pb.Empty{}, grpc.Peer(&remote))
			if errcode.Get(err) != errcode.Unavailable {
				reports[i].supportedVersion, reports[i].warnings = transport.GetSharedVersion(&remote), report.GetWarnings()
				reports[i].maintenance = report.GetMaintenance()
			}
		})
	}
	probes.Wait()
	return reports, nil
}

// listOwnNodes returns the site's gateways, and its stores that have a disk and are not lost, according to the local
// replica, however stale.
func (s *service) listOwnNodes() ([]transport.Target, error) {
	site := s.runtime.Principal.Site
	view := s.replica.OpenView(raftgroup.Durability)
	defer view.Close()
	table, err := keyspace.LoadSiteTable(view)
	if err != nil {
		return nil, err
	}
	targets := transport.GetGatewayTargets(s.runtime.Trust.GetSite(site))
	for _, store := range table.GetSite(site).GetStores() {
		if len(store.Disks) > 0 && !placement.IsStoreLost(store) {
			targets = append(targets, transport.GetStoreTarget(&pb.Group{Site: site, Store: store.Name, StoreAddress: store.Address}))
		}
	}
	return targets, nil
}
