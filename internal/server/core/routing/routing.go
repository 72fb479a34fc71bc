// Package routing keeps a core connected to a peer whose direct link is cut, through the core of a third site.
//
// A route has at most one relay. It affects only liveness, because TLS stays end to end. Connections to
// stores and gateways are always direct.
package routing

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/consensus"
)

const (
	// maxSilence exceeds the two seconds between the heartbeats of two learners.
	maxSilence = 3 * time.Second
	// checkTimeout covers the five round trips of a relayed handshake, and one retransmission.
	checkTimeout = 3 * time.Second
	// passInterval separates the checks of one peer. A peer that answers directly costs no connection.
	passInterval = time.Second
)

// Dialer is the part of transport.Dialer that selects routes.
type Dialer interface {
	GetRelay(site string) (relaySite string, lastDirectAnswer time.Time)
	SetRelay(site, relaySite string, lastDirectAnswer time.Time)
	CheckRoute(ctx context.Context, site, relaySite string) error
}

// Router selects the route to each peer.
type Router struct {
	Dialer Dialer
	// GetPeers is consensus.Node.GetPeers.
	GetPeers func() map[string]consensus.PeerStatus
	Logger   *slog.Logger
}

// Run updates the routes until ctx ends.
func (r *Router) Run(ctx context.Context) error {
	var updates sync.WaitGroup
	defer updates.Wait()
	var runningSites sync.Map
	_ = timing.Sleep(ctx, maxSilence) // No peer has answered at the start.
	for range timing.Repeat(ctx, passInterval, timing.Immediately) {
		for site := range r.GetPeers() {
			if _, isRunning := runningSites.LoadOrStore(site, nil); !isRunning {
				updates.Go(func() {
					defer runningSites.Delete(site)
					r.maintainRoute(ctx, site)
				})
			}
		}
	}
	return nil
}

// maintainRoute returns when site is lost, or ctx ends.
func (r *Router) maintainRoute(ctx context.Context, site string) {
	// Successive passes try each relay in turn. The random start spreads the routes over the relays.
	attemptIndex := rand.IntN(1 << 20)
	for range timing.Repeat(ctx, passInterval, timing.Immediately, timing.FixedDelay) {
		peer, isPeer := r.GetPeers()[site]
		switch {
		case !isPeer:
			r.setRelay(site, "")
			return
		case peer.RelaySite != "" && r.isReachable(ctx, site, ""):
			r.setRelay(site, "")
		// Heartbeats continue through the open tunnel of a relay that is no longer usable.
		case r.isSilent(site) || peer.RelaySite != "" && !r.isReachable(ctx, site, peer.RelaySite):
			attemptIndex++
			r.tryRelay(ctx, site, peer.RelaySite, attemptIndex)
		}
	}
}

// tryRelay checks the current route last, so that a peer which was only paused or restarting keeps its connections.
func (r *Router) tryRelay(ctx context.Context, site, currentRelay string, attemptIndex int) {
	var candidates []string
	for name, peer := range r.GetPeers() {
		if name != site && name != currentRelay && peer.RelaySite == "" && time.Since(peer.LastAnswered) < maxSilence {
			candidates = append(candidates, name)
		}
	}
	if len(candidates) == 0 {
		return
	}
	slices.Sort(candidates)
	candidate := candidates[attemptIndex%len(candidates)]
	if r.isReachable(ctx, site, candidate) && !r.isReachable(ctx, site, currentRelay) &&
		(currentRelay != "" || r.isSilent(site)) && ctx.Err() == nil {
		r.setRelay(site, candidate)
	}
}

func (r *Router) isSilent(site string) bool {
	return time.Since(r.GetPeers()[site].LastAnsweredOnRoute) >= maxSilence
}

func (r *Router) isReachable(ctx context.Context, site, relaySite string) bool {
	if _, isPeer := r.GetPeers()[relaySite]; relaySite != "" && !isPeer {
		return false // The core of a lost site may still run.
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	return r.Dialer.CheckRoute(ctx, site, relaySite) == nil
}

func (r *Router) setRelay(site, relaySite string) {
	if current, _ := r.Dialer.GetRelay(site); current != relaySite {
		r.Logger.Warn("the route to a core has changed", "site", site, "relay_site", relaySite)
		r.Dialer.SetRelay(site, relaySite, r.GetPeers()[site].LastAnswered)
	}
}

// ListWarnings names each link that a relay replaces.
func (r *Router) ListWarnings() (warnings []*pb.Warning) {
	peers := r.GetPeers()
	for _, site := range slices.Sorted(maps.Keys(peers)) {
		if relaySite := peers[site].RelaySite; relaySite != "" && !r.isSilent(site) {
			warnings = append(warnings, &pb.Warning{Kind: "link_relayed", Message: fmt.Sprintf(
				"The core reaches that of %s only through %s. Repair the link, because files and fragments cannot take that route.",
				site, relaySite)})
		}
	}
	return warnings
}
