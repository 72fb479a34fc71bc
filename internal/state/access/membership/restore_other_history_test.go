package membership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

func TestBackupOfAnUndoneRestoreTakesTheRevocationsOfTheContinuedHistory(t *testing.T) {
	state, builder := newStateWithUser(t)
	builder.AddUser("a", "bob")
	builder.RevokeCredentials("a", "bob")
	backup, undoneEntry, entry := state.Clone(), kv.LogEntry{Index: 1 << 40}, kv.LogEntry{Index: 1 << 41}
	require.NoError(t, membership.PrepareRestore(backup, undoneEntry, "a"))
	builder.RevokeCredentials("a", "ada")
	continued, err := membership.GetRegistry(state)
	require.NoError(t, err)
	continued.Sites[2].ExpulsionIndex, continued.Sites[2].Expelled = continued.Version, true

	changes := mergeSurvivors(t, backup, entry.Index, membership.Survivor{Registry: continued})
	require.Equal(t, []string{"credentials of user ada@a are revoked", "site c is expelled"}, changes)
	require.NoError(t, membership.PrepareRestore(backup, entry, "a"))
	user, err := membership.GetUser(backup, "ada@a")
	require.NoError(t, err)
	for generation, isValid := range map[uint64]bool{1: false, undoneEntry.Index + 1: false, user.Version: true} {
		subject := principal.Principal{Site: "a", Role: principal.RoleUser, Name: "ada", Generation: generation}
		require.Equal(t, isValid, membership.VerifyAccess(backup, subject, "ada@a") == nil, "generation %d", generation)
	}
}
