package view

import (
	"context"
	"time"

	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

// RecordLeaderTimeout has the effect of a forwarded lookup that timed out on a congested link.
func (c *Core) RecordLeaderTimeout(group raftgroup.ID) {
	c.lagStates[group].timeout.Store(&leaderTimeout{c.Replica.GetStatus(group).Leader, time.Now()})
}

// PrefersLeaderAfterTimeout reports whether a lookup of group that follows such a timeout is forwarded.
func (c *Core) PrefersLeaderAfterTimeout(ctx context.Context, group raftgroup.ID) bool {
	c.RecordLeaderTimeout(group)
	timedOutLeader := c.lagStates[group].timeout.Load().leader
	return timedOutLeader != "" && (&Request{Core: c, canForward: true}).PreferLeader(ctx, []raftgroup.ID{group}) != nil
}
