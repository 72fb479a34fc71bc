package protocol

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// pendingWrite is a LogWrite with the messages that may be delivered only when it is durable.
type pendingWrite struct {
	write     LogWrite
	responses []response
	startedAt time.Duration
}

// response is a message for the given boot of its receiver; boot is nil for a local message.
type response struct {
	message *raftpb.Message
	boot    *pb.CoreBoot
}

// processStorage turns the storage part of ready into a write and an apply task.
func (g *group) processStorage(ready *raft.Ready) {
	hasSnapshot := !raft.IsEmptySnap(ready.Snapshot)
	if hasSnapshot {
		g.startInstall(position{ready.Snapshot.GetMetadata().GetTerm(), ready.Snapshot.GetMetadata().GetIndex()})
	}
	if len(ready.Entries) > 0 {
		g.log.appendEntries(ready.Entries)
		g.log.evictEntries()
	}
	if state := ready.HardState; !raft.IsEmptyHardState(state) {
		g.log.term, g.log.vote, g.log.commit = state.GetTerm(), state.GetVote(), state.GetCommit()
	}
	// A change of only the commit index is saved with the next write, unless it commits a voter set:
	// a replica that forgot that would wait for voters that have been released.
	commitsVoterSet := slices.ContainsFunc(ready.CommittedEntries, func(entry *raftpb.Entry) bool { return entry.GetType() == raftpb.EntryConfChangeV2 })
	if ready.MustSync || hasSnapshot || commitsVoterSet {
		g.saveLog(LogWrite{Entries: ready.Entries, Compacts: hasSnapshot, SkipsSync: g.pulling.sourceID != 0})
	}
	if len(ready.CommittedEntries) > 0 {
		g.replica.effects.Applies = append(g.replica.effects.Applies, ApplyTask{Group: g.id, Entries: ready.CommittedEntries})
	}
	for _, message := range ready.Messages {
		for _, queued := range message.GetResponses() {
			if message.GetType() == raftpb.MsgStorageAppend {
				g.queueResponse(queued)
			}
		}
	}
}

// saveLog starts write with the current state of the log.
func (g *group) saveLog(write LogWrite) {
	write.Group, write.State = g.id, g.log.encodeState()
	g.savedCommit, g.lastWrite, g.hasUnsyncedWrite = g.log.commit, &pendingWrite{write: write}, write.SkipsSync
	if g.snapshots.installingIndex != 0 {
		g.snapshots.heldWrites = append(g.snapshots.heldWrites, g.lastWrite)
	} else {
		g.replica.startWrite(g.lastWrite)
	}
}

func (r *Replica) startWrite(pending *pendingWrite) {
	r.writes, pending.startedAt = append(r.writes, pending), r.now
	r.effects.Writes = append(r.effects.Writes, pending.write)
}

// queueResponse delivers message after every write of the group so far.
func (g *group) queueResponse(message *raftpb.Message) {
	queued := response{message: message}
	if p := g.replica.getMember(message.GetTo()); p != nil {
		if g.pulling.sourceID != 0 && message.GetType() == raftpb.MsgAppResp && message.GetIndex() != 0 {
			return // a pulling learner acknowledges nothing, so that the leader sends it nothing
		}
		queued.boot = p.boot
	}
	if g.hasUnsyncedWrite && message.GetType() != raftpb.MsgStorageAppendResp {
		g.saveLog(LogWrite{}) // a vote or acknowledgement promises that the log is durable
	}
	if g.lastWrite == nil {
		g.deliverResponse(queued)
	} else {
		g.lastWrite.responses = append(g.lastWrite.responses, queued)
	}
}

func (g *group) deliverResponse(queued response) {
	if receiver := queued.message.GetTo(); receiver == g.replica.options.RaftID {
		g.stepRaft(queued.message)
	} else if p := g.replica.getMember(receiver); p != nil && p.boot == queued.boot {
		g.sendMessage(queued.message)
	}
}

// ReportWritten states that the oldest count unreported writes are durable.
func (r *Replica) ReportWritten(count int) {
	written := r.writes[:count]
	r.writes, r.pendingWriteTicks = r.writes[count:], 0
	for _, pending := range written {
		if !pending.write.SkipsSync {
			r.syncDuration = r.now - pending.startedAt
		}
		if pending.write.BootTable != nil {
			r.durableBootTable = pending.write.BootTable
			r.answerDeferredQueries()
			continue
		}
		g := r.groups[pending.write.Group]
		if g.lastWrite == pending {
			g.lastWrite = nil
		}
		for _, queued := range pending.responses {
			g.deliverResponse(queued)
		}
	}
	clear(written)
}
