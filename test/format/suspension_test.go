package format

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/membership/membershiptest"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// createSuspensionLog records each kind of confirmation, and a new user, after a restore.
func createSuspensionLog(t *testing.T, finalState *pb.RaftAppliedState) *recordedLog {
	const site, restoredIndex = "site01", 100
	backup, state, historyID := kv.NewMemory(), proto.CloneOf(finalState), principal.HistoryID{1}
	members := membershiptest.NewBuilder(t, backup)
	members.CreateFederation(1, &pb.Site{Name: site})
	for i, name := range []string{"active", "confirmed", "transferred"} {
		creation := &pb.SharingCommand{
			User: members.AddUser(site, name).Address, Name: name, Command: &pb.SharingCommand_CreateProject{CreateProject: &pb.Empty{}},
		}
		_, err := sharing.Apply(backup, kv.LogEntry{Index: restoredIndex - uint64(i)}, creation)
		require.NoError(t, err)
	}
	state.Index += 1 << 40
	require.NoError(t, membership.BeginHistory(backup, kv.LogEntry{Index: state.Index, TimeNanos: state.TimeNs}, historyID, restoredIndex))
	log := &recordedLog{
		Source: "suspension", Group: raftgroup.Access, InitialState: encodeMessage(state), InitialPairs: listPairs(t, backup),
	}
	r := newReplica(t, log)
	execute := func(command *pb.AccessCommand) ([]byte, error) {
		entry := r.encodeNextEntry(probeCommand{Body: encodeMessage(command), Delay: sharing.ConfirmationPeriod / 2})
		result := appendEntry(t, log, r, entry).result
		return result.GetValue(), errcode.FromFailure(result.GetFailure())
	}
	admin := &pb.Subject{Site: site, Role: string(principal.RoleAdmin), Name: membership.AdminName, Generation: principal.AuthorityGeneration}
	user, id := &pb.Subject{Site: site, Role: string(principal.RoleUser), Name: "active"}, historyID.Encode()
	for _, command := range []*pb.SuspensionCommand{
		{Actor: admin, Command: &pb.SuspensionCommand_ConfirmSite{ConfirmSite: &pb.ConfirmSiteRequest{HistoryId: id}}},
		{Actor: user, Command: &pb.SuspensionCommand_ConfirmNames{
			ConfirmNames: &pb.ConfirmNamesRequest{HistoryId: id, Names: []string{"active"}},
		}},
		{Actor: admin, Command: &pb.SuspensionCommand_ApproveNames{
			ApproveNames: &pb.ApproveNamesRequest{HistoryId: id, Owners: "confirmed@" + site},
		}},
		{Actor: admin, Command: &pb.SuspensionCommand_ApproveNames{
			ApproveNames: &pb.ApproveNamesRequest{HistoryId: id, NewOwner: "active@" + site},
		}},
	} {
		_, err := execute(&pb.AccessCommand{Command: &pb.AccessCommand_Suspension{Suspension: command}})
		require.NoError(t, err)
	}
	members.Execute = func(command *pb.MembershipCommand) ([]byte, error) { return execute(membership.WrapCommand(command)) }
	members.AddUser(site, "later")
	return log
}
