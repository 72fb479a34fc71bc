package fetch

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/origin"
)

// dialStartTimeout is enough to start a connection, but not to complete one with another site.
const dialStartTimeout = 5 * time.Millisecond

// Preconnect starts to connect to the origin of query in the background, unless the engine has read from an agent
// before. The two round trips of the handshake then overlap that of Resolve.
func (e *Engine) Preconnect(ctx context.Context, query *pb.ResolveFetchRequest) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if federation, isRemote := e.federation.(*remote); isRemote && len(e.agents) == 0 {
		go federation.connectToOrigin(ctx, query.GetName(), string(query.GetPath()))
	}
}

// connectToOrigin asks the local replica for the agent of path. It ignores errors, which the read reports.
func (r *remote) connectToOrigin(ctx context.Context, name, path string) {
	lookupCtx, cancel := context.WithTimeout(ctx, fallbackSilence)
	defer cancel()
	info, _ := r.catalog.GetName(lookupCtx, &pb.GetNameRequest{Name: name})
	directory, _, _ := strings.Cut(path, "/")
	for _, collection := range info.GetCollections() {
		if info.GetProject() != nil && collection.GetName() != directory {
			continue
		}
		target, err := GetAgentTarget(lookupCtx, r.trust, collection.GetAgentSite(), collection.GetAgentName(), 0)
		if err != nil {
			return
		}
		// net/http completes the dial of an abandoned request, and gives that connection to the next. A nearby agent
		// may get the request, whose method it refuses.
		dialCtx, cancel := context.WithTimeout(ctx, dialStartTimeout)
		if body, err := r.dialer.DoBulk(dialCtx, target, http.MethodOptions, origin.Path, nil, 0); err == nil {
			_ = body.Close()
		}
		cancel()
	}
}
