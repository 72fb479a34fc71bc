package simulation

import (
	"bytes"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

// history is what any replica has ever done, against which all others are checked.
type history struct {
	entries       map[entryKey]*raftpb.Entry
	executions    map[entryKey]*execution
	runningHashes map[entryKey]uint64
	lastSequences map[sessionKey]uint64
	leaders       map[entryKey]uint64 // by group and term
	commitIndexes []uint64
	electedTerms  []uint64 // the highest in leaders, by group
	// fastSiteIDs have had a clock that was ahead.
	fastSiteIDs []uint32
}

// execution is a run of a state machine.
type execution struct {
	command, value []byte
	code           errcode.Code
}

type sessionKey struct {
	group, siteID uint32
	boot          uint64
}

func newHistory(groupCount int) history {
	return history{
		entries: map[entryKey]*raftpb.Entry{}, executions: map[entryKey]*execution{}, lastSequences: map[sessionKey]uint64{},
		leaders: map[entryKey]uint64{}, commitIndexes: make([]uint64, groupCount), electedTerms: make([]uint64, groupCount),
		runningHashes: map[entryKey]uint64{},
	}
}

func (w *World) checkStatus(c *core, status protocol.Status) {
	if status.Conflict != (protocol.Conflict{}) {
		w.Failf("site %d reports %+v in group %d", c.site.id, status.Conflict, status.Group)
	}
	w.history.commitIndexes[status.Group] = max(w.history.commitIndexes[status.Group], status.CommitIndex)
	if key := (entryKey{status.Group, status.Term}); status.IsLeader {
		if leaderID, found := w.history.leaders[key]; !found {
			w.history.leaders[key] = c.site.disk.raftID
			w.history.electedTerms[status.Group] = max(w.history.electedTerms[status.Group], status.Term)
			w.Counts["leaders elected"]++
		} else if leaderID != c.site.disk.raftID {
			w.Failf("group %d has leaders %x and %x in term %d", status.Group, leaderID, c.site.disk.raftID, status.Term)
		}
	}
}

func (w *World) checkEntries(task protocol.ApplyTask) {
	for _, entry := range task.Entries {
		key := entryKey{task.Group, entry.GetIndex()}
		if expected := w.history.entries[key]; expected == nil {
			w.history.entries[key] = entry
		} else if expected.GetTerm() != entry.GetTerm() || !bytes.Equal(expected.GetData(), entry.GetData()) {
			w.Failf("group %d applies %v where it applied %v", task.Group, entry, expected)
		}
	}
}

// checkRunningHash requires that crashes, snapshots and batching never cause a mismatch.
func (w *World) checkRunningHash(group uint32, state *pb.RaftAppliedState) {
	key := entryKey{group, state.GetIndex()}
	if expected, found := w.history.runningHashes[key]; found && expected != state.GetRunningHash() {
		w.Failf("index %d of group %d has running hash %x; on another replica it had %x", key.index, group, state.GetRunningHash(), expected)
	}
	w.history.runningHashes[key] = state.GetRunningHash()
}

// newApplier returns an applier whose machine is checked against its runs on other replicas.
func (w *World) newApplier(group uint32, state groupState) *protocol.Applier {
	return protocol.NewApplier(func(tx kv.Writer, entry kv.LogEntry) ([]byte, error) {
		value, err := w.options.Machines[group](tx, entry)
		key := entryKey{group, entry.Index}
		if expected := w.history.executions[key]; expected == nil {
			w.history.executions[key] = &execution{entry.Command, value, errcode.Get(err)}
			w.checkSession(key)
			w.checkLogTime(group, entry)
			if w.CheckState != nil {
				w.CheckState(group, entry, state.machine)
			}
		} else if !bytes.Equal(expected.value, value) || expected.code != errcode.Get(err) {
			w.Failf("index %d of group %d gave %x, %v; on another replica it gave %x, code %d", entry.Index, group, value, err, expected.value, expected.code)
		}
		return value, err
	}, state.applied)
}

// checkSession requires that the command at key follows its proposer's earlier ones.
func (w *World) checkSession(key entryKey) {
	command := &pb.RaftCommand{}
	err := proto.Unmarshal(w.history.entries[key].GetData(), command)
	session := sessionKey{key.group, command.GetSiteId(), command.GetBoot()}
	if last := w.history.lastSequences[session]; err != nil || command.GetSequence() <= last {
		w.Failf("index %d runs command %d of %+v after command %d (error: %v)", key.index, command.GetSequence(), session, last, err)
	}
	w.history.lastSequences[session] = command.GetSequence()
}

// HasConverged reports whether every site runs, has recovered, knows a leader and has applied the
// membership that the registry asks for.
func (w *World) HasConverged() bool {
	var voters, learners []uint64
	for _, s := range w.sites {
		if s.core == nil {
			return false
		} else if slices.Contains(w.registry.GetVoters(), formatSite(s.id)) {
			voters = append(voters, s.disk.raftID)
		} else {
			learners = append(learners, s.disk.raftID)
		}
	}
	for _, s := range w.sites {
		for _, status := range s.core.statuses {
			set := status.Membership.GetVoterSet()
			if status.IsRecovering || status.LeaderID == 0 || len(set.GetOutgoingVoters()) > 0 ||
				!slices.Equal(set.GetVoters(), voters) || !slices.Equal(status.Membership.GetLearners(), learners) {
				return false
			}
		}
	}
	return true
}

// EndFaults heals the network, starts every core and waits for the membership to converge.
func (w *World) EndFaults() {
	w.t.Helper()
	w.FaultRate, w.Filter = 0, nil
	w.HealLinks()
	for _, s := range w.sites {
		w.StartSite(s.id)
	}
	w.RunUntil("convergence", time.Minute, w.HasConverged)
}

// Finish calls EndFaults, and then requires that every call ends, that every site can read, and
// that all reach the highest commit index ever seen with identical states. The test must have
// stopped proposing.
func (w *World) Finish() {
	w.t.Helper()
	w.EndFaults()
	w.RunUntil("the end of all calls", time.Minute, func() bool {
		return !slices.ContainsFunc(w.sites, func(s *site) bool { return len(s.core.calls) > 0 || s.core.pausedUntil != 0 })
	})
	groupCount, readCount := uint32(len(w.options.Machines)), 0
	var read func(siteID, group uint32)
	read = func(siteID, group uint32) {
		w.WaitLinearizable(siteID, group, func(_ kv.Reader, err error) {
			if err != nil {
				w.ScheduleEvent(100*time.Millisecond, func() { read(siteID, group) })
			} else {
				readCount++
			}
		})
	}
	for _, s := range w.sites {
		for group := range groupCount {
			read(s.id, group)
		}
	}
	w.RunUntil("a read at every site", 10*time.Second, func() bool { return readCount == len(w.sites)*int(groupCount) })
	for group := range groupCount {
		w.RunUntil("equal applied indexes", 10*time.Second, func() bool {
			return !slices.ContainsFunc(w.sites, func(s *site) bool { return w.GetAppliedIndex(s.id, group) != w.history.commitIndexes[group] })
		})
		expected := w.encodeState(w.sites[0].core.states[group])
		for _, s := range w.sites[1:] {
			if !bytes.Equal(expected, w.encodeState(s.core.states[group])) {
				w.Failf("group %d differs between sites 1 and %d", group, s.id)
			}
		}
	}
}

func (w *World) encodeState(state groupState) (encoded []byte) {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(state.applied)
	for _, space := range []kv.Reader{state.machine, state.requests} {
		if err == nil {
			err = kv.ScanRange(space, nil, nil, func(key, value []byte) error {
				encoded = append(append(append(append(encoded, key...), '='), value...), '\n')
				return nil
			})
		}
	}
	if err != nil {
		w.Failf("encode a state: %v", err)
	}
	return encoded
}

// forgetEntries lets task differ from what other replicas applied at its indexes.
func (h *history) forgetEntries(task protocol.ApplyTask) {
	clear(h.runningHashes)
	clear(h.lastSequences)
	for _, entry := range task.Entries {
		delete(h.entries, entryKey{task.Group, entry.GetIndex()})
		delete(h.executions, entryKey{task.Group, entry.GetIndex()})
	}
}
