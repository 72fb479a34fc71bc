package recovery

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
	"github.com/fedstore/fedstore/internal/server/core/backup"
)

type sourceKind int

const (
	backupFile sourceKind = iota
	runningReplica
	// resetReplica has entries that are not known to be committed, as has runningReplica after includeRunningLogs.
	resetReplica
)

// source is a backup or a surviving replica, from which a restore can take the state of a group.
type source struct {
	kind        sourceKind
	description string
	// states is indexed by raftgroup.ID. That of a group which the source lacks is empty.
	states []*pb.RaftAppliedState
	// confirmedNanos is the time up to which a majority has confirmed that the source has every entry, or 0.
	confirmedNanos int64
	// hasMismatch is set if the replica knows that replicas have diverged, or if compareRunningHashes has found that.
	hasMismatch bool
	sendGroup   func(context.Context, raftgroup.ID, func(*pb.RaftSnapshotChunk) error) error
	// logEnds is pb.RestoreSources.LogEnds of a runningReplica, and includesLog is set for each group whose state is
	// that after the whole log.
	logEnds     []*pb.RaftAppliedState
	includesLog map[raftgroup.ID]bool
	// failure is the error of sendGroup, after which the source is not selected again.
	failure error
}

func newFileSource(summary *backup.Summary) *source {
	file := &source{kind: backupFile, description: fmt.Sprintf("the backup %q", summary.Path), states: summary.States}
	if summary.Header.IsConfirmed {
		file.confirmedNanos = summary.Header.TimeNs
	}
	file.sendGroup = func(_ context.Context, group raftgroup.ID, send func(*pb.RaftSnapshotChunk) error) error {
		return backup.SendGroup(summary.Path, group, send)
	}
	return file
}

func newResetSource(replica *consensus.ResetReplica) (_ *source, err error) {
	reset := &source{kind: resetReplica, description: fmt.Sprintf("the reset replica %q", replica.Root)}
	for group := range raftgroup.ID(len(replica.Machines)) {
		reset.states = append(reset.states, &pb.RaftAppliedState{})
		// An unreadable group keeps the empty state.
		_ = replica.ReadGroup(group, func(_ kv.Reader, state *pb.RaftAppliedState) error {
			reset.states[group] = state
			return nil
		})
	}
	reset.sendGroup = func(_ context.Context, group raftgroup.ID, send func(*pb.RaftSnapshotChunk) error) error {
		return replica.BackUpGroup(group, send)
	}
	reset.hasMismatch, err = replica.HasMismatch()
	return reset, err
}

// listRemoteSources returns the replica of the running core of site, and its newest backup.
func listRemoteSources(ctx context.Context, site string, client pb.ReplicaWitnessClient) (sources []*source, _ error) {
	listed, err := client.ListRestoreSources(ctx, &pb.Empty{})
	if errcode.IsUnimplemented(err) || err == nil && len(listed.LogEnds) != len(listed.ReplicaStates) {
		return nil, errEarlierRelease
	} else if err != nil {
		return nil, err
	}
	addSource := func(backupPath []byte, remote *source) {
		remote.sendGroup = func(ctx context.Context, group raftgroup.ID, send func(*pb.RaftSnapshotChunk) error) error {
			request := &pb.SourceGroupRequest{Group: group, BackupPath: backupPath, IncludesLog: remote.includesLog[group]}
			return receiveStream(ctx, client.ReadSourceGroup, request, send)
		}
		sources = append(sources, remote)
	}
	addSource(nil, &source{
		kind: runningReplica, description: "the running core of " + site, states: listed.ReplicaStates, hasMismatch: listed.HasMismatch,
		logEnds: listed.LogEnds, includesLog: map[raftgroup.ID]bool{},
	})
	if len(listed.BackupPath) > 0 {
		description := fmt.Sprintf("the backup %q of the core of %s", listed.BackupPath, site)
		addSource(listed.BackupPath, &source{kind: backupFile, description: description, states: listed.BackupStates})
	}
	return sources, nil
}

// openChosenSource returns the backup file at path, or the replica that `core reset` has moved there.
func (s stoppedCore) openChosenSource(ctx context.Context, path string, reports []*survivorReport) (*source, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		report, err := s.readResetReplica(ctx, path, reports)
		if err != nil {
			return nil, errcode.New(errcode.Invalid, "%q is no intact replica that 'fedstore core reset' has moved aside: %v",
				path, err)
		}
		return report.sources[0], nil
	}
	summary, err := backup.ReadSummary(path)
	if err != nil {
		return nil, err
	}
	if expected, actual := s.Trust.GetRegistry().GetFederationId(), summary.Header.GetFederationId(); expected != actual {
		return nil, errcode.New(errcode.Invalid, "%q is a backup of federation %q, but this core belongs to %q",
			path, actual, expected)
	}
	if expected, actual := len(s.replica.Machines), len(summary.States); expected != actual {
		return nil, errcode.New(errcode.Invalid, "%q has %d metadata groups, expected %d", path, actual, expected)
	}
	return newFileSource(summary), nil
}

func listSources(reports []*survivorReport) (sources []*source) {
	for _, report := range reports {
		sources = append(sources, report.sources...)
	}
	return sources
}

// selectSources returns the source of each group: the latest among chosen and those of others that agree with it.
func selectSources(chosen *source, others []*source) []*source {
	selected := slices.Repeat([]*source{chosen}, len(chosen.states))
	// Hashes at different indexes cannot be compared, so only the administrator knows the right side of a divergence.
	isDiverged := func(other *source) bool {
		return other.hasMismatch && other.hasSameLineage(chosen) &&
			(other.states[raftgroup.Access].Index >= chosen.states[raftgroup.Access].Index ||
				other.states[raftgroup.Durability].Index >= chosen.states[raftgroup.Durability].Index)
	}
	if chosen.hasMismatch || slices.ContainsFunc(others, isDiverged) {
		return selected
	}
	for _, other := range others {
		if other.failure != nil || !other.agreesWith(chosen) {
			continue
		}
		for group, state := range other.states {
			if compareStates(state, selected[group].states[group]) > 0 {
				selected[group] = other
			}
		}
	}
	return selected
}

// compareStates orders the last entries of two logs as a Raft election does.
func compareStates(a, b *pb.RaftAppliedState) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

func (s *source) hasSameLineage(other *source) bool {
	return len(s.states) == len(other.states) &&
		protocol.IsSameLineage(s.states[raftgroup.Access].Term, other.states[raftgroup.Access].Term)
}

// agreesWith reports whether, in each group, one of two sources can be a prefix of the other.
func (s *source) agreesWith(other *source) bool {
	return s.hasSameLineage(other) && slices.EqualFunc(s.states, other.states, func(a, b *pb.RaftAppliedState) bool {
		if a.Index == b.Index {
			return a.Term == b.Term && a.RunningHash == b.RunningHash
		}
		return compareStates(a, b) == cmp.Compare(a.Index, b.Index)
	})
}

func (s *source) isAheadOf(indexes backup.Indexes) bool {
	for group, state := range s.states[:min(len(s.states), len(indexes))] {
		if state.Index > indexes[group] {
			return true
		}
	}
	return false
}
