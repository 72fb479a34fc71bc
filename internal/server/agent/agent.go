// Package agent publishes directories in place, serves their blocks to authorized readers, and
// feeds them to package protect.
//
// No byte leaves the agent, or reaches the encoder, before it has been verified against the hash
// that was asked for. The index is the authority on what is published: the agent's own state is a
// cache, which it reconciles with the index whenever it cannot prove that the two are equal.
package agent

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/network/origin"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/agent/protect"
	"github.com/fedstore/fedstore/internal/server/agent/publisher"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
	"github.com/fedstore/fedstore/internal/server/node"
)

// bulkLane keeps batches and listings off the connection that carries authorizations.
const bulkLane = "index"

// epochRetryDelay is the pause after a core has refused the first epoch.
const epochRetryDelay = 2 * time.Second

var errStopping = errcode.New(errcode.Unavailable, "the agent is stopping")

type agent struct {
	pb.UnimplementedAgentServer
	runtime *node.Runtime
	cache   *statcache.Cache
	// catalog is for small calls, and bulkCatalog for listings.
	catalog, bulkCatalog pb.CatalogClient
	publishing           pb.PublishingClient
	treeRebuilds         singleflight.Group
	hashIndexer          hashIndexer
	// rescanLimiter paces scheduled scans in files, and hashLimiter background hashing in bytes.
	rescanLimiter, hashLimiter *rate.Limiter
	metrics                    metrics
	// accessIndex is a log index of the history in which the last epoch began.
	accessIndex atomic.Uint64
	// recordMutex serializes updateRecord.
	recordMutex sync.Mutex

	// lifetime ends when the agent stops, and background counts the goroutines that it bounds.
	lifetime   context.Context
	stop       context.CancelFunc
	background sync.WaitGroup

	mutex sync.Mutex
	epoch *epoch
	// shardEpochs has the latest epoch in each other shard.
	shardEpochs map[uint32]*epoch
	// owner is NAME@SITE of the user that the agent publishes for; empty until an epoch has begun.
	owner string
	// collections holds the agent's collections by ID. The messages are immutable.
	collections map[uint64]*pb.Collection
	// updaters holds, by collection name, the state of its scans.
	updaters map[string]*updater
}

// epoch is one attempt to begin a publishing session.
type epoch struct {
	// begun is closed when exactly one of session and err has been set.
	begun   chan struct{}
	session *publisher.Session
	err     error
	// stop ends the session, and ended is closed when it has ended.
	stop  context.CancelFunc
	ended chan struct{}
	// shard is valid once the epoch has begun. parent is nil in the agent's own shard.
	shard  uint32
	parent *epoch
}

func newEpoch() *epoch { return &epoch{begun: make(chan struct{}), ended: make(chan struct{})} }

// New registers the agent's handlers on runtime.Server.
func New(runtime *node.Runtime) (node.Service, error) {
	cache, err := statcache.Open(runtime.Config.StateDirectories, runtime.Logger)
	if err != nil {
		return nil, err
	}
	bulkConnection := runtime.Core.WithLane(bulkLane)
	a := &agent{
		runtime: runtime, cache: cache,
		catalog: pb.NewCatalogClient(runtime.Core), bulkCatalog: pb.NewCatalogClient(bulkConnection), publishing: pb.NewPublishingClient(bulkConnection),
		collections: map[uint64]*pb.Collection{}, updaters: map[string]*updater{}, shardEpochs: map[uint32]*epoch{},
		rescanLimiter: rate.NewLimiter(rate.Limit(runtime.Config.GetRescanFilesPerSecond()), rescanBurstFileCount),
		hashLimiter:   rate.NewLimiter(backgroundBytesPerSecond, backgroundBytesPerSecond/10),
		metrics:       newMetrics(runtime.Metrics),
	}
	a.lifetime, a.stop = context.WithCancel(context.Background())
	pb.RegisterAgentServer(runtime.Server, a)
	pb.RegisterScanningServer(runtime.Server, scanningServer{agent: a})
	pb.RegisterRestoreRecordsServer(runtime.Server, restoreRecordsServer{agent: a})
	runtime.Server.HandleBulk("POST "+origin.Path, a.serveOrigin)
	protect.RegisterRegeneration(runtime, a.openCollectionSource)
	return a.runUntilStopped, nil
}

func (a *agent) runUntilStopped(ctx context.Context) error {
	directoryVersion := a.runtime.Trust.GetDirectory().GetVersion()
	if _, err := a.getEpoch(ctx); err != nil && ctx.Err() == nil {
		a.runtime.Logger.Error("cannot publish; retrying", "error", err)
		a.background.Go(func() { a.waitForFirstEpoch(a.lifetime) })
	}
	a.background.Go(func() { a.runCompactions(a.lifetime) })
	a.watchRestores(ctx, directoryVersion)
	a.mutex.Lock()
	a.stop()
	a.mutex.Unlock()
	a.background.Wait()
	a.cache.Close()
	return nil
}

// waitForFirstEpoch lets the monitors start once a disabled owner has been enabled.
func (a *agent) waitForFirstEpoch(ctx context.Context) {
	for timing.Sleep(ctx, epochRetryDelay) == nil {
		if _, err := a.getOwner(ctx); err == nil {
			return
		}
	}
}

