package consensus

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

// GetAppliedEntry returns the last entry of the local state of group.
func (n *Node) GetAppliedEntry(group raftgroup.ID) *pb.CommittedEntries_Entry {
	state := n.groups[group].publishedState.Load()
	return &pb.CommittedEntries_Entry{Term: state.GetTerm(), Index: state.GetIndex()}
}

// ReportCommitted is protocol.Replica.ReportCommitted.
func (n *Node) ReportCommitted(ctx context.Context, group raftgroup.ID, entry *pb.CommittedEntries_Entry) error {
	return n.submitEvent(ctx, func() { n.replica.ReportCommitted(group, entry.GetTerm(), entry.GetIndex()) })
}

// CheckSoleVoter returns errcode.Unavailable if this node is the only voter, and the access log of its history ends
// before acknowledgedIndex. Its disks are then old, and no other voter can tell it so.
func (n *Node) CheckSoleVoter(ctx context.Context, acknowledgedIndex uint64) error {
	if acknowledgedIndex <= n.GetAppliedIndex(raftgroup.Access) || len(n.GetStatus(raftgroup.Access).Voters) != 1 {
		return nil
	}
	index, err := n.GetReadIndex(ctx, raftgroup.Access)
	if err != nil || !protocol.IsLaterInHistory(acknowledgedIndex, index) {
		return err
	}
	return errcode.New(errcode.Unavailable, "the core of site %s runs on old disks: its log ends at index %d, but a "+
		"change of this profile was acknowledged at index %d; to accept the loss of that change, delete the "+
		"profile's directory positions-v1", n.config.Site, index, acknowledgedIndex)
}
