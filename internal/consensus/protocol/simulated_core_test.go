package protocol_test

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/fedstore/fedstore/internal/consensus/protocol"
	"github.com/fedstore/fedstore/internal/kv"
	"github.com/fedstore/fedstore/internal/pb"
)

// appendCommand is a state machine that stores each command under its log index and returns it.
func appendCommand(tx kv.Writer, entry kv.LogEntry) ([]byte, error) {
	return entry.Command, tx.Set(binary.BigEndian.AppendUint64(nil, entry.Index), entry.Command)
}

// groupState is the applied state of one group.
type groupState struct {
	machine, requests *kv.Memory
	applied           *pb.RaftAppliedState
}

func (s groupState) clone() groupState {
	return groupState{s.machine.Clone(), s.requests.Clone(), s.applied}
}

type entryKey struct {
	group uint32
	index uint64
}

// disk is what survives a crash.
type disk struct {
	raftID    uint64
	bootTable *pb.CoreBootTable
	logs      []*pb.RaftLogState
	entries   map[entryKey]*raftpb.Entry
	states    []groupState
}

func newDisk(groupCount int) *disk {
	d := &disk{logs: make([]*pb.RaftLogState, groupCount), entries: map[entryKey]*raftpb.Entry{}}
	for range groupCount {
		d.states = append(d.states, groupState{machine: kv.NewMemory(), requests: kv.NewMemory()})
	}
	return d
}

func (d *disk) clone() *disk {
	return &disk{d.raftID, d.bootTable, slices.Clone(d.logs), maps.Clone(d.entries), slices.Clone(d.states)}
}

func (d *disk) writeLog(write protocol.LogWrite) {
	if write.BootTable != nil {
		d.bootTable = write.BootTable
		return
	}
	if write.Compacts {
		maps.DeleteFunc(d.entries, func(key entryKey, _ *raftpb.Entry) bool {
			return key.group == write.Group && key.index <= write.State.GetCompactedIndex()
		})
	}
	for _, entry := range write.Entries {
		d.entries[entryKey{write.Group, entry.GetIndex()}] = entry
	}
	d.logs[write.Group] = write.State
}

