package view

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/network/readpositions"
)

const (
	// MaxStaleness is the age of a group past which an absence is not reported. It is
	// half of the 30 seconds within which a member must see a grant.
	MaxStaleness = 15 * time.Second
	// MaxLookupStaleness is the age past which a group serves no lookup. A group that has not been
	// confirmed since the process started is older, so a core with an old disk catches up first.
	MaxLookupStaleness = time.Hour
	// MaxConnectedStaleness is the age up to which a group shows that the site reaches a majority. Each group
	// is confirmed every second.
	MaxConnectedStaleness = 5 * time.Second
	// maxShardLag is how long a shard may lack a committed entry before lookups prefer its leader. It
	// is above the delay of a learner that keeps up: a round trip of 150 ms and 100 ms of batching.
	maxShardLag = 400 * time.Millisecond
	// maxLeaderSilence is the silence after which a leader is not preferred to stale local state.
	maxLeaderSilence = 1500 * time.Millisecond
	// maxCatchUpWait is how long a request waits for the local replica before it is forwarded. It
	// is two of the longest round trips, which is about what forwarding costs.
	maxCatchUpWait = 300 * time.Millisecond
	// A forwarded request crosses the link that delays the entries. So both limits grow by linkDelayFactor times that
	// link's delay, which covers two hops with a few retransmissions, and by at most maxLinkAllowance.
	linkDelayFactor  = 16
	maxLinkAllowance = 4 * time.Second
	// leaderAvoidanceDuration is how long lookups stay local after a congested link has carried none in time.
	leaderAvoidanceDuration = 10 * time.Second
	// MaxConsensusWait bounds a wait that forwarding cannot shorten. It spans an election.
	MaxConsensusWait = 10 * time.Second
)

var ErrWouldWait = errcode.New(errcode.Unavailable, "the local replica cannot answer without waiting")

// lagState is what requests have learned about the local replica of one group.
type lagState struct {
	// missedIndex is the last log index that a request waited for in vain. The group counts as
	// lagging until it has applied that index.
	missedIndex atomic.Uint64
	// leaderReplyCount counts the replies that came from the group's leader. The local replica is
	// known to be as new as the first coveredReplyCount of them.
	leaderReplyCount, coveredReplyCount atomic.Uint64
	// timeout is the last forwarded lookup that exceeded maxLeaderSilence on a congested link, or nil.
	timeout atomic.Pointer[leaderTimeout]

	mutex           sync.Mutex
	leaderReplyTime time.Time // of the last reply
}

func (s *lagState) recordLeaderReply() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.leaderReplyTime = time.Now()
	s.leaderReplyCount.Add(1)
}

type leaderTimeout struct {
	leader string
	time   time.Time
}

