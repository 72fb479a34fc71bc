// Package collections knows the agent's owner and collections. It registers and moves collections, runs the
// publishing epochs, and repeats the registrations that a restore has lost.
package collections

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
	"github.com/fedstore/fedstore/internal/server/node"
)

// BulkLane keeps batches and listings off the connection that carries authorizations.
const BulkLane = "index"

// epochRetryDelay is the pause after a core has refused the first epoch.
const epochRetryDelay = 2 * time.Second

var errStopping = errcode.New(errcode.Unavailable, "the agent is stopping")

// Observer follows the collections of a registry.
type Observer interface {
	// UpdateMonitor is called under the registry's mutex when collection replaces old, which may be nil.
	UpdateMonitor(collection, old *pb.Collection, firstScanDelay time.Duration)
	// RescanCollection requests a scan of the whole collection.
	RescanCollection(name string)
}

// Registry has the agent's owner, collections and publishing epochs. It is safe for concurrent use.
type Registry struct {
	Runtime *node.Runtime
	Cache   *statcache.Cache
	// Catalog is for small calls, and BulkCatalog for listings.
	Catalog, BulkCatalog pb.CatalogClient
	Publishing           pb.PublishingClient
	// Observer may be nil. It is set before the registry is used.
	Observer Observer
	// RepeatNarrowings may be nil. It is set before the registry is used, and called for a collection that is confirmed.
	RepeatNarrowings func(ctx context.Context, collection *pb.Collection, accessIndex uint64) error
	// Lifetime ends when the agent stops.
	Lifetime context.Context
	// accessIndex is a log index of the history in which the last epoch began.
	accessIndex atomic.Uint64
	// recordMutex serializes UpdateRecord.
	recordMutex          sync.Mutex
	pendingRegistrations pendingRegistrations
	// states has a *State by name.
	states sync.Map

	// background counts the goroutines that lifetime bounds. backgroundMutex orders their start and stop.
	backgroundMutex sync.Mutex
	stop            context.CancelFunc
	background      sync.WaitGroup

	mutex sync.Mutex
	epoch *Epoch
	// shardEpochs has the latest epoch in each other shard.
	shardEpochs map[uint32]*Epoch
	// owner is NAME@SITE of the user that the agent publishes for; empty until an epoch has begun.
	owner string
	// collections holds the agent's collections by ID. The messages are immutable.
	collections map[uint64]*pb.Collection
}

// State is what all requests and loops share for one collection name.
type State struct {
	Name string
	// WorkCount rises with the progress of any work on the collection.
	WorkCount atomic.Uint64
	// FileCalls holds the collection's running reads, by scans and by readers.
	FileCalls   watchdog.FileCalls
	MountProbes scan.MountProbes
	// registrationError is set from a refused registration after a restore until the next that succeeds.
	registrationError atomic.Pointer[error]
	// LostCollection is the agent's record of the collection if the last restored state lacked it.
	LostCollection atomic.Pointer[pb.Collection]
	// isRegistrationUnconfirmed is set if the last registration failed, since it may still have committed.
	// The collection's update lock guards it.
	isRegistrationUnconfirmed bool
	// confirmedEpoch is the last in which the collection was not suspended. The update lock guards it.
	confirmedEpoch *Epoch
	// Repetition orders the repetitions of narrowings after a restore.
	Repetition Repetition
}

// NewRegistry returns a registry without collections. The first epoch lists them.
func NewRegistry(runtime *node.Runtime, cache *statcache.Cache) *Registry {
	bulkConnection := runtime.Core.WithLane(BulkLane)
	r := &Registry{
		Runtime: runtime, Cache: cache, Catalog: pb.NewCatalogClient(runtime.Core),
		BulkCatalog: pb.NewCatalogClient(bulkConnection), Publishing: pb.NewPublishingClient(bulkConnection),
		collections: map[uint64]*pb.Collection{}, shardEpochs: map[uint32]*Epoch{},
	}
	r.Lifetime, r.stop = context.WithCancel(context.Background())
	return r
}

