// Package retention ends the life of saved data: releases, prunes, sweeps, deletions and compaction.
package retention

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/backups"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/callers"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/manifests"
	"github.com/fedstore/fedstore/internal/server/node"
)

// Service implements pb.CompactionsServer, UpdateCopies, and an owner's calls of pb.SnapshotsServer.
type Service struct {
	site      string
	dialer    *transport.Dialer
	replica   *local.Replica
	callers   *callers.Authorizer
	manifests *manifests.Service
	backups   *backups.Requester
	logger    *slog.Logger
	trust     *identity.Trust
	// visibilityCache has the project versions that sweeps and prunes have read.
	visibilityCache visibilityCache
	clockHistory    clockHistory
	// isAwaitingClockHistory is true until a core without a saved clockHistory has asked the voters for theirs.
	isAwaitingClockHistory atomic.Bool
	state                  *statedir.Store
}

// NewService returns the Service of a core.
func NewService(
	runtime *node.Runtime, replica *local.Replica, authorizer *callers.Authorizer, manifestService *manifests.Service,
	requester *backups.Requester,
) *Service {
	s := &Service{
		replica: replica, callers: authorizer, manifests: manifestService, backups: requester,
		logger: runtime.Logger, trust: runtime.Trust, state: runtime.State, site: runtime.Principal.Site, dialer: runtime.Dialer,
	}
	s.loadClockHistory(time.Now())
	return s
}

// RunLoops sweeps and deletes until ctx ends.
func (s *Service) RunLoops(ctx context.Context) {
	var loops sync.WaitGroup
	loops.Go(func() { s.runRetention(ctx) })
	loops.Go(func() { s.runClockAdoption(ctx) })
	loops.Go(func() { s.runClockSaves(ctx) })
	loops.Go(func() { s.runFutureReleases(ctx) })
	loops.Go(func() { s.runSweeps(ctx) })
	loops.Go(func() { s.runPendingMarks(ctx) })
	loops.Go(func() { s.runMarkExpiry(ctx) })
	loops.Go(func() { s.runReplacedDeletions(ctx) })
	loops.Wait()
}
