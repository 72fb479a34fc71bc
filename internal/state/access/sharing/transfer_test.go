package sharing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

func TestTransferApprovalOfRevokedAdministratorsIsVoid(t *testing.T) {
	f := newFixture(t)
	f.entry.Version = version.Fenced
	approveTransfer := func(site string) (missingCount uint32) {
		approval := &pb.SharingCommand_ApproveTransfer{ApproveTransfer: &pb.TransferApproval{Site: site, NewOwner: reader}}
		return f.requireCode(errcode.OK, "admin@"+site, "study", &pb.SharingCommand{Command: approval}).MissingApprovalCount
	}
	f.members.DisableUser("site01", "owner")
	approveTransfer("site02")
	_, err := membership.Apply(f.state, f.entry, &pb.MembershipCommand{
		ActorSite: "site02", Command: &pb.MembershipCommand_RevokeCredentials{
			RevokeCredentials: &pb.RevokeCredentialsRequest{Name: membership.AdminName},
		},
	})
	require.NoError(t, err)
	require.EqualValues(t, 1, approveTransfer("site01"))
	require.Zero(t, approveTransfer("site02"))
}
