// Package protocol is the replication logic of one core, for all Raft groups. It has no
// goroutines, clock, global randomness or I/O: the caller feeds a Replica events, takes its
// Effects, performs them and reports their completion. The same inputs give the same effects.
//
// Messages may be lost, delayed, duplicated or reordered. The package guarantees that a command
// applies at most once and in its proposer's order, that a read index covers every command
// committed before the read started, and that one voter at a time may restart from an old disk
// without losing a committed entry.
package protocol

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// LogReader reads entries whose write has been reported.
type LogReader interface {
	// ReadEntries returns a non-empty prefix of [low, high) of at most maxBytes, or one entry.
	ReadEntries(group uint32, low, high, maxBytes uint64) ([]*raftpb.Entry, error)
}

// StoredGroup is what the disk holds for one group. It is zero on an empty disk.
type StoredGroup struct {
	Log     *pb.RaftLogState
	Applied *pb.RaftAppliedState
	// Conflict is the last Status.Conflict.
	Conflict Conflict
	// RetainedLogBytes is the first value of SetRetainedLogBytes.
	RetainedLogBytes uint64
}

// Options describes a replica at its start.
type Options struct {
	RaftID uint64
	// IsNew states that RaftID was drawn in this boot, so that it has never voted or acknowledged.
	IsNew     bool
	BootTable *pb.CoreBootTable
	Groups    []StoredGroup
	Log       LogReader
	// RetainedLogBytes is how much of each group's applied log stays for replicas that lag.
	RetainedLogBytes uint64
	// ReconnectDelay is how long a restarted voter waits for silent sites that it does not need. It has a default.
	ReconnectDelay time.Duration
	UnixNanos      int64
	Random         *rand.Rand
	Logger         *slog.Logger
}

// Replica is one core's member of every group. It is not safe for concurrent use.
type Replica struct {
	options Options
	siteID  uint32
	groups  []*group
	effects Effects

	now       time.Duration // monotonic, positive
	unixNanos int64
	tickCount uint64
	// nextTickAt is when the next tick is due; wakeAt is the last Effects.WakeAt.
	nextTickAt, wakeAt time.Duration
	mirrorCount        uint32

	boot *pb.CoreBoot
	// bootTable is immutable and is replaced on a change. It includes boot.
	bootTable, durableBootTable *pb.CoreBootTable
	peers                       []*peer // sites that are not lost, by ascending site ID
	registryVersion             uint64
	federationVersion           uint32 // as in the registry
	targetVoters                []uint32
	leavingSiteIDs              []uint32
	hasDirectory                bool // SetDirectory has been called
	isLost                      bool // the registry lists this site as lost
	isLowBandwidth              bool
	linkBytesPerSecond          uint64 // as declared, or 0
	isDiverged                  bool
	congestedUntilTick          uint64
	quorumRoundTrip             time.Duration

	// writes holds what follows each LogWrite that has not been reported, in order.
	writes []*pendingWrite
	// pendingWriteTicks counts the ticks with a pending write since the last ReportWritten.
	pendingWriteTicks int
	// syncDuration is the time that the last synced write took.
	syncDuration time.Duration
}

// MakeRaftID returns the Raft ID of a site's core whose disk was empty when it drew incarnation.
func MakeRaftID(siteID, incarnation uint32) uint64 { return uint64(siteID)<<32 | uint64(incarnation) }

// GetSiteID returns the site of raftID.
func GetSiteID(raftID uint64) uint32 { return uint32(raftID >> 32) }

// NewReplica returns a replica that knows no peers until SetDirectory.
func NewReplica(options Options) (*Replica, error) {
	r := &Replica{options: options, siteID: GetSiteID(options.RaftID), now: 1, unixNanos: options.UnixNanos, bootTable: options.BootTable}
	r.boot = &pb.CoreBoot{RaftId: options.RaftID, Number: r.drawBootNumber(findBoot(r.bootTable, r.siteID).GetNumber())}
	r.recordBoot(r.boot)
	for id, stored := range options.Groups {
		g, err := newGroup(r, uint32(id), stored)
		if err != nil {
			return nil, fmt.Errorf("start group %d: %w", id, err)
		}
		r.groups = append(r.groups, g)
	}
	return r, nil
}

// TakeEffects returns what the calls since the last TakeEffects require.
func (r *Replica) TakeEffects() Effects {
	for _, g := range r.groups {
		if g.isDirty {
			g.processReady()
			g.feedLearners()
			r.effects.Statuses = append(r.effects.Statuses, g.getStatus())
		}
	}
	for _, p := range r.peers {
		r.flushEnvelopes(p)
	}
	r.wakeAt = r.nextTickAt + time.Duration(r.getIdleTickCount())*TickInterval
	r.effects.WakeAt = r.wakeAt
	effects := r.effects
	r.effects = Effects{}
	return effects
}

// getGroup returns nil for a group number that a peer sent and that does not exist.
func (r *Replica) getGroup(id uint32) *group {
	if int(id) >= len(r.groups) {
		return nil
	}
	return r.groups[id]
}

// initialIndex is the log index of a new federation's state and voter set.
const initialIndex = 1

// MakeInitialState returns the state of a new group whose only voter is raftID. Its index is not 0,
// so that every other replica starts from a snapshot.
func MakeInitialState(raftID uint64, unixNanos int64) *pb.RaftAppliedState {
	voterSet := &pb.RaftVoterSet{Index: initialIndex, Term: 1, Voters: []uint64{raftID}}
	return &pb.RaftAppliedState{
		Index: initialIndex, Term: 1, TimeNs: unixNanos, Membership: &pb.RaftMembership{VoterSet: voterSet},
		FederationVersion: version.Supported, DigestEndIndex: initialIndex,
	}
}

// SetMirrorCount sets the number of disks that peers are told hold this replica.
func (r *Replica) SetMirrorCount(count int) { r.mirrorCount = uint32(count) }

// SetDissenting states whether the state differs from that of most voters. A dissenter hands its
// groups to other voters, and reports no outcomes to them.
func (r *Replica) SetDissenting(isDiverged bool) { r.isDiverged = isDiverged }
