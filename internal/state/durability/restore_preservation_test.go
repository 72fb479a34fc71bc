package durability_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/usagestate"
)

// releaseRestore approves the release of the restore that began at restoreID.
func (f blobFixture) releaseRestore(restoreID uint64) {
	f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ApproveRelease{
		ApproveRelease: &pb.ApproveReleaseCommand{
			RestoreLogIndex: restoreID, Site: "site01",
			Rule: &pb.ApprovalRule{EligibleSites: []string{"site01"}, LifetimeNs: int64(time.Hour)},
		},
	}})
}

func TestStripesOfAnEarlierHistoryStayUntilTheRelease(t *testing.T) {
	f, expired, merged, later := blobFixture{newRegionFixture(t, version.V5)}, newFile("a", 10), newFile("b", 20), newFile("d", 40)
	earlierIDs := []uint64{f.saveBlobs(wideRegion, expired), f.saveBlobs(wideRegion, merged), f.saveBlobs(wideRegion, newFile("c", 30))}
	f.restoreState()
	restoreID := f.entry.Index
	f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ChangeHolds{
		ChangeHolds: &pb.HoldCommand{Command: &pb.HoldCommand_ConfirmComplete{ConfirmComplete: &pb.Empty{}}},
	}})
	f.confirmAllDisks()
	laterID := f.saveBlobs(wideRegion, later)
	f.deleteCopies(expired, later)
	f.runCompaction(newCompactionRequest())
	f.deleteReplacedStripes()
	require.NotContains(t, earlierIDs, f.listStripeIDs(merged)[0])
	require.Nil(t, f.getStripe(laterID), "no earlier history knows this stripe")
	for _, stripeID := range earlierIDs {
		require.NotZero(t, f.getStripe(stripeID).GetReplacedLogIndex(), "stripe %d", stripeID)
	}

	f.releaseRestore(restoreID)
	f.deleteReplacedStripes()
	for _, stripeID := range earlierIDs {
		require.Nil(t, f.getStripe(stripeID), "stripe %d", stripeID)
	}
}

func TestRestoreDropsPendingQuotaApprovals(t *testing.T) {
	f := blobFixture{newRegionFixture(t, version.V5)}
	approveQuota := func(site string) *pb.Quota {
		f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_SetQuota{SetQuota: &pb.SetQuotaCommand{
			Request: &pb.SetQuotaRequest{Name: "site03", Quota: &pb.Quota{Kind: pb.QuotaKind_QUOTA_KIND_UNLIMITED}}, ActorSite: site,
			Rule: &pb.ApprovalRule{EligibleSites: []string{"site02", "site03"}, RequiredCount: 2, LifetimeNs: int64(time.Hour)},
		}}})
		account, err := usagestate.GetAccount(f.state, "site03")
		require.NoError(t, err)
		return account.ApprovedQuota
	}
	require.Nil(t, approveQuota("site02"))
	f.restoreState()
	require.Nil(t, approveQuota("site03"))
	require.NotNil(t, approveQuota("site02"))
}