func (d *disk) ReadEntries(group uint32, low, high, _ uint64) (entries []*raftpb.Entry, err error) {
	for index := low; index < min(high, low+20); index++ {
		entry := d.entries[entryKey{group, index}]
		if entry == nil {
			return nil, fmt.Errorf("entry %d of group %d is not on disk", index, group)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// site is a disk and the core that runs on it, if any.
type site struct {
	id   uint32
	disk *disk
	core *core
	// clockOffset is added to the Unix time.
	clockOffset time.Duration
}

// core performs the effects of one boot of a replica, with simulated delays.
type core struct {
	world    *world
	site     *site
	replica  *protocol.Replica
	states   []groupState
	appliers []*protocol.Applier
	statuses []protocol.Status
	reads    [][]pendingRead

	pausedUntil, writesDoneAt time.Duration
	appliesDoneAt             []time.Duration
	unwrittenCount            int
}

type pendingRead struct {
	round, minimumIndex uint64
	finish              func(error)
}

func (w *world) startCore(s *site) {
	c := &core{
		world: w, site: s, statuses: make([]protocol.Status, w.groupCount),
		reads: make([][]pendingRead, w.groupCount), appliesDoneAt: make([]time.Duration, w.groupCount),
	}
	options := protocol.Options{
		IsNew: s.disk.raftID == 0, BootTable: s.disk.bootTable, Log: s.disk, RetainedLogBytes: 4 << 10, UnixNanos: c.getUnixNanos(),
		Random: rand.New(rand.NewPCG(w.random.Uint64(), 0)), Logger: w.logger.With(slog.Any("site", s.id)),
	}
	if options.IsNew {
		s.disk.raftID = protocol.MakeRaftID(s.id, w.random.Uint32())
	}
	options.RaftID = s.disk.raftID
	for group, state := range s.disk.states {
		options.Groups = append(options.Groups, protocol.StoredGroup{Log: s.disk.logs[group], Applied: state.applied})
		c.states, c.appliers = append(c.states, state.clone()), append(c.appliers, protocol.NewApplier(appendCommand, state.applied))
	}
	var err error
	c.replica, err = protocol.NewReplica(options)
	require.NoError(w.t, err)
	s.core = c
	c.runEvent(func() { c.replica.SetDirectory(w.directory) })
	var tick func()
	tick = func() {
		c.replica.Tick()
		c.scheduleEvent(w.now+protocol.TickInterval, tick)
	}
	c.scheduleEvent(w.now+w.drawDuration(protocol.TickInterval), tick)
}

func (c *core) getUnixNanos() int64 {
	return int64(1_000_000*time.Second + c.world.now + c.site.clockOffset)
}

// scheduleEvent runs event at time at, or after the pause that covers it, unless the core has crashed.
func (c *core) scheduleEvent(at time.Duration, event func()) {
	c.world.scheduleEvent(at, func() {
		if c.site.core == c && c.pausedUntil > c.world.now {
			c.scheduleEvent(c.pausedUntil, event)
		} else if c.site.core == c {
			c.runEvent(event)
		}
	})
}

// scheduleInOrder is scheduleEvent for an operation that takes up to maxDuration after the one
// that ends at *doneAt.
func (c *core) scheduleInOrder(doneAt *time.Duration, maxDuration time.Duration, event func()) {
	*doneAt = max(*doneAt, c.world.now, c.pausedUntil) + 1 + c.world.drawDuration(maxDuration)
	c.scheduleEvent(*doneAt, event)
}

func (c *core) runEvent(event func()) {
	w := c.world
	c.replica.SetTime(w.now, c.getUnixNanos())
	event()
	effects := c.replica.TakeEffects()
	for _, send := range effects.Sends {
		w.sendEnvelope(c.site.id, send)
	}
	if writes := effects.Writes; len(writes) > 0 {
		c.unwrittenCount++
		c.scheduleInOrder(&c.writesDoneAt, w.drawDiskDelay(), func() {
			for _, write := range writes {
				c.site.disk.writeLog(write)
			}
			c.unwrittenCount--
			c.replica.ReportWritten(len(writes))
		})
	}
	for _, task := range effects.Applies {
		c.scheduleInOrder(&c.appliesDoneAt[task.Group], w.drawDiskDelay(), func() { c.runApplyTask(task) })
	}
	for _, group := range effects.Flushes {
		c.scheduleEvent(w.now+w.drawDiskDelay(), func() {
			c.site.disk.states[group] = c.states[group].clone()
			c.replica.ReportFlushed(group, c.states[group].applied.GetIndex())
		})
	}
	for _, task := range effects.Snapshots {
		c.sendSnapshot(task)
	}
	for _, status := range effects.Statuses {
		c.statuses[status.Group] = status
		w.checkStatus(c, status)
	}
	for _, completion := range effects.Completions {
		completion.Handle.(func(*pb.RaftResult))(completion.Result)
	}
	for _, result := range effects.Reads {
		c.finishReads(result)
	}
}

func (c *core) runApplyTask(task protocol.ApplyTask) {
	state := &c.states[task.Group]
	var outcomes []*pb.RaftOutcome
	if task.Snapshot != nil {
		c.site.disk.states[task.Group] = task.Snapshot.(groupState)
		*state = task.Snapshot.(groupState).clone()
		c.appliers[task.Group] = protocol.NewApplier(appendCommand, state.applied)
		c.world.installCount++
	} else {
		var err error
		state.applied, outcomes, err = c.appliers[task.Group].Apply(protocol.Spaces{Machine: state.machine, Requests: state.requests}, task.Entries)
		require.NoError(c.world.t, err)
		c.world.checkApplied(task)
		if c.world.random.IntN(20) == 0 { // a memtable filled up
			c.site.disk.states[task.Group] = state.clone()
		}
	}
	c.replica.ReportApplied(task, state.applied, outcomes)
}

func (c *core) sendSnapshot(task protocol.SnapshotTask) {
	w, state := c.world, c.states[task.Header.GetGroup()].clone()
	task.Header.State = state.applied
	w.scheduleEvent(w.now+w.getDelay(c.site.id, task.SiteID)*time.Duration(1+w.random.IntN(8)), func() {
		err := fmt.Errorf("site %d did not take the snapshot", task.SiteID)
		if receiver := w.getSite(task.SiteID).core; receiver != nil && receiver.pausedUntil <= w.now && !w.isCut(c.site.id, task.SiteID) {
			receiver.runEvent(func() {
				if receiver.replica.ReceiveSnapshot(task.Header, state) {
					err = nil
				}
			})
		}
		c.scheduleEvent(w.now+250*time.Millisecond, func() { c.replica.ReportSnapshotSent(task, err) })
	})
}

// startRead checks that the read index covers everything that any replica has committed by now.
func (c *core) startRead(group uint32, finish func(error)) {
	minimumIndex := c.world.commitIndexes[group]
	c.scheduleEvent(c.world.now, func() {
		c.reads[group] = append(c.reads[group], pendingRead{c.replica.StartRead(group), minimumIndex, finish})
	})
}

func (c *core) finishReads(result protocol.ReadResult) {
	reads := &c.reads[result.Group]
	for ; len(*reads) > 0 && (*reads)[0].round <= result.Round; *reads = (*reads)[1:] {
		if result.Err == nil {
			require.GreaterOrEqual(c.world.t, result.Index, (*reads)[0].minimumIndex, "stale read of group %d at site %d, %v", result.Group, c.site.id, c.world.now)
			require.LessOrEqual(c.world.t, result.Index, c.world.commitIndexes[result.Group], "uncommitted read index")
		}
		(*reads)[0].finish(result.Err)
	}
}
