package protocol

import (
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	maxAppendBytes = 512 << 10
	// maxInflightBytes lets one group send 27 MB/s to a follower with a round trip of 150 ms.
	maxInflightBytes    = 4 << 20
	maxInflightMessages = 2048
	// maxApplyingBytes bounds the entries that one group has handed out to be applied.
	maxApplyingBytes = 1 << 20
	// maxUncommittedBytes is above proposalWindowBytes for each of 50 sites.
	maxUncommittedBytes = 256 << 20
	// quorumCheckHeartbeats is the period in which a leader must hear from a majority.
	quorumCheckHeartbeats = 6
)

// group is this replica's member of one Raft group.
type group struct {
	replica *Replica
	id      uint32
	logger  *slog.Logger
	raft    *raft.RawNode
	log     *raftLog
	// isDirty states that raft may have a Ready or that the status may have changed.
	isDirty bool
	// leaderID and role are as of the last Ready.
	leaderID uint64
	role     raft.StateType

	// applied is the last state that the caller reported.
	applied *pb.RaftAppliedState
	// lastWrite is the latest write that has not been reported, or nil.
	lastWrite *pendingWrite
	// savedCommit is the commit index of the latest write.
	savedCommit uint64
	// acknowledged is the term and index of the last acknowledgement sent to a leader.
	acknowledged position

	election   election
	recovery   recovery
	conflict   Conflict
	proposals  proposals
	reads      reads
	leadership leadership
	snapshots  snapshots
	pulling    pulling
	feeds      []*feed
	// hasUnsyncedWrite states that the latest write skipped its sync.
	hasUnsyncedWrite bool
	// averageAppendedBytes is the moving average of log.recentBytes, over about a second.
	averageAppendedBytes int
}

func newGroup(r *Replica, id uint32, stored StoredGroup) (*group, error) {
	g := &group{replica: r, id: id, logger: r.options.Logger.With("group", id), applied: stored.Applied, isDirty: true}
	g.log = &raftLog{group: g}
	if err := g.log.loadState(stored); err != nil {
		return nil, err
	}
	g.savedCommit, g.snapshots.flushedIndex = g.log.commit, stored.Applied.GetIndex()
	g.snapshots.retainedLogBytes = stored.RetainedLogBytes
	g.election.campaignDelay, g.conflict = unscheduled, stored.Conflict
	var err error
	g.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        r.options.RaftID,
		HeartbeatTick:             1,
		ElectionTick:              quorumCheckHeartbeats,
		Storage:                   g.log,
		Applied:                   stored.Applied.GetIndex(),
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxCommittedSizePerReady:  maxApplyingBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{g.logger},
	})
	if err == nil && !r.options.IsNew {
		g.startRecovery()
	}
	return g, err
}

func (g *group) isLeader() bool { return g.role == raft.StateLeader }

func (g *group) getStatus() Status {
	status := Status{
		Group: g.id, LeaderID: g.leaderID, Term: g.log.term, CommitIndex: g.log.commit, IsLeader: g.isLeader(),
		IsRecovering: g.recovery.isActive, Membership: g.applied.GetMembership(), ConfirmedAt: g.reads.confirmedAt,
	}
	status.Recovery, status.Conflict = g.describeRecovery(), g.conflict
	status.IsReceivingBulk = g.averageAppendedBytes >= minBulkBytes
	if len(g.reads.confirmations) > 0 {
		status.BehindSince = g.reads.confirmations[0].finishedAt
	}
	return status
}

// getProgress returns the leader's record of raftID, which is zero if that is not a member.
func (g *group) getProgress(raftID uint64) (result tracker.Progress) {
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == raftID {
			result = progress
		}
	})
	return result
}

// stepRaft passes a message to raft. Raft refuses only responses from non-members, which need no action.
func (g *group) stepRaft(message *raftpb.Message) {
	g.isDirty = true
	_ = g.raft.Step(message)
}

// processReady turns everything that raft has produced into effects.
func (g *group) processReady() {
	for {
		g.transmitProposals()
		g.admitCommands()
		g.appendCommands()
		if !g.raft.HasReady() {
			break
		}
		ready := g.raft.Ready()
		previousTerm := g.log.term
		g.processStorage(&ready)
		if ready.SoftState != nil || g.log.term != previousTerm {
			g.changeRole()
		}
		for _, message := range ready.Messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend, raftpb.MsgStorageApply:
			case raftpb.MsgSnap:
				g.startSnapshot(message)
			case raftpb.MsgApp:
				g.sendAppend(message)
			default:
				g.sendMessage(message)
			}
		}
	}
	g.finishRecovery()
	g.evaluateReads()
	g.isDirty = false
}

func (g *group) changeRole() {
	status := g.raft.BasicStatus()
	if status.Lead != g.leaderID && status.Lead != raft.None {
		g.logger.Info("new leader", "leader_site_id", GetSiteID(status.Lead), "term", status.GetTerm())
	}
	g.leaderID, g.role = status.Lead, status.RaftState
	g.leadership = leadership{}
	for i := range g.leadership.recentCommits {
		g.leadership.recentCommits[i] = g.log.commit
	}
	g.scheduleCampaign()
}

// ReportApplied completes task, after which the group's state is state.
func (r *Replica) ReportApplied(task ApplyTask, state *pb.RaftAppliedState, outcomes []*pb.RaftOutcome) {
	g := r.groups[task.Group]
	g.applied, g.isDirty = state, true
	if task.Snapshot != nil {
		g.finishInstall()
	} else {
		g.leadership.admission.appliedBytes[0] += getBulkBytes(task.Entries)
		hasChangedMembership := g.applyMembershipChanges(task.Entries)
		g.stepRaft(&raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: task.Entries})
		if hasChangedMembership {
			g.leadership.stableHeartbeats = 0
			g.convergeMembership()
		}
	}
	for _, outcome := range outcomes {
		g.routeOutcome(outcome)
	}
	g.log.evictEntries()
	g.updateRecoveryFloors()
	g.advanceConfirmation()
}

// raftLogger passes warnings of the raft library on and drops its routine messages.
type raftLogger struct{ logger *slog.Logger }

func (raftLogger) Debug(...any)                       {}
func (raftLogger) Debugf(string, ...any)              {}
func (raftLogger) Info(...any)                        {}
func (raftLogger) Infof(string, ...any)               {}
func (l raftLogger) Warning(values ...any)            { l.logger.Warn(fmt.Sprint(values...)) }
func (l raftLogger) Warningf(f string, values ...any) { l.logger.Warn(fmt.Sprintf(f, values...)) }
func (l raftLogger) Error(values ...any)              { l.logger.Error(fmt.Sprint(values...)) }
func (l raftLogger) Errorf(f string, values ...any)   { l.logger.Error(fmt.Sprintf(f, values...)) }
func (l raftLogger) Fatal(values ...any)              { l.Panic(values...) }
func (l raftLogger) Fatalf(f string, values ...any)   { l.Panicf(f, values...) }
func (raftLogger) Panic(values ...any)                { panic(fmt.Sprint(values...)) }
func (raftLogger) Panicf(f string, values ...any)     { panic(fmt.Sprintf(f, values...)) }
