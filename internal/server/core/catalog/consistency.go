package catalog

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

const (
	// maxStaleness is the age of a group past which an absence is not reported. It is
	// half of the 30 seconds within which a member must see a grant.
	maxStaleness = 15 * time.Second
	// maxLookupStaleness is the age past which a group serves no lookup. A group that has not been
	// confirmed since the process started is older, so a core with an old disk catches up first.
	maxLookupStaleness = time.Hour
	// maxConnectedStaleness is the age up to which a group shows that the site reaches a majority. Each group
	// is confirmed every second.
	maxConnectedStaleness = 5 * time.Second
	// maxShardLag is how long a shard may lack a committed entry before lookups prefer its leader. It
	// is above the delay of a learner that keeps up: a round trip of 150 ms and 100 ms of batching.
	maxShardLag = 400 * time.Millisecond
	// maxLeaderSilence is the silence after which a leader is not preferred to stale local state.
	maxLeaderSilence = 1500 * time.Millisecond
	// maxCatchUpWait is how long a request waits for the local replica before it is forwarded. It
	// is two of the longest round trips, which is about what forwarding costs.
	maxCatchUpWait = 300 * time.Millisecond
	// maxConsensusWait bounds a wait that forwarding cannot shorten. It spans an election.
	maxConsensusWait = 10 * time.Second
)

var errWouldWait = errcode.New(errcode.Unavailable, "the local replica cannot answer without waiting")

// lagState is what requests have learned about the local replica of one group.
type lagState struct {
	// missedIndex is the last log index that a request waited for in vain. The group counts as
	// lagging until it has applied that index.
	missedIndex atomic.Uint64
	// leaderReplyCount counts the replies that came from the group's leader. The local replica is
	// known to be as new as the first coveredReplyCount of them.
	leaderReplyCount, coveredReplyCount atomic.Uint64
}

// request is the state of one call. It is not safe for concurrent use.
type request struct {
	*server
	// caller is the peer, or the peer of the core that forwarded the call.
	caller principal.Principal
	// canForward is false for a call that has been forwarded, or that is never forwarded.
	canForward bool
	// mustNotWait turns every wait into errWouldWait.
	mustNotWait bool
	// confirmedGroups have applied every write that was acknowledged before the call arrived.
	confirmedGroups []raftgroup.ID
	// readGroups are those of the last prepareRead.
	readGroups []raftgroup.ID
	// progress is set for a streamed change of items.
	progress *progressReporter
}

// confirmGroups makes the local replica of groups linearizable for this request.
func (r *request) confirmGroups(ctx context.Context, groups ...raftgroup.ID) error {
	var pending []raftgroup.ID
	for _, group := range groups {
		if !slices.Contains(r.confirmedGroups, group) && !slices.Contains(pending, group) {
			pending = append(pending, group)
		}
	}
	if len(pending) == 0 {
		return nil
	}
	if r.mustNotWait {
		return errWouldWait
	}
	ctx, cancel := context.WithTimeout(ctx, maxConsensusWait)
	defer cancel()
	tasks, ctx := errgroup.WithContext(ctx)
	for _, group := range pending {
		tasks.Go(func() error {
			readIndex, err := r.replica.GetReadIndex(ctx, group)
			if err == nil {
				err = r.waitApplied(ctx, group, readIndex)
			}
			if err != nil {
				return err
			}
			return r.replica.WaitReadAgreement(ctx, group, readIndex)
		})
	}
	if err := tasks.Wait(); err != nil {
		return err
	}
	r.confirmedGroups = append(r.confirmedGroups, pending...)
	return nil
}

