package federation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// Only a majority can change an address in the registry, and wrong addresses can end the majority. So
// a core that misses a peer, or is not at its recorded address, exchanges addresses with every core that
// it can still call. A core uses one in place of the recorded address once the right certificate answers there.

// exchangeInterval separates two rounds of exchanges.
const exchangeInterval = 2 * time.Second

// getCurrentTarget returns where this core connects to the core of site.
func (s *service) getCurrentTarget(site *pb.Site) transport.Target {
	return s.runtime.Dialer.ResolveTarget(transport.GetCoreTarget(site))
}

func (s *service) isAnswering(site string) bool {
	return slices.Contains(s.reach.getReport(s.runtime.Principal.Site).GetReachedSites(), site)
}

// listKnownAddresses returns this core's configured address, and those in use that the registry lacks.
func (s *service) listKnownAddresses() *pb.CoreAddresses {
	addresses := map[string]string{}
	for _, site := range s.runtime.Trust.GetRegistry().Sites {
		if address := s.getCurrentTarget(site).Address; address != site.CoreAddress {
			addresses[site.Name] = address
		}
	}
	addresses[s.runtime.Principal.Site] = s.runtime.Config.AdvertiseAddress
	return &pb.CoreAddresses{Addresses: addresses}
}

// adoptAddresses redirects the connections to each core that does not answer, and does at its offered address.
func (s *service) adoptAddresses(ctx context.Context, offered *pb.CoreAddresses) {
	var checks sync.WaitGroup
	defer checks.Wait()
	for name, address := range offered.GetAddresses() {
		site := s.runtime.Trust.GetSite(name)
		if site == nil || s.isAnswering(name) || validateAddresses([]string{address}) != nil {
			continue
		}
		current := s.getCurrentTarget(site)
		if name == s.runtime.Principal.Site || address == current.Address {
			continue
		}
		checks.Go(func() {
			if s.checkTarget(ctx, transport.Target{Address: address, Peer: current.Peer}) == nil {
				s.runtime.Dialer.SetRedirect(name, address)
				s.runtime.Logger.Info("found a core at another address", "peer", name, "address", address)
			}
		})
	}
}

// ExchangeAddresses implements pb.ReachabilityServer.
func (s *service) ExchangeAddresses(ctx context.Context, request *pb.CoreAddresses) (*pb.CoreAddresses, error) {
	caller, err := transport.AuthenticatePeer(ctx)
	if err != nil {
		return nil, err
	}
	if caller.Role != principal.RoleCore {
		return nil, errcode.New(errcode.Denied, "%s is refused: only cores exchange addresses", caller)
	}
	s.adoptAddresses(ctx, request)
	return s.listKnownAddresses(), nil
}

func (s *service) runAddressExchanges(ctx context.Context) {
	for range timing.Repeat(ctx, exchangeInterval, timing.FixedDelay) {
		ownSite := s.runtime.Trust.GetSite(s.runtime.Principal.Site)
		peers := slices.DeleteFunc(slices.Clone(s.runtime.Trust.GetRegistry().Sites), func(site *pb.Site) bool {
			return site.Name == ownSite.GetName() || site.State == pb.SiteState_SITE_STATE_LOST
		})
		isMissing := func(site *pb.Site) bool { return !s.isAnswering(site.Name) }
		if ownSite.GetCoreAddress() == s.runtime.Config.AdvertiseAddress && !slices.ContainsFunc(peers, isMissing) {
			continue
		}
		var exchanges sync.WaitGroup
		for _, site := range peers {
			exchanges.Go(func() { s.exchangeAddresses(ctx, site) })
		}
		exchanges.Wait()
	}
}

func (s *service) exchangeAddresses(ctx context.Context, site *pb.Site) {
	client, err := s.getReachabilityClient(site)
	if err != nil {
		return
	}
	callContext, cancel := context.WithTimeout(ctx, addressCheckTimeout+siteProbeTimeout)
	defer cancel()
	if offered, err := client.ExchangeAddresses(callContext, s.listKnownAddresses()); err == nil {
		s.adoptAddresses(ctx, offered)
	}
}

// listAddressWarnings names the cores that this one reaches only at another address than the recorded one.
func (s *service) listAddressWarnings() (warnings []*pb.Warning) {
	for _, site := range s.runtime.Trust.GetRegistry().Sites {
		address := s.getCurrentTarget(site).Address
		if address != site.CoreAddress && site.Name != s.runtime.Principal.Site {
			message := fmt.Sprintf("the core of %s is at %s, not at %s; "+
				"its administrator runs 'fedstore site set %[1]s --core-address %[2]s'",
				site.Name, address, site.CoreAddress)
			warnings = append(warnings, &pb.Warning{Kind: "address_outdated", Message: message})
		}
	}
	return warnings
}
