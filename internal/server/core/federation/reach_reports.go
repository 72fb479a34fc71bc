package federation

import (
	"context"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// reportInterval separates the leader's requests for one voter's report.
const reportInterval = time.Second

// reachTable holds this core's report and, on the leader of the access group, those of the other voters.
type reachTable struct {
	mutex   sync.Mutex
	reports map[string]timedReport
}

type timedReport struct {
	*pb.ReachReport
	// time is no later than when the report was made.
	time time.Time
}

// newReachReport counts no silence before listeningSince, which may have been this core's own fault.
func newReachReport(ownSite string, peers map[string]consensus.PeerStatus, listeningSince, now time.Time,
) *pb.ReachReport {
	report := &pb.ReachReport{ReachedSites: []string{ownSite}}
	for site, peer := range peers {
		if silence := now.Sub(peer.LastAnswered); silence < reachableTimeout {
			report.ReachedSites = append(report.ReachedSites, site)
		} else if min(silence, now.Sub(listeningSince)) >= unreachableTimeout {
			report.SilentSites = append(report.SilentSites, site)
		}
	}
	return report
}

func (t *reachTable) setReport(site string, report timedReport) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.reports == nil {
		t.reports = map[string]timedReport{}
	}
	if report.time.After(t.reports[site].time) {
		t.reports[site] = report
	}
}

// getReport returns nil unless the latest report of site is recent.
func (t *reachTable) getReport(site string) *pb.ReachReport {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if report := t.reports[site]; time.Since(report.time) < maxObservationGap {
		return report.ReachReport
	}
	return nil
}

// GetReachReport implements pb.ReachabilityServer.
func (s *service) GetReachReport(ctx context.Context, _ *pb.Empty) (*pb.ReachReport, error) {
	if _, err := transport.RequirePeer(ctx, principal.RoleCore); err != nil {
		return nil, err
	}
	return s.reach.getReport(s.runtime.Principal.Site), nil
}

// runReachReports keeps the reports current. It never waits for another core.
func (s *service) runReachReports(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	var listeningSince, lastPass, lastRequests time.Time
	ownSite := s.runtime.Principal.Site
	for range timing.Repeat(ctx, detectorInterval, timing.Immediately) {
		now := time.Now()
		if now.Sub(lastPass) > maxObservationGap || s.replica.GetStaleness(raftgroup.Access) >= maxObservationGap {
			listeningSince = now
		}
		lastPass = now
		report := newReachReport(ownSite, s.replica.GetPeers(), listeningSince, now)
		s.reach.setReport(ownSite, timedReport{report, now})
		if !s.replica.IsLeader(raftgroup.Access) || now.Sub(lastRequests) < reportInterval-detectorInterval/2 {
			continue
		}
		lastRequests = now
		for _, voter := range s.replica.GetStatus(raftgroup.Access).Voters {
			if site := s.runtime.Trust.GetSite(voter); site != nil && voter != ownSite {
				requests.Go(func() { s.fetchReachReport(ctx, site) })
			}
		}
	}
}

func (s *service) fetchReachReport(ctx context.Context, site *pb.Site) {
	ctx, cancel := context.WithTimeout(ctx, maxObservationGap)
	defer cancel()
	client, err := s.getReachabilityClient(site)
	if err != nil {
		return
	}
	start := time.Now()
	report, err := client.GetReachReport(ctx, &pb.Empty{})
	if err == nil {
		s.reach.setReport(site.Name, timedReport{report, start})
	}
}
