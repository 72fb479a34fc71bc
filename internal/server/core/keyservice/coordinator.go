package keyservice

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/retry"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/state/access/keyepoch"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// These durations affect progress only. The state machine decides whether a step is safe.
const (
	// joinGracePeriod is how long after the last join the coordinator waits for sites without a
	// share. It turns a burst of new sites into few resharings.
	joinGracePeriod = 3 * time.Second
	// phaseTimeout is the time without progress after which a deal or confirm phase is abandoned.
	phaseTimeout = 20 * time.Second
	// brokenLinkDelay exceeds the time in which a site that most voters cannot reach is marked down.
	brokenLinkDelay = 15 * time.Second
	// passInterval is the longest time between two passes, when no entry is applied.
	passInterval    = 500 * time.Millisecond
	proposalTimeout = 10 * time.Second
)

// attemptBackoff delays another attempt after consecutive failed ones.
var attemptBackoff = retry.Backoff{MinDelay: 250 * time.Millisecond, MaxDelay: time.Minute}

// coordinator acts while its replica leads the access group. Its own state is only timing, so any
// new leader continues the open attempt.
type coordinator struct {
	replica *consensus.Node
	monitor *Monitor
	logger  *slog.Logger

	// stateVersion was first seen at stateSince.
	stateVersion uint64
	stateSince   time.Time
}

func (c *coordinator) runLoop(ctx context.Context) error {
	for ctx.Err() == nil {
		appliedIndex := c.replica.GetAppliedIndex(raftgroup.Access)
		if !c.replica.IsLeader(raftgroup.Access) {
			c.stateSince = time.Time{}
		} else if err := c.runPass(ctx); err != nil && ctx.Err() == nil {
			if errcode.Get(err) != errcode.Conflict {
				c.logger.Warn("key coordination failed", "error", err)
			}
			// A rejected proposal is an entry too, and must not start the next pass.
			_ = timing.Sleep(ctx, passInterval)
		}
		waitForEntry(ctx, c.replica, appliedIndex, passInterval)
	}
	return nil
}

func (c *coordinator) runPass(ctx context.Context) error {
	view := c.replica.OpenView(raftgroup.Access)
	state, stateErr := keyepoch.GetState(view)
	registry, registryErr := membership.GetRegistry(view)
	view.Close()
	if err := cmp.Or(stateErr, registryErr); err != nil {
		return err
	}
	now := time.Now()
	if c.stateSince.IsZero() || state.GetVersion() != c.stateVersion {
		c.stateVersion, c.stateSince = state.GetVersion(), now
	}
	logNanos := c.replica.GetUnixNanos()
	observed := observation{
		state: state, registry: registry, now: time.Unix(0, logNanos), idleTime: now.Sub(c.stateSince),
		evidence:    c.monitor.getEvidence(),
		silentSites: c.monitor.listSilentSites(time.Duration(registry.GetRepairGracePeriodNs())),
	}
	for _, site := range c.monitor.listSilentSites(brokenLinkDelay) {
		if time.Since(c.replica.GetPeers()[site].LastAnswered) > brokenLinkDelay {
			observed.presumeRunning(site)
		}
	}
	command := chooseCommand(observed)
	if command == nil {
		return nil
	}
	if command.GetAbandon() != nil {
		c.logger.Info("abandoning key attempt", "epoch", command.GetEpoch(), "phase", state.GetAttempt().GetPhase())
	}
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	return proposeCommand(ctx, c.replica, command)
}

// observation is what the coordinator knows in one pass.
type observation struct {
	state    *pb.KeyState
	registry *pb.SiteRegistry
	evidence keyepoch.Evidence
	// silentSites have not answered for the grace period.
	silentSites []string
	now         time.Time
	// idleTime is how long state has not changed.
	idleTime time.Duration
}

// presumeRunning lets attempts wait for a holder that only this core cannot reach, since it joins them through
// another core. A site that lacks a share stays absent, because attempts would finish without it and repeat.
func (o observation) presumeRunning(site string) {
	lacksShare := func(key *pb.KeyEpoch) bool { return !keyepoch.HasShare(key, site) }
	if placement.IsOnline(membership.FindSite(o.registry, site).GetState()) &&
		!slices.Contains(o.silentSites, site) && !slices.ContainsFunc(keyepoch.ListKeys(o.state), lacksShare) {
		o.evidence[site] = nil
	}
}

func (o observation) getVersion() uint32 { return version.Decode(o.registry.GetFederationVersion()) }

func (o observation) listNextHolders(keyID uint64, excludedSites []string) []string {
	return keyepoch.ListNextHolders(keyepoch.ListKeys(o.state), keyID, o.registry, excludedSites, o.getVersion())
}

func (o observation) listAbsentSites(sites []string) (absentSites []string) {
	for _, site := range sites {
		if _, hasAnswered := o.evidence[site]; !hasAnswered {
			absentSites = append(absentSites, site)
		}
	}
	return absentSites
}