// isAvoided reports whether leader has recently failed to answer a lookup in time, so that more lookups would add to its
// backlog. It returns false while the local replica, which is confirmed up to confirmedTime, may be older than a reply.
func (s *lagState) isAvoided(leader string, confirmedTime time.Time) bool {
	timeout := s.timeout.Load()
	if timeout == nil || timeout.leader != leader || time.Since(timeout.time) >= leaderAvoidanceDuration {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return confirmedTime.After(s.leaderReplyTime)
}

// getLinkAllowance returns the lag of group that a congested link to its leader explains.
func (c *Core) getLinkAllowance(group raftgroup.ID) time.Duration {
	return min(linkDelayFactor*c.Replica.GetLinkDelay(group), maxLinkAllowance)
}

// Request is the state of one call. It is not safe for concurrent use.
type Request struct {
	*Core
	// Caller is the peer, or the peer of the core that forwarded the call.
	Caller principal.Principal
	// canForward is false for a call that has been forwarded, or that is never forwarded.
	canForward bool
	// MustNotWait turns every wait into ErrWouldWait.
	MustNotWait bool
	// ConfirmedGroups have applied every write that was acknowledged before the call arrived.
	ConfirmedGroups []raftgroup.ID
	// ReadGroups are those of the last PrepareRead.
	ReadGroups []raftgroup.ID
	// trackedGroups and receivedPositions are those of the last ApplyReadPositions.
	trackedGroups     []raftgroup.ID
	receivedPositions readpositions.List
	// resolvedIndex is an index of the access log that the last ResolveName has included.
	resolvedIndex uint64
	// Progress is set for a streamed change of items.
	Progress *ProgressReporter
	// isPredicting is set in the request of PredictRecord that makes prediction. It takes every group as confirmed.
	isPredicting bool
	prediction   *prediction
}

// ConfirmGroups makes the local replica of groups linearizable for this request.
func (r *Request) ConfirmGroups(ctx context.Context, groups ...raftgroup.ID) error {
	var pending []raftgroup.ID
	for _, group := range groups {
		if !slices.Contains(r.ConfirmedGroups, group) && !slices.Contains(pending, group) {
			pending = append(pending, group)
		}
	}
	if len(pending) == 0 || r.isPredicting {
		r.ConfirmedGroups = append(r.ConfirmedGroups, pending...)
		return nil
	}
	if r.MustNotWait {
		return ErrWouldWait
	}
	ctx, cancel := context.WithTimeout(ctx, MaxConsensusWait)
	defer cancel()
	tasks, ctx := errgroup.WithContext(ctx)
	for _, group := range pending {
		tasks.Go(func() error {
			defer r.Replica.BeginReadAgreement(group)()
			readIndex, err := r.Replica.GetReadIndex(ctx, group)
			if err == nil {
				err = r.WaitApplied(ctx, group, readIndex)
			}
			if err != nil {
				return err
			}
			return r.Replica.WaitReadAgreement(ctx, group, readIndex)
		})
	}
	if err := tasks.Wait(); err != nil {
		return err
	}
	r.ConfirmedGroups = append(r.ConfirmedGroups, pending...)
	return nil
}

// WaitApplied waits for a committed log index, or returns a *laggingError if the leader of group
// can answer sooner.
func (r *Request) WaitApplied(ctx context.Context, group raftgroup.ID, logIndex uint64) error {
	if r.WaitAppliedWithTimeout(ctx, group, logIndex) {
		return nil
	}
	if r.MustNotWait {
		return ErrWouldWait
	}
	if leader := r.findRemoteLeader(group); leader != "" && ctx.Err() == nil {
		if !r.isLagging(group) {
			r.lagStates[group].missedIndex.Store(logIndex)
		}
		return &laggingError{group: group, leader: leader}
	}
	ctx, cancel := context.WithTimeout(ctx, MaxConsensusWait)
	defer cancel()
	if err := r.Replica.WaitApplied(ctx, group, logIndex); err != nil {
		return errcode.New(errcode.Unavailable, "the core of site %s has not applied index %d of group %d: %v", r.Runtime.Principal.Site, logIndex, group, err)
	}
	return nil
}

// findRemoteLeader returns the site to which the request can be forwarded for group, or "".
func (r *Request) findRemoteLeader(group raftgroup.ID) string {
	if leader := r.Replica.GetStatus(group).Leader; r.canForward && leader != r.Runtime.Principal.Site {
		return leader
	}
	return ""
}

// PreferLeader returns an optional *laggingError if one of shards has fallen behind while this site
// is connected, as it does during a rescan that a thin link cannot carry. The shard serves lookups
// again once it is as new as the leader's replies, so that a file that was shown does not vanish.
func (r *Request) PreferLeader(ctx context.Context, shards []raftgroup.ID) error {
	for _, group := range shards {
		state, lag := &r.lagStates[group], r.Replica.GetLag(group)
		isBehind := lag > maxShardLag && lag > maxShardLag+r.getLinkAllowance(group)
		replyCount := state.leaderReplyCount.Load()
		if !isBehind && state.coveredReplyCount.Load() == replyCount || slices.Contains(r.ConfirmedGroups, group) {
			continue
		}
		leader := r.findRemoteLeader(group)
		if leader == "" || state.isAvoided(leader, r.GetConfirmedTime(group)) || time.Since(r.Replica.GetPeers()[leader].LastHeard) >= maxLeaderSilence {
			continue
		}
		if !isBehind {
			confirmCtx, cancel := context.WithTimeout(ctx, maxLeaderSilence)
			isBehind = r.ConfirmGroups(confirmCtx, group) != nil
			cancel()
		}
		if isBehind {
			return &laggingError{group: group, leader: leader, isOptional: true}
		}
		state.coveredReplyCount.Store(replyCount)
	}
	return nil
}

func (c *Core) isLagging(group raftgroup.ID) bool {
	return c.Replica.GetAppliedIndex(group) < c.lagStates[group].missedIndex.Load()
}

// WaitAppliedWithTimeout reports whether logIndex is applied within maxCatchUpWait, or the link's allowance if that is
// longer. It does not wait for a group that is known to lag.
func (r *Request) WaitAppliedWithTimeout(ctx context.Context, group raftgroup.ID, logIndex uint64) bool {
	if r.Replica.GetAppliedIndex(group) >= logIndex {
		return true
	}
	if r.MustNotWait || r.isLagging(group) {
		return false
	}
	for startTime := time.Now(); ; {
		intervalCtx, cancel := context.WithTimeout(ctx, maxCatchUpWait)
		err := r.Replica.WaitApplied(intervalCtx, group, logIndex)
		hasTimedOut := intervalCtx.Err() != nil && ctx.Err() == nil
		cancel()
		if err == nil || !hasTimedOut || time.Since(startTime) >= r.getLinkAllowance(group) {
			return err == nil
		}
	}
}

// isTooStale reports whether group may serve no lookup. While another group is current, the site is not
// partitioned, and other cores can give a better answer.
func (c *Core) isTooStale(group raftgroup.ID) bool {
	staleness := c.Replica.GetStaleness(group)
	for other := 0; staleness > MaxStaleness && other < c.Replica.GetGroupCount(); other++ {
		if c.Replica.GetStaleness(raftgroup.ID(other)) < MaxConnectedStaleness {
			return true
		}
	}
	return staleness > MaxLookupStaleness
}

// ApplyConsistency brings groups to the state that the client asked for. It applies only the read position of the access
// group, since a lookup that PreferLeader forwards need not wait for the others.
func (r *Request) ApplyConsistency(ctx context.Context, consistency *pb.Consistency, groups ...raftgroup.ID) error {
	if consistency.GetLinearizable() || slices.ContainsFunc(groups, r.isTooStale) {
		if err := r.ConfirmGroups(ctx, groups...); err != nil {
			return err
		}
	}
	for _, position := range consistency.GetMinPositions() {
		if slices.Contains(groups, position.Group) {
			if err := r.requireIndex(ctx, position.Group, position.Index); err != nil {
				return err
			}
		}
	}
	if i := slices.Index(groups, raftgroup.Access); i >= 0 {
		return r.ApplyReadPositions(ctx, consistency, groups[i:i+1]...)
	}
	return nil
}

// requireIndex waits for an index that the client has written or read.
func (r *Request) requireIndex(ctx context.Context, group raftgroup.ID, logIndex uint64) error {
	if slices.Contains(r.ConfirmedGroups, group) || r.WaitAppliedWithTimeout(ctx, group, logIndex) {
		return nil
	}
	// A linearizable read covers the index, and also ends for one that the log never reaches.
	return r.ConfirmGroups(ctx, group)
}

// CheckAccess runs check on the local access state, and again on linearizable state if it refuses.
func (r *Request) CheckAccess(ctx context.Context, check func() error) error {
	err := check()
	if !errcode.IsRefusal(err) || slices.Contains(r.ConfirmedGroups, raftgroup.Access) {
		return err
	}
	if err := r.ConfirmGroups(ctx, raftgroup.Access); err != nil {
		return err
	}
	return check()
}

// ResolveName returns what the caller may see of name.
func (r *Request) ResolveName(ctx context.Context, name string) (resolved *Resolution, err error) {
	err = r.CheckAccess(ctx, func() error {
		r.resolvedIndex = r.Replica.GetAppliedIndex(raftgroup.Access)
		resolved, err = r.Resolutions.ResolveName(r.Caller, name)
		return err
	})
	return resolved, err
}

func AppendShardGroups(groups []raftgroup.ID, collections []*pb.Collection) []raftgroup.ID {
	for _, collection := range collections {
		if group := raftgroup.GetIndexID(collection.Shard); !slices.Contains(groups, group) {
			groups = append(groups, group)
		}
	}
	return groups
}

// WaitForItems waits until those of groups that are shards hold the items of project, if any.
func (r *Request) WaitForItems(ctx context.Context, project *pb.Project, groups []raftgroup.ID) error {
	for _, position := range project.GetPositions() {
		if slices.Contains(groups, position.Group) {
			if err := r.WaitApplied(ctx, position.Group, position.Index); err != nil {
				return err
			}
		}
	}
	return nil
}

// GetConfirmedTime returns a time such that each later read of groups has every command committed before it.
func (c *Core) GetConfirmedTime(groups ...raftgroup.ID) time.Time {
	now, staleness := time.Now(), time.Duration(0)
	for _, group := range groups {
		staleness = max(staleness, c.Replica.GetStaleness(group))
	}
	return now.Add(-staleness)
}

// CheckStaleness returns errcode.Unavailable if a group that the request has read is too old to report an absence.
func (r *Request) CheckStaleness() error {
	isStale := func(group raftgroup.ID) bool {
		return r.Replica.GetStaleness(group) > MaxStaleness && !slices.Contains(r.ConfirmedGroups, group)
	}
	if isStale(raftgroup.Access) || slices.ContainsFunc(r.ReadGroups, isStale) {
		return errcode.New(errcode.Unavailable, "the core of site %s has not confirmed its state with a majority for more than %s", r.Runtime.Principal.Site, MaxStaleness)
	}
	return nil
}