// waitApplied waits for a committed log index, or returns a *laggingError if the leader of group
// can answer sooner.
func (r *request) waitApplied(ctx context.Context, group raftgroup.ID, logIndex uint64) error {
	if r.waitBriefly(ctx, group, logIndex) {
		return nil
	}
	if r.mustNotWait {
		return errWouldWait
	}
	if leader := r.findRemoteLeader(group); leader != "" && ctx.Err() == nil {
		if !r.isLagging(group) {
			r.lagStates[group].missedIndex.Store(logIndex)
		}
		return &laggingError{group: group, leader: leader}
	}
	ctx, cancel := context.WithTimeout(ctx, maxConsensusWait)
	defer cancel()
	if err := r.replica.WaitApplied(ctx, group, logIndex); err != nil {
		return errcode.New(errcode.Unavailable, "the core of site %s has not applied index %d of group %d: %v", r.runtime.Principal.Site, logIndex, group, err)
	}
	return nil
}

// findRemoteLeader returns the site to which the request can be forwarded for group, or "".
func (r *request) findRemoteLeader(group raftgroup.ID) string {
	if leader := r.replica.GetStatus(group).Leader; r.canForward && leader != r.runtime.Principal.Site {
		return leader
	}
	return ""
}

// preferLeader returns an optional *laggingError if one of shards has fallen behind while this site
// is connected, as it does during a rescan that a thin link cannot carry. The shard serves lookups
// again once it is as new as the leader's replies, so that a file that was shown does not vanish.
func (r *request) preferLeader(ctx context.Context, shards []raftgroup.ID) error {
	for _, group := range shards {
		state, isBehind := &r.lagStates[group], r.replica.GetLag(group) > maxShardLag
		replyCount := state.leaderReplyCount.Load()
		if !isBehind && state.coveredReplyCount.Load() == replyCount || slices.Contains(r.confirmedGroups, group) {
			continue
		}
		leader := r.findRemoteLeader(group)
		if leader == "" || time.Since(r.replica.GetPeers()[leader].LastHeard) >= maxLeaderSilence {
			continue
		}
		if !isBehind {
			confirmCtx, cancel := context.WithTimeout(ctx, maxLeaderSilence)
			isBehind = r.confirmGroups(confirmCtx, group) != nil
			cancel()
		}
		if isBehind {
			return &laggingError{group: group, leader: leader, isOptional: true}
		}
		state.coveredReplyCount.Store(replyCount)
	}
	return nil
}

func (s *server) isLagging(group raftgroup.ID) bool {
	return s.replica.GetAppliedIndex(group) < s.lagStates[group].missedIndex.Load()
}

// waitBriefly reports whether logIndex is applied within maxCatchUpWait. It does not wait for a
// group that is known to lag.
func (r *request) waitBriefly(ctx context.Context, group raftgroup.ID, logIndex uint64) bool {
	if r.replica.GetAppliedIndex(group) >= logIndex {
		return true
	}
	if r.mustNotWait || r.isLagging(group) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, maxCatchUpWait)
	defer cancel()
	return r.replica.WaitApplied(ctx, group, logIndex) == nil
}

// isTooStale reports whether group may serve no lookup. While another group is current, the site is not
// partitioned, and other cores can give a better answer.
func (s *server) isTooStale(group raftgroup.ID) bool {
	staleness := s.replica.GetStaleness(group)
	for other := 0; staleness > maxStaleness && other < s.replica.GetGroupCount(); other++ {
		if s.replica.GetStaleness(raftgroup.ID(other)) < maxConnectedStaleness {
			return true
		}
	}
	return staleness > maxLookupStaleness
}

// applyConsistency brings groups to the state that the client asked for.
func (r *request) applyConsistency(ctx context.Context, consistency *pb.Consistency, groups ...raftgroup.ID) error {
	if consistency.GetLinearizable() || slices.ContainsFunc(groups, r.isTooStale) {
		return r.confirmGroups(ctx, groups...)
	}
	for _, position := range consistency.GetMinPositions() {
		if !slices.Contains(groups, position.Group) || slices.Contains(r.confirmedGroups, position.Group) || r.waitBriefly(ctx, position.Group, position.Index) {
			continue
		}
		// A linearizable read covers the client's writes, and also ends for a position that the log
		// never reaches.
		if err := r.confirmGroups(ctx, position.Group); err != nil {
			return err
		}
	}
	return nil
}

