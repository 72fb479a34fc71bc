package consensus

import (
	"context"
	"strings"
	"time"

	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/logcommand"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// activationCheckInterval is how soon a group's leader notices that the group has work left.
const activationCheckInterval = 250 * time.Millisecond

// versionPollInterval is short because it also delays the loops of a core that has just joined.
const versionPollInterval = 20 * time.Millisecond

// GetVersion returns the federation version of the local state of group.
func (n *Node) GetVersion(group raftgroup.ID) uint32 {
	return protocol.GetVersion(n.groups[group].publishedState.Load())
}

// GetActiveVersion returns the lowest federation version of the groups that this replica has received.
func (n *Node) GetActiveVersion() uint32 {
	active := version.Supported
	for _, group := range n.groups {
		if state := group.publishedState.Load(); state.GetIndex() > 0 {
			active = min(active, protocol.GetVersion(state))
		}
	}
	return active
}

// WaitForVersion waits until this replica has the access group, and GetActiveVersion is at least
// required. It reports false if ctx ends first.
func (n *Node) WaitForVersion(ctx context.Context, required uint32) bool {
	for range timing.Repeat(ctx, versionPollInterval, timing.Immediately) {
		if min(n.GetVersion(raftgroup.Access), n.GetActiveVersion()) >= required {
			return true
		}
	}
	return false
}

// GetRollbackVersion returns the lowest federation version whose release opens this replica.
func (n *Node) GetRollbackVersion() uint32 { return n.store.GetFormatVersion() }

// EndRollback durably raises GetRollbackVersion to version.Supported.
func (n *Node) EndRollback() error { return n.store.RaiseFormatVersion(version.Supported) }

// Activate commits the activation of version.Supported in the access group, unless its machine
// rejects command. Every site that is not lost must have called EndRollback. The other groups follow.
func (n *Node) Activate(ctx context.Context, command proto.Message) error {
	_, err := n.Propose(ctx, Proposal{Group: raftgroup.Access, Message: command, activatedVersion: version.Supported})
	return err
}

// SetUpgradeBlockers sets the reasons that a proposal reports if it needs an inactive version.
func (n *Node) SetUpgradeBlockers(blockers []string) { n.upgradeBlockers.Store(&blockers) }

func (n *Node) encodeCommand(proposal *Proposal) ([]byte, error) {
	encoded, err := logcommand.Encode(proposal.Message, max(n.GetVersion(proposal.Group), proposal.activatedVersion))
	if blockers := n.upgradeBlockers.Load(); errcode.Get(err) == errcode.Unavailable && blockers != nil && len(*blockers) > 0 {
		return nil, errcode.New(errcode.Unavailable, "%w; %s", err, strings.Join(*blockers, "; "))
	}
	return encoded, err
}

// followActivation, while this node leads the group, activates the version of the access group in
// it, and then digests its state in steps.
func (g *groupState) followActivation(ctx context.Context) error {
	for n := g.node; ctx.Err() == nil; {
		proposal, state := Proposal{Group: g.id}, g.publishedState.Load()
		switch accessVersion := n.GetVersion(raftgroup.Access); {
		case protocol.GetVersion(state) < accessVersion:
			proposal.activatedVersion = accessVersion
		case protocol.GetVersion(state) >= version.V2 && state.GetDigestEndIndex() == 0:
			proposal.continuesDigest = true
		case protocol.GetVersion(state) == version.Supported:
			return nil
		}
		if g.isLeader.Load() && (proposal.activatedVersion != 0 || proposal.continuesDigest) {
			result, err := n.Propose(ctx, proposal)
			if err == nil && n.WaitApplied(ctx, g.id, result.Index) == nil {
				continue
			}
		}
		_ = timing.Sleep(ctx, activationCheckInterval)
	}
	return nil
}

// checkReceiverVersion fails if the other end of a stream does not support the active version.
func (n *Node) checkReceiverVersion(streamContext context.Context) error {
	receiver, _ := peer.FromContext(streamContext)
	sharedVersion, requiredVersion := transport.GetSharedVersion(receiver), max(n.GetVersion(raftgroup.Access), version.Minimum)
	if sharedVersion < requiredVersion {
		return errcode.New(errcode.Unavailable, "the receiver supports federation version %d, expected at least %d",
			sharedVersion, requiredVersion)
	}
	return nil
}
