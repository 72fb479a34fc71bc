package repair

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/placement"
)

const (
	probeInterval = 100 * time.Millisecond
	// probeTimeout also bounds a forwarded report, which is of no use any later.
	probeTimeout = 500 * time.Millisecond
	// probedSiteCount paths share only this site's link.
	probedSiteCount = 3
	// baseRoundTripLifetime lets a longer route become the base, at the cost of one new ramp.
	baseRoundTripLifetime = 10 * time.Minute
	// repairingHold spans the gaps between two batches of a repair.
	repairingHold = 5 * time.Second
)

// ReportForeground implements pb.RepairServer.
func (s *Service) ReportForeground(ctx context.Context, request *pb.ReportForegroundRequest) (*pb.ReportForegroundResponse, error) {
	caller, err := transport.RequirePeer(ctx, principal.RoleStore, principal.RoleAgent, principal.RoleCore)
	if err != nil {
		return nil, err
	}
	if count, maxCount := len(request.Traffic), len(s.trust.GetRegistry().GetSites()); count > maxCount {
		return nil, errcode.New(errcode.Invalid, "traffic has %d sites; the federation has %d", count, maxCount)
	}
	now, isRepairing := time.Now(), s.isRepairing()
	for _, traffic := range request.Traffic {
		sentBytes, receivedBytes := min(traffic.SentBytes, maxGrantBytes), min(traffic.ReceivedBytes, maxGrantBytes)
		switch s.site {
		case traffic.Site:
			s.share.addForeground(receivedBytes, sentBytes, now)
		case caller.Site:
			s.share.addForeground(sentBytes, receivedBytes, now)
			if isRepairing {
				go s.sendReport(context.WithoutCancel(ctx), traffic.Site, traffic)
			}
		}
	}
	return &pb.ReportForegroundResponse{IsRepairing: isRepairing}, nil
}

// ExpectUpload counts stripes of payloadSizes as foreground traffic before they are sent, if the caller is an agent of this site.
func (s *Service) ExpectUpload(ctx context.Context, payloadSizes []uint64) {
	if caller, err := transport.RequirePeer(ctx, principal.RoleAgent); err == nil && caller.Site == s.site {
		s.share.expectUpload(s.trust.GetSite(s.site), payloadSizes, time.Now())
	}
}

// sendReport reports whether the core of siteName has answered. That of 6960906 answers with an error.
func (s *Service) sendReport(ctx context.Context, siteName string, traffic ...*pb.ForegroundTraffic) bool {
	site := s.trust.GetSite(siteName)
	if site == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	connection, err := s.dialer.GetConnection(transport.GetCoreTarget(site), "")
	if err == nil {
		_, err = pb.NewRepairClient(connection).ReportForeground(ctx, &pb.ReportForegroundRequest{Traffic: traffic})
	}
	return err == nil
}

// isRepairing reports whether repairs between sites were pending recently.
func (s *Service) isRepairing() bool {
	last := s.lastRepairingTime.Load()
	return last != nil && time.Since(*last) < repairingHold
}

// runLinkProbes measures the queueing delay of the site's link while repair could exceed its budget, or that budget the link.
func (s *Service) runLinkProbes(ctx context.Context) {
	baseRoundTrips, baseTime := map[string]time.Duration{}, time.Now()
	for range timing.Repeat(ctx, probeInterval, timing.Immediately) {
		site := s.trust.GetSite(s.site)
		isRateFixed := placement.GetMaxRepairRate(site) == placement.GetRepairBudget(site) && !placement.HasNoDeclaredRate(site)
		if !s.isRepairing() || isRateFixed || time.Since(baseTime) > baseRoundTripLifetime {
			clear(baseRoundTrips)
			baseTime = time.Now()
			s.share.resetHeadroom()
			continue
		}
		queueingDelay, roundTrips := probeTimeout, s.measureRoundTrips(ctx)
		// A call to this core itself crosses no link, so its time is that for which the others waited for the CPU.
		localDelay := roundTrips[s.site]
		delete(roundTrips, s.site)
		for name, roundTrip := range roundTrips {
			if base, exists := baseRoundTrips[name]; !exists || roundTrip < base {
				baseRoundTrips[name] = roundTrip
			}
			queueingDelay = min(queueingDelay, roundTrip-baseRoundTrips[name])
		}
		s.share.addProbeRound(queueingDelay - localDelay)
	}
}

// measureRoundTrips probes this site and the online ones that follow it in the registry, and omits those that fail.
func (s *Service) measureRoundTrips(ctx context.Context) map[string]time.Duration {
	sites := s.trust.GetRegistry().GetSites()
	ownIndex := max(0, slices.IndexFunc(sites, func(site *pb.Site) bool { return site.Name == s.site }))
	sites = slices.DeleteFunc(slices.Concat(sites[ownIndex:], sites[:ownIndex]), func(site *pb.Site) bool {
		return site.Name != s.site && !placement.IsOnline(site.State)
	})
	roundTrips := map[string]time.Duration{}
	var mutex sync.Mutex
	var probing sync.WaitGroup
	for _, site := range sites[:min(len(sites), 1+probedSiteCount)] {
		probing.Go(func() {
			if start := time.Now(); s.sendReport(ctx, site.Name) {
				mutex.Lock()
				defer mutex.Unlock()
				roundTrips[site.Name] = time.Since(start)
			}
		})
	}
	probing.Wait()
	return roundTrips
}

// getRate returns the bytes per second of repair on a link. Only its own core knows whether it is idle.
func (s *Service) getRate(direction linkDirection, now time.Time) uint64 {
	site := s.trust.GetSite(direction.site)
	if direction.site != s.site {
		return placement.GetRepairBudget(site)
	}
	return s.share.getRate(site, direction.isSending, now)
}
