package consensus

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
	"github.com/fedstore/fedstore/internal/consensus/raftstore"
	"github.com/fedstore/fedstore/internal/network/bandwidth"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const (
	// maxQueuedEventCount is also the most events that share one batch of effects.
	maxQueuedEventCount = 1024
	scrubInterval       = 24 * time.Hour
	mirrorCheckInterval = 2 * time.Second
)

var errStopped = errcode.New(errcode.Unavailable, "the core is stopping")

// Node is a site's replica of every group. Its methods are safe for concurrent use.
type Node struct {
	config    Config
	store     *raftstore.Store
	groups    []*groupState
	startedAt time.Time

	// events are functions that the loop runs. Only they may use the fields up to the blank line.
	events  chan func()
	replica *protocol.Replica
	links   map[uint32]*link
	// rollback ends the loop once it is set.
	rollback *RollbackError

	stopped         chan struct{} // closed when the loop ends
	registry        atomic.Pointer[pb.SiteRegistry]
	registrySignal  chan struct{}
	readSignal      chan struct{}
	writes          *queue[protocol.LogWrite]
	flushes         *queue[raftgroup.ID]
	snapshotLimiter *rate.Limiter
	snapshotSlots   chan struct{}
	traffic         trafficCounters
	// tasks counts the goroutines of links and snapshot transfers.
	tasks sync.WaitGroup
	// storeMutex is held for reading by handlers that use the store, and for writing by Close.
	storeMutex sync.RWMutex

	peers         atomic.Pointer[[]protocol.PeerStatus]
	stallDuration atomic.Int64
	voterTime     atomic.Pointer[voterTimeSample]

	comparison      comparison
	isDiverged      atomic.Bool
	upgradeBlockers atomic.Pointer[[]string]
}

// Open opens the replica in config.Directories. If they are empty, the node joins every group as
// a learner under a new Raft ID. The caller then calls Register, SetRegistry, Run and Close.
func Open(config Config) (*Node, error) {
	config.startsProvisional = true
	store, err := openStore(&config)
	if err != nil {
		return nil, err
	}
	n := &Node{
		config: config, store: store, startedAt: time.Now().Add(-time.Nanosecond),
		events: make(chan func(), maxQueuedEventCount), links: map[uint32]*link{}, stopped: make(chan struct{}),
		registrySignal: make(chan struct{}, 1), readSignal: make(chan struct{}, 1),
		writes: newQueue[protocol.LogWrite](), flushes: newQueue[raftgroup.ID](),
		snapshotLimiter: rate.NewLimiter(snapshotLinkShare*bandwidth.DefaultLinkBytesPerSecond, snapshotBurstBytes),
		snapshotSlots:   make(chan struct{}, maxIndexSnapshotCount),
	}
	if err := n.loadReplica(); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return n, nil
}

func (n *Node) loadReplica() (err error) {
	if registry, err := n.store.LoadRollback(); err != nil {
		return err
	} else if registry != nil {
		return &RollbackError{registry}
	}
	options := protocol.Options{
		IsNew: n.store.RaftID == 0, Log: n.store, RetainedLogBytes: n.config.RetainedLogBytes, UnixNanos: time.Now().UnixNano(),
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Logger: n.config.Logger,
	}
	if err := n.loadMismatches(); err != nil {
		return err
	}
	for id := range raftgroup.ID(len(n.config.Machines)) {
		stored, err := n.store.LoadGroup(id)
		if err != nil {
			return err
		}
		if n.store.RaftID == 0 && stored.Applied != nil {
			return errcode.New(errcode.Invalid, "the directories %q hold %w; run 'fedstore core reset' and repeat it", n.config.Directories, errUnfinishedStore)
		}
		stored.Conflict = n.comparison.findConflict(id)
		options.Groups = append(options.Groups, stored)
		n.groups = append(n.groups, newGroupState(n, id, stored))
	}
	if n.store.Mirror.IsStale() {
		n.config.Logger.Warn("the metadata is older than the site's other disks record; rejoining as a learner under a new Raft ID")
		options.IsNew = true
	}
	if options.IsNew {
		if err := n.store.SaveRaftID(n.store.DrawRaftID()); err != nil {
			return err
		}
	}
	options.RaftID = n.store.RaftID
	if options.BootTable, err = n.store.LoadBootTable(); err != nil {
		return err
	}
	n.replica, err = protocol.NewReplica(options)
	return err
}

