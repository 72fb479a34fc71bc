package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

func TestWorkingDiskIsRemovedOnlyAfterTheReleaseOfARestore(t *testing.T) {
	f := newConfirmationFixture(t)
	restoreID, site := f.restoreBackup(), f.stripe.Groups[0].Site
	const diskID = 9999
	f.reportStore(site, func(store *pb.StorageStore) { store.Disks = append(store.Disks, &pb.StorageDisk{Id: diskID}) })
	f.useFencedVersion()
	newChange := func(action pb.DiskAction) *pb.DurabilityCommand {
		change := &pb.ChangeDiskCommand{Site: site, DiskId: diskID, Action: action}
		return &pb.DurabilityCommand{Command: &pb.DurabilityCommand_ChangeDisk{ChangeDisk: change}}
	}
	f.requireApplied(newChange(pb.DiskAction_DISK_ACTION_EVACUATE))
	f.requireRejected(newChange(pb.DiskAction_DISK_ACTION_REMOVE), errcode.Unavailable, "stripe approve-release")

	rule := &pb.ApprovalRule{EligibleSites: []string{site}, LifetimeNs: 1}
	f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ApproveRelease{
		ApproveRelease: &pb.ApproveReleaseCommand{RestoreLogIndex: restoreID, Site: site, Rule: rule},
	}})
	f.requireApplied(newChange(pb.DiskAction_DISK_ACTION_REMOVE))
	require.True(t, placement.IsDiskRemoved(f.loadTable().GetStore(site, durabilitytest.StoreName), diskID))
}

func (f *confirmationFixture) useFencedVersion() {
	f.Driver = durabilitytest.NewDriver(f.state, func(command []byte) ([]byte, error) {
		entry := f.getNextEntry(command)
		entry.Version = version.V3
		return durabilitytest.Apply(f.state, entry)
	})
}

func TestReleaseApprovalOfRevokedAdministratorsIsVoid(t *testing.T) {
	f := newConfirmationFixture(t)
	restoreID := f.restoreBackup()
	f.useFencedVersion()
	rule := &pb.ApprovalRule{EligibleSites: []string{"a", "b"}, RequiredCount: 2, LifetimeNs: 5000}
	approveRelease := func(site string) error {
		f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ApproveRelease{
			ApproveRelease: &pb.ApproveReleaseCommand{RestoreLogIndex: restoreID, Site: site, Rule: rule},
		}})
		return stripestate.CheckRestoreReleased(f.state)
	}
	require.Error(t, approveRelease("a"))
	rule.AdminRevocationIndexes = map[string]uint64{"a": 7}
	require.Error(t, approveRelease("b"))
	require.NoError(t, approveRelease("a"))
}
