package sharing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// newHistories returns a suspended history and the one that it has left. The changes of surviving are the later ones.
func newHistories(t *testing.T) (undone *suspendedFixture, surviving *fixture) {
	undone, surviving = newSuspendedFixture(t), newFixture(t)
	undone.entry.Version, undone.entry.TimeNanos = version.V5, 2000
	surviving.entry.Version, surviving.entry.TimeNanos = version.V5, 3000
	surviving.members.Execute = func(command *pb.MembershipCommand) ([]byte, error) {
		surviving.entry.Index++
		return membership.Apply(surviving.state, surviving.entry, command)
	}
	return undone, surviving
}

func TestRemovalByARevivedProfileIsNotRepeated(t *testing.T) {
	for _, isConfirmed := range []bool{false, true} {
		undone, surviving := newHistories(t)
		if isConfirmed {
			undone.confirmSites()
		}
		undone.requireCode(errcode.OK, owner, "study", newRemoval("data", "file"))
		removals, err := ListRemovals(undone.state)
		require.NoError(t, err)
		require.Len(t, removals, 1)
		isRepeated := func() bool {
			_, commands, err := removals[0].ListCommands(surviving.state)
			require.NoError(t, err)
			return len(commands) > 0
		}
		require.True(t, isRepeated())
		surviving.members.RevokeCredentials("site01", "owner")
		require.Equal(t, isConfirmed, isRepeated())
	}
}

// The replica of the first core lacks the last entry of the undone history.
func TestRepeatedNarrowingSupersedesNoRevocation(t *testing.T) {
	undone, surviving := newHistories(t)
	repeatRevocations := func() {
		revocations, err := ListRevocations(undone.state)
		require.NoError(t, err)
		for _, revocation := range revocations {
			commands, err := revocation.ListCommands(surviving.state, surviving.entry.Index, time.Unix(0, surviving.entry.TimeNanos))
			require.NoError(t, err)
			for _, command := range commands {
				surviving.requireCode(errcode.OK, command.User, command.Name, command)
			}
		}
	}
	undone.requireCode(errcode.OK, owner, "study", newGrant(manager, pb.GrantRole_GRANT_ROLE_READER, 0))
	repeatRevocations()
	require.Equal(t, RoleReader, surviving.getRole(manager))
	undone.requireCode(errcode.OK, owner, "study", newRevocation(manager))
	repeatRevocations()
	require.Equal(t, RoleNone, surviving.getRole(manager))
	surviving.requireCode(errcode.OK, owner, "study", newGrant(manager, pb.GrantRole_GRANT_ROLE_MANAGER, 0))
	repeatRevocations()
	require.Equal(t, RoleManager, surviving.getRole(manager))
}

func TestOnlyOneCoreRepeatsARevocationOfCredentials(t *testing.T) {
	undone, surviving := newHistories(t)
	undone.members.RevokeCredentials("site01", "reader")
	undone.members.DisableUser("site01", "manager")
	revocations, err := membership.ListRevocations(undone.state, "site02", func(string) (bool, error) { return false, nil })
	require.NoError(t, err)
	require.Len(t, revocations, 2)
	findCommand := func(state kv.Reader, revocation membership.Revocation) *pb.MembershipCommand {
		command, err := revocation.FindCommand(state)
		require.NoError(t, err)
		return command.GetMembership()
	}
	for _, revocation := range revocations {
		_, err := surviving.members.Execute(findCommand(surviving.state, revocation))
		require.NoError(t, err)
		require.Nil(t, findCommand(surviving.state, revocation))
	}
}

func TestUndoingRepeatsNeitherALostRemovalNorTheCommandOfARevokedManager(t *testing.T) {
	undone, surviving := newHistories(t)
	surviving.entry.TimeNanos = 1500
	surviving.requireCode(errcode.OK, owner, "study", newRemoval("data", "file"))
	surviving.requireCode(errcode.OK, owner, "study", newRevocation(manager))
	undone.requireCode(errcode.OK, owner, "study", newRemoval("data", "file"))
	undone.requireCode(errcode.OK, manager, "study", newRevocation(reader))
	removals, err := ListRemovals(undone.state)
	require.NoError(t, err)
	_, commands, err := removals[0].ListCommands(surviving.state)
	require.NoError(t, err)
	require.Empty(t, commands)
	revocations, err := ListRevocations(undone.state)
	require.NoError(t, err)
	commands, err = revocations[0].ListCommands(surviving.state, surviving.entry.Index, time.Time{})
	require.NoError(t, err)
	require.Equal(t, manager, commands[0].User)
}