// RunUntilStopped begins the first epoch and then starts loops. Once ctx has ended, it waits for all background work.
func (r *Registry) RunUntilStopped(ctx context.Context, loops ...func(context.Context)) {
	registryVersion := r.Runtime.Trust.GetRegistry().GetVersion()
	if _, err := r.GetEpoch(ctx); err != nil && ctx.Err() == nil {
		r.Runtime.Logger.Error("cannot publish; retrying", "error", err)
		r.StartBackground(r.waitForFirstEpoch)
	}
	for _, loop := range loops {
		r.StartBackground(loop)
	}
	r.watchRestores(ctx, registryVersion)
	r.backgroundMutex.Lock()
	r.stop()
	r.backgroundMutex.Unlock()
	r.background.Wait()
}

// GetState returns the state of name, which need not be a collection yet.
func (r *Registry) GetState(name string) *State {
	state, isKnown := r.states.Load(name)
	if !isKnown {
		state, _ = r.states.LoadOrStore(name, &State{Name: name})
	}
	return state.(*State)
}

// GetRegistrationError returns the refusal of a registration after a restore, until another has succeeded.
func (s *State) GetRegistrationError() error {
	if refusal := s.registrationError.Load(); refusal != nil {
		return *refusal
	}
	return nil
}

// SetCollection records collection, and starts or stops its monitor. A new monitor makes its first
// scan after firstScanDelay.
func (r *Registry) SetCollection(collection *pb.Collection, firstScanDelay time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.setCollectionLocked(collection, firstScanDelay)
}

func (r *Registry) setCollectionLocked(collection *pb.Collection, firstScanDelay time.Duration) {
	old := r.collections[collection.Id]
	// After a restore, a name may have another ID.
	maps.DeleteFunc(r.collections, func(_ uint64, other *pb.Collection) bool { return other.Name == collection.Name })
	r.collections[collection.Id] = collection
	if r.Observer != nil {
		r.Observer.UpdateMonitor(collection, old, firstScanDelay)
	}
}

// ListCollections returns the agent's collections, unpublished and transferred ones included.
func (r *Registry) ListCollections() []*pb.Collection {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Values(r.collections))
}

// HasOwner reports whether an epoch has begun.
func (r *Registry) HasOwner() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.owner != ""
}

// DescribeBlockedRead names a call to the file system that has run for minAge in the collection with name, or in any
// collection if name is unknown. It returns "" if there is none.
func (r *Registry) DescribeBlockedRead(name string, minAge time.Duration) string {
	_, isKnown := r.states.Load(name)
	for other, state := range r.states.Range {
		if other != name && isKnown {
			continue
		}
		if description := state.(*State).FileCalls.DescribeOverdueCall(minAge); description != "" {
			return fmt.Sprintf("in collection %q, %s", other, description)
		}
	}
	return ""
}

// waitForFirstEpoch lets the monitors start once a disabled owner has been enabled.
func (r *Registry) waitForFirstEpoch(ctx context.Context) {
	for timing.Sleep(ctx, epochRetryDelay) == nil {
		if _, err := r.GetOwner(ctx); err == nil {
			return
		}
	}
}

// StartBackground runs work until the agent stops, unless it has.
func (r *Registry) StartBackground(work func(context.Context)) bool {
	r.backgroundMutex.Lock()
	defer r.backgroundMutex.Unlock()
	if r.Lifetime.Err() != nil {
		return false
	}
	r.background.Go(func() { work(r.Lifetime) })
	return true
}

// GetOwner waits until the agent knows its owner and its collections.
func (r *Registry) GetOwner(ctx context.Context) (string, error) {
	r.mutex.Lock()
	owner := r.owner
	r.mutex.Unlock()
	if owner != "" {
		return owner, nil
	}
	_, err := r.GetEpoch(ctx)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.owner, err
}

// GetCollection returns nil unless the collection is the agent's.
func (r *Registry) GetCollection(id uint64) *pb.Collection {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.collections[id]
}

// FindCollection returns nil unless the collection is the agent's.
func (r *Registry) FindCollection(name string) *pb.Collection {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, collection := range r.collections {
		if collection.Name == name {
			return collection
		}
	}
	return nil
}

// ConfirmOwner requires that a majority confirms the agent's owner as enabled.
func (r *Registry) ConfirmOwner(ctx context.Context) error {
	_, err := r.Catalog.ListNames(ctx, &pb.Consistency{Linearizable: true})
	return err
}
