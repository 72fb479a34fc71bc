// Package view gives one call a sufficiently fresh view of a core's replica, and resolves names in it.
//
// Lookups read the local replica and report its staleness. A refusal of a name is confirmed by a
// linearizable read first, so a user who has just been granted access is never refused. A replica that
// lags behind what a request needs forwards the request to the leader of the lagging group.
package view

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/server/core/audit"
	"github.com/fedstore/fedstore/internal/server/core/keyservice"
	"github.com/fedstore/fedstore/internal/server/core/totals"
	"github.com/fedstore/fedstore/internal/server/node"
)

// Core is the state that all calls to the catalog of one core share.
type Core struct {
	Runtime     *node.Runtime
	Replica     *consensus.Node
	KeyMonitor  *keyservice.Monitor
	AuditLog    *audit.Log
	Resolutions *resolutionCache
	// Totals may be nil.
	Totals       *totals.Cache
	withholdings withholdingCache
	lagStates    []lagState // by group
	impairment   atomic.Pointer[impairment]
}

// NewCore opens the site's audit log, which the caller must close.
func NewCore(runtime *node.Runtime, replica *consensus.Node, keyMonitor *keyservice.Monitor) *Core {
	c := &Core{
		Runtime:     runtime,
		Replica:     replica,
		KeyMonitor:  keyMonitor,
		AuditLog:    audit.Open(runtime.Config.StateDirectories, runtime.CheckStateDirectory, runtime.State, runtime.Logger),
		Resolutions: newResolutionCache(replica),
		lagStates:   make([]lagState, replica.GetGroupCount()),
	}
	c.AuditLog.SetClock(replica.GetUnixNanos)
	c.AuditLog.SetRetention(runtime.Config.GetAuditRetention())
	return c
}

func (c *Core) GetShardReader(collection *pb.Collection) kv.Reader {
	return c.Replica.GetReader(raftgroup.GetIndexID(collection.Shard))
}

func (c *Core) StoresLinkTargets(collection *pb.Collection) bool {
	return c.Replica.GetVersion(raftgroup.GetIndexID(collection.Shard)) >= version.V4
}

func (c *Core) RepeatPass(ctx context.Context, interval time.Duration, task string, runPass func(context.Context) error) {
	for range timing.Repeat(ctx, interval) {
		if err := runPass(ctx); err != nil && ctx.Err() == nil {
			c.Runtime.Logger.Warn("catalog maintenance failed and will be retried", "task", task, "error", err)
		}
	}
}
