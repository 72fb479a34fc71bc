package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

// site is a disk and the core that runs on it, if any.
type site struct {
	id           uint32
	disk, backup *disk
	core         *core
	clockOffset  time.Duration
}

// core performs the effects of one boot of a replica, with simulated delays.
type core struct {
	world    *World
	site     *site
	replica  *protocol.Replica
	boot     *pb.CoreBoot // as of the last envelope
	states   []groupState
	appliers []*protocol.Applier
	statuses []protocol.Status
	// electedTerms has each group's last term with a leader before this boot; 0 for a new Raft ID.
	electedTerms []uint64
	// targetVoterCount is that of the registry that the replica has.
	targetVoterCount int
	// smallVoterSetIndexes has, by group, the last logged voter set below minVotersForWipe, or 0.
	smallVoterSetIndexes map[uint32]uint64
	// calls are the unfinished proposals and reads, oldest first.
	calls []*call

	pausedUntil time.Duration
	// deferred holds the events that fell into the pause, in order.
	deferred       []func()
	writesDoneAt   time.Duration
	appliesDoneAt  []time.Duration
	unwrittenCount int
	// unsynced are reported writes that a crash loses.
	unsynced []protocol.LogWrite
	wakeAt   time.Duration
}

// StartSite starts the core of a site unless it runs.
func (w *World) StartSite(siteID uint32) {
	s, groupCount := w.getSite(siteID), len(w.options.Machines)
	if s.core != nil {
		return
	}
	c := &core{world: w, site: s, statuses: make([]protocol.Status, groupCount), appliesDoneAt: make([]time.Duration, groupCount)}
	options := protocol.Options{
		IsNew: s.disk.raftID == 0, BootTable: s.disk.bootTable, Log: c, RetainedLogBytes: w.options.RetainedLogBytes, UnixNanos: w.GetUnixNanos(siteID),
		Random: rand.New(rand.NewPCG(w.Random.Uint64(), 0)), Logger: w.logger.With("site", siteID),
		ReconnectDelay: w.options.ReconnectDelay,
	}
	c.smallVoterSetIndexes = map[uint32]uint64{}
	c.electedTerms = slices.Clone(w.history.electedTerms)
	if options.IsNew {
		clear(c.electedTerms)
		s.disk.raftID = protocol.MakeRaftID(siteID, w.Random.Uint32())
	}
	options.RaftID = s.disk.raftID
	for group, state := range s.disk.states {
		c.recordSmallVoterSets(uint32(group), s.disk.logs[group])
		options.Groups = append(options.Groups, protocol.StoredGroup{Log: s.disk.logs[group], Applied: state.applied})
		state = state.makeCopy()
		c.states, c.appliers = append(c.states, state), append(c.appliers, w.newApplier(uint32(group), state))
	}
	var err error
	if c.replica, err = protocol.NewReplica(options); err != nil {
		w.Failf("start site %d: %v", siteID, err)
	}
	c.replica.SetMirrorCount(2)
	s.core = c
	c.runEvent(c.setRegistry)
}

// scheduleEvent runs event after delay, or after the pause that covers that time, unless the core
// has crashed.
func (c *core) scheduleEvent(delay time.Duration, event func()) {
	c.world.ScheduleEvent(delay, func() { c.runOrDefer(event) })
}

func (c *core) runOrDefer(event func()) {
	if c.pausedUntil != 0 {
		c.deferred = append(c.deferred, event)
	} else if c.site.core == c {
		c.runEvent(event)
	}
}

// scheduleDiskOperation is scheduleEvent for an operation that follows the one ending at *doneAt.
func (c *core) scheduleDiskOperation(doneAt *time.Duration, event func()) {
	w, maxDuration := c.world, 4*time.Millisecond
	if w.drawFault("fault: slow disk operation") {
		maxDuration = 400 * time.Millisecond
	}
	*doneAt = max(*doneAt, w.now) + w.DrawDuration(maxDuration)
	c.scheduleEvent(*doneAt-w.now, event)
}

