package protocol

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// Lane is an ordered channel to a peer. A lane must not delay a lane with a lower number.
type Lane int

// The lanes. Entries and forwarded commands use the lane of their group.
const (
	ControlLane Lane = iota // heartbeats, votes, acknowledgements, reads
	AccessLane
	DurabilityLane
	IndexLane
	LaneCount
)

// GetLane returns the lane of a group's entries.
func GetLane(group uint32) Lane { return AccessLane + Lane(min(group, 2)) }

// Effects is work for the caller. The caller owns each envelope, but must not modify anything that
// an envelope or another effect points to.
type Effects struct {
	// WakeAt is the monotonic time by which AdvanceTime must be called.
	WakeAt time.Duration
	Sends  []Send
	// Writes must become durable in order. Report them with ReportWritten.
	Writes []LogWrite
	// Applies must run in order within each group. Report each with ReportApplied.
	Applies []ApplyTask
	// Flushes lists groups whose applied state must become durable. Report with ReportFlushed.
	Flushes []uint32
	// Snapshots are to be sent. Report each with ReportSnapshotSent.
	Snapshots   []SnapshotTask
	Completions []Completion
	Reads       []ReadResult
	// Statuses has the groups whose status may have changed.
	Statuses []Status
}

// Send is an envelope for the core of a site.
type Send struct {
	SiteID   uint32
	Lane     Lane
	Envelope *pb.RaftEnvelope
	// SizeBytes is the approximate size of the entries, commands and results in Envelope.
	SizeBytes int
}

// LogWrite is one atomic change of the log store: either BootTable, or the other fields.
type LogWrite struct {
	BootTable *pb.CoreBootTable
	Group     uint32
	State     *pb.RaftLogState
	Entries   []*raftpb.Entry
	// Compacts states that the entries up to State.CompactedIndex can now be deleted.
	Compacts bool
	// SkipsSync states that the write may be reported before it is durable. It must become durable
	// no later than any later write.
	SkipsSync bool
}

// ApplyTask is either committed entries or a snapshot that ReceiveSnapshot accepted.
type ApplyTask struct {
	Group   uint32
	Entries []*raftpb.Entry
	// Snapshot is the handle of the snapshot. It must be durable before it is reported.
	Snapshot any
}

// SnapshotTask asks for the group's current applied state to be sent to a site. The sender fills
// in Header.State and Header.FormatVersion.
type SnapshotTask struct {
	SiteID uint32
	Header *pb.RaftSnapshotHeader
}

// Completion ends a proposal.
type Completion struct {
	Handle any
	Result *pb.RaftResult
}

// ReadResult ends every read of Group whose round is at most Round.
type ReadResult struct {
	Group        uint32
	Round, Index uint64
	Err          error
}

// Status is a replica's view of one group.
type Status struct {
	Group                       uint32
	LeaderID, Term, CommitIndex uint64
	IsLeader                    bool
	// IsRecovering states that the replica has restarted and may not vote yet.
	IsRecovering bool
	// Recovery is set with IsRecovering.
	Recovery   *RecoveryStatus
	Conflict   Conflict
	Membership *pb.RaftMembership
	// ConfirmedAt is a time such that the applied state has every command committed before it;
	// 0 if none is known.
	ConfirmedAt time.Duration
	// BehindSince is when the replica learned of the oldest read index that it has not applied, or 0.
	BehindSince time.Duration
	// IsReceivingBulk states that entries arrive at a rate that a link may not carry, as in a rescan.
	IsReceivingBulk bool
}

// RecoveryStatus names the sites that a restarted replica may be waiting for.
type RecoveryStatus struct {
	// SilentSiteIDs do not answer. AheadSiteIDs have committed entries that the replica lacks.
	SilentSiteIDs, AheadSiteIDs []uint32
	// IsBehindWitness states that a store or gateway has seen a committed entry that the replica lacks.
	IsBehindWitness bool
}

// PeerStatus describes the link to a site's core. HeardAt is 0 if it has not been heard.
type PeerStatus struct {
	SiteID             uint32
	HeardAt, RoundTrip time.Duration
	// ExcessDelay is the most that queues and retransmissions have recently added to a round trip.
	ExcessDelay time.Duration
	// AnsweredAt is when it last showed that it hears this core too, or 0.
	AnsweredAt  time.Duration
	MirrorCount int
	// RaftID is that of its current boot.
	RaftID uint64
	// StallDuration is for how long it has reported that no disk takes its writes.
	StallDuration time.Duration
	// HasOtherLineage states that its last envelope came from another history, and HasLaterLineage that
	// that history has the higher terms.
	HasOtherLineage, HasLaterLineage bool
}