// checkAccess runs check on the local access state, and again on linearizable state if it refuses.
func (r *request) checkAccess(ctx context.Context, check func() error) error {
	err := check()
	if !errcode.IsRefusal(err) || slices.Contains(r.confirmedGroups, raftgroup.Access) {
		return err
	}
	if err := r.confirmGroups(ctx, raftgroup.Access); err != nil {
		return err
	}
	return check()
}

// resolveName returns what the caller may see of name.
func (r *request) resolveName(ctx context.Context, name string) (resolved *resolution, err error) {
	err = r.checkAccess(ctx, func() error {
		resolved, err = r.resolutions.resolveName(r.caller, name)
		return err
	})
	return resolved, err
}

// prepareRead resolves name and brings the replica to the state that a read of path needs. It also
// returns the groups that the read uses.
func (r *request) prepareRead(ctx context.Context, name string, path []byte, consistency *pb.Consistency) (*resolution, []raftgroup.ID, error) {
	if err := names.ValidateTargetPath(path); err != nil {
		return nil, nil, err
	}
	groups := append(make([]raftgroup.ID, 0, 3), raftgroup.Access, raftgroup.Durability)
	if consistency.GetLinearizable() {
		// The local state predicts the shards, so that all groups are confirmed in one round trip.
		if predicted, err := r.resolutions.resolveName(r.caller, name); err == nil {
			groups = appendShardGroups(groups, predicted.selectCollections(path))
		}
	}
	if err := r.applyConsistency(ctx, consistency, groups...); err != nil {
		return nil, nil, err
	}
	resolved, err := r.resolveName(ctx, name)
	if err != nil {
		return nil, nil, err
	}
	groups = appendShardGroups(groups, resolved.selectCollections(path))
	if err := r.applyConsistency(ctx, consistency, groups...); err != nil {
		return nil, nil, err
	}
	if err := r.preferLeader(ctx, groups[2:]); err != nil {
		return nil, nil, err
	}
	r.readGroups = groups
	if resolved, err = r.withholdItems(ctx, resolved); err != nil {
		return nil, nil, err
	}
	return resolved, groups, r.waitForItems(ctx, resolved.Project, groups)
}

func appendShardGroups(groups []raftgroup.ID, collections []*pb.Collection) []raftgroup.ID {
	for _, collection := range collections {
		if group := raftgroup.GetIndexID(collection.Shard); !slices.Contains(groups, group) {
			groups = append(groups, group)
		}
	}
	return groups
}

// waitForItems waits until those of groups that are shards hold the items of project, if any.
func (r *request) waitForItems(ctx context.Context, project *pb.Project, groups []raftgroup.ID) error {
	for _, position := range project.GetPositions() {
		if slices.Contains(groups, position.Group) {
			if err := r.waitApplied(ctx, position.Group, position.Index); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *server) getStalenessNanos(groups []raftgroup.ID) int64 {
	var staleness time.Duration
	for _, group := range groups {
		staleness = max(staleness, s.replica.GetStaleness(group))
	}
	return int64(staleness)
}

// checkStaleness returns errcode.Unavailable if a group that the request has read is too old to report an absence.
func (r *request) checkStaleness() error {
	isStale := func(group raftgroup.ID) bool {
		return r.replica.GetStaleness(group) > maxStaleness && !slices.Contains(r.confirmedGroups, group)
	}
	if isStale(raftgroup.Access) || slices.ContainsFunc(r.readGroups, isStale) {
		return errcode.New(errcode.Unavailable, "the core of site %s has not confirmed its state with a majority for more than %s", r.runtime.Principal.Site, maxStaleness)
	}
	return nil
}
