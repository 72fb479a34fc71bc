package consensus

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
	"github.com/fedstore/fedstore/internal/consensus/raftstore"
)

// slowApplyDuration is far above the time that a task of a replica that keeps up takes.
const slowApplyDuration = 250 * time.Millisecond

// groupState is what the goroutines of a node share about one group.
type groupState struct {
	node                 *Node
	id                   raftgroup.ID
	reader, cachedReader kv.Reader
	// installCount is the result of Node.GetInstallCount.
	installCount atomic.Uint64
	applies      *queue[protocol.ApplyTask]
	// applyMutex is held while the stored state changes, and by a reader that applies the log in memory.
	applyMutex sync.Mutex
	// Only the consumer of applies uses applier and state.
	applier *protocol.Applier
	state   *pb.RaftAppliedState

	// appliedIndex is stored after the state is visible to readers.
	appliedIndex atomic.Uint64
	// applyingIndex is stored before the state is visible to readers.
	applyingIndex atomic.Uint64
	// appliedAt is when appliedIndex last advanced, as a time.Duration since the start of the node.
	appliedAt atomic.Int64
	// applyStartedAt is when the running apply task began, in the same unit, or 0.
	applyStartedAt atomic.Int64
	// leaderLostAt is when the node last ceased to know a leader, in the same unit.
	leaderLostAt atomic.Int64
	// publishedState is stored before appliedIndex. It is nil while the group has no state.
	publishedState atomic.Pointer[pb.RaftAppliedState]
	hashes         hashHistory
	confirmedAt    atomic.Int64 // protocol.Status.ConfirmedAt
	behindSince    atomic.Int64 // protocol.Status.BehindSince
	isLeader       atomic.Bool
	// snapshotStream is nil unless a snapshot is being received.
	snapshotStream atomic.Pointer[incomingStream]
	// interruptedSnapshot belongs to the goroutine that replaces it by nil.
	interruptedSnapshot atomic.Pointer[partialSnapshot]
	// openReads is the batch that new reads join, or nil. The loop removes it before it starts it.
	openReads atomic.Pointer[readBatch]
	// startedReads is used only by the loop.
	startedReads []*readBatch

	mutex  sync.Mutex
	status protocol.Status
	// appliedSignal is closed when appliedIndex advances; nil while nobody waits.
	appliedSignal chan struct{}
}

func newGroupState(n *Node, id raftgroup.ID, stored protocol.StoredGroup) *groupState {
	applied := stored.Applied
	g := &groupState{
		node: n, id: id, reader: n.store.GetReader(id), cachedReader: n.store.GetCachedReader(id), applies: newQueue[protocol.ApplyTask](),
		applier: protocol.NewApplier(n.config.Machines[id], applied), state: applied, status: protocol.Status{Membership: applied.GetMembership()},
	}
	g.status.Conflict = stored.Conflict
	g.hashes.resetPoints(applied)
	g.publishedState.Store(applied)
	g.appliedIndex.Store(applied.GetIndex())
	g.applyingIndex.Store(applied.GetIndex())
	return g
}

// getGroup checks a group number that may come from a request.
func (n *Node) getGroup(id raftgroup.ID) (*groupState, error) {
	if int(id) >= len(n.groups) {
		return nil, errcode.New(errcode.Invalid, "metadata group %d does not exist: there are %d", id, len(n.groups))
	}
	return n.groups[id], nil
}

func (g *groupState) getStatus() protocol.Status {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.status
}

func (g *groupState) publishStatus(status protocol.Status) {
	g.mutex.Lock()
	previousConflict := g.status.Conflict
	if g.status.LeaderID != 0 && status.LeaderID == 0 {
		g.leaderLostAt.Store(int64(time.Since(g.node.startedAt)))
	}
	g.status = status
	g.mutex.Unlock()
	if status.Conflict != previousConflict {
		g.node.tasks.Go(func() { g.node.updateComparison(func() {}) })
	}
	g.behindSince.Store(int64(status.BehindSince))
	g.isLeader.Store(status.IsLeader)
	g.confirmedAt.Store(int64(status.ConfirmedAt))
}

func (g *groupState) runApplyTasks(tasks []protocol.ApplyTask) error {
	for len(tasks) > 0 {
		count, run := 1, g.installSnapshot
		if tasks[0].Snapshot == nil {
			for run = g.applyEntries; count < len(tasks) && tasks[count].Snapshot == nil; {
				count++
			}
		}
		task := protocol.ApplyTask{Group: g.id, Snapshot: tasks[0].Snapshot}
		for _, merged := range tasks[:count] {
			task.Entries = append(task.Entries, merged.Entries...)
		}
		g.applyStartedAt.Store(int64(time.Since(g.node.startedAt)))
		g.applyMutex.Lock()
		state, outcomes, err := run(task)
		g.applyMutex.Unlock()
		g.applyStartedAt.Store(0)
		if err != nil {
			return err
		}
		g.state = state
		if task.Snapshot != nil {
			g.hashes.resetPoints(state)
		} else {
			g.hashes.addPoints(g.applier.GetHashPoints(), state.GetIndex())
		}
		g.publishedState.Store(state)
		g.publishApplied(state.GetIndex())
		g.node.reportEvent(func() { g.node.replica.ReportApplied(task, state, outcomes) })
		tasks = tasks[count:]
	}
	return nil
}

func (g *groupState) applyEntries(task protocol.ApplyTask) (state *pb.RaftAppliedState, outcomes []*pb.RaftOutcome, err error) {
	err = raftstore.RetryAfterRepair(func() error {
		if err != nil {
			g.applier = protocol.NewApplier(g.node.config.Machines[g.id], g.state)
		}
		err = g.node.store.UpdateState(g.id, func(spaces protocol.Spaces) (*pb.RaftAppliedState, error) {
			state, outcomes, err = g.applier.Apply(spaces, task.Entries)
			if err == nil {
				g.applyingIndex.Store(state.GetIndex())
			}
			return state, err
		})
		return err
	})
	return state, outcomes, err
}

func (g *groupState) installSnapshot(task protocol.ApplyTask) (*pb.RaftAppliedState, []*pb.RaftOutcome, error) {
	snapshot := task.Snapshot.(*raftstore.IncomingSnapshot)
	defer snapshot.Discard()
	g.installCount.Add(1)
	defer g.installCount.Add(1)
	g.applier = protocol.NewApplier(g.node.config.Machines[g.id], snapshot.State)
	g.applyingIndex.Store(snapshot.State.GetIndex())
	return snapshot.State, nil, snapshot.Install()
}

func (g *groupState) publishApplied(index uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.appliedIndex.Store(index)
	g.appliedAt.Store(int64(time.Since(g.node.startedAt)))
	if g.appliedSignal != nil {
		close(g.appliedSignal)
		g.appliedSignal = nil
	}
}

// waitApplied is Node.WaitApplied, bounded only by ctx.
func (g *groupState) waitApplied(ctx context.Context, index uint64) (err error) {
	n, group := g.node, g.id
	for err == nil && g.appliedIndex.Load() < index {
		g.mutex.Lock()
		if g.appliedSignal == nil {
			g.appliedSignal = make(chan struct{})
		}
		signal, appliedIndex := g.appliedSignal, g.appliedIndex.Load()
		g.mutex.Unlock()
		if appliedIndex >= index {
			break
		}
		select {
		case <-signal:
		case <-n.stopped:
			err = errStopped
		case <-ctx.Done():
			err = errcode.New(errcode.Unavailable, "metadata group %d at site %q has applied index %d, not yet %d: %w", group, n.config.Site, appliedIndex, index, ctx.Err())
		}
	}
	return err
}
