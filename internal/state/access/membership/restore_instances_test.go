package membership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

func TestFencedCopyStaysFencedAfterARestore(t *testing.T) {
	m := newMachine(t, 2)
	store := principal.Principal{Site: "site01", Role: principal.RoleStore, Name: "store"}
	claimEpoch := func(id, host string) {
		claim := &pb.ClaimEpochCommand{Instance: &pb.Instance{Id: id, Host: host}, ExpectedEpoch: m.getNodeRecord(store).Epoch}
		require.Equal(t, errcode.OK, m.runCommand(store.Site, &pb.MembershipCommand{
			Actor:   &pb.Subject{Site: store.Site, Role: "store", Name: store.Name},
			Command: &pb.MembershipCommand_ClaimEpoch{ClaimEpoch: claim},
		}))
	}
	claimEpoch("first", "original")
	backup := m.state.Clone()
	claimEpoch("restarted", "original")
	claimEpoch("selected", "clone")
	isFenced := func(host string, claim *pb.ClaimEpochRequest) bool {
		record, err := membership.GetNodeRecord(backup, store)
		require.NoError(t, err)
		claim.Instance = &pb.Instance{Host: host}
		return membership.IsFenced(record, store.Role, claim)
	}

	require.True(t, isFenced("original", &pb.ClaimEpochRequest{PreviousEpoch: 2, IsFenced: true, IsWaiting: true}))
	require.False(t, isFenced("clone", &pb.ClaimEpochRequest{PreviousEpoch: 3, IsFenced: true}))
	backup = m.state // A replica has survived.
	require.NoError(t, membership.PrepareRestore(backup, kv.LogEntry{Index: 1 << 40}, store.Site))
	require.True(t, isFenced("original", &pb.ClaimEpochRequest{PreviousEpoch: 2}), "it has not run since the selection")
	require.False(t, isFenced("clone", &pb.ClaimEpochRequest{PreviousEpoch: 3}))
}