// task is an attempt that is needed and can finish now.
type task struct {
	// keyID is that of the next epoch if isNewKey is set.
	keyID    uint64
	isNewKey bool
	source   *pb.KeyEpoch
	// excludedSites do not answer, and need not be awaited.
	excludedSites []string
}

// planTask returns the task of the key with keyID, or false. It waits for a holder that does not
// answer, until that holder is silent.
func (o observation) planTask(keyID uint64) (task, bool) {
	keys, eligibleSites := keyepoch.ListKeys(o.state), keyepoch.GetEligibleSites(o.registry)
	current := keys.Find(keyID)
	planned := task{keyID: keyID, isNewKey: current == nil}
	leavingSites := keyepoch.ListLeavingSites(o.registry)
	absentSites := o.listAbsentSites(eligibleSites)
	if keyepoch.NeedsLeavingSites(keys, keyID, keyepoch.RemoveSites(eligibleSites, absentSites)) {
		absentSites = append(absentSites, o.listAbsentSites(leavingSites)...)
	}
	for _, site := range absentSites {
		if keyepoch.HasShare(current, site) && !slices.Contains(o.silentSites, site) {
			return task{}, false
		}
	}
	planned.excludedSites = absentSites
	source := o.evidence.SelectEpoch(current)
	if source != current {
		planned.source = source
	}
	sites := o.listNextHolders(keyID, absentSites)
	holders := o.evidence.ListHolders(source)
	dealerCount := len(holders) - len(keyepoch.RemoveSites(holders, sites))
	isNeeded := keyepoch.IsAttemptNeeded(keys, keyID, sites, o.now.UnixNano())
	return planned, isNeeded && dealerCount >= int(source.GetThreshold())
}

// listTasks returns the tasks in order of priority. Writes wait for a new key, so that comes first.
func (o observation) listTasks(nextEpoch uint64) (tasks []task) {
	keys := keyepoch.ListKeys(o.state)
	var keyIDs []uint64
	if len(keys) == 0 {
		keyIDs = []uint64{0}
	} else if keyepoch.GetNewKeyReason(keys, o.registry) != "" {
		keyIDs = []uint64{nextEpoch}
	}
	for _, key := range slices.Backward(keys) {
		keyIDs = append(keyIDs, key.GetKeyId())
	}
	for _, keyID := range keyIDs {
		if planned, isReady := o.planTask(keyID); isReady {
			tasks = append(tasks, planned)
		}
	}
	return tasks
}

// chooseCommand returns the coordinator's next step, or nil.
func chooseCommand(o observation) *pb.KeyCommand {
	attempt, eligibleSites := o.state.GetAttempt(), keyepoch.GetEligibleSites(o.registry)
	if attempt == nil {
		lastEpoch := o.state.GetLastEpoch()
		failureCount := lastEpoch - max(keyepoch.ListKeys(o.state).GetNewestEpoch(), o.state.GetRestoredEpoch())
		tasks := o.listTasks(lastEpoch + 1)
		if len(tasks) == 0 || o.idleTime < getRetryDelay(failureCount) {
			return nil
		}
		return &pb.KeyCommand{
			Epoch: lastEpoch + 1, KeyId: tasks[0].keyID, Source: tasks[0].source,
			Step: &pb.KeyCommand_Open{Open: new(pb.Empty)},
		}
	}
	abandon := &pb.KeyCommand{Epoch: attempt.GetEpoch(), Step: &pb.KeyCommand_Abandon{Abandon: new(pb.Empty)}}
	if attempt.GetPhase() != pb.KeyPhase_KEY_PHASE_JOIN {
		eligibleSites = append(eligibleSites, keyepoch.ListLeavingSites(o.registry)...)
		isLost := func(participant *pb.KeyParticipant) bool {
			return !slices.Contains(eligibleSites, participant.GetSite())
		}
		if o.idleTime >= phaseTimeout || slices.ContainsFunc(attempt.GetParticipants(), isLost) {
			return abandon
		}
		return nil
	}
	tasks := o.listTasks(attempt.GetEpoch())
	index := slices.IndexFunc(tasks, func(planned task) bool {
		return planned.keyID == attempt.GetKeyId() && planned.source.GetEpoch() == attempt.GetSource().GetEpoch()
	})
	if index < 0 || index > 0 && tasks[0].isNewKey {
		return abandon
	}
	excludedSites := tasks[index].excludedSites
	plan, err := keyepoch.PlanDealing(o.state, o.listNextHolders(attempt.GetKeyId(), excludedSites), o.now.UnixNano())
	isIncomplete := len(plan.GetParticipants()) < len(o.listNextHolders(attempt.GetKeyId(), nil))
	if err != nil || isIncomplete && o.idleTime < joinGracePeriod {
		return nil
	}
	return &pb.KeyCommand{
		Epoch: attempt.GetEpoch(), ExcludedSites: excludedSites,
		Step: &pb.KeyCommand_StartDealing{StartDealing: new(pb.Empty)},
	}
}

func getRetryDelay(failureCount uint64) time.Duration {
	if failureCount == 0 {
		return 0
	}
	return attemptBackoff.GetDelay(int(min(failureCount-1, math.MaxInt)))
}
