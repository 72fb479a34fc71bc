package membership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

func (m *machine) getNodeRecord(node principal.Principal) *pb.NodeRecord {
	record, err := membership.GetNodeRecord(m.state, node)
	require.NoError(m.t, err)
	return record
}

func TestOneOfTwoConcurrentClaimsTakesTheEpoch(t *testing.T) {
	m := newMachine(t, 2)
	store := principal.Principal{Site: "site01", Role: principal.RoleStore, Name: "store"}
	claimEpoch := func(id string, expectedEpoch, previousEpoch uint64) errcode.Code {
		return m.runCommand(store.Site, &pb.MembershipCommand{
			Actor: &pb.Subject{Site: store.Site, Role: "store", Name: store.Name},
			Command: &pb.MembershipCommand_ClaimEpoch{ClaimEpoch: &pb.ClaimEpochCommand{
				Instance: &pb.Instance{Id: id}, ExpectedEpoch: expectedEpoch, PreviousEpoch: previousEpoch,
			}},
		})
	}
	require.NoError(t, membership.VerifyEpoch(m.state, store, 0))
	require.Equal(t, errcode.OK, claimEpoch("first", 0, 0))
	require.Equal(t, errcode.Conflict, claimEpoch("second", 0, 0))
	require.Equal(t, errcode.OK, claimEpoch("first", 0, 0), "a repeated claim")
	require.Equal(t, errcode.Invalid, claimEpoch("", 1, 0))
	require.NoError(t, membership.VerifyEpoch(m.state, store, 1))

	require.Equal(t, errcode.OK, claimEpoch("second", 1, 7))
	require.EqualValues(t, 8, m.getNodeRecord(store).Epoch, "an epoch that a recovery lost is not used again")
	require.ErrorContains(t, membership.VerifyEpoch(m.state, store, 7), "is fenced")

	selection := &pb.MembershipCommand{Command: &pb.MembershipCommand_SelectInstance{
		SelectInstance: &pb.SelectInstanceRequest{Role: "store", Name: store.Name, CopyId: "first"},
	}}
	require.Equal(t, errcode.NotFound, m.runCommand("site02", selection))
	require.Equal(t, errcode.OK, m.runCommand(store.Site, selection))
	require.Equal(t, "first", m.getNodeRecord(store).SelectedCopyId)
	require.Equal(t, errcode.OK, claimEpoch("first", 8, 1))
	require.Empty(t, m.getNodeRecord(store).SelectedCopyId, "a selection applies once")

	m.entry.Version = version.V4
	holderCopyID := principal.GetCopyID(m.getNodeRecord(store).Holder)
	selection.GetSelectInstance().CopyId, selection.DeclaredVersion = holderCopyID, version.V4
	require.Equal(t, errcode.OK, m.runCommand(store.Site, selection))
	require.Equal(t, holderCopyID, m.getNodeRecord(store).SelectedCopyId, "a refused copy can have the holder's ID")
}

func TestIsFenced(t *testing.T) {
	holder := &pb.Instance{Host: "a", PublicKey: []byte("key")}
	clone := &pb.Instance{Host: "b", PublicKey: holder.PublicKey}
	enrolled := &pb.Instance{Host: "b", PublicKey: []byte("other key")}
	for name, test := range map[string]struct {
		role     principal.Role
		claim    *pb.ClaimEpochRequest
		expected bool
	}{
		"restart":           {principal.RoleStore, &pb.ClaimEpochRequest{Instance: holder, PreviousEpoch: 5}, false},
		"old image":         {principal.RoleStore, &pb.ClaimEpochRequest{Instance: holder, PreviousEpoch: 3}, false},
		"move":              {principal.RoleStore, &pb.ClaimEpochRequest{Instance: clone, PreviousEpoch: 5}, false},
		"superseded copy":   {principal.RoleStore, &pb.ClaimEpochRequest{Instance: clone, PreviousEpoch: 4}, true},
		"copy of version 1": {principal.RoleStore, &pb.ClaimEpochRequest{Instance: clone}, true},
		"new installation":  {principal.RoleStore, &pb.ClaimEpochRequest{Instance: enrolled}, false},
		"second agent":      {principal.RoleAgent, &pb.ClaimEpochRequest{Instance: enrolled}, true},
		"refused identical clone": {
			principal.RoleStore, &pb.ClaimEpochRequest{Instance: holder, PreviousEpoch: 5, IsFenced: true, IsWaiting: true}, true,
		},
		"superseded holder": {
			principal.RoleStore, &pb.ClaimEpochRequest{Instance: clone, PreviousEpoch: 4, IsFenced: true}, true,
		},
		"holder of the same epoch in a discarded history": {
			principal.RoleStore, &pb.ClaimEpochRequest{Instance: holder, PreviousEpoch: 5, IsFenced: true}, false,
		},
		"holder after a restore": {
			principal.RoleStore, &pb.ClaimEpochRequest{Instance: clone, PreviousEpoch: 6, IsFenced: true}, false,
		},
	} {
		record := &pb.NodeRecord{Epoch: 5, Holder: holder}
		require.Equal(t, test.expected, membership.IsFenced(record, test.role, test.claim), name)
	}
}

func TestRegisterNodeRefusesNameInUse(t *testing.T) {
	m := newMachine(t, 1)
	m.AddUser("site01", "alice")
	m.AddUser("site01", "bob")
	publisher := m.AddPublisher("site01", "lab", "alice")
	agent := principal.Principal{Site: "site01", Role: principal.RoleAgent, Name: "lab"}
	registerAgent := func(owner, key string, request *pb.RegisterNodeRequest) errcode.Code {
		request.Role, request.Name, request.PublicKey = "agent", agent.Name, []byte(key)
		request.Owner = &pb.Subject{Name: owner, Generation: m.entry.Index}
		command := &pb.MembershipCommand{Command: &pb.MembershipCommand_RegisterNode{RegisterNode: request}}
		return m.runCommand("site01", command)
	}
	require.Equal(t, errcode.Conflict, registerAgent("alice", "1", &pb.RegisterNodeRequest{}))
	require.Equal(t, errcode.Conflict, registerAgent("alice", "1", &pb.RegisterNodeRequest{ReplaceIfRevoked: true}))
	require.Equal(t, errcode.Conflict, registerAgent("bob", "1", &pb.RegisterNodeRequest{Replace: true}))
	require.NoError(t, membership.VerifyNotRevoked(m.state, agent))

	require.Equal(t, errcode.OK, registerAgent("alice", "1", &pb.RegisterNodeRequest{Replace: true}))
	require.Error(t, membership.VerifyNotRevoked(m.state, agent))
	agent.Generation = m.getNodeRecord(agent).Generation
	require.Equal(t, errcode.OK, registerAgent("alice", "1", &pb.RegisterNodeRequest{Replace: true}), "a repeated request")
	require.NoError(t, membership.VerifyNotRevoked(m.state, agent))

	m.RevokeCredentials("site01", "alice")
	require.Equal(t, errcode.Conflict, registerAgent("alice", "2", &pb.RegisterNodeRequest{}))
	require.Equal(t, errcode.OK, registerAgent("alice", "2", &pb.RegisterNodeRequest{ReplaceIfRevoked: true}))
	require.Equal(t, errcode.Conflict, registerAgent("alice", "3", &pb.RegisterNodeRequest{ReplaceIfRevoked: true}))
	actual, err := membership.GetPublisher(m.state, agent.Site, agent.Name)
	require.NoError(t, err)
	require.Equal(t, publisher.Id, actual.Id)
}
