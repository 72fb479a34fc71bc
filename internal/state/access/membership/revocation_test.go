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

func (f *approvalFixture) revokeCredentials(site, name string) {
	revocation := &pb.MembershipCommand_RevokeCredentials{RevokeCredentials: &pb.RevokeCredentialsRequest{Name: name}}
	require.Zero(f.t, f.applyCommand(site, &pb.MembershipCommand{Command: revocation}))
}

func TestRevocationEndsPendingPermissions(t *testing.T) {
	authority := membership.Change{Site: "g", Kind: membership.ChangeAuthority, Certificate: []byte("new")}
	for name, revoke := range map[string]func(*approvalFixture){
		"user":           func(f *approvalFixture) { f.revokeCredentials("g", "alice") },
		"administrators": func(f *approvalFixture) { f.revokeCredentials("g", membership.AdminName) },
		"authority":      func(f *approvalFixture) { f.approveRequest(authority.FormatRequestID(), "a", "b", "c") },
	} {
		f := newApprovalFixture(t)
		f.entry.Version = version.V3
		require.Zero(t, f.applyCommand("g", &pb.MembershipCommand{Command: &pb.MembershipCommand_AddUser{
			AddUser: &pb.AddUserRequest{Name: "alice", TokenPublicKey: make([]byte, 32), LifetimeNs: 1, AllowsSignIn: true},
		}}))
		require.Zero(t, f.approveRequest("f-expel", "g", "a"))
		revoke(f)
		require.Equal(t, errcode.Denied, f.applyCommand("g", &pb.MembershipCommand{Command: &pb.MembershipCommand_SignInUser{
			SignInUser: &pb.SignInUserRequest{Name: "alice", AccountDigest: make([]byte, 32)},
		}}), name)
		require.Zero(t, f.approveRequest("f-expel", "b"))
		require.Equal(t, name == "user", f.getSite("f").ExpulsionIndex != 0, name)
		require.Equal(t, name == "user", f.getSite("g").AdminRevocationIndex == 0, name)
	}
}

func TestEnrolmentDoesNotAdmitARefusedCopy(t *testing.T) {
	record := &pb.NodeRecord{Epoch: 2, PublicKey: []byte("new key")}
	isFenced := func(key string, claim *pb.ClaimEpochRequest) bool {
		claim.Instance = &pb.Instance{PublicKey: []byte(key)}
		return membership.IsFenced(record, principal.RoleStore, claim)
	}
	require.True(t, isFenced("old key", &pb.ClaimEpochRequest{PreviousEpoch: 2, IsFenced: true}))
	require.True(t, isFenced("old key", &pb.ClaimEpochRequest{PreviousEpoch: 1}))
	require.False(t, isFenced("old key", &pb.ClaimEpochRequest{PreviousEpoch: 2}), "the enrolment may have failed")
	require.False(t, isFenced("new key", &pb.ClaimEpochRequest{PreviousEpoch: 1, IsFenced: true}))
}