// Register registers the Raft service.
func (n *Node) Register(registrar *transport.Server) {
	pb.RegisterRaftServer(registrar, server{node: n})
	registrar.SetPublic(pb.Raft_ReportVoterSet_FullMethodName)
}

// SetRegistry sets the peers and the target voters, unless registry is older than the current
// one. Leaders converge every group on it. The caller must not modify it afterwards.
func (n *Node) SetRegistry(registry *pb.SiteRegistry) {
	for {
		current := n.registry.Load()
		if registry == nil || registry.GetVersion() < current.GetVersion() {
			return
		}
		if n.registry.CompareAndSwap(current, registry) {
			raiseSignal(n.registrySignal)
			n.updateComparison(func() {})
			return
		}
	}
}

// TrustDisk lets a restarted node vote without the answers of enough other voters, for when those
// are gone for good. If its disk is in fact an old copy, committed entries can be lost. It refuses if
// a peer has another history, and gives the peers until recoveryWarningDelay after the start to connect.
// It returns the groups whose wait it has ended.
func (n *Node) TrustDisk(ctx context.Context) ([]raftgroup.ID, error) {
	if err := timing.Sleep(ctx, recoveryWarningDelay-time.Since(n.startedAt)); err != nil {
		return nil, errcode.New(errcode.Unavailable, "the core has just started and still waits for its peers: %w", err)
	}
	if message := n.describeOtherHistories(); message != "" {
		return nil, errcode.New(errcode.Conflict, "recovery is refused because %s", message)
	}
	recovered := make(chan []raftgroup.ID, 1)
	if err := n.submitEvent(ctx, func() { recovered <- n.replica.TrustDisk() }); err != nil {
		return nil, err
	}
	select {
	case groups := <-recovered:
		return groups, nil
	case <-n.stopped:
		return nil, errStopped
	}
}

// Run replicates until ctx ends or storage fails. It may be called once.
func (n *Node) Run(ctx context.Context) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.Go(func() error { return n.runLoop(ctx) })
	workers.Go(func() error { return n.writes.consumeItems(ctx, n.writeLog) })
	workers.Go(func() error { return n.flushes.consumeItems(ctx, n.flushStates) })
	workers.Go(func() error {
		for range timing.Repeat(ctx, mirrorCheckInterval, timing.Immediately) {
			if err := n.store.Mirror.Check(); err != nil {
				return err
			}
		}
		return nil
	})
	workers.Go(func() error {
		for range timing.Repeat(ctx, cacheResizeInterval, timing.Immediately) {
			n.store.ResizeCache()
		}
		return nil
	})
	workers.Go(func() error {
		for range timing.Repeat(ctx, scrubInterval, timing.Immediately) {
			n.store.Mirror.Scrub(ctx)
		}
		return nil
	})
	for _, g := range n.groups {
		workers.Go(func() error { return g.applies.consumeItems(ctx, g.runApplyTasks) })
		workers.Go(func() error { return g.followActivation(ctx) })
	}
	defer n.tasks.Wait()
	return workers.Wait()
}

// Close releases the directories. Run must have returned, and readers and views must be out of use.
func (n *Node) Close() error {
	n.storeMutex.Lock()
	defer n.storeMutex.Unlock()
	return n.store.Close()
}

func (n *Node) isStopped() bool {
	select {
	case <-n.stopped:
		return true
	default:
		return false
	}
}

// submitEvent queues event for the loop.
func (n *Node) submitEvent(ctx context.Context, event func()) error {
	select {
	case n.events <- event:
		return nil
	default:
	}
	select {
	case n.events <- event:
		return nil
	case <-n.stopped:
		return errStopped
	case <-ctx.Done():
		return errcode.New(errcode.Unavailable, "the core is overloaded: %w", ctx.Err())
	}
}

