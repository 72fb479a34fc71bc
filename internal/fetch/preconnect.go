package fetch

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/origin"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const (
	// dialStartTimeout is enough to start a connection, but not to complete one with another site.
	dialStartTimeout = 5 * time.Millisecond
	// maxPreconnectedAgentCount bounds the agents to which a fetch connects before it knows that it needs them.
	maxPreconnectedAgentCount = 4
)

// Preconnect starts to connect to the origin of query in the background, unless the engine has read from an agent
// before. The two round trips of the handshake then overlap that of Resolve.
func (e *Engine) Preconnect(ctx context.Context, query *pb.ResolveFetchRequest) {
	if federation := e.getUnconnectedRemote(); federation != nil {
		go func() {
			for _, target := range federation.lookUpOrigins(ctx, query) {
				federation.startDial(ctx, target)
			}
		}()
	}
}

// preconnectSessions is Preconnect for a fetch of unknown size, so it also opens multipath sessions. A failure before
// the call of end counts as that of a first request. The sessions outlast that call.
func (t *transfer) preconnectSessions(ctx context.Context) (end func()) {
	federation := t.getUnconnectedRemote()
	if federation == nil || t.source == SourceDurable {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		for id, target := range federation.lookUpOrigins(ctx, t.query) {
			running.Go(func() { federation.startDial(ctx, target) })
			running.Go(func() {
				if err := federation.dialer.OpenBulkSession(ctx, target); err != nil && ctx.Err() == nil {
					_ = t.getAgent(id).recordFailure(0, err)
				}
			})
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

// getUnconnectedRemote returns nil if the engine has read from an agent, or uses no network.
func (e *Engine) getUnconnectedRemote() *remote {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if federation, isRemote := e.federation.(*remote); isRemote && len(e.agents) == 0 {
		return federation
	}
	return nil
}

// lookUpOrigins asks the local replica for the agents of query. It ignores errors, which the read reports.
func (r *remote) lookUpOrigins(ctx context.Context, query *pb.ResolveFetchRequest) map[agentID]transport.Target {
	ctx, cancel := context.WithTimeout(ctx, fallbackSilence)
	defer cancel()
	info, _ := r.catalog.GetName(ctx, &pb.GetNameRequest{Name: query.GetName()})
	directory, _, _ := strings.Cut(string(query.GetPath()), "/")
	targets := map[agentID]transport.Target{}
	for _, collection := range info.GetCollections() {
		id := agentID{collection.GetAgentSite(), collection.GetAgentName()}
		isSelected := info.GetProject() == nil || directory == "" || collection.GetName() == directory
		if !isSelected || len(targets) == maxPreconnectedAgentCount || r.IsSiteDown(id.site) {
			continue
		}
		if target, err := GetAgentTarget(ctx, r.trust, id.site, id.name, 0); err == nil {
			targets[id] = target
		}
	}
	return targets
}

// startDial relies on net/http, which completes the dial of an abandoned request, and gives that connection to the next.
// A nearby agent may get the request, whose method it refuses.
func (r *remote) startDial(ctx context.Context, target transport.Target) {
	ctx, cancel := context.WithTimeout(ctx, dialStartTimeout)
	defer cancel()
	if body, err := r.dialer.DoBulk(ctx, target, http.MethodOptions, origin.Path, nil, 0); err == nil {
		_ = body.Close()
	}
}
