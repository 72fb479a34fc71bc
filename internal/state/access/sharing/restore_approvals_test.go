package sharing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestRestoreDropsTransferApprovals(t *testing.T) {
	f := newFixture(t)
	approveTransfer := func(site string) (missingCount uint32) {
		approval := &pb.SharingCommand_ApproveTransfer{ApproveTransfer: &pb.TransferApproval{Site: site, NewOwner: reader}}
		return f.requireCode(errcode.OK, "admin@"+site, "study", &pb.SharingCommand{Command: approval}).MissingApprovalCount
	}
	f.members.DisableUser("site01", "owner")
	approveTransfer("site02")
	f.entry.Index = 1 << 40
	require.NoError(t, PrepareRestore(f.state, f.entry))
	require.EqualValues(t, 1, approveTransfer("site01"))
	require.Zero(t, approveTransfer("site02"))
}
