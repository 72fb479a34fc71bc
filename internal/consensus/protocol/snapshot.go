package protocol

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// maxLogRetentionFactor bounds, in units of Options.RetainedLogBytes, the log that a leader keeps
// for an active follower that lags or is receiving a snapshot.
const maxLogRetentionFactor = 128

// snapshots is a group's state of snapshot transfer and log compaction.
type snapshots struct {
	// sending lists the Raft IDs to which a snapshot is on its way.
	sending []uint64
	// received is the handle of the snapshot that raft is being offered.
	received any
	// installingIndex is the index of the snapshot that the caller is installing, or 0. The log
	// must not be reset before the state is durable, so the group's writes wait in heldWrites.
	installingIndex    uint64
	installingVoterSet *pb.RaftVoterSet
	heldWrites         []*pendingWrite
	// flushedIndex is an applied index that survives a crash.
	flushedIndex     uint64
	isFlushing       bool
	retainedLogBytes uint64
}

func (g *group) startSnapshot(message *raftpb.Message) {
	r, receiverID := g.replica, message.GetTo()
	if slices.Contains(g.snapshots.sending, receiverID) {
		return // the report of the earlier transfer also ends this one
	}
	if r.getMember(receiverID) == nil {
		g.raft.ReportSnapshot(receiverID, raft.SnapshotFailure)
		return
	}
	g.snapshots.sending = append(g.snapshots.sending, receiverID)
	r.effects.Snapshots = append(r.effects.Snapshots, SnapshotTask{
		SiteID: GetSiteID(receiverID),
		Header: &pb.RaftSnapshotHeader{Group: g.id, Term: message.GetTerm(), Sender: r.boot, ReceiverId: receiverID},
	})
}

// ReportSnapshotSent ends task; err is nil if the receiver took the snapshot.
func (r *Replica) ReportSnapshotSent(task SnapshotTask, err error) {
	g, receiverID, status := r.groups[task.Header.GetGroup()], task.Header.GetReceiverId(), raft.SnapshotFinish
	if err != nil {
		status = raft.SnapshotFailure
	}
	g.snapshots.sending = slices.DeleteFunc(g.snapshots.sending, func(id uint64) bool { return id == receiverID })
	g.raft.ReportSnapshot(receiverID, status)
	g.isDirty = true
}

// ReceiveSnapshot offers a completely received snapshot. If it returns true, handle appears in an
// ApplyTask; otherwise the replica does not need the snapshot.
func (r *Replica) ReceiveSnapshot(header *pb.RaftSnapshotHeader, handle any) bool {
	g := r.getGroup(header.GetGroup())
	if g == nil || header.GetReceiverId() != r.options.RaftID || !g.recovery.canAcknowledge() || g.snapshots.installingIndex != 0 {
		return false
	}
	if lineage := r.getLineage(); lineage != 0 && lineage != toLineage(header.GetTerm()) {
		return false
	}
	if !g.checkSnapshot(header) {
		return false
	}
	g.stopPulling()
	g.processReady()
	senderID, term := header.GetSender().GetRaftId(), header.GetTerm()
	if g.log.term > term && g.leaderID != raft.None && !g.isLeader() && g.log.term >= header.GetState().GetTerm() {
		// Committed state is valid under any leader, so a long transfer survives an election.
		senderID, term = g.leaderID, g.log.term
	}
	if term < header.GetState().GetTerm() {
		return false
	}
	g.snapshots.received, g.snapshots.installingVoterSet = handle, header.GetState().GetMembership().GetVoterSet()
	g.stepRaft(&raftpb.Message{Type: raftpb.MsgSnap.Enum(), From: &senderID, Term: &term, Snapshot: toSnapshot(header.GetState())})
	g.processReady()
	g.snapshots.received, g.isDirty = nil, true
	return g.snapshots.installingIndex != 0
}

func (g *group) startInstall(snapshot position) {
	g.log.resetToSnapshot(snapshot)
	g.snapshots.installingIndex = snapshot.index
	g.replica.effects.Applies = append(g.replica.effects.Applies, ApplyTask{Group: g.id, Snapshot: g.snapshots.received})
}

func (g *group) finishInstall() {
	for _, pending := range g.snapshots.heldWrites {
		g.replica.startWrite(pending)
	}
	g.snapshots.flushedIndex = g.snapshots.installingIndex
	g.snapshots.installingIndex, g.snapshots.heldWrites = 0, nil
}

// maintainLog saves the commit index, and compacts a log that has twice the retained size.
func (g *group) maintainLog() {
	if g.savedCommit != g.log.commit || g.hasUnsyncedWrite {
		g.saveLog(LogWrite{})
	}
	index := g.getCompactionIndex()
	if index <= g.log.compactedIndex {
		return
	}
	if index > g.snapshots.flushedIndex && !g.snapshots.isFlushing {
		g.snapshots.isFlushing = true
		g.replica.effects.Flushes = append(g.replica.effects.Flushes, g.id)
	}
	if index = min(index, g.snapshots.flushedIndex); index > g.log.compactedIndex {
		g.log.compactEntries(index)
		g.saveLog(LogWrite{Compacts: true})
	}
}

// getCompactionIndex returns the last entry that no replica is expected to need, or 0.
func (g *group) getCompactionIndex() uint64 {
	minRetainedBytes := g.replica.options.RetainedLogBytes
	retainedBytes, entryCount := max(minRetainedBytes, g.snapshots.retainedLogBytes), g.log.lastIndex-g.log.compactedIndex
	if g.log.sizeBytes < 2*retainedBytes || entryCount == 0 {
		return 0
	}
	retainedCount := min(retainedBytes/max(g.log.sizeBytes/entryCount, 1), entryCount)
	index := min(g.log.lastIndex-retainedCount, g.applied.GetIndex())
	canRetain := g.log.sizeBytes < maxLogRetentionFactor*minRetainedBytes+2*(retainedBytes-minRetainedBytes)
	for _, f := range g.feeds {
		if canRetain {
			index = min(index, f.acknowledgedIndex)
		}
	}
	if g.isLeader() && canRetain {
		g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			// The receiver of an interrupted snapshot needs the entries after it when the transfer resumes.
			isAwaited := g.replica.isMemberActive(id) || slices.Contains(g.snapshots.sending, id)
			if needed := max(progress.Match, progress.PendingSnapshot); isAwaited && !g.isPulling(id) {
				if progress.State == tracker.StateProbe {
					needed = progress.Next - 1
				}
				index = min(index, needed)
			}
		})
	}
	if index < g.log.compactedIndex+max(retainedCount/2, 1) {
		return 0 // too few entries to justify a flush
	}
	return index
}

// SetRetainedLogBytes raises Options.RetainedLogBytes for one group, whose snapshot would cost more than that much log.
func (r *Replica) SetRetainedLogBytes(group uint32, byteCount uint64) {
	r.groups[group].snapshots.retainedLogBytes = byteCount
}

// ReportFlushed states that the state of group up to appliedIndex is durable.
func (r *Replica) ReportFlushed(group uint32, appliedIndex uint64) {
	state := &r.groups[group].snapshots
	state.flushedIndex, state.isFlushing = max(state.flushedIndex, appliedIndex), false
}
