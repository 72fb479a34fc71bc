package sharing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

func TestTransferApprovalOfRevokedAdministratorsIsVoid(t *testing.T) {
	f := newFixture(t)
	f.entry.Version = version.V3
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

func TestAdministratorsTransferANameWhoseOwnerARestoreHasLost(t *testing.T) {
	for lostOwner, expectedCode := range map[string]errcode.Code{
		"bob@lost": errcode.OK, "bob@later": errcode.OK, "bob@site02": errcode.Denied,
	} {
		f := newFixture(t)
		f.collection.Owner = lostOwner
		require.NoError(t, kv.SetMessage(f.state, makeKey(tableCollection, f.collection.Id), f.collection))
		registry, err := membership.GetRegistry(f.state)
		require.NoError(t, err)
		registry.Sites = append(registry.Sites, &pb.Site{Name: "lost", State: pb.SiteState_SITE_STATE_LOST})
		_, err = GetAbandonedName(f.state, registry, "site01", "data")
		require.Equal(t, errcode.NotFound, errcode.Get(err), "released versions keep their result")
		registry.FederationVersion = version.V3
		_, err = GetAbandonedName(f.state, registry, "site01", "data")
		require.Equal(t, expectedCode, errcode.Get(err), lostOwner)
	}
}
