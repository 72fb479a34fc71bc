// Package revocations keeps the revocations of a restored history final if that restore is undone. `core reset` saves
// them in the core's state directory, and the core repeats them once it follows an earlier history.
package revocations

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/logcommand"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

const (
	stateFileName = "pending-revocations"
	retryInterval = 500 * time.Millisecond
	// consensusTimeout spans an election.
	consensusTimeout = 10 * time.Second
	// postponementTimeout bounds the time for which failing removals postpone the disabling of their users.
	postponementTimeout = 2 * time.Minute
)

// List is the content of the state file. It covers all sites, since the state shows whether another core has repeated a change.
type List struct {
	Grants      []sharing.Revocation    `json:"grants"`
	Credentials []membership.Revocation `json:"credentials"`
	Removals    []sharing.Removal       `json:"removals"`
}

// ReadList returns what the core of siteName would have to repeat of the access state in reader.
func ReadList(reader kv.Reader, siteName string) (*List, error) {
	grants, grantErr := sharing.ListRevocations(reader)
	credentials, err := membership.ListRevocations(reader, siteName, func(site string) (bool, error) {
		policy, err := sharing.GetSiteGuestPolicy(reader, site)
		return policy == pb.GuestPolicy_GUEST_POLICY_FORBIDDEN, err
	})
	removals, removalErr := sharing.ListRemovals(reader)
	return &List{grants, credentials, removals}, cmp.Or(grantErr, err, removalErr)
}

// Save replaces the state file, or removes it if l is empty.
func (l *List) Save(state *statedir.Store) error {
	if len(l.Grants)+len(l.Credentials)+len(l.Removals) == 0 {
		return state.Remove(stateFileName)
	}
	encoded, err := json.Marshal(l)
	if err != nil {
		return err
	}
	return state.Write(stateFileName, encoded)
}

// RepeatSaved returns once every saved revocation is repeated or obsolete, or ctx ends.
func RepeatSaved(ctx context.Context, runtime *node.Runtime, replica *consensus.Node) {
	encoded, err := runtime.State.Read(stateFileName)
	r := &repeater{runtime: runtime, replica: replica}
	if errors.Is(err, fs.ErrNotExist) {
		return
	} else if err := cmp.Or(err, json.Unmarshal(encoded, &r.pending)); err != nil {
		runtime.Logger.Error("cannot read the revocations that 'core reset' has saved", "error", err)
		return
	}
	for range timing.Repeat(ctx, retryInterval, timing.Immediately, timing.FixedDelay) {
		if r.waitLinearizable(ctx, raftgroup.Access) != nil {
			continue
		}
		err := errors.Join(r.repeatPending(ctx), r.pending.Save(runtime.State))
		if err == nil {
			return
		}
		runtime.Logger.Warn("cannot repeat the revocations of an undone restore yet", "error", err)
	}
}

type repeater struct {
	runtime *node.Runtime
	replica *consensus.Node
	pending List
	// firstFailureTime is zero until a removal fails.
	firstFailureTime time.Time
}

func (r *repeater) waitLinearizable(ctx context.Context, group raftgroup.ID) error {
	ctx, cancel := context.WithTimeout(ctx, consensusTimeout)
	defer cancel()
	return r.replica.WaitLinearizable(ctx, group)
}

// repeatPending skips the revocations that the replica's history has, or that precede its restore, which suspends access.
// The credentials follow the grants, since a disabled user revokes none. The removals wait for the other Raft groups.
func (r *repeater) repeatPending(ctx context.Context) error {
	appliedIndex := r.replica.GetAppliedIndex(raftgroup.Access)
	for ; len(r.pending.Grants) > 0; r.pending.Grants = r.pending.Grants[1:] {
		if !raftgroup.IsLaterHistory(r.pending.Grants[0].LogIndex, appliedIndex) {
			continue
		}
		readIndex := r.replica.GetAppliedIndex(raftgroup.Access)
		commands, err := r.pending.Grants[0].ListCommands(r.replica.GetReader(raftgroup.Access), readIndex, time.Now().Add(consensusTimeout))
		for i := 0; i < len(commands) && err == nil; i++ {
			err = r.proposeCommand(ctx, &pb.AccessCommand{Command: &pb.AccessCommand_Sharing{Sharing: commands[i]}})
		}
		if err != nil {
			return err
		}
	}
	if err := r.repeatCredentials(ctx, appliedIndex); err != nil {
		return err
	}
	err := r.drainRemovals(func(removal sharing.Removal) error {
		if !raftgroup.IsLaterHistory(removal.LogIndex, appliedIndex) {
			return nil
		}
		return r.repeatRemoval(ctx, removal)
	})
	if err != nil {
		return err
	}
	return r.repeatCredentials(ctx, appliedIndex)
}

// drainRemovals stops at the first removal for which repeat fails, and moves it to the end, so that it blocks no other.
func (r *repeater) drainRemovals(repeat func(sharing.Removal) error) error {
	for len(r.pending.Removals) > 0 {
		removal := r.pending.Removals[0]
		r.pending.Removals = r.pending.Removals[1:]
		if err := repeat(removal); err != nil {
			r.pending.Removals = append(r.pending.Removals, removal)
			if r.firstFailureTime.IsZero() {
				r.firstFailureTime = time.Now()
			}
			return err
		}
	}
	return nil
}

// isPostponed reports whether revocation disables a user for whom a pending removal may act, until postponementTimeout.
func (r *repeater) isPostponed(revocation membership.Revocation) bool {
	address := revocation.Name + "@" + revocation.Site
	needsUser := func(removal sharing.Removal) bool { return removal.User == address || removal.Owner == address }
	isTimedOut := !r.firstFailureTime.IsZero() && time.Since(r.firstFailureTime) >= postponementTimeout
	return revocation.IsDisabling && !isTimedOut && slices.ContainsFunc(r.pending.Removals, needsUser)
}

func (r *repeater) repeatCredentials(ctx context.Context, appliedIndex uint64) (err error) {
	r.pending.Credentials = slices.DeleteFunc(r.pending.Credentials, func(revocation membership.Revocation) bool {
		if !raftgroup.IsLaterHistory(revocation.LogIndex, appliedIndex) {
			return true
		}
		if err != nil || r.isPostponed(revocation) {
			return false
		}
		var command *pb.AccessCommand
		if command, err = revocation.FindCommand(r.replica.GetReader(raftgroup.Access)); command != nil {
			err = r.proposeCommand(ctx, command)
		}
		return err == nil
	})
	return err
}

// proposeCommand returns nil for a command that the surviving history rejects, as it would have rejected the original.
// The local replica then includes an accepted command.
func (r *repeater) proposeCommand(ctx context.Context, command *pb.AccessCommand) error {
	// Waiting for an upgrade would hold back the other revocations.
	if _, err := logcommand.Encode(command, r.replica.GetVersion(raftgroup.Access)); err != nil {
		r.runtime.Logger.Warn("a revocation of an undone restore is rejected", "command", command.String(), "error", err)
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, consensusTimeout)
	defer cancel()
	result, err := r.replica.Propose(ctx, consensus.Proposal{Group: raftgroup.Access, Message: command})
	switch {
	case err == nil:
		r.runtime.Logger.Info("repeated a revocation of an undone restore", "command", command.String())
		return r.replica.WaitApplied(ctx, raftgroup.Access, result.Index)
	case errcode.IsRefusal(err) || errcode.Get(err) == errcode.Invalid:
		r.runtime.Logger.Warn("a revocation of an undone restore is rejected", "command", command.String(), "error", err)
		return nil
	}
	return err
}