// reportEvent queues the completion of an effect, which is dropped once the loop has ended.
func (n *Node) reportEvent(event func()) { _ = n.submitEvent(context.Background(), event) }

// runLoop feeds the replica and starts its effects. It waits for neither disk writes nor the network.
func (n *Node) runLoop(ctx context.Context) error {
	defer close(n.stopped)
	timer, reads := time.NewTimer(time.Hour), newReadScheduler(n)
	defer timer.Stop()
	event := func() { n.applyRegistry(ctx) }
	var wakeAt, peersPublishedAt time.Duration
	for {
		// An envelope that arrives after now would yield too short a round trip.
		queuedEventCount := len(n.events)
		now := time.Now()
		elapsed := now.Sub(n.startedAt)
		n.replica.SetMirrorCount(n.GetMirrorCount())
		n.replica.SetDissenting(n.isDiverged.Load())
		n.replica.AdvanceTime(elapsed, now.UnixNano())
		event()
		for range queuedEventCount {
			(<-n.events)()
		}
		if n.rollback != nil {
			return errors.Join(n.rollback, n.store.SaveRollback(n.rollback.Registry))
		}
		reads.startRounds(now)
		effects := n.replica.TakeEffects()
		n.startEffects(ctx, effects)
		if elapsed-peersPublishedAt >= protocol.TickInterval {
			n.peers.Store(new(n.replica.GetPeers()))
			n.stallDuration.Store(int64(n.replica.GetStallDuration()))
			n.voterTime.Store(&voterTimeSample{n.replica.GetVoterTime(), now})
			peersPublishedAt = elapsed
		}
		if effects.WakeAt != wakeAt {
			wakeAt = effects.WakeAt
			timer.Reset(wakeAt - elapsed)
		}
		select {
		case <-ctx.Done():
			return nil
		case event = <-n.events:
		case <-n.registrySignal:
			event = func() { n.applyRegistry(ctx) }
		case <-timer.C:
			event, wakeAt = func() {}, 0
		case <-n.readSignal:
			event = func() {}
		}
	}
}

func (n *Node) startEffects(ctx context.Context, effects protocol.Effects) {
	n.writes.pushItems(effects.Writes...)
	for _, send := range effects.Sends {
		if l := n.links[send.SiteID]; l != nil {
			l.lanes[send.Lane].queueEnvelope(send)
		}
	}
	for _, task := range effects.Applies {
		n.groups[task.Group].applies.pushItems(task)
	}
	n.flushes.pushItems(effects.Flushes...)
	for _, task := range effects.Snapshots {
		n.startSnapshot(ctx, task)
	}
	for _, status := range effects.Statuses {
		n.groups[status.Group].publishStatus(status)
	}
	for _, completion := range effects.Completions {
		completion.Handle.(*Future).setResult(completion.Result)
	}
	for _, result := range effects.Reads {
		n.groups[result.Group].finishReads(result)
	}
}

// writeLog commits, with one fsync, everything that was queued during the previous one.
func (n *Node) writeLog(writes []protocol.LogWrite) error {
	if err := n.store.WriteLog(writes); err != nil {
		return err
	}
	count := len(writes)
	n.reportEvent(func() { n.replica.ReportWritten(count) })
	return nil
}

func (n *Node) flushStates(groups []raftgroup.ID) error {
	indexes := make([]uint64, len(groups))
	for i, group := range groups {
		indexes[i] = n.GetAppliedIndex(group)
	}
	// Groups of one lane share a database.
	var isFlushed [protocol.LaneCount]bool
	for i, group := range groups {
		if lane := protocol.GetLane(group); !isFlushed[lane] {
			if err := n.store.FlushState(group); err != nil {
				return err
			}
			isFlushed[lane] = true
		}
		retainedBytes := n.store.GetRetainedLogBytes(group)
		n.reportEvent(func() {
			n.replica.SetRetainedLogBytes(group, retainedBytes)
			n.replica.ReportFlushed(group, indexes[i])
		})
	}
	return nil
}
