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
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/state/access/keyepoch"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// These durations affect progress only. The state machine decides whether a step is safe.
const (
	// joinGracePeriod is how long after the last join the coordinator waits for sites without a
	// share. It turns a burst of new sites into few resharings.
	joinGracePeriod = 3 * time.Second
	// phaseTimeout is the time without progress after which a deal or confirm phase is abandoned.
	phaseTimeout = 20 * time.Second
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
	directory, directoryErr := membership.GetDirectory(view)
	view.Close()
	if err := cmp.Or(stateErr, directoryErr); err != nil {
		return err
	}
	now := time.Now()
	if c.stateSince.IsZero() || state.GetVersion() != c.stateVersion {
		c.stateVersion, c.stateSince = state.GetVersion(), now
	}
	command := chooseCommand(state, keyepoch.GetEligibleSites(directory), now, now.Sub(c.stateSince))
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

// chooseCommand returns the coordinator's next step, or nil. state has not changed for idleTime.
//
// The join phase has no timeout: while a holder is away, one attempt stays open and costs nothing.
func chooseCommand(state *pb.KeyState, eligibleSites []string, now time.Time, idleTime time.Duration) *pb.KeyCommand {
	attempt := state.GetAttempt()
	isNeeded := keyepoch.IsAttemptNeeded(state.GetCurrent(), eligibleSites, now.UnixNano())
	abandon := &pb.KeyCommand{Epoch: attempt.GetEpoch(), Step: &pb.KeyCommand_Abandon{Abandon: new(pb.Empty)}}
	switch {
	case attempt == nil:
		if isNeeded && idleTime >= getRetryDelay(state.GetLastEpoch()-state.GetCurrent().GetEpoch()) {
			return &pb.KeyCommand{Epoch: state.GetLastEpoch() + 1, Step: &pb.KeyCommand_Open{Open: new(pb.Empty)}}
		}
	case attempt.GetPhase() != pb.KeyPhase_KEY_PHASE_JOIN:
		isLost := func(participant *pb.KeyParticipant) bool {
			return !slices.Contains(eligibleSites, participant.GetSite())
		}
		if idleTime >= phaseTimeout || slices.ContainsFunc(attempt.GetParticipants(), isLost) {
			return abandon
		}
	case !isNeeded:
		return abandon
	default:
		plan, err := keyepoch.PlanDealing(state, eligibleSites, now.UnixNano())
		if err == nil && (len(plan.GetParticipants()) == len(eligibleSites) || idleTime >= joinGracePeriod) {
			return &pb.KeyCommand{Epoch: attempt.GetEpoch(), Step: &pb.KeyCommand_StartDealing{StartDealing: new(pb.Empty)}}
		}
	}
	return nil
}

func getRetryDelay(failureCount uint64) time.Duration {
	if failureCount == 0 {
		return 0
	}
	return attemptBackoff.GetDelay(int(min(failureCount-1, math.MaxInt)))
}