// startBackground runs work until the agent stops, unless it has. It requires a.mutex.
func (a *agent) startBackground(work func(context.Context)) bool {
	if a.lifetime.Err() != nil {
		return false
	}
	a.background.Go(func() { work(a.lifetime) })
	return true
}

// getEpoch returns an epoch whose session has not failed, beginning one if necessary.
func (a *agent) getEpoch(ctx context.Context) (*epoch, error) {
	a.mutex.Lock()
	if a.epoch == nil || a.epoch.hasEnded() {
		next := newEpoch()
		if !a.startBackground(func(ctx context.Context) { a.runEpoch(ctx, next, a.beginSession) }) {
			a.mutex.Unlock()
			return nil, errStopping
		}
		a.epoch = next
	}
	current := a.epoch
	a.mutex.Unlock()
	return current, current.waitUntilBegun(ctx)
}

func (e *epoch) waitUntilBegun(ctx context.Context) error {
	select {
	case <-e.begun:
		return e.err
	case <-ctx.Done():
		return errcode.New(errcode.Unavailable, "the agent has not reached the metadata core: %w", ctx.Err())
	}
}

func (e *epoch) hasEnded() bool {
	select {
	case <-e.begun:
		return e.err != nil || e.session.GetError() != nil
	default:
		return false
	}
}

func (a *agent) runEpoch(
	ctx context.Context, current *epoch, beginSession func(context.Context, *epoch) (*publisher.Session, error),
) {
	defer close(current.ended)
	ctx, current.stop = context.WithCancel(ctx)
	defer current.stop()
	current.session, current.err = beginSession(ctx, current)
	close(current.begun)
	if current.err != nil {
		return
	}
	if err := current.session.Run(ctx); ctx.Err() == nil {
		a.runtime.Logger.Warn("the publishing epoch ended; the next change begins another", "error", err)
	}
}

func (a *agent) beginSession(ctx context.Context, current *epoch) (*publisher.Session, error) {
	a.mutex.Lock()
	known := maps.Clone(a.collections)
	a.mutex.Unlock()
	session, response, err := publisher.Begin(ctx, a.publishing)
	if err != nil {
		return nil, err
	}
	isRestored, err := a.repeatRegistrations(ctx, response)
	if err != nil {
		return nil, err
	}
	a.accessIndex.Store(response.AccessIndex)
	if isRestored {
		a.runtime.Logger.Warn("the metadata was restored from a backup; publishing every collection again")
	}
	for _, collection := range response.Collections {
		a.setCollection(collection, 0)
		if isRestored {
			a.queueChange(collection.Name, "", scan.ScopeSubtree)
		}
	}
	a.markMovedCollections(known, response.Collections)
	current.shard = response.GetPublisher().GetShard()
	a.mutex.Lock()
	a.owner = response.GetPublisher().GetOwner()
	a.mutex.Unlock()
	return session, a.resumeCache(current, response)
}

func (a *agent) resumeCache(current *epoch, response *pb.BeginEpochResponse) error {
	database, err := a.cache.Acquire()
	if err != nil {
		return err
	}
	defer database.Release()
	// An error fails the database, and its empty replacement has nothing to resume.
	_ = database.Resume(a.newCheckpoint(current, response.LastBatchEpoch, response.LastBatchSequence))
	return nil
}

func (a *agent) newCheckpoint(current *epoch, epochNumber, sequence uint64) statcache.Checkpoint {
	name := a.runtime.Trust.GetDirectory().GetFederationId() + "/" + a.runtime.Principal.GetAddress()
	checkpoint := statcache.Checkpoint{Publisher: name, Epoch: epochNumber, Sequence: sequence}
	if current.parent != nil {
		checkpoint.Shard = &current.shard
	}
	return checkpoint
}

// getOwner waits until the agent knows its owner and its collections.
func (a *agent) getOwner(ctx context.Context) (string, error) {
	a.mutex.Lock()
	owner := a.owner
	a.mutex.Unlock()
	if owner != "" {
		return owner, nil
	}
	_, err := a.getEpoch(ctx)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.owner, err
}

// requireOwner requires that the caller is the agent's owner, and that a majority confirms the owner as enabled.
func (a *agent) requireOwner(ctx context.Context) error {
	if err := a.requireUnconfirmedOwner(ctx); err != nil {
		return err
	}
	_, err := a.catalog.ListNames(ctx, &pb.Consistency{Linearizable: true})
	return err
}

// requireUnconfirmedOwner accepts a disabled owner, and needs no majority.
func (a *agent) requireUnconfirmedOwner(ctx context.Context) error {
	peer, err := transport.RequirePeer(ctx, principal.RoleUser)
	if err != nil {
		return err
	}
	owner, err := a.getOwner(ctx)
	if err == nil && peer.GetAddress() != owner {
		return errcode.New(errcode.Denied, "agent %q does not act for user %q", a.runtime.Principal.GetAddress(), peer.GetAddress())
	}
	return err
}

// getCollection returns nil unless the collection is the agent's.
func (a *agent) getCollection(id uint64) *pb.Collection {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.collections[id]
}

// findCollection returns nil unless the collection is the agent's.
func (a *agent) findCollection(name string) *pb.Collection {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, collection := range a.collections {
		if collection.Name == name {
			return collection
		}
	}
	return nil
}
