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

// repeatRemovals applies the removals of undone to f, and returns the users of the commands.
func (f *fixture) repeatRemovals(undone *suspendedFixture) (users []string) {
	removals, err := ListRemovals(undone.state)
	require.NoError(f.t, err)
	require.NotEmpty(f.t, removals)
	for _, removal := range removals {
		_, commands, err := removal.ListCommands(f.state)
		require.NoError(f.t, err)
		for _, command := range commands {
			f.requireCode(errcode.OK, command.User, command.Name, command)
			users = append(users, command.User)
		}
	}
	return users
}

// repeatRevocations applies the revocations of undone to f, and ignores their rejection.
func (f *fixture) repeatRevocations(undone *suspendedFixture) {
	revocations, err := ListRevocations(undone.state)
	require.NoError(f.t, err)
	require.NotEmpty(f.t, revocations)
	for _, revocation := range revocations {
		commands, err := revocation.ListCommands(f.state, f.entry.Index, time.Time{})
		require.NoError(f.t, err)
		for _, command := range commands {
			_, err := f.applyCommand(command.User, command.Name, command)
			require.True(f.t, err == nil || errcode.IsRefusal(err), err)
		}
	}
}

func TestRepeatedRemovalWithdrawsNoLaterAddition(t *testing.T) {
	for addedPath, isRepeated := range map[string]bool{"data": false, "data/raw": false, "data/raw/file": false, "data/raw2": true} {
		for restoreCount := 1; restoreCount <= 2; restoreCount++ {
			undone, surviving := newHistories(t)
			if restoreCount == 2 {
				undone.beginHistory()
			}
			surviving.entry.TimeNanos = 1500
			surviving.addItem(addedPath)
			surviving.holdProject("v2")
			undone.requireCode(errcode.OK, owner, "study", newRemoval("data", "raw"))
			require.Equal(t, isRepeated, len(surviving.repeatRemovals(undone)) > 0, "addedPath %q, restoreCount %d", addedPath, restoreCount)
		}
	}
}

func TestAdditionAfterTheLastTagPreventsNoWithdrawal(t *testing.T) {
	undone, surviving := newHistories(t)
	surviving.entry.TimeNanos = 1500
	surviving.holdProject("v1")
	surviving.addItem("data")
	undone.requireCode(errcode.OK, owner, "study", newRemoval("data", "file"))
	require.Equal(t, []string{owner}, surviving.repeatRemovals(undone))
}

func TestRemovalByAManagerSupersedesNoWithdrawal(t *testing.T) {
	undone, surviving := newHistories(t)
	undone.confirmSites()
	undone.applySuspension(errcode.OK, undone.newConfirmation("owner", "study", "data"))
	surviving.holdProject("v1")
	undone.requireCode(errcode.OK, manager, "study", newRemoval("data", "file"))
	undone.requireCode(errcode.OK, owner, "study", newRemoval("data", "file"))
	require.Equal(t, []string{manager, owner}, surviving.repeatRemovals(undone))
	require.Empty(t, surviving.repeatRemovals(undone))
}

func TestRevocationByAManagerWhoWasAppointedAgainIsRepeated(t *testing.T) {
	undone, surviving := &suspendedFixture{fixture: newVersion5Fixture(t)}, newVersion5Fixture(t)
	undone.requireCode(errcode.OK, owner, "study", newRevocation(manager))
	surviving.requireCode(errcode.OK, owner, "study", newRevocation(manager))
	undone.beginHistory()
	undone.entry.TimeNanos = 2000
	undone.requireCode(errcode.OK, owner, "study", newGrant(manager, pb.GrantRole_GRANT_ROLE_MANAGER, 0))
	undone.requireCode(errcode.OK, manager, "study", newRevocation(reader))
	surviving.repeatRevocations(undone)
	require.Equal(t, RoleNone, surviving.getRole(reader))
}

func TestLateCoreRevokesNoUserWhoWasCreatedLater(t *testing.T) {
	for creationTimeNanos, isRepeated := range map[int64]bool{1500: true, 3000: false} {
		undone, surviving := newHistories(t)
		undone.members.AddUser("site01", "carol")
		undone.members.RevokeCredentials("site01", "carol")
		undone.members.DisableUser("site01", "carol")
		surviving.entry.TimeNanos = creationTimeNanos
		surviving.members.AddUser("site01", "carol")
		revocations, err := membership.ListRevocations(undone.state, "site02", func(string) (bool, error) { return false, nil })
		require.NoError(t, err)
		require.Len(t, revocations, 2)
		for _, revocation := range revocations {
			command, err := revocation.FindCommand(surviving.state)
			require.NoError(t, err)
			require.Equal(t, isRepeated, command != nil, "creationTimeNanos %d", creationTimeNanos)
		}
	}
}

// An expected failure: see journal/bugs/restore/undone_restore_misjudges_the_surviving_history.md.
func TestRemovalOfAPathThatTheSurvivingHistoryChangedIsRepeated(t *testing.T) {
	for name, changePath := range map[string]func(*fixture){
		"removed and added": func(f *fixture) {
			f.requireCode(errcode.OK, owner, "study", newRemoval("data", "raw"))
			f.addItem("data/raw")
		},
		"added and tagged": func(f *fixture) {
			f.addItem("data")
			f.holdProject("v2")
		},
		"added within it later": func(f *fixture) {
			f.entry.TimeNanos = 3000
			f.addItem("data/raw/summary")
		},
	} {
		undone, surviving := newHistories(t)
		surviving.entry.TimeNanos = 1500
		changePath(surviving)
		undone.requireCode(errcode.OK, owner, "study", newRemoval("data", "raw"))
		require.Empty(t, surviving.repeatRemovals(undone), "the expected failure %q is absent; update docs/known-issues.md", name)
	}
	t.Skip("expected failure: the whole path is skipped, so its earlier files return")
}

// An expected failure: see journal/bugs/restore/undone_restore_misjudges_the_surviving_history.md.
func TestRevocationByADemotedManagerIsNotRepeated(t *testing.T) {
	undone, surviving := newHistories(t)
	surviving.entry.TimeNanos = 1500
	surviving.requireCode(errcode.OK, owner, "study", newGrant(manager, pb.GrantRole_GRANT_ROLE_READER, 0))
	undone.requireCode(errcode.OK, manager, "study", newRevocation(reader))
	surviving.repeatRevocations(undone)
	require.Equal(t, RoleNone, surviving.getRole(reader), "the expected failure is absent; update docs/known-issues.md")
	t.Skip("expected failure: the command is repeated as the owner's")
}
