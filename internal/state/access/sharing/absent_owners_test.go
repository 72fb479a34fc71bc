package sharing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/version"
)

func TestApprovalCoversOnlyTheOwnersThatItsApproverSaw(t *testing.T) {
	f := newSuspendedFixture(t)
	f.entry.Version = version.V5
	f.requireCode(errcode.OK, manager, "later", newCreation())
	f.beginHistory()
	f.confirmSites()
	f.members.DisableUser("site01", "owner")
	f.applySuspension(errcode.OK, f.newNameApproval("site01", "", ""))
	f.members.DisableUser("site01", "manager")
	result := f.applySuspension(errcode.OK, f.newNameApproval("site02", "", ""))
	require.Equal(t, []string{"data", "study"}, result.Names)
	require.Equal(t, []uint32{1, 1}, []uint32{result.RemainingCount, result.ApprovalCount})

	late := f.newNameApproval("site01", "", "")
	late.GetApproveNames().ListedOwners = []string{owner}
	require.Empty(t, f.applySuspension(errcode.OK, late).Names)
	require.Equal(t, []string{"later"}, f.listSuspendedNames())
	require.Equal(t, []string{"later"}, f.applySuspension(errcode.OK, f.newNameApproval("site01", "", "")).Names)
}
