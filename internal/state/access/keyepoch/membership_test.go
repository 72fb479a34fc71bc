package keyepoch_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/keyepoch"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

func (m *machine) applyMembership(actorSite string, command *pb.MembershipCommand) error {
	m.index++
	command.ActorSite = actorSite
	_, err := keyepoch.ApplyMembership(m.tx, kv.LogEntry{Index: m.index, Version: m.version}, command)
	return err
}

func (m *machine) approveChange(change membership.Change) {
	for _, approver := range getSites(1, 2) {
		require.NoError(m, m.applyMembership(approver, &pb.MembershipCommand{Command: &pb.MembershipCommand_ApproveSite{
			ApproveSite: &pb.ApproveSiteRequest{RequestId: change.FormatRequestID()},
		}}))
	}
}

func (m *machine) completeLeave(site string) error {
	registry, err := membership.GetRegistry(m.tx)
	require.NoError(m, err)
	require.NoError(m, m.applyMembership("site01", &pb.MembershipCommand{Command: &pb.MembershipCommand_SetVoters{
		SetVoters: &pb.SetVotersCommand{ExpectedVersion: registry.Version, Voters: getSites(1, 3)},
	}}))
	completion := &pb.MembershipCommand_CompleteLeave{CompleteLeave: &pb.SiteRequest{Site: site}}
	return m.applyMembership("site01", &pb.MembershipCommand{Command: completion})
}

// reshareKey makes epoch 2, from the shares of dealers.
func (m *machine) reshareKey(dealers []string, newHolders ...string) {
	m.applyCommand(errcode.OK, "", newOpen(2))
	m.joinSites(dealers, 1)
	m.joinSites(newHolders, 0)
	m.applyCommand(errcode.OK, "", startDealing)
	m.applyToAll(dealers, newDeal(2, len(dealers)+len(newHolders)))
	m.applyToAll(slices.Concat(dealers, newHolders), newConfirm("key", "b"))
}

func TestHolderLeavesOnlyAfterAResharing(t *testing.T) {
	m := newMachine(t, 6)
	m.version = version.V3
	m.generateKey()
	leave := &pb.MembershipCommand_LeaveSite{LeaveSite: &pb.SiteRequest{Site: "site05"}}
	require.NoError(t, m.applyMembership("site05", &pb.MembershipCommand{Command: leave}))
	require.ErrorContains(t, m.completeLeave("site05"), "handing over its key share")
	m.reshareKey(getSites(1, 4), "site06")
	require.NoError(t, m.completeLeave("site05"))
}

func TestExpulsionKeepsTheMarginOfTheKey(t *testing.T) {
	m := newMachine(t, 5)
	m.version = version.V3
	m.generateKey()
	for _, site := range getSites(4, 5) {
		m.approveChange(membership.Change{Site: site, Kind: membership.ChangeExpulsion})
	}
	require.NoError(t, m.completeLeave("site05"))
	require.ErrorContains(t, m.completeLeave("site04"), "needs 4 holders besides site04")
}

func TestKeyIsResharedAfterAGatewayMayHaveBeenStolen(t *testing.T) {
	for name, revoke := range map[string]func(*machine){
		"authority": func(m *machine) {
			m.approveChange(membership.Change{Site: "site05", Kind: membership.ChangeAuthority, Certificate: []byte("new")})
		},
		"gateway": func(m *machine) {
			require.NoError(t, m.applyMembership("site05", &pb.MembershipCommand{
				Command: &pb.MembershipCommand_RevokeCredentials{
					RevokeCredentials: &pb.RevokeCredentialsRequest{NodeRole: "gateway", Name: "gateway"},
				},
			}))
		},
	} {
		m := newMachine(t, 5)
		m.version = version.V3
		m.generateKey()
		revoke(m)
		require.True(t, keyepoch.IsAttemptNeeded(keyepoch.ListKeys(m.getState()), 0, getSites(1, 5), 0), name)
		m.reshareKey(getSites(1, 5))
		require.False(t, keyepoch.IsAttemptNeeded(keyepoch.ListKeys(m.getState()), 0, getSites(1, 5), 0), name)
	}
}