func (c *core) runEvent(event func()) {
	w := c.world
	c.replica.AdvanceTime(w.now, w.GetUnixNanos(c.site.id))
	event()
	effects := c.replica.TakeEffects()
	if effects.WakeAt < c.wakeAt || c.wakeAt <= w.now {
		c.wakeAt = effects.WakeAt
		c.scheduleEvent(c.wakeAt-w.now, func() {})
	}
	for _, write := range effects.Writes {
		if write.State != nil {
			c.recordSmallVoterSets(write.Group, write.State)
		}
	}
	if writes := effects.Writes; len(writes) > 0 {
		c.unwrittenCount++
		if slices.ContainsFunc(writes, func(write protocol.LogWrite) bool { return !write.SkipsSync }) {
			w.Counts["log syncs"]++
		}
		c.writesDoneAt = max(c.writesDoneAt, w.now+w.SyncDelay)
		c.scheduleDiskOperation(&c.writesDoneAt, func() {
			for _, write := range writes {
				c.unsynced = append(c.unsynced, write)
				if !write.SkipsSync {
					c.syncWrites()
				}
			}
			c.unwrittenCount--
			c.replica.ReportWritten(len(writes))
		})
	}
	for _, task := range effects.Applies {
		c.scheduleDiskOperation(&c.appliesDoneAt[task.Group], func() { c.runApplyTask(task) })
	}
	for _, group := range effects.Flushes {
		c.scheduleDiskOperation(new(time.Duration), func() {
			c.site.disk.states[group] = c.states[group].makeCopy()
			c.replica.ReportFlushed(group, c.states[group].applied.GetIndex())
		})
	}
	for _, task := range effects.Snapshots {
		c.sendSnapshot(task)
	}
	for _, status := range effects.Statuses {
		c.statuses[status.Group] = status
		if !w.AllowsForks {
			w.checkStatus(c, status)
		}
	}
	for _, send := range effects.Sends {
		c.boot = send.Envelope.GetSender()
		if !w.AllowsForks {
			c.checkPromises(send)
		}
		w.sendEnvelope(c.site.id, send)
	}
	for _, completion := range effects.Completions {
		c.finishProposal(completion.Handle.(*call), completion.Result)
	}
	for _, result := range effects.Reads {
		c.recordReadResult(result)
	}
}

func (c *core) runApplyTask(task protocol.ApplyTask) {
	w, state := c.world, &c.states[task.Group]
	var outcomes []*pb.RaftOutcome
	if task.Snapshot != nil {
		c.site.disk.states[task.Group] = task.Snapshot.(groupState)
		*state = task.Snapshot.(groupState).makeCopy()
		c.appliers[task.Group] = w.newApplier(task.Group, *state)
		w.Counts["snapshots installed"]++
	} else {
		if w.AllowsForks {
			w.history.forgetEntries(task)
		}
		w.checkEntries(task)
		var err error
		state.applied, outcomes, err = c.appliers[task.Group].Apply(protocol.Spaces{Machine: state.machine, Requests: state.requests}, task.Entries)
		if err != nil {
			w.Failf("site %d, group %d: %v", c.site.id, task.Group, err)
		}
		if w.Random.IntN(20) == 0 { // a memtable filled up
			c.site.disk.states[task.Group] = state.makeCopy()
		}
	}
	w.checkRunningHash(task.Group, state.applied)
	c.replica.ReportApplied(task, state.applied, outcomes)
	c.finishReads()
}

func (c *core) sendSnapshot(task protocol.SnapshotTask) {
	w, state := c.world, c.states[task.Header.GetGroup()].makeCopy()
	task.Header.State = state.applied
	w.ScheduleEvent(w.options.GetDelay(c.site.id, task.SiteID)*time.Duration(1+w.Random.IntN(8)), func() {
		err := fmt.Errorf("site %d did not take the snapshot", task.SiteID)
		if receiver := w.getSite(task.SiteID).core; receiver != nil && receiver.pausedUntil == 0 && !w.network.cuts[route{c.site.id, task.SiteID}] {
			receiver.runEvent(func() {
				if receiver.replica.ReceiveSnapshot(task.Header, state) {
					err = nil
				}
			})
		}
		c.scheduleEvent(250*time.Millisecond, func() { c.replica.ReportSnapshotSent(task, err) })
	})
}

func (c *core) removeCall(finished *call) {
	c.calls = slices.DeleteFunc(c.calls, func(other *call) bool { return other == finished })
}

func (c *core) syncWrites() {
	for _, write := range c.unsynced {
		c.site.disk.writeLog(write)
	}
	c.unsynced = nil
}

// ReadEntries implements protocol.LogReader.
func (c *core) ReadEntries(group uint32, low, high, _ uint64) (entries []*raftpb.Entry, err error) {
	for index := low; index < min(high, low+maxReadEntryCount); index++ {
		entry := c.site.disk.entries[entryKey{group, index}]
		for _, write := range c.unsynced {
			if i := slices.IndexFunc(write.Entries, func(e *raftpb.Entry) bool { return e.GetIndex() == index }); i >= 0 && write.Group == group {
				entry = write.Entries[i]
			}
		}
		if entry == nil {
			return nil, fmt.Errorf("entry %d of group %d is not on disk", index, group)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}
