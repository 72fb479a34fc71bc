package consensus

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

// A core without a link to a group's leader passes health checks, so its callers fail over only if it answers
// errcode.Unavailable. The core's own loops have no alternative, and keep waiting.
const (
	// stallTimeout is the time without an applied entry or a confirmation after which a group is stalled. It
	// spans an election.
	stallTimeout = 6 * time.Second
	// stallCheckInterval is also how long a call waits for a group that was already stalled.
	stallCheckInterval = 500 * time.Millisecond
	// leaderlessTimeout is the time without a leader after which calls propose elsewhere. It exceeds an election.
	leaderlessTimeout = 3 * time.Second
)

func isServingCall(ctx context.Context) bool {
	_, hasMethod := grpc.Method(ctx)
	return hasMethod
}

// checkNotStalled returns errcode.Unavailable if the group is stalled.
func (g *groupState) checkNotStalled() error {
	idleTime := time.Since(g.node.startedAt) - time.Duration(g.appliedAt.Load())
	if min(idleTime, g.node.GetStaleness(g.id)) < stallTimeout {
		return nil
	}
	return errcode.New(errcode.Unavailable,
		"the core of site %s has had no entry of metadata group %s, and no confirmation by a majority, for %s",
		g.node.config.Site, raftgroup.Format(g.id), stallTimeout)
}

// checkLeaderLink returns errcode.Unavailable if the group commits under a leader that this node does not hear.
func (g *groupState) checkLeaderLink() error {
	if g.node.GetLag(g.id) < stallTimeout || g.getStatus().LeaderID != 0 {
		return nil
	}
	return g.checkNotStalled()
}

// checkCanPropose is checkLeaderLink, but also fails for an idle group, whose reads a majority still confirms.
func (g *groupState) checkCanPropose() error {
	if g.getStatus().LeaderID != 0 {
		return nil
	}
	leaderlessTime := time.Since(g.node.startedAt) - time.Duration(g.leaderLostAt.Load())
	if leaderlessTime < leaderlessTimeout || g.node.GetStaleness(g.id) >= stallTimeout {
		return g.checkLeaderLink()
	}
	return errcode.New(errcode.Unavailable, "the core of site %s has not heard a leader of metadata group %s for %s",
		g.node.config.Site, raftgroup.Format(g.id), leaderlessTimeout)
}

// WaitApplied returns once the local state of group includes the entry at index. In a gRPC handler, it fails with
// errcode.Unavailable if the group is stalled.
func (n *Node) WaitApplied(ctx context.Context, group raftgroup.ID, index uint64) error {
	g, err := n.getGroup(group)
	for err == nil && g.appliedIndex.Load() < index {
		if !isServingCall(ctx) {
			return g.waitApplied(ctx, index)
		}
		intervalContext, cancel := context.WithTimeout(ctx, stallCheckInterval)
		err = g.waitApplied(intervalContext, index)
		if err != nil && intervalContext.Err() != nil && ctx.Err() == nil {
			err = g.checkNotStalled()
		}
		cancel()
	}
	return err
}
